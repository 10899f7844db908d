//! Keeps the cache leases of all shares, sends their recalls, and delays the requests that they block.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until};
use truckee_format::{FileId, NodeId, Payload, SignedProposal};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    BootTime, CACHE_LEASE_TERM, CacheGrants, CacheLeaseId, ClientId, Epoch, HeadRequest, Notice,
    Refusal, Reply, Response, Role,
};
use truckee_transport::{Caller, NoticeSender, Pool};

use super::{Answered, DelayedRequest};
use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

/// The most cache leases of one file, and of all. Past them, reads get their answer without a lease.
const MAX_FILE_GRANTS: usize = 16_384;
const MAX_SERVER_GRANTS: usize = 131_072;
/// How long a blocked request waits before its sender has to repeat it. Every reply is a sample of
/// the server's latency, so it must not wait for a dead holder's whole term.
const MAX_DELAY: Duration = Duration::from_millis(100);
/// The most memory of blocked requests. Further ones are refused without a wait.
const MAX_DELAYED_BYTES: usize = 16 << 20;
const REQUEST_OVERHEAD_BYTES: usize = 4096;

#[derive(Default)]
struct FileGrants {
    grants: CacheGrants,
    /// Signals a release after which at most the writer's own lease remains.
    release: Arc<Notify>,
}

#[derive(Default)]
struct Table {
    /// Not part of a [`HostedShare`], which may be unloaded or replaced within a term.
    files: BTreeMap<FileId, FileGrants>,
    grant_count: usize,
    next_sweep_time: BootTime,
}

pub(crate) struct CacheLeases {
    table: Mutex<Table>,
    /// When the server started, if it had shares then.
    restart_time: Option<BootTime>,
    delayed_bytes: Semaphore,
    notices: NoticeSender,
    pool: Pool,
}

/// A request that cache leases may block.
pub(super) struct BlockedRequest {
    byte_count: usize,
    attempt: Box<dyn Fn(&mut LockedShare<'_>) -> Answered + Send + Sync>,
}

impl CacheLeases {
    pub(super) fn new(pool: Pool, notices: NoticeSender, is_restart: bool) -> Self {
        let restart_time = is_restart.then(|| pool.get_boot_time());
        Self {
            table: Mutex::default(),
            restart_time,
            delayed_bytes: Semaphore::new(MAX_DELAYED_BYTES),
            notices,
            pool,
        }
    }

    fn get_recent_restart(&self, now: BootTime) -> Option<BootTime> {
        self.restart_time.filter(|time| now < *time + CACHE_LEASE_TERM)
    }

    /// Applies `update` to the grants of `file_id`, and sends the recalls that it causes.
    pub(crate) fn update_grants<T>(
        &self,
        file_id: FileId,
        update: impl FnOnce(&mut CacheGrants, BootTime) -> T,
    ) -> T {
        let table = &mut *self.table.lock();
        let now = self.pool.get_boot_time();
        let mut unlisted = CacheGrants::default();
        match self.get_recent_restart(now) {
            Some(restart_time) => unlisted.delay_votes(restart_time),
            None if now >= table.next_sweep_time => table.remove_idle_files(now),
            None => {}
        }
        let mut entry = table.files.entry(file_id);
        let grants = match &mut entry {
            Entry::Occupied(listed) => &mut listed.get_mut().grants,
            Entry::Vacant(_) => &mut unlisted,
        };
        table.grant_count -= grants.count_grants();
        let output = update(grants, now);
        table.grant_count += grants.count_grants();
        for (connection_id, id) in grants.take_recalls() {
            self.notices.send_notice(connection_id, file_id, Notice::CacheLeaseRecalled(id));
        }
        if !unlisted.is_idle(now) {
            entry.or_insert_with(|| FileGrants { grants: unlisted, release: Arc::default() });
        }
        output
    }

    /// Exempts a new share from the delay after a restart, since it has never granted a lease.
    pub(super) fn record_creation(&self, file_id: FileId) {
        if self.get_recent_restart(self.pool.get_boot_time()).is_some() {
            self.table.lock().files.entry(file_id).or_default();
        }
    }

    pub(super) fn release_lease(&self, caller: &Caller, file_id: FileId, id: CacheLeaseId) {
        let Some(release) = self.get_release_signal(file_id) else { return };
        let remaining_count = self.update_grants(file_id, |grants, _| {
            grants.release_grant(caller.connection_id, id);
            grants.count_grants()
        });
        if remaining_count <= 1 {
            release.notify_waiters();
        }
    }

    fn get_release_signal(&self, file_id: FileId) -> Option<Arc<Notify>> {
        Some(self.table.lock().files.get(&file_id)?.release.clone())
    }
}

impl Table {
    fn remove_idle_files(&mut self, now: BootTime) {
        self.files.retain(|_, file| {
            file.grants.remove_expired(now);
            !file.grants.is_idle(now)
        });
        self.grant_count = self.files.values().map(|file| file.grants.count_grants()).sum();
        self.next_sweep_time = now + CACHE_LEASE_TERM;
    }
}

impl LockedShare<'_> {
    /// Returns whether the answer to `request` carries a cache lease. A file that another client is
    /// editing gets none, so its edits never wait for a recall.
    pub(super) fn grant_cache_lease(&mut self, caller: &Caller, request: &HeadRequest) -> bool {
        let Some(lease) = request.cache_lease.filter(|_| caller.role != Role::Server) else {
            return false;
        };
        let (leases, file_id) = (&self.server.leases, self.hosted.get_file_id());
        let is_edited = self.state.last_writer.is_some_and(|(client_id, time)| {
            client_id != lease.client_id && time.elapsed() < CACHE_LEASE_TERM
        });
        !is_edited
            && !leases.has_exclusive_rival(file_id, lease.client_id)
            && self.update_cache_grants(|grants, _| grants.count_grants()) < MAX_FILE_GRANTS
            && leases.cache.table.lock().grant_count < MAX_SERVER_GRANTS
            && self.get_machine().grant_cache_lease(request.epoch, caller.connection_id, lease)
    }

    /// Recalls the leases of all clients but `client_id`, which is about to propose.
    pub(super) fn recall_cache_leases(&mut self, client_id: ClientId) -> Result<(), Refusal> {
        self.state.last_writer = Some((client_id, Instant::now()));
        self.update_cache_grants(|grants, now| {
            grants.recall_grants(|it| it.client_id == client_id, now)
        })
    }

    pub(super) fn answer_recall_request(&mut self, client_id: ClientId) -> Answered {
        self.attempt_or_delay(0, move |share| {
            share.recall_cache_leases(client_id).map(|()| Reply::Done.into())
        })
    }

    pub(super) fn accept_after_recalls(
        &mut self,
        (epoch, cache_lease, expiry_unix_ms): (Epoch, Option<CacheLeaseId>, Option<u64>),
        proposal: Arc<SignedProposal>,
        payload: Payload,
        proof_subtrees: Vec<NodeId>,
    ) -> Answered {
        let byte_count = payload.count_record_bytes()
            + size_of_val(&proposal.body.changes[..])
            + size_of_val(&proof_subtrees[..]);
        self.attempt_or_delay(byte_count, move |share| {
            if expiry_unix_ms.is_some_and(|expiry| expiry <= share.server.options.get_unix_ms()) {
                return Err(Refusal::Expired);
            }
            share.accept_proposal((epoch, cache_lease), &proposal, &payload, &proof_subtrees)
        })
    }

    fn attempt_or_delay(
        &mut self,
        byte_count: usize,
        attempt: impl Fn(&mut LockedShare<'_>) -> Answered + Send + Sync + 'static,
    ) -> Answered {
        match attempt(self) {
            Err(Refusal::CacheLeased) => {
                let request = BlockedRequest { byte_count, attempt: Box::new(attempt) };
                Ok(self.delay_request(DelayedRequest::Blocked(request)))
            }
            answered => answered,
        }
    }
}

impl Server {
    /// Repeats `request` whenever it may have been unblocked, for up to [`MAX_DELAY`].
    pub(super) async fn answer_blocked_request(
        &self,
        hosted: &Arc<HostedShare>,
        request: BlockedRequest,
    ) -> Response {
        let (leases, deadline) = (&self.leases.cache, Instant::now() + MAX_DELAY);
        let byte_count = (request.byte_count + REQUEST_OVERHEAD_BYTES) as u32;
        let _memory =
            leases.delayed_bytes.try_acquire_many(byte_count).map_err(|_| Refusal::CacheLeased)?;
        let release = leases.get_release_signal(hosted.get_file_id()).unwrap_or_default();
        loop {
            let (released, head_changed) = (release.notified(), hosted.head_change.notified());
            let answered = (request.attempt)(&mut hosted.lock(self));
            if !matches!(answered, Err(Refusal::CacheLeased)) || Instant::now() >= deadline {
                return self.wait_for_durable_reply(answered?).await;
            }
            tokio::select! {
                biased;
                () = released => {}
                () = head_changed => {}
                () = sleep_until(deadline) => {}
            }
        }
    }
}
