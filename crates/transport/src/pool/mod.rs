//! The calling side: lazily opened connections to every server, shared by all files.

mod connection;
mod credential;
mod error;
mod notices;
mod pauses;
mod peer;
mod penalties;
mod transfer;
mod window;

pub use credential::CredentialCell;
pub use error::CallError;
pub use notices::NoticeSubscription;
pub use pauses::repeat_if_paused;
pub use peer::BusyReport;
pub use penalties::ServerPenalties;
pub use transfer::{PAUSE_CHECK_INTERVAL, PauseDetector, Transfer};
pub use window::{Direction, WindowPermit};

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::Instant;
use truckee_format::SigningKey;
use truckee_protocol::machine::lease::ServerClocks;
use truckee_protocol::{
    BootTime, Request, Response, ServerEntry, ServerId, SignedCredential, VerifiedRoster,
};

use crate::wire::measure_bytes;
use crate::{Network, RosterCell};
use peer::{Call, Peer, QueuedCall};
use window::Window;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Selects one of the connections to a server, so that transfers do not delay small requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Requests whose latency matters.
    Interactive,
    /// Staging, downloads and repair.
    Bulk,
    /// Lease renewals that large requests have delayed on the interactive lane.
    Urgent,
}

/// The timeouts of a pool, and the limits of each of its connections.
#[derive(Clone, Debug)]
pub struct PoolOptions {
    /// The time allowed for connecting and being admitted.
    pub connect_timeout: Duration,
    /// How long a server may send nothing, not even a heartbeat, while requests are outstanding.
    pub stall_timeout: Duration,
    /// The lifetime of a request on the interactive lane, from when it last advanced.
    pub interactive_timeout: Duration,
    /// The lifetime of a request on the bulk lane, or to a busy server.
    pub bulk_timeout: Duration,
    /// How long an unused connection stays open.
    pub idle_timeout: Duration,
    /// The most request bytes that wait to be written.
    pub max_queued_bytes: usize,
    /// The most requests without a response.
    pub max_outstanding_requests: usize,
    /// The frame bytes, in both directions together, after which a connection is replaced once no request
    /// awaits a response. From twice as many, new requests wait for that. A TLS key fails at about 256 GiB.
    pub replacement_bytes: u64,
    /// The site caches, which the pool calls like the roster's servers.
    pub site_caches: Vec<ServerEntry>,
}

impl Default for PoolOptions {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(4),
            stall_timeout: Duration::from_secs(5),
            interactive_timeout: Duration::from_secs(30),
            bulk_timeout: Duration::from_secs(120),
            idle_timeout: Duration::from_secs(180),
            max_queued_bytes: 16 << 20,
            max_outstanding_requests: 16384,
            replacement_bytes: 64 << 30,
            site_caches: Vec::new(),
        }
    }
}

/// A pool's totals since its creation. Bytes are those of frames, without TLS and TCP overhead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// The bytes written to servers.
    pub bytes_sent: u64,
    /// The bytes read from servers.
    pub bytes_received: u64,
    /// The requests written to servers.
    pub request_count: u64,
}

/// What the pool and its connection tasks share.
struct Shared {
    network: Arc<dyn Network>,
    credential: Arc<CredentialCell>,
    roster: RosterCell,
    options: PoolOptions,
    subscribers: RwLock<notices::Subscribers>,
    /// One for small requests, and one for [`Lane::Bulk`]. Without them, tasks run on `home_runtime`.
    runtimes: OnceLock<[Handle; 2]>,
    /// The runtime in which the pool was built, if any. A caller's own may stop while others still need its tasks.
    home_runtime: Option<Handle>,
    /// One for each [`Direction`].
    windows: [Arc<Window>; 2],
    /// The latest [`Transfer::get_progress_time`].
    progress_time: Mutex<Option<Instant>>,
    /// The latest [`Transfer::get_min_hedge_time`] of any download, for a hedge delay of zero.
    min_hedge_time: Mutex<Option<Instant>>,
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
    request_count: AtomicU64,
}

impl Shared {
    /// Returns the live server or the unrevoked site cache with the key `id`.
    fn find_entry<'a>(
        &'a self,
        roster: &'a VerifiedRoster,
        id: ServerId,
    ) -> Option<&'a ServerEntry> {
        let mut caches = self.options.site_caches.iter();
        roster
            .get_live_server(&id)
            .or_else(|| caches.find(|it| it.id == id && !roster.is_revoked(&id.0)))
    }

    fn get_runtime(&self, lane: Lane) -> Handle {
        let runtime =
            self.runtimes.get().map(|runtimes| &runtimes[usize::from(lane == Lane::Bulk)]);
        runtime.or(self.home_runtime.as_ref()).cloned().unwrap_or_else(Handle::current)
    }
}

/// Only `Pool` clones own this, so its drop marks the drop of the last one.
struct Peers {
    shared: Arc<Shared>,
    by_id: RwLock<BTreeMap<ServerId, Arc<Peer>>>,
    penalties: ServerPenalties,
    server_clocks: Mutex<ServerClocks>,
    pause_log: OnceLock<Arc<Mutex<pauses::PauseLog>>>,
    pause_checks: Once,
    flush_signal: tokio::sync::watch::Sender<Duration>,
}

impl Drop for Peers {
    fn drop(&mut self) {
        self.by_id.get_mut().values().for_each(|peer| peer.close_lanes());
    }
}

/// Sends requests to the servers of a roster. Its methods need a tokio runtime.
///
/// After the last clone is dropped, each connection finishes its outstanding requests and closes.
#[derive(Clone)]
pub struct Pool(Arc<Peers>);

impl Pool {
    /// Creates a pool without connections. A server has no `credential`.
    pub fn new(
        network: Arc<dyn Network>,
        credential: Option<SignedCredential>,
        roster: RosterCell,
        options: PoolOptions,
    ) -> Self {
        let (bytes_sent, bytes_received, request_count) = Default::default();
        let shared = Shared {
            network,
            credential: Arc::new(CredentialCell(credential.into())),
            roster,
            options,
            subscribers: RwLock::default(),
            runtimes: OnceLock::new(),
            home_runtime: Handle::try_current().ok(),
            windows: [Direction::Upload, Direction::Download].map(Window::new),
            progress_time: Mutex::default(),
            min_hedge_time: Mutex::default(),
            bytes_sent,
            bytes_received,
            request_count,
        };
        Self(Arc::new(Peers {
            shared: Arc::new(shared),
            by_id: RwLock::default(),
            penalties: ServerPenalties::default(),
            server_clocks: Mutex::default(),
            pause_log: OnceLock::new(),
            pause_checks: Once::new(),
            flush_signal: Default::default(),
        }))
    }

    /// Runs later bulk connections and transfers on `runtime`, and interactive connections on the
    /// current one, so that a small reply never waits for a thread that codes. Only the first call counts.
    pub fn set_bulk_runtime(&self, runtime: Handle) {
        self.0.shared.runtimes.get_or_init(|| [Handle::current(), runtime]);
    }

    /// Returns the runtime for the tasks of `lane`.
    pub fn get_runtime(&self, lane: Lane) -> Handle {
        self.0.shared.get_runtime(lane)
    }

    /// Starts `task`, which outlives its caller, on the runtime for small requests.
    pub fn spawn_task<F>(&self, task: F) -> tokio::task::JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        self.get_runtime(Lane::Interactive).spawn(task)
    }

    /// Returns the current roster.
    pub fn get_roster(&self) -> Arc<VerifiedRoster> {
        self.0.shared.roster.get()
    }

    /// Returns the snapshot catalog that the pool reads and updates.
    pub fn get_catalog_cell(&self) -> &crate::CatalogCell {
        self.0.shared.roster.get_catalog_cell()
    }

    /// Returns the site caches of the pool's options.
    pub fn list_site_caches(&self) -> &[ServerEntry] {
        &self.0.shared.options.site_caches
    }

    /// Returns the credential that the pool presents to servers.
    pub fn get_credential(&self) -> Option<SignedCredential> {
        self.0.shared.credential.get_credential()
    }

    /// Returns the cell in which a renewal replaces that credential.
    pub fn get_credential_cell(&self) -> &Arc<CredentialCell> {
        &self.0.shared.credential
    }

    /// Returns the time by which leases expire.
    pub fn get_boot_time(&self) -> BootTime {
        self.0.shared.network.get_boot_time()
    }

    /// Returns this machine's wall-clock time.
    pub fn get_wall_time(&self) -> std::time::SystemTime {
        self.0.shared.network.get_wall_time()
    }

    /// Returns the cell that the pool reads and updates.
    pub fn get_roster_cell(&self) -> RosterCell {
        self.0.shared.roster.clone()
    }

    /// Queues `request`. It is sent even if the result is dropped, in order with the other requests
    /// for `server` and `lane`, and at most once. With `writer_key`, it proves that key.
    ///
    /// A request that expects no response yields `Reply::Done` once it is encoded.
    pub fn send(
        &self,
        server: ServerId,
        lane: Lane,
        request: Request,
        writer_key: Option<&Arc<SigningKey>>,
    ) -> PendingResponse {
        self.send_in_transfer(server, lane, request, writer_key, None)
    }

    /// Like [`Self::send`], and records in `transfer` when the request advances.
    pub fn send_in_transfer(
        &self,
        server: ServerId,
        lane: Lane,
        request: Request,
        writer_key: Option<&Arc<SigningKey>>,
        transfer: Option<&Transfer>,
    ) -> PendingResponse {
        self.start_pause_checks();
        let (call, response) = Call::new(transfer.cloned());
        match self.find_peer(server) {
            Some(peer) => peer.send_request(lane, call, request, writer_key),
            None => call.complete_with(Err(CallError::RevokedServer)),
        }
        response
    }

    /// Waits until the link has room for a transfer of `byte_count`, or has made no progress for 2 s.
    pub async fn acquire_permit(&self, direction: Direction, byte_count: u64) -> WindowPermit {
        self.0.shared.windows[direction as usize].acquire_permit(byte_count).await
    }

    /// Records that this process has resumed after a pause, which counts as a wait for the link.
    pub fn record_resumption(&self) {
        *self.0.shared.progress_time.lock() = Some(Instant::now());
    }

    /// Returns how long a server may send nothing before its connection fails.
    pub fn get_stall_timeout(&self) -> Duration {
        self.0.shared.options.stall_timeout
    }

    /// Like [`Transfer::get_min_hedge_time`], for a download that began at `start_time` and may still wait
    /// behind the replies of other servers to other transfers.
    pub fn get_min_hedge_time(
        &self,
        start_time: Instant,
        hedge_delay: Duration,
    ) -> Option<Instant> {
        let time = (*self.0.shared.min_hedge_time.lock())?;
        Some(time.min(start_time + transfer::MAX_HEDGE_POSTPONEMENT) + hedge_delay)
    }

    /// Returns when any transfer last made progress while it waited for the link.
    pub fn get_progress_time(&self) -> Option<Instant> {
        *self.0.shared.progress_time.lock()
    }

    /// Sends an idempotent `request`, and again whenever its connection times out. The caller sets the
    /// time limit, which may then be longer than the pool's.
    pub async fn send_with_retries(
        &self,
        server: ServerId,
        lane: Lane,
        request: Request,
        writer_key: Option<&Arc<SigningKey>>,
        transfer: Option<&Transfer>,
    ) -> Result<Response, CallError> {
        loop {
            match self.send_in_transfer(server, lane, request.clone(), writer_key, transfer).await {
                Err(CallError::TimedOut) => tokio::time::sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    /// Asks `server` for its status. By the time of any response, the pool and the server both have
    /// the newer of their rosters.
    pub fn probe(&self, server: ServerId) -> PendingResponse {
        self.send(server, Lane::Interactive, Request::GetStatus, None)
    }

    /// Returns the larger of the smoothed interactive round trip and the time for which `server`
    /// has left the interactive lane waiting. It is zero before the first contact.
    ///
    /// Returns `None` while the server is revoked or known to be unreachable, and then starts a
    /// connection attempt if the backoff has passed.
    pub fn estimate_latency(&self, server: ServerId) -> Option<Duration> {
        self.find_peer(server)?.estimate_latency()
    }

    /// Returns the channel on which a flush announces that it has probed the servers. Its value is the
    /// latency from which a server counts as silent. The flush then waits briefly until no receiver remains.
    pub fn get_flush_signal(&self) -> &tokio::sync::watch::Sender<Duration> {
        &self.0.flush_signal
    }

    /// Returns the record of the servers whose replies were useless.
    pub fn get_penalties(&self) -> &ServerPenalties {
        &self.0.penalties
    }

    /// Returns what the servers' clocks have shown of this machine's pauses.
    pub fn get_server_clocks(&self) -> &Mutex<ServerClocks> {
        &self.0.server_clocks
    }

    /// Returns whether `server` has just said that requests are waiting for their turn. It may lie.
    pub fn is_busy(&self, server: ServerId) -> bool {
        self.find_peer(server).is_some_and(|peer| peer.is_busy())
    }

    /// Returns the last report in which `server` said that it is busy. It may lie.
    pub fn get_busy_report(&self, server: ServerId) -> Option<BusyReport> {
        self.find_peer(server).and_then(|peer| peer.state.lock().busy_report)
    }

    /// Returns the totals over all connections.
    pub fn get_traffic(&self) -> Traffic {
        let shared = &self.0.shared;
        Traffic {
            bytes_sent: shared.bytes_sent.load(Ordering::Relaxed),
            bytes_received: shared.bytes_received.load(Ordering::Relaxed),
            request_count: shared.request_count.load(Ordering::Relaxed),
        }
    }

    /// Creates state only for a server of the roster, so forged identifiers cannot grow the map.
    fn find_peer(&self, server: ServerId) -> Option<Arc<Peer>> {
        if let Some(peer) = self.0.by_id.read().get(&server) {
            return Some(peer.clone());
        }
        self.0.shared.find_entry(&self.get_roster(), server)?;
        let create_peer = || Arc::new(Peer::new(server, self.0.shared.clone()));
        Some(self.0.by_id.write().entry(server).or_insert_with(create_peer).clone())
    }
}

impl Peer {
    fn send_request(
        self: &Arc<Self>,
        lane: Lane,
        call: Call,
        request: Request,
        writer_key: Option<&Arc<SigningKey>>,
    ) {
        let (request_bytes, writer_key) = (measure_bytes(&request), writer_key.cloned());
        self.enqueue_call(lane, QueuedCall { call, request, request_bytes, writer_key });
    }
}

/// The response to a queued request. Dropping it does not cancel the request.
pub struct PendingResponse(oneshot::Receiver<Result<Response, CallError>>);

impl Future for PendingResponse {
    type Output = Result<Response, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let polled = Pin::new(&mut self.0).poll(context);
        polled.map(|result| result.unwrap_or(Err(CallError::ConnectionLost)))
    }
}
