//! The connection to a grid, and the state that it keeps for open files.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_cache::HandleCache;
use truckee_config::{ClientConfig, ConfigError};
use truckee_format::{Capability, Entropy, FileId};
use truckee_protocol::{ServerId, ServerStatus, Snapshot};
use truckee_quorum::RemoteFile;
use truckee_transport::Pool;

use crate::cache::ReadCache;
use crate::lease::{ClientIdentity, LeaseSlot, LockFenceState, LockRegistry};
use crate::observer::ObserverCell;
use crate::snapshots::SnapshotBinding;
use crate::tiers::{CacheTiers, EditActivity};
use crate::versions::{HistoryCache, VersionSettings, get_user_name};
use crate::write::{ServerOffsets, Writer};
use crate::{Error, File, Operation, Result};

/// The closed files whose placement and writer session a client remembers.
const MAX_CLOSED_FILES: usize = 4096;

/// The largest [`ClientOptions::timeout`]. A larger one counts as this.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

/// Settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// How long one step of an operation waits for servers before it fails. A long transfer has
    /// many steps, so this bounds its stalls and not its duration.
    pub timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(7) }
    }
}

/// A connection to one grid. Clones share connections, and handles to one file share its writer, so
/// they never compete with each other.
///
/// It needs a tokio runtime with the time and I/O drivers.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<ClientState>);

pub(crate) struct ClientState {
    pub(crate) pool: Pool,
    pub(crate) entropy: Entropy,
    pub(crate) options: ClientOptions,
    pub(crate) host_name: Arc<str>,
    /// The snapshot that the client reads, and the client that opened it.
    pub(crate) snapshot: Option<(SnapshotBinding, Client)>,
    pub(crate) version_settings: Arc<VersionSettings>,
    uses_read_leases: AtomicBool,
    pub(crate) start_time: Instant,
    pub(crate) observer: ObserverCell,
    files: Mutex<HandleCache<FileId, SharedFile>>,
    lock_registry: Arc<LockRegistry>,
    server_offsets: Arc<ServerOffsets>,
    allows_cached_handles: Arc<AtomicBool>,
    cache: Arc<ReadCache>,
    pub(crate) tiers: Arc<CacheTiers>,
    asks_spare_share: Arc<AtomicBool>,
    /// The last answer of each server that a creation probed, and when it came.
    pub(crate) server_statuses: Mutex<BTreeMap<ServerId, (Instant, Option<ServerStatus>)>>,
    /// The servers that the last creation left out for being slow.
    pub(crate) bypassed_servers: Mutex<BTreeSet<ServerId>>,
    /// It has one receiver for each creation that still has requests to its last servers.
    pub(crate) unfinished_creations: tokio::sync::watch::Sender<()>,
    /// It has one receiver for each [`crate::CleanupGuard`].
    pub(crate) cleanups: tokio::sync::watch::Sender<()>,
    pub(crate) submission_limit: crate::relay::SubmissionLimit,
    /// The quarantined servers that each server named at its last probe.
    pub(crate) reported_quarantines: Mutex<BTreeMap<ServerId, Vec<ServerId>>>,
}

/// What all handles to one file have in common.
pub(crate) struct SharedFile {
    pub(crate) remote: RemoteFile,
    pub(crate) timeout: Duration,
    pub(crate) observer: ObserverCell,
    pub(crate) writer: OnceLock<Arc<Writer>>,
    pub(crate) forces_classic_proposals: Arc<AtomicBool>,
    pub(crate) creates_scratch_file: Arc<AtomicBool>,
    pub(crate) identity: Arc<ClientIdentity>,
    pub(crate) history: Arc<HistoryCache>,
    pub(crate) version_settings: Arc<VersionSettings>,
    pub(crate) lease_slot: Arc<LeaseSlot>,
    pub(crate) lock_fence: LockFenceState,
    pub(crate) server_offsets: Arc<ServerOffsets>,
    pub(crate) allows_cached_handles: Arc<AtomicBool>,
    pub(crate) snapshot: Option<Arc<Snapshot>>,
    pub(crate) uses_read_leases: bool,
    pub(crate) cache: Arc<ReadCache>,
    pub(crate) tiers: Arc<CacheTiers>,
    pub(crate) edit_activity: Mutex<EditActivity>,
    pub(crate) asks_spare_share: Arc<AtomicBool>,
}

impl SharedFile {
    /// Returns the state of another client of the file, which only holds a version fence up to `last_version`.
    pub(crate) fn to_version_fence_holder(&self, last_version: crate::Version) -> Self {
        Self {
            remote: self.remote.clone(),
            timeout: self.timeout,
            observer: self.observer.clone(),
            writer: OnceLock::new(),
            forces_classic_proposals: Arc::default(),
            creates_scratch_file: Arc::default(),
            identity: Arc::new(self.identity.to_version_fence_holder(last_version)),
            history: self.history.clone(),
            version_settings: self.version_settings.clone(),
            lease_slot: Arc::default(),
            lock_fence: LockFenceState::new(Arc::default()),
            server_offsets: self.server_offsets.clone(),
            allows_cached_handles: Arc::default(),
            snapshot: None,
            uses_read_leases: false,
            cache: self.cache.clone(),
            tiers: self.tiers.clone(),
            edit_activity: Mutex::default(),
            asks_spare_share: self.asks_spare_share.clone(),
        }
    }
}

impl Client {
    /// Builds a client from the configuration file at `path`, or else the one that
    /// `TRUCKEE_CONFIG` names, or else the one in the user's configuration directory.
    ///
    /// Connections open when they are first needed.
    pub fn from_config_file(path: Option<&Path>) -> Result<Self, ConfigError> {
        let config = ClientConfig::load(&ClientConfig::find_path(path)?)?;
        Ok(Self::new(config.connect_pool()?, Entropy::from_system(), ClientOptions::default())
            .with_read_leases(config.read_leases))
    }

    /// Builds a client on `pool`. Outside tests, `entropy` must be [`Entropy::from_system`].
    pub fn new(pool: Pool, entropy: Entropy, options: ClientOptions) -> Self {
        let system = rustix::system::uname();
        let host_name = system.nodename().to_string_lossy();
        Self::with_names(
            pool,
            entropy,
            options,
            &format!("{}@{host_name}", get_user_name()),
            &host_name,
        )
    }

    /// Like [`Client::new`], but its lease claims and versions carry only `host_name`.
    pub fn with_host_name(
        pool: Pool,
        entropy: Entropy,
        options: ClientOptions,
        host_name: &str,
    ) -> Self {
        Self::with_names(pool, entropy, options, host_name, host_name)
    }

    fn with_names(
        pool: Pool,
        entropy: Entropy,
        options: ClientOptions,
        writer_name: &str,
        host_name: &str,
    ) -> Self {
        let options = ClientOptions { timeout: options.timeout.min(MAX_TIMEOUT) };
        pool.exclude_pauses_from(options.timeout);
        let (observer, cache, server_statuses) = Default::default();
        Self(Arc::new(ClientState {
            tiers: Arc::new(CacheTiers::new(&pool)),
            pool,
            entropy,
            options,
            host_name: host_name.into(),
            snapshot: None,
            version_settings: Arc::new(VersionSettings::new(writer_name)),
            uses_read_leases: AtomicBool::new(false),
            start_time: Instant::now(),
            observer,
            files: Mutex::new(HandleCache::new(MAX_CLOSED_FILES)),
            lock_registry: Arc::default(),
            server_offsets: Arc::default(),
            allows_cached_handles: Arc::new(true.into()),
            cache,
            bypassed_servers: Mutex::default(),
            unfinished_creations: Default::default(),
            cleanups: Default::default(),
            submission_limit: Default::default(),
            asks_spare_share: Arc::default(),
            reported_quarantines: Mutex::default(),
            server_statuses,
        }))
    }

    /// Like [`Client::open_snapshot`], for a `snapshot` of the pool's catalog.
    pub fn to_snapshot_client(&self, snapshot: Snapshot) -> Self {
        self.bind_snapshot(SnapshotBinding::new(snapshot, true))
    }

    pub(crate) fn bind_snapshot(&self, binding: SnapshotBinding) -> Self {
        let ClientState { pool, entropy, options, host_name, cache, observer, .. } = &*self.0;
        let mut client =
            Self::with_host_name(pool.clone(), entropy.clone(), options.clone(), host_name);
        let live_client = self.get_live_client().unwrap_or(self).clone();
        let state = Arc::get_mut(&mut client.0).expect("the client has no clone yet");
        (state.snapshot, state.cache, state.observer) =
            (Some((binding, live_client)), cache.clone(), observer.clone());
        state.tiers = self.0.tiers.clone();
        client
    }

    /// Sets whether reads of bytes use cache leases, as on a handle from [`File::to_cached`]. Call it
    /// before opening any file.
    ///
    /// A cached range then needs no message, and another one k requests. It is off by default because
    /// freshness then depends on a clock that a hypervisor can stop. Turn it on for clients that are never
    /// paused in that way, and that read the same files repeatedly. See `journal/cache-leases.md`.
    pub fn with_read_leases(self, is_enabled: bool) -> Self {
        self.0.uses_read_leases.store(is_enabled, Ordering::Relaxed);
        self
    }

    /// Makes the handles from [`File::to_cached`] use cache leases only after [`Self::with_read_leases`].
    pub fn restrict_cache_leases(&self) {
        let is_allowed = self.0.uses_read_leases.load(Ordering::Relaxed);
        self.0.allows_cached_handles.store(is_allowed, Ordering::Relaxed);
    }

    /// Returns the client's connections, with their roster and traffic counters.
    pub fn get_pool(&self) -> &Pool {
        &self.0.pool
    }

    /// Empties the client's cache of verified segments and tree nodes, and sets its memory, which is
    /// [`crate::DEFAULT_CACHE_BYTES`] at first. 0 turns it off.
    pub fn set_cache_capacity(&self, capacity_bytes: usize) {
        self.0.cache.set_capacity(capacity_bytes);
    }

    /// Makes a lone read of up to 64 KiB ask one server more than it needs, unless the servers are busy.
    ///
    /// One slow server then delays no such read. It is off by default because it costs a sixth more
    /// requests and twice the proofs. Turn it on where the tail latency of reads matters more than the
    /// servers' CPU time and device reads. See `journal/spare-share.md`.
    pub fn set_spare_share(&self, is_enabled: bool) {
        self.0.asks_spare_share.store(is_enabled, Ordering::Relaxed);
    }

    /// Returns the client's source of randomness.
    pub fn get_entropy(&self) -> &Entropy {
        &self.0.entropy
    }

    /// Finds the servers of the file that `capability` names.
    ///
    /// # Errors
    ///
    /// [`crate::Error::Unavailable`] if no server that answers holds the file.
    pub async fn open_file(&self, capability: &Capability) -> Result<File> {
        let file_id = capability.get_file_id();
        let cached = self.0.files.lock().get_value(&file_id);
        let shared = match cached {
            Some(shared) => shared,
            None => {
                let deadline = Instant::now() + self.0.options.timeout;
                let timer = self.0.observer.start_timer();
                let located =
                    RemoteFile::locate(&self.0.pool, &self.0.entropy, file_id, deadline).await;
                let remote =
                    timer.record_result(Operation::Locate, located.map_err(Error::from))?;
                self.register_file(self.apply_snapshot(remote, capability).await?)
            }
        };
        Ok(File::new(shared, capability.clone()))
    }

    /// Queues the roots that still wait for a request to carry them.
    pub(crate) fn publish_roots(&self) {
        self.0.files.lock().list_values().for_each(|shared| shared.remote.publish_root());
    }

    /// Returns whether the client holds a valid cache lease on `file_id`. It sends nothing.
    pub fn has_cache_lease(&self, file_id: FileId) -> bool {
        let shared = self.0.files.lock().get_value(&file_id);
        shared.is_some_and(|shared| shared.remote.get_cached_root().is_some())
    }

    pub(crate) fn release_cache_leases(&self) {
        self.0.files.lock().list_values().for_each(|shared| shared.remote.release_cache_lease());
    }

    pub(crate) fn register_file(&self, remote: RemoteFile) -> Arc<SharedFile> {
        let (file_id, mut cache) = (remote.get_file_id(), self.0.files.lock());
        if let Some(shared) = cache.get_value(&file_id) {
            return shared;
        }
        let (timeout, observer) = (self.0.options.timeout, self.0.observer.clone());
        let shared = SharedFile {
            history: HistoryCache::new(remote.clone(), timeout),
            version_settings: self.0.version_settings.clone(),
            remote,
            timeout,
            observer,
            writer: OnceLock::new(),
            forces_classic_proposals: Arc::default(),
            creates_scratch_file: Arc::default(),
            identity: Arc::new(ClientIdentity::generate(
                self.0.pool.clone(),
                &self.0.entropy,
                self.0.host_name.clone(),
            )),
            lease_slot: Arc::default(),
            lock_fence: LockFenceState::new(self.0.lock_registry.clone()),
            server_offsets: self.0.server_offsets.clone(),
            allows_cached_handles: self.0.allows_cached_handles.clone(),
            snapshot: self.0.snapshot.as_ref().map(|(binding, _)| binding.get_snapshot().clone()),
            uses_read_leases: self.0.uses_read_leases.load(Ordering::Relaxed),
            cache: self.0.cache.clone(),
            tiers: self.0.tiers.clone(),
            edit_activity: Mutex::default(),
            asks_spare_share: self.0.asks_spare_share.clone(),
        };
        cache.insert_value(file_id, Arc::new(shared))
    }
}
