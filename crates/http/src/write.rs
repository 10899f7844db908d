//! PUT, PATCH and POST.

use std::sync::Arc;

use hyper::StatusCode;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONTENT_RANGE, EXPECT, LOCATION};
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::spawn_blocking;
use truckee_client::{Edit, Error, File, StreamPosition};
use truckee_directory::{
    Entry, FileKind, PendingChange, Precondition, check_modifiable, mark_modified, mark_rewritten,
};

use crate::body::{MAX_SMALL_BODY_BYTES, Upload, check_content_headers, require_length};
use crate::conditions::{Conditions, Resource};
use crate::failure::{Failure, build_json_response, build_response, set_header};
use crate::gateway::{Parent, Target};
use crate::range::parse_content_range;
use crate::route::{has_trailing_slash, parse_query, parse_value};
use crate::{Gateway, Request, Response, Result};

/// A write to an existing file.
pub(crate) struct Write<'a> {
    pub(crate) conditions: Conditions,
    pub(crate) resource: Resource,
    /// An entry that must still name the file when the write commits.
    pub(crate) entry: Option<(&'a Parent, Entry)>,
}

impl<'a> Write<'a> {
    async fn open_entry(conditions: Conditions, parent: &'a Parent, entry: Entry) -> Result<Self> {
        let resource = Resource { file: parent.directory.open_file(&entry).await?, has_path: true };
        Ok(Self { conditions, resource, entry: Some((parent, entry)) })
    }
}

/// Deletes a new file unless its capability is taken for a response. Nobody else could free it.
struct DeletionGuard<'a> {
    gateway: &'a Gateway,
    file: Option<File>,
    record: Option<Arc<dyn Send + Sync>>,
}

impl Drop for DeletionGuard<'_> {
    fn drop(&mut self) {
        if let Some(file) = self.file.take() {
            self.gateway.start_deletion(file, self.record.take());
        }
    }
}

fn parse_retry(retry: Option<Vec<u8>>) -> Result<bool> {
    retry.map_or(Ok(false), |value| parse_value("retry", &value))
}

/// Evaluates the request's conditions, and returns an edit that holds them until it commits.
///
/// The commit also checks the file's type and mode. `checks_early` does so before the body is read.
async fn prepare_edit(
    Write { conditions, resource, .. }: &Write<'_>,
    retry: Option<Vec<u8>>,
    checks_early: bool,
) -> Result<Edit> {
    let should_retry = parse_retry(retry)?;
    resource.check_write_capability()?;
    let edit = mark_modified(Edit::new());
    if checks_early || conditions.needs_status() {
        let status = resource.file.get_status().await?;
        check_modifiable(&status.metadata)?;
        if let Some(version) = conditions.check_write(resource, &status)? {
            return Ok(edit.if_version(version));
        }
    }
    Ok(if should_retry { edit.retry_on_conflict() } else { edit })
}

/// Returns whether a round trip that may save sending `upload` is worthwhile.
fn is_worth_checking(request: &Request, upload: &Upload) -> bool {
    !upload.is_small() || request.headers.contains_key(EXPECT)
}

impl Gateway {
    /// Returns the edit that commits `upload`, and the permit for the memory that it holds.
    async fn stage_upload(
        &self,
        file: &File,
        position: StreamPosition,
        upload: Upload,
        settings: Edit,
    ) -> Result<(Edit, Option<OwnedSemaphorePermit>)> {
        let permit = (!upload.is_small()).then(|| self.acquire_transfer_permit()).transpose()?;
        let reader = upload.into_reader(self.options.limits.stall_timeout);
        Ok((file.stage_stream(position, reader, settings).await?, permit))
    }

    async fn stage_first_version(
        &self,
        file: &File,
        body: Incoming,
    ) -> Result<(Edit, Option<OwnedSemaphorePermit>)> {
        let upload = Upload { body, expected_length: None };
        self.stage_upload(file, StreamPosition::Replace, upload, mark_modified(Edit::new())).await
    }

    async fn write_upload(
        &self,
        write: Write<'_>,
        position: StreamPosition,
        upload: Upload,
        settings: Edit,
    ) -> Result<Response> {
        let staged = self.stage_upload(&write.resource.file, position, upload, settings).await;
        let (edit, _permit) = staged.map_err(|error| write.conditions.convert_error(error))?;
        self.commit_write(write, edit).await
    }

    pub(crate) async fn commit_write(&self, write: Write<'_>, edit: Edit) -> Result<Response> {
        let Write { conditions, resource, entry } = write;
        let receipt = if let Some((parent, entry)) = entry {
            let _guard = self.file_locks.lock_file(entry.file_id).await;
            let result = parent.directory.commit_to_entry(&parent.names, &entry, edit).await;
            result.map_err(|error| conditions.convert_entry_error(error))?
        } else {
            let result = self.directories.commit_edit(&resource.file, edit).await;
            result.map_err(|error| conditions.convert_error(error))?
        };
        let response = build_response(StatusCode::NO_CONTENT, "");
        Ok(resource.add_version_headers(response, receipt.version))
    }

    pub(crate) async fn create_unlinked_file(
        &self,
        request: &Request,
        body: Incoming,
    ) -> Result<Response> {
        parse_query(request, [])?;
        check_content_headers(request, false)?;
        Conditions::parse(request)?.check_absent()?;
        let file = self.directories.allocate_file().await?;
        let (edit, _permit) = self.stage_first_version(&file, body).await?;
        let (record_capability, capability) =
            (self.options.record_capability.clone(), file.get_capability().clone());
        let record = spawn_blocking(move || record_capability(&capability)).await.ok();
        // A client that disconnects cancels this future.
        let mut guard = DeletionGuard { gateway: self, file: Some(file.clone()), record };
        let result = self.directories.commit_edit(&file, edit).await;
        let version = result.map_err(Error::into_definite)?.version;
        let capability = file.get_capability().expose_text();
        let mut response =
            build_json_response(StatusCode::CREATED, &json!({ "capability": capability }));
        set_header(&mut response, LOCATION, format!("/cap/{capability}"));
        guard.file = None;
        response.extensions_mut().insert(guard.record.take());
        Ok(Resource { file, has_path: false }.add_version_headers(response, version))
    }

    pub(crate) async fn put_target(
        &self,
        request: &Request,
        body: Incoming,
        target: Target,
    ) -> Result<Response> {
        check_content_headers(request, false)?;
        let ([retry], conditions) = (parse_query(request, ["retry"])?, Conditions::parse(request)?);
        let write = match &target {
            Target::Root(_) => {
                Write { conditions, resource: self.open_resource(&target).await?, entry: None }
            }
            Target::Child(parent, name) => match parent.directory.find_entry(name).await? {
                Some(entry) => Write::open_entry(conditions, parent, entry).await?,
                None if has_trailing_slash(request) => {
                    return Err(Failure::from_bad_request(
                        "PUT needs a path without a trailing slash",
                    ));
                }
                None => {
                    let precondition = match parse_retry(retry)? && conditions.is_empty() {
                        true => Precondition::Any,
                        false => Precondition::Absent,
                    };
                    return self
                        .create_child(&conditions, body, parent, (name, precondition))
                        .await;
                }
            },
        };
        let upload = Upload { body, expected_length: None };
        let checks_early = is_worth_checking(request, &upload) || upload.body.is_end_stream();
        let settings = prepare_edit(&write, retry, checks_early).await?;
        require_length(request)?;
        self.write_upload(write, StreamPosition::Replace, upload, mark_rewritten(settings)).await
    }

    async fn create_child(
        &self,
        conditions: &Conditions,
        body: Incoming,
        Parent { directory: parent, names }: &Parent,
        (name, precondition): (&[u8], Precondition),
    ) -> Result<Response> {
        if !parent.is_writable() {
            return Err(Error::PermissionDenied { required: "write" }.into());
        }
        conditions.check_absent()?;
        let size = body.size_hint().exact();
        let creation =
            parent.begin_creation_with_size(name, FileKind::File, precondition, size).await;
        let creation = creation.map_err(|error| conditions.convert_creation_error(error))?;
        let file = creation.get_file().clone();
        let (edit, _permit) = self.stage_first_version(&file, body).await?;
        let result = self.directories.commit_edit(&file, edit).await;
        let version = result.map_err(Error::into_definite)?.version;
        creation
            .require_parent_path(names)
            .link_file()
            .await
            .map_err(|error| conditions.convert_creation_error(error))?;
        let resource = Resource { file, has_path: true };
        Ok(resource.add_version_headers(build_response(StatusCode::CREATED, ""), version))
    }

    pub(crate) async fn patch_target(
        &self,
        request: &Request,
        body: Incoming,
        target: Target,
    ) -> Result<Response> {
        check_content_headers(request, true)?;
        let [retry, size] = parse_query(request, ["retry", "size"])?;
        let conditions = Conditions::parse(request)?;
        let is_small =
            body.size_hint().exact().is_some_and(|length| length <= MAX_SMALL_BODY_BYTES);
        let write = match &target {
            // Holding the name costs two versions of the directory, which a small edit pays only for a
            // condition.
            Target::Child(parent, name) if !(is_small && conditions.is_empty()) => {
                Write::open_entry(conditions, parent, parent.directory.get_entry(name).await?)
                    .await?
            }
            _ => Write { conditions, resource: self.open_resource(&target).await?, entry: None },
        };
        let header = request.headers.get(CONTENT_RANGE);
        let bytes = header.and_then(|value| parse_content_range(value.to_str().ok()?));
        match (bytes, size) {
            (Some(bytes), None) => {
                let upload = Upload { body, expected_length: Some(bytes.end - bytes.start) };
                let checks_early = is_worth_checking(request, &upload);
                let settings = prepare_edit(&write, retry, checks_early).await?;
                let position = StreamPosition::Offset(bytes.start);
                self.write_upload(write, position, upload, settings).await
            }
            (None, Some(size)) if header.is_none() && body.is_end_stream() => {
                let size = parse_value("size", &size)?;
                let edit = prepare_edit(&write, retry, false).await?;
                #[expect(
                    clippy::disallowed_methods,
                    reason = "`?size=0` frees space on full servers"
                )]
                let edit = edit.set_size(size).free_space_if_full();
                self.commit_write(write, edit).await
            }
            _ => {
                let message =
                    "PATCH needs either Content-Range: bytes FIRST-LAST/* or ?size=N with no body";
                Err(Failure::from_bad_request(message))
            }
        }
    }

    pub(crate) async fn resolve_write(
        &self,
        request: &Request,
        target: Target,
    ) -> Result<Response> {
        let [Some(pending)] = parse_query(request, ["resolve"])? else {
            return Err(Failure::from_bad_request("POST needs ?resolve=PENDING_WRITE"));
        };
        let (pending, resource) =
            (parse_value("resolve", &pending)?, self.open_resource(&target).await?);
        Conditions::parse(request)?.check_latest(&resource).await?;
        let is_applied = match pending {
            PendingChange::Write(pending) => resource.file.resolve_write(pending).await?,
            pending => {
                let directory = self.directories.open_root(resource.file.get_capability()).await?;
                directory.resolve_change(&pending).await?
            }
        };
        Ok(build_json_response(StatusCode::OK, &json!({ "is_applied": is_applied })))
    }
}
