//! Resolves a request's URL and dispatches on its method.

use std::collections::BTreeSet;
use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::{Body as _, Incoming};
use hyper::header::{ALLOW, CONNECTION};
use hyper::{Method, StatusCode};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;
use truckee_client::{Capability, File, FileId};
use truckee_directory::{Directories, Directory};

use crate::body::check_framing;
use crate::conditions::Resource;
use crate::failure::{Failure, set_header};
use crate::file_locks::FileLocks;
use crate::guard::{add_protective_headers, check_origin, check_token};
use crate::route::{Route, has_trailing_slash};
use crate::{Request, Response, Result};

/// The roots whose trash one gateway purges periodically.
const MAX_TRASH_COLLECTORS: usize = 256;
/// The files of failed `POST` requests that wait for the end of an outage to be deleted.
const MAX_PENDING_DELETIONS: usize = 4096;
const DELETION_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns the capability of an alias, if it exists.
pub type AliasResolver = Box<dyn Fn(&str) -> Option<Capability> + Send + Sync>;

/// Saves a new capability on the local disk until the result is dropped. It may block.
pub type CapabilityRecorder = Arc<dyn Fn(&Capability) -> Arc<dyn Send + Sync> + Send + Sync>;

/// Bounds on what clients can hold.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Open connections. One more gets 503 at once.
    pub max_connections: usize,
    /// Uploads and downloads of over 1 MiB, each of which buffers tens of MiB. One more gets 503.
    pub max_transfers: usize,
    /// How long a connection may take to send the headers of its next request.
    pub header_timeout: Duration,
    /// How long a request or response body may make no progress.
    pub stall_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 256,
            max_transfers: 32,
            header_timeout: Duration::from_secs(10),
            stall_timeout: Duration::from_secs(60),
        }
    }
}

/// Settings of a [`Gateway`].
pub struct GatewayOptions {
    /// The bearer token for URLs that hold no capability. An empty token disables them.
    pub token: String,
    /// Looks up the aliases of `/alias/` URLs.
    pub resolve_alias: AliasResolver,
    /// Keeps the file of `POST /cap` reachable if the process dies before it responds.
    pub record_capability: CapabilityRecorder,
    /// The names that `Host` may have, besides `localhost` and IP addresses.
    pub allowed_hosts: Vec<String>,
    /// Bounds on what clients can hold.
    pub limits: Limits,
}

/// Where a URL's path begins.
pub(crate) struct Root {
    pub(crate) capability: Capability,
    is_alias: bool,
}

/// What a URL names.
pub(crate) enum Target {
    /// The file or directory of a capability or an alias.
    Root(Root),
    /// A name in a directory, which may not exist.
    Child(Parent, Vec<u8>),
}

/// The directory that holds the last name of a URL.
pub(crate) struct Parent {
    pub(crate) directory: Directory,
    /// The names that led to it from the root.
    pub(crate) names: Vec<Vec<u8>>,
}

/// Serves HTTP requests with one client.
pub struct Gateway {
    pub(crate) directories: Directories,
    pub(crate) options: GatewayOptions,
    pub(crate) file_locks: FileLocks,
    transfer_permits: Arc<Semaphore>,
    deletion_permits: Arc<Semaphore>,
    collected_roots: Mutex<BTreeSet<FileId>>,
}

fn refuse_method(allowed: &str) -> Failure {
    let message = format!("expected one of the methods {allowed}");
    Failure::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
        .with_header(ALLOW, allowed)
}

impl Gateway {
    /// Builds a gateway. [`Gateway::serve_connections`] runs it.
    pub fn new(directories: Directories, options: GatewayOptions) -> Arc<Self> {
        let transfer_permits = Arc::new(Semaphore::new(options.limits.max_transfers));
        Arc::new(Self {
            directories,
            options,
            transfer_permits,
            deletion_permits: Arc::new(Semaphore::new(MAX_PENDING_DELETIONS)),
            file_locks: FileLocks::default(),
            collected_roots: Mutex::default(),
        })
    }

    /// Purges the expired trash below `root` from now on, unless the gateway already does.
    pub(crate) fn start_trash_collector(&self, root: &Directory) {
        let mut roots = self.collected_roots.lock();
        if root.is_writable()
            && roots.len() < MAX_TRASH_COLLECTORS
            && roots.insert(root.get_file_id())
        {
            tokio::spawn(root.clone().run_trash_collector());
        }
    }

    /// Deletes `file` as soon as enough of its servers answer. Until then `record` is not dropped, even
    /// if the gateway stops.
    pub(crate) fn start_deletion(&self, file: File, record: impl Send + 'static) {
        let record = ManuallyDrop::new(record);
        let Ok(permit) = self.deletion_permits.clone().try_acquire_owned() else { return };
        tokio::spawn(async move {
            while file.delete().await.is_err_and(|error| error.is_transient()) {
                sleep(DELETION_RETRY_DELAY).await;
            }
            drop((permit, ManuallyDrop::into_inner(record)));
        });
    }

    pub(crate) fn acquire_transfer_permit(&self) -> Result<OwnedSemaphorePermit> {
        self.transfer_permits.clone().try_acquire_owned().map_err(|_| {
            let limit = self.options.limits.max_transfers;
            let message = format!("the gateway is at its limit of {limit} large transfers");
            Failure::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
        })
    }

    /// Answers one request of any connection.
    pub async fn handle_request(self: Arc<Self>, request: hyper::Request<Incoming>) -> Response {
        let (request, body) = request.into_parts();
        let has_body = !body.is_end_stream();
        let result = self.dispatch_request(&request, body).await;
        // No request can follow a body that was not read to its end.
        let must_close = has_body && result.is_err();
        let mut response = result.unwrap_or_else(Failure::into_response);
        if must_close {
            set_header(&mut response, CONNECTION, "close");
        }
        add_protective_headers(&mut response);
        tracing::debug!(status = response.status().as_u16(), "answered an HTTP request");
        response
    }

    async fn dispatch_request(&self, request: &Request, body: Incoming) -> Result<Response> {
        check_origin(request, &self.options)?;
        check_framing(request)?;
        let (root, names) = match Route::parse(request.uri.path())? {
            Route::NewFile if request.method != Method::POST => return Err(refuse_method("POST")),
            Route::NewFile => {
                check_token(request, &self.options)?;
                return self.create_unlinked_file(request, body).await;
            }
            Route::Capability(capability, names) => (Root { capability, is_alias: false }, names),
            Route::Alias(alias, names) => {
                check_token(request, &self.options)?;
                let failure = || Failure::new(StatusCode::NOT_FOUND, "not_found", "no such alias");
                let capability = (self.options.resolve_alias)(&alias).ok_or_else(failure)?;
                (Root { capability, is_alias: true }, names)
            }
        };
        if matches!(request.method, Method::GET | Method::HEAD) {
            return self.read_path(request, root, &names).await;
        }
        let target = self.resolve_target(root, names, has_trailing_slash(request));
        match request.method.as_str() {
            "PUT" => self.put_target(request, body, target.await?).await,
            "PATCH" => self.patch_target(request, body, target.await?).await,
            "DELETE" => self.delete_target(request, target.await?).await,
            "MKCOL" => self.create_directory(request, body, target.await?).await,
            "POST" => self.resolve_write(request, target.await?).await,
            _ => Err(refuse_method("GET, HEAD, PUT, PATCH, DELETE, MKCOL, POST")),
        }
    }

    async fn resolve_target(
        &self,
        root: Root,
        mut names: Vec<Vec<u8>>,
        has_trailing_slash: bool,
    ) -> Result<Target> {
        let Some(name) = names.pop() else {
            if has_trailing_slash {
                self.directories.check_trailing_slash(&root.capability).await?;
            }
            return Ok(Target::Root(root));
        };
        let root = self.directories.open_root(&root.capability).await?;
        let parent = Parent { directory: root.open_path(&names).await?, names };
        if has_trailing_slash {
            parent.directory.check_trailing_slash(&name).await?;
        }
        self.start_trash_collector(&root);
        Ok(Target::Child(parent, name))
    }

    pub(crate) async fn open_resource(&self, target: &Target) -> Result<Resource> {
        let (capability, has_path) = match target {
            Target::Root(root) => (root.capability.clone(), root.is_alias),
            Target::Child(parent, name) => {
                (parent.directory.get_entry(name).await?.get_capability()?, true)
            }
        };
        Ok(Resource { file: self.directories.get_client().open_file(&capability).await?, has_path })
    }
}
