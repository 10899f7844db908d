//! The leases that one server has granted, and the rules by which it grants them.
//!
//! The table is only in memory. `now` is always the time since the server started.
//!
//! A request without the file's key may come from a hostile reader. It cannot change a writer's lease
//! or count toward its limits, and a break keeps it out for long enough that writers get the file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use truckee_format::{FileId, PublicKey, encode_to_vec};

use super::queue::{WaitQueues, Waiter};
use crate::{
    ClientId, ConnectionId, LEASE_GRACE_PERIOD, LEASE_LIFETIME, LeaseClaim, LeaseMode, Refusal,
    Reply, WaitState,
};

/// The most leases on one file that a server records. This limit and the next two apply separately
/// to holders with and without the file's key.
pub const MAX_FILE_LEASES: usize = 4096;
/// The most leases of one credential that a server records.
const MAX_CREDENTIAL_LEASES: usize = 65_536;
/// The most leases that a server records.
const MAX_SERVER_LEASES: usize = 262_144;
/// How long an expired lease is remembered, so that a paused holder learns whether it was revoked.
const EXPIRED_LEASE_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// How long a break refuses leases without the file's key.
pub const MIN_READER_EXCLUSION: Duration = Duration::from_secs(30);
/// Each further break that revokes such a lease doubles that duration, up to this one.
const MAX_READER_EXCLUSION: Duration = Duration::from_secs(24 * 3600);
/// The most bytes of claims in a list.
const MAX_LIST_BYTES: usize = 2 << 20;

/// What the sender of a lease request has proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LeaseCaller {
    /// The key of its credential.
    pub key: PublicKey,
    /// Whether it has the file's key.
    pub is_writer: bool,
}

/// The last break of a file's leases.
#[derive(Clone, Debug)]
struct Break {
    /// Names the client that sent it.
    claim: Arc<LeaseClaim>,
    exclusion_duration: Duration,
    exclusion_end: Duration,
}

#[derive(Clone, Debug)]
struct Grant {
    claim: Arc<LeaseClaim>,
    caller: LeaseCaller,
    expiry: Duration,
    /// Whether the lease was broken, or another client has used the file since it expired.
    is_revoked: bool,
    is_broken: bool,
    /// The highest count in an extension of this generation.
    grant_count: u64,
}

impl Grant {
    fn is_active(&self, now: Duration) -> bool {
        !self.is_revoked && now < self.expiry
    }

    fn is_held_by(&self, key: &PublicKey, client_id: ClientId) -> bool {
        self.claim.client_id == client_id && self.caller.key == *key
    }
}

/// The leases of all files on one server.
#[derive(Clone, Debug)]
pub struct LeaseTable {
    files: BTreeMap<FileId, Vec<Grant>>,
    breaks: BTreeMap<FileId, Break>,
    queues: WaitQueues,
    caller_counts: BTreeMap<LeaseCaller, usize>,
    /// Indexed by [`LeaseCaller::is_writer`].
    grant_counts: [usize; 2],
    grace_end: Duration,
    /// Replaces `grace_end` for the shares that were created or have joined lately.
    file_grace_ends: BTreeMap<FileId, Duration>,
    next_sweep: Duration,
}

impl LeaseTable {
    /// Creates an empty table. `is_restart` says that the server may have granted leases before.
    pub fn new(is_restart: bool) -> Self {
        Self {
            files: BTreeMap::new(),
            breaks: BTreeMap::new(),
            queues: WaitQueues::default(),
            caller_counts: BTreeMap::new(),
            grant_counts: [0; 2],
            grace_end: if is_restart { LEASE_GRACE_PERIOD } else { Duration::ZERO },
            file_grace_ends: BTreeMap::new(),
            next_sweep: Duration::ZERO,
        }
    }

    /// Starts the grace period of a share that has joined, and so knows none of the file's leases.
    pub fn start_grace_period(&mut self, file_id: FileId, now: Duration) {
        self.sweep_expired(now);
        self.file_grace_ends.insert(file_id, now + LEASE_GRACE_PERIOD);
    }

    /// Exempts a new file, which has never had a lease, from the grace period after a restart.
    pub fn record_creation(&mut self, file_id: FileId, now: Duration) {
        if now < self.grace_end {
            self.file_grace_ends.insert(file_id, Duration::ZERO);
        }
    }

    /// Fails while the file may have a holder that has not renewed its lease here.
    fn check_grace_period(&self, file_id: FileId, now: Duration) -> Result<(), Refusal> {
        let grace_end = *self.file_grace_ends.get(&file_id).unwrap_or(&self.grace_end);
        if now < grace_end { Err(Refusal::Syncing) } else { Ok(()) }
    }

    /// Starts or strengthens the lease that `claim` describes.
    pub fn acquire_lease(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        claim: &Arc<LeaseClaim>,
        now: Duration,
    ) -> Result<(), Refusal> {
        self.check_grace_period(file_id, now)?;
        if let Some(blocker) = self.find_blocker(file_id, claim, now) {
            self.check_own_grant(file_id, caller, claim)?;
            return Err(Refusal::Leased(blocker));
        }
        self.renew_lease(file_id, caller, claim, now)
    }

    /// Extends the lease that `claim` describes, or records it.
    pub fn renew_lease(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        claim: &Arc<LeaseClaim>,
        now: Duration,
    ) -> Result<(), Refusal> {
        self.sweep_expired(now);
        let is_recorded = self.check_own_grant(file_id, caller, claim)?;
        self.check_break(file_id, caller, now)?;
        self.admit_client(file_id, claim.client_id, claim.mode, now)?;
        if !is_recorded {
            self.check_limits(file_id, caller)?;
            self.remove_grants(file_id, |grant| grant.is_held_by(&caller.key, claim.client_id));
        }
        let expiry = now + LEASE_LIFETIME;
        let grant = Grant {
            claim: claim.clone(),
            caller,
            expiry,
            is_revoked: false,
            is_broken: false,
            grant_count: 0,
        };
        match self.find_grant(file_id, &caller.key, claim.client_id) {
            Some(own)
                if (own.claim.generation, own.claim.revision)
                    > (claim.generation, claim.revision) =>
            {
                own.expiry = expiry
            }
            Some(own) if own.claim.generation == claim.generation => {
                *own = Grant { grant_count: own.grant_count, ..grant }
            }
            Some(own) => *own = grant,
            None => {
                self.files.entry(file_id).or_default().push(grant);
                *self.caller_counts.entry(caller).or_default() += 1;
                self.grant_counts[usize::from(caller.is_writer)] += 1;
            }
        }
        Ok(())
    }

    /// Answers [`crate::LeaseRequest::Extend`].
    pub fn extend_lease(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        (claim, grant_count): (&Arc<LeaseClaim>, u64),
        now: Duration,
    ) -> Result<(), Refusal> {
        let is_own =
            |own: &&mut Grant| own.caller == caller && own.claim.generation == claim.generation;
        // The count after the recorded one may be that of a request which a partition has delayed. A
        // higher one shows that a quorum has renewed the lease without this share.
        if self.find_blocker(file_id, claim, now).is_none()
            && let Some(own) = self.find_grant(file_id, &caller.key, claim.client_id).filter(is_own)
            && grant_count.saturating_sub(own.grant_count) > 1
        {
            own.is_revoked = own.is_broken;
        }
        self.renew_lease(file_id, caller, claim, now)?;
        if let Some(own) = self.find_grant(file_id, &caller.key, claim.client_id).filter(is_own) {
            own.grant_count = own.grant_count.max(grant_count);
        }
        Ok(())
    }

    /// Ends the lease `generation` of the client `client_id`.
    pub fn release_lease(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        client_id: ClientId,
        generation: u64,
    ) {
        self.remove_grants(file_id, |grant| {
            grant.is_held_by(&caller.key, client_id)
                && grant.claim.generation <= generation
                && (caller.is_writer || !grant.caller.is_writer)
        });
    }

    /// Answers [`crate::LeaseRequest::Wait`].
    pub fn record_wait(
        &mut self,
        file_id: FileId,
        (caller, connection_id): (LeaseCaller, ConnectionId),
        claim: &Arc<LeaseClaim>,
        is_upgrade: bool,
        now: Duration,
    ) -> Reply {
        self.sweep_expired(now);
        let is_excluded = self.check_break(file_id, caller, now).is_err();
        if !is_excluded
            && (LeaseClaim::FIRST_TICKET + 1..LeaseClaim::LAST_TICKET).contains(&claim.ticket)
        {
            let waiter =
                Waiter { claim: claim.clone(), connection_id, is_upgrade, request_time: now };
            self.queues.add_waiter(file_id, caller, waiter);
        }
        let mut predecessors = self.queues.list_predecessors(file_id, claim, now);
        let state = if is_upgrade && predecessors.any(|waiter| waiter.is_upgrade) {
            WaitState::Deadlocked
        } else if is_excluded || self.find_blocker(file_id, claim, now).is_some() {
            WaitState::Blocked
        } else {
            WaitState::Available
        };
        let last = self.queues.list_waiters(file_id, now).next_back();
        Reply::LeaseQueued { last_ticket: last.map_or(0, |waiter| waiter.claim.ticket), state }
    }

    /// Answers [`crate::LeaseRequest::EndWait`].
    pub fn end_wait(&mut self, file_id: FileId, caller: LeaseCaller, claim: &LeaseClaim) {
        self.queues.remove_waiter(file_id, caller, claim);
    }

    /// Returns the connections of the waiters whose lease is available.
    pub fn list_unblocked_waiters(&self, file_id: FileId, now: Duration) -> Vec<ConnectionId> {
        let waiters = self.queues.list_waiters(file_id, now);
        let unblocked = waiters.filter(|it| self.find_blocker(file_id, &it.claim, now).is_none());
        unblocked.map(|waiter| waiter.connection_id).collect()
    }

    /// Revokes every lease on the file, for the writer that `claim` names.
    pub fn break_leases(&mut self, file_id: FileId, claim: &Arc<LeaseClaim>, now: Duration) {
        let mut has_reader = false;
        for grant in self.files.get_mut(&file_id).into_iter().flatten() {
            has_reader |= grant.is_active(now) && !grant.caller.is_writer;
            (grant.is_revoked, grant.is_broken) = (true, true);
        }
        self.queues.remove_readers(file_id);
        let last = self.breaks.get(&file_id);
        let exclusion_duration = last.map_or(MIN_READER_EXCLUSION, |last| {
            MAX_READER_EXCLUSION.min(last.exclusion_duration * if has_reader { 2 } else { 1 })
        });
        let exclusion_end = now + exclusion_duration;
        self.breaks
            .insert(file_id, Break { claim: claim.clone(), exclusion_duration, exclusion_end });
    }

    /// Returns the leases that exclude other clients now. All servers truncate a long list alike.
    pub fn list_leases(&self, file_id: FileId, now: Duration) -> Vec<Arc<LeaseClaim>> {
        let grants = self.files.get(&file_id).into_iter().flatten();
        let mut grants: Vec<_> = grants.filter(|grant| grant.is_active(now)).collect();
        grants.sort_by_key(|grant| (!grant.caller.is_writer, grant.claim.client_id));
        let mut byte_count = 0;
        let fits_list = |claim: &Arc<LeaseClaim>| {
            byte_count += encode_to_vec(claim).len();
            byte_count <= MAX_LIST_BYTES
        };
        grants.iter().map(|grant| grant.claim.clone()).take_while(fits_list).collect()
    }

    /// Returns whether a client other than `client_id` holds the exclusive lease.
    pub fn has_exclusive_rival(&self, file_id: FileId, client_id: ClientId, now: Duration) -> bool {
        let mut grants = self.files.get(&file_id).into_iter().flatten();
        grants.any(|it| it.is_active(now) && it.claim.excludes_client(client_id, LeaseMode::Shared))
    }

    /// Checks a promise or proposal by `client_id`. It renews nothing, since the client may have
    /// given up a lease whose release was lost.
    pub fn admit_writer(
        &mut self,
        file_id: FileId,
        client_id: ClientId,
        now: Duration,
    ) -> Result<(), Refusal> {
        if client_id == ClientId::LEASE_EXEMPT {
            return Ok(());
        }
        self.admit_client(file_id, client_id, LeaseMode::Exclusive, now)?;
        let is_holder = |grant: &Grant| {
            grant.is_active(now)
                && (grant.claim.client_id, grant.claim.mode) == (client_id, LeaseMode::Exclusive)
        };
        if self.files.get(&file_id).into_iter().flatten().any(is_holder) {
            return Ok(());
        }
        self.check_grace_period(file_id, now)
    }

    /// Returns a holder or an earlier waiter that conflicts with `claim`. A holder passes the
    /// waiters, which may be waiting for it.
    fn find_blocker(
        &self,
        file_id: FileId,
        claim: &LeaseClaim,
        now: Duration,
    ) -> Option<Arc<LeaseClaim>> {
        let mut is_holder = false;
        for grant in self.files.get(&file_id).into_iter().flatten().filter(|it| it.is_active(now)) {
            if grant.claim.excludes_client(claim.client_id, claim.mode) {
                return Some(grant.claim.clone());
            }
            is_holder |= grant.claim.client_id == claim.client_id;
        }
        let waiter = self.queues.list_predecessors(file_id, claim, now).next();
        waiter.filter(|_| !is_holder).map(|waiter| waiter.claim.clone())
    }

    /// Fails if the recorded grant of the claim's client forbids it. Otherwise returns whether that
    /// grant is counted under `caller`.
    fn check_own_grant(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        claim: &LeaseClaim,
    ) -> Result<bool, Refusal> {
        let Some(own) = self.find_grant(file_id, &caller.key, claim.client_id) else {
            return Ok(false);
        };
        if own.caller.is_writer && !caller.is_writer {
            Err(Refusal::Forbidden)
        } else if (own.claim.generation == claim.generation && own.is_revoked)
            || (own.claim.generation > claim.generation && own.caller == caller)
        {
            Err(Refusal::LeaseRevoked)
        } else {
            Ok(own.caller == caller)
        }
    }

    /// Fails if a break excludes `caller`.
    fn check_break(
        &self,
        file_id: FileId,
        caller: LeaseCaller,
        now: Duration,
    ) -> Result<(), Refusal> {
        let last =
            self.breaks.get(&file_id).filter(|it| !caller.is_writer && now < it.exclusion_end);
        last.map_or(Ok(()), |last| Err(Refusal::Leased(last.claim.clone())))
    }

    /// Fails if an active lease excludes `mode`. Otherwise revokes the expired ones that would.
    fn admit_client(
        &mut self,
        file_id: FileId,
        client_id: ClientId,
        mode: LeaseMode,
        now: Duration,
    ) -> Result<(), Refusal> {
        let Some(grants) = self.files.get_mut(&file_id) else { return Ok(()) };
        let mut rivals = grants.iter().filter(|grant| grant.claim.excludes_client(client_id, mode));
        if let Some(holder) = rivals.find(|grant| grant.is_active(now)) {
            return Err(Refusal::Leased(holder.claim.clone()));
        }
        for grant in grants {
            grant.is_revoked |= grant.claim.excludes_client(client_id, mode);
        }
        Ok(())
    }

    fn find_grant(
        &mut self,
        file_id: FileId,
        key: &PublicKey,
        client_id: ClientId,
    ) -> Option<&mut Grant> {
        self.files.get_mut(&file_id)?.iter_mut().find(|grant| grant.is_held_by(key, client_id))
    }

    fn check_limits(&self, file_id: FileId, caller: LeaseCaller) -> Result<(), Refusal> {
        let grants = self.files.get(&file_id).into_iter().flatten();
        let file_count = grants.filter(|it| it.caller.is_writer == caller.is_writer).count();
        let credential_count = self.caller_counts.get(&caller).copied().unwrap_or(0);
        for (count, limit, scope) in [
            (file_count, MAX_FILE_LEASES, "file"),
            (credential_count, MAX_CREDENTIAL_LEASES, "credential"),
            (self.grant_counts[usize::from(caller.is_writer)], MAX_SERVER_LEASES, "server"),
        ] {
            if count >= limit {
                return Err(Refusal::Overloaded(format!("{limit} leases for one {scope}")));
            }
        }
        Ok(())
    }

    fn remove_grants(&mut self, file_id: FileId, predicate: impl Fn(&Grant) -> bool) {
        let Some(grants) = self.files.get_mut(&file_id) else { return };
        for grant in grants.extract_if(.., |grant| predicate(grant)) {
            let count = self.caller_counts.get_mut(&grant.caller).expect("each grant is counted");
            *count -= 1;
            if *count == 0 {
                self.caller_counts.remove(&grant.caller);
            }
            self.grant_counts[usize::from(grant.caller.is_writer)] -= 1;
        }
        if grants.is_empty() {
            self.files.remove(&file_id);
        }
    }

    /// Forgets leases that expired long ago, and all expired ones where they fill half of a limit.
    fn sweep_expired(&mut self, now: Duration) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + LEASE_LIFETIME;
        self.queues.remove_expired(now);
        self.file_grace_ends.retain(|_, end| now < self.grace_end.max(*end));
        self.breaks.retain(|_, last| now < last.exclusion_end + EXPIRED_LEASE_RETENTION);
        let is_table_crowded = self.grant_counts.iter().sum::<usize>() >= MAX_CREDENTIAL_LEASES / 2;
        let files = self.files.iter().map(|(file_id, grants)| (*file_id, grants.len()));
        for (file_id, grant_count) in files.collect::<Vec<_>>() {
            let is_crowded = is_table_crowded || grant_count >= MAX_FILE_LEASES / 2;
            let retention = if is_crowded { Duration::ZERO } else { EXPIRED_LEASE_RETENTION };
            self.remove_grants(file_id, |grant| now >= grant.expiry + retention);
        }
    }
}
