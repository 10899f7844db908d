//! Drives a file's [`CacheLeaseHolder`].
//!
//! A cached read opens the holder's round. While that is open, every freshness round of the file asks
//! for its lease and reports the answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout};
use truckee_format::{SegmentRange, ShareIndex, SignedProposal, SignedRoot};
use truckee_protocol::machine::lease::{CacheGrant, CacheLeaseHolder};
use truckee_protocol::{
    BootTime, CacheLeaseId, CacheLeaseRequest, ClientId, FileRequest, HeadRequest, Notice,
    Placement, Reply, Request, ServerId, get_root_version,
};
use truckee_transport::{Lane, NoticeSubscription};

use crate::{Event, LatestRead, RemoteFile, Round, Unavailable};

/// How many hedge delays a read waits for another's lease, and a round for further grants.
const GRANT_WAIT_HEDGE_DELAYS: u32 = 4;

pub(crate) struct CacheLeaseSlot {
    holder: Arc<Mutex<CacheLeaseHolder>>,
    /// The client of the read that is asking for a lease, if there is one.
    requester: Mutex<Option<ClientId>>,
    request_lock: Arc<tokio::sync::Mutex<()>>,
    /// Whether the running request will probably succeed, so that other reads wait for it.
    expects_grant: AtomicBool,
    _subscription: NoticeSubscription,
}

/// Ends a request for a lease when it is dropped.
struct RequestGuard {
    file: RemoteFile,
    _lock_guard: OwnedMutexGuard<()>,
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        *self.file.get_cache_lease_slot().requester.lock() = None;
    }
}

impl RemoteFile {
    fn get_cache_lease_slot(&self) -> &CacheLeaseSlot {
        self.0.cache_lease.get_or_init(|| {
            let holder = Arc::new(Mutex::new(CacheLeaseHolder::new(
                self.0.entropy.generate_below(u64::MAX),
            )));
            let recalled = holder.clone();
            let _subscription = self.0.pool.subscribe_notices(self.0.file_id, move |notice| {
                if let Notice::CacheLeaseRecalled(id) = notice {
                    recalled.lock().handle_recall(id);
                }
            });
            let (requester, request_lock, expects_grant) = Default::default();
            CacheLeaseSlot { holder, requester, request_lock, expects_grant, _subscription }
        })
    }

    /// Returns the readable root, if `is_usable` accepts it at the current time.
    fn find_leased_root(
        &self,
        is_usable: impl FnOnce(&CacheLeaseHolder, &SignedRoot, BootTime) -> bool,
    ) -> Option<Arc<SignedRoot>> {
        let slot = self.0.cache_lease.get().filter(|_| self.check_fork().is_ok())?;
        let root = self.get_readable_root()?;
        let pause_time = self.0.pool.get_server_clocks().lock().get_last_pause_time();
        let holder = &mut *slot.holder.lock();
        holder.handle_pause(pause_time);
        is_usable(holder, &root, self.0.pool.get_boot_time()).then_some(root)
    }

    /// Returns the latest root if a cache lease proves that it is the latest.
    pub fn get_cached_root(&self) -> Option<Arc<SignedRoot>> {
        self.find_leased_root(|holder, root, now| holder.is_latest(root.version, now))
    }

    /// Returns the parent of this client's proposal in flight, if a cache lease proves that it has the latest
    /// size and `segments`.
    pub fn find_root_beside_own_write(&self, segments: SegmentRange) -> Option<Arc<SignedRoot>> {
        let root = self.find_leased_root(|holder, root, now| {
            let keeps_segments = |proposal: &SignedProposal| {
                let mut changed = proposal.body.changes.iter().map(|it| it.node.get_segments());
                (proposal.body.size, proposal.body.deleted) == (root.size, false)
                    && changed.all(|it| it.intersect(segments).is_none())
            };
            !holder.is_latest(root.version, now)
                && holder.find_only_successor(root.version, now).is_some_and(keeps_segments)
        });
        root.filter(|root| root.version == self.get_highest_version())
    }

    /// Precedes the use of a reply with the clock of `server`, in a round that began at `start_time`. A pause
    /// that it shows ends the cache leases of all files.
    pub(crate) fn record_server_clock(
        &self,
        server: ServerId,
        boot_time_ms: u64,
        start_time: BootTime,
    ) {
        let (pool, tolerated_liars) = (&self.0.pool, self.get_encoding().tolerated_liars());
        let clocks = &mut pool.get_server_clocks().lock();
        clocks.record_reading(
            server,
            boot_time_ms,
            start_time..=pool.get_boot_time(),
            tolerated_liars,
        );
    }

    fn get_cache_lease_start(&self) -> Option<BootTime> {
        let start_time = self.0.cache_lease.get()?.holder.lock().get_start_time();
        self.get_cached_root().and(start_time)
    }

    /// Returns whether a freshness round of this file will probably confirm the cache lease of `other`.
    pub fn can_confirm_lease(&self, other: &Self) -> bool {
        let Some(start_time) = other.get_cache_lease_start() else { return false };
        let placement = self.get_placement();
        let shares = self.list_ranked_shares(&placement).into_iter();
        let clocks = self.0.pool.get_server_clocks().lock();
        let servers =
            shares.take(placement.quorums.read.into()).map(|it| placement.get_member(it).server);
        let known_clocks = servers.filter_map(|it| clocks.find_confirmed_time(&it, start_time));
        known_clocks.count() > placement.encoding.tolerated_liars()
    }

    /// Returns whether `other` has a cache lease, and the clocks of this file's servers show no pause of the
    /// client from its start until `time`. That takes a round of this file that has started after `time`.
    pub fn has_confirmed_lease(&self, other: &Self, time: BootTime) -> bool {
        let Some(start_time) = other.get_cache_lease_start() else { return false };
        let placement = self.get_placement();
        let servers = placement.members.iter().map(|member| member.server);
        let [own_liars, other_liars] = [self, other].map(|it| it.get_encoding().tolerated_liars());
        let clocks = self.0.pool.get_server_clocks().lock();
        clocks.is_confirmed(start_time..=time, servers, own_liars.max(other_liars))
    }

    /// Returns the cached root without records, or else runs `read` and asks for a lease in its round.
    pub async fn read_cached<F: Future<Output = Result<LatestRead, Unavailable>>>(
        &self,
        client_id: ClientId,
        read: impl FnOnce() -> F,
    ) -> Result<LatestRead, Unavailable> {
        let find_cached =
            || self.get_cached_root().map(|root| LatestRead { root: Some(root), collector: None });
        if let Some(cached) = find_cached() {
            return Ok(cached);
        }
        let slot = self.get_cache_lease_slot();
        let Ok(_lock_guard) = slot.request_lock.clone().try_lock_owned() else {
            if slot.expects_grant.load(Ordering::Relaxed) {
                let duration =
                    GRANT_WAIT_HEDGE_DELAYS * self.estimate_hedge_delay(&self.get_placement());
                drop(timeout(duration, slot.request_lock.lock()).await);
            }
            return match find_cached() {
                Some(cached) => Ok(cached),
                None => Box::pin(read()).await,
            };
        };
        let guard = RequestGuard { file: self.clone(), _lock_guard };
        {
            let mut holder = slot.holder.lock();
            let expects_grant = holder.expects_grant();
            holder.begin_round(self.0.pool.get_boot_time());
            slot.expects_grant
                .store(expects_grant && holder.get_open_round().is_some(), Ordering::Relaxed);
        }
        *slot.requester.lock() = Some(client_id);
        let latest = Box::pin(read()).await?;
        if !slot.holder.lock().select_further_shares(&self.get_placement()).is_empty() {
            tokio::spawn(async move {
                guard.file.collect_further_grants().await;
                drop(guard)
            });
        }
        Ok(latest)
    }

    async fn collect_further_grants(&self) {
        let Some(lease) = self.get_cache_lease_request() else { return };
        let (placement, known_version) =
            (self.get_placement(), get_root_version(self.get_readable_root().as_ref()));
        let deadline =
            Instant::now() + GRANT_WAIT_HEDGE_DELAYS * self.estimate_hedge_delay(&placement);
        let mut round =
            Round::new(self, Lane::Interactive, deadline).with_single_attempt(&placement);
        let request = HeadRequest {
            epoch: placement.epoch,
            known_version,
            cache_lease: Some(lease),
            ..HeadRequest::default()
        };
        let shares = self.get_cache_lease_slot().holder.lock().select_further_shares(&placement);
        round.send_to_shares(shares, &FileRequest::ReadHead(request));
        while self.get_cache_lease_request().is_some() {
            match round.receive_event(None).await {
                // No root proves a higher version here, and it would suspend the lease.
                Event::Reply(index, Reply::Head(head)) if head.version <= known_version => {
                    let grant = CacheGrant {
                        version: head.version,
                        accepted: head.report.accepted.as_deref(),
                    };
                    self.record_cache_answer(
                        lease.id,
                        (&placement, index),
                        head.grants_cache_lease.then_some(grant),
                    );
                }
                Event::Ended => return,
                _ => {}
            }
        }
    }

    /// Returns the lease for which a freshness round that starts now should ask.
    pub(crate) fn get_cache_lease_request(&self) -> Option<CacheLeaseRequest> {
        let slot = self.0.cache_lease.get()?;
        let client_id = (*slot.requester.lock())?;
        Some(CacheLeaseRequest { id: slot.holder.lock().get_open_round()?, client_id })
    }

    pub(crate) fn record_cache_answer(
        &self,
        id: CacheLeaseId,
        share: (&Placement, ShareIndex),
        grant: Option<CacheGrant>,
    ) {
        self.get_cache_lease_slot().holder.lock().record_answer(id, share, grant);
    }

    /// Call this before `proposal` leaves. It returns the lease that it names.
    pub fn suspend_cache_lease(&self, proposal: &Arc<SignedProposal>) -> Option<CacheLeaseId> {
        Some(self.0.cache_lease.get()?.holder.lock().suspend_lease(proposal))
    }

    /// Ends the cache lease, so that no writer waits for a process that is about to exit.
    pub fn release_cache_lease(&self) {
        let (pool, slot) = (&self.0.pool, self.0.cache_lease.get());
        if let Some(id) = slot.and_then(|slot| slot.holder.lock().take_lease(pool.get_boot_time()))
        {
            for member in &self.get_placement().members {
                let request = Request::ReleaseCacheLease(self.0.file_id, id);
                drop(pool.send(member.server, Lane::Interactive, request, None));
            }
        }
    }
}
