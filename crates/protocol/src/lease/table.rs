//! The leases that one server has granted, and the rules by which it grants them.
//!
//! The table is in memory, and a server keeps each file's [`LeaseRecord`] on disk. `now` is always the
//! time since the server started.
//!
//! A request without the file's key may come from a hostile reader. It cannot change a writer's lease
//! or count toward its limits, and a break keeps it out for long enough that writers get the file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use truckee_format::{FileId, Proposal, PublicKey, Version, WriteId, encode_to_vec};

use super::inherited::InheritedLeases;
use super::queue::{WaitQueues, Waiter};
use super::record::convert_to_ms;
use crate::{
    ClientId, ConnectionId, LEASE_LIFETIME, LeaseClaim, LeaseMode, LeaseRecord,
    MAX_RECORDED_LEASES, RecordedBreak, RecordedLease, Refusal, Reply, WaitState,
};

/// The most leases on one file that a server records. This limit and the next two apply separately
/// to holders with and without the file's key.
pub const MAX_FILE_LEASES: usize = 8192;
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
    /// Until then, the renewal of a lease that the share does not know may be that of a revoked one.
    revocation_end: Duration,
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
    /// The claim's `fence_version`, or the highest version whose contents the share knew at the grant.
    fence_version: Version,
    /// The holder's last proposal, which passes its fence under any ballot.
    own_write_id: Option<WriteId>,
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
#[derive(Clone, Debug, Default)]
pub struct LeaseTable {
    files: BTreeMap<FileId, Vec<Grant>>,
    inherited: InheritedLeases,
    breaks: BTreeMap<FileId, Break>,
    queues: WaitQueues,
    caller_counts: BTreeMap<LeaseCaller, usize>,
    /// Indexed by [`LeaseCaller::is_writer`].
    grant_counts: [usize; 2],
    next_sweep: Duration,
}

impl LeaseTable {
    /// Returns the file's unexpired leases and its break.
    pub fn build_record(&self, file_id: FileId, now: Duration) -> LeaseRecord {
        let mut leases = self.summarize_grants(file_id, now);
        leases.extend(self.inherited.list_leases(file_id, now));
        let last_break = self.breaks.get(&file_id).filter(|last| now < last.exclusion_end);
        let last_break = last_break.map(|last| RecordedBreak {
            claim: last.claim.clone(),
            duration_ms: convert_to_ms(last.exclusion_duration),
            exclusion_ms: convert_to_ms(last.exclusion_end - now),
            revocation_ms: convert_to_ms(last.revocation_end.saturating_sub(now)),
        });
        LeaseRecord::new(leases, last_break)
    }

    /// Returns the active grants that a record can name, and one entry that covers all others. Each
    /// renewal calls this, so it copies no further claim.
    fn summarize_grants(&self, file_id: FileId, now: Duration) -> Vec<RecordedLease> {
        let mut grants = Vec::from_iter(self.list_active_grants(file_id, now).enumerate().map(
            |(index, grant)| {
                (
                    (
                        grant.claim.is_version_fence(),
                        !grant.caller.is_writer,
                        grant.claim.client_id,
                        index,
                    ),
                    grant,
                )
            },
        ));
        let entry_count = grants.len().min(MAX_RECORDED_LEASES + 1);
        if grants.len() > entry_count {
            grants.select_nth_unstable_by_key(entry_count, |(key, _)| *key);
        }
        let (first_grants, other_grants) = grants.split_at_mut(entry_count);
        first_grants.sort_unstable_by_key(|(key, _)| *key);
        let mut leases = Vec::from_iter(first_grants.iter().map(|(_, grant)| RecordedLease {
            claim: RecordedLease::normalize_claim(&grant.claim),
            is_writer: grant.caller.is_writer,
            is_proven: true,
            fence_version: grant.fence_version,
            lifetime_ms: convert_to_ms(grant.expiry - now),
        }));
        if let Some(summary) = leases.last_mut() {
            let mut expiry = now;
            for (_, grant) in other_grants {
                if grant.claim.mode > summary.claim.mode {
                    Arc::make_mut(&mut summary.claim).mode = grant.claim.mode;
                }
                summary.merge_protection(&grant.claim);
                summary.fence_version = summary.fence_version.min(grant.fence_version);
                expiry = expiry.max(grant.expiry);
            }
            summary.lifetime_ms = summary.lifetime_ms.max(convert_to_ms(expiry - now));
        }
        leases
    }

    /// Honours the leases and the break in `record`, whose periods count from `start_time`.
    pub fn inherit_record(&mut self, file_id: FileId, record: LeaseRecord, start_time: Duration) {
        for mut lease in record.leases {
            let (claim, is_writer) = (&lease.claim, lease.is_writer);
            let own = self.find_grant(file_id, &claim.credential.key, claim.client_id);
            let get_serial = |claim: &LeaseClaim| (claim.generation, claim.revision.mode_serial);
            // The holder's own request has overtaken the record.
            if let Some(own) = own.filter(|own| own.caller.is_writer >= is_writer)
                && get_serial(&own.claim) >= get_serial(claim)
            {
                let lifetime = Duration::from_millis(lease.lifetime_ms.into());
                if own.is_broken || (!own.is_revoked && own.expiry >= start_time + lifetime) {
                    continue;
                }
            }
            // So has a break.
            lease.is_proven &=
                record.last_break.is_some() || !self.is_revoking(file_id, start_time);
            self.inherited.add_lease(file_id, lease, start_time);
        }
        let Some(last) = record.last_break else { return };
        let convert_ms = |ms: u32, limit: Duration| Duration::from_millis(ms.into()).min(limit);
        let inherited = Break {
            claim: last.claim,
            exclusion_duration: convert_ms(last.duration_ms, MAX_READER_EXCLUSION),
            exclusion_end: start_time + convert_ms(last.exclusion_ms, MAX_READER_EXCLUSION),
            revocation_end: start_time + convert_ms(last.revocation_ms, LEASE_LIFETIME),
        };
        let own = self.breaks.entry(file_id).or_insert_with(|| inherited.clone());
        own.exclusion_duration = own.exclusion_duration.max(inherited.exclusion_duration);
        own.exclusion_end = own.exclusion_end.max(inherited.exclusion_end);
        own.revocation_end = own.revocation_end.max(inherited.revocation_end);
    }

    /// Marks each inherited lease that `read_quorum` of the peers' `records` lack as unproven. It has
    /// probably ended. It is not removed, because its acquisition may still be on its way to those peers.
    pub fn demote_denied_leases(
        &mut self,
        file_id: FileId,
        records: &[&LeaseRecord],
        read_quorum: usize,
    ) {
        self.inherited.mark_unproven(file_id, |lease| lease.count_denials(records) >= read_quorum);
    }

    /// Starts or strengthens the lease that `claim` describes, and returns its fence version.
    /// `known_version` is that of the share's latest root, or of a held proposal that changes the contents.
    pub fn acquire_lease(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        (claim, known_version): (&Arc<LeaseClaim>, Version),
        now: Duration,
    ) -> Result<Version, Refusal> {
        if let Some(blocker) = self.find_blocker(file_id, claim, now) {
            self.check_own_grant(file_id, caller, claim)?;
            return Err(Refusal::Leased(blocker));
        }
        if !claim.is_version_fence() {
            self.check_inherited_leases(file_id, claim.client_id, claim.mode, now)?;
        }
        // An upgrade keeps the shared lease's fence, since it may fail.
        let known_version =
            if claim.mode == LeaseMode::Shared { known_version } else { Version(0) };
        self.record_grant(file_id, caller, (claim, known_version), now)
    }

    /// Extends the lease that `claim` describes, or records it. Returns its fence version, or a higher
    /// `known_version`, since the lease may have expired before the share accepted that change.
    pub fn renew_lease(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        (claim, known_version): (&Arc<LeaseClaim>, Version),
        now: Duration,
    ) -> Result<Version, Refusal> {
        self.record_renewal(file_id, caller, (claim, known_version), false, now)
    }

    /// `was_valid` says that a quorum's grant was valid when the request left.
    fn record_renewal(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        (claim, known_version): (&Arc<LeaseClaim>, Version),
        was_valid: bool,
        now: Duration,
    ) -> Result<Version, Refusal> {
        let inherited = self.inherited.find_own_lease(file_id, caller, claim, now);
        let proven = inherited.as_ref().filter(|own| own.is_proven);
        let granted = self.find_grant(file_id, &caller.key, claim.client_id);
        let granted = granted.filter(|own| own.claim.generation == claim.generation);
        let (is_granted, is_active) =
            (granted.is_some(), granted.is_some_and(|it| it.is_active(now)));
        if self.is_revoking(file_id, now) && !is_granted && proven.is_none() {
            return Err(Refusal::LeaseRevoked);
        }
        // An inherited lease may have ended, so it ends no lease that the share knows, and no writer's
        // valid one. It stays recorded, and still excludes acquisitions and writes.
        let is_known = is_active || inherited.is_some() || (was_valid && caller.is_writer);
        let rival = self.inherited.find_conflict(file_id, claim.client_id, claim.mode, now);
        if let Some(rival) =
            rival.filter(|it| it.is_proven && !is_known && it.claim.conflicts_with(claim))
        {
            return Err(Refusal::Leased(rival.claim));
        }
        let fence_version =
            proven.map_or(known_version, |own| own.fence_version.min(known_version));
        Ok(self.record_grant(file_id, caller, (claim, fence_version), now)?.max(known_version))
    }

    fn record_grant(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        (claim, known_version): (&Arc<LeaseClaim>, Version),
        now: Duration,
    ) -> Result<Version, Refusal> {
        self.sweep_expired(now);
        let is_recorded = self.check_own_grant(file_id, caller, claim)?;
        self.check_break(file_id, caller, now)?;
        if !claim.is_version_fence() {
            self.admit_client(file_id, claim.client_id, claim.mode, now)?;
        }
        if !is_recorded {
            self.check_limits(file_id, caller)?;
            self.remove_grants(file_id, |grant| grant.is_held_by(&caller.key, claim.client_id));
        }
        let serial = (claim.generation, claim.revision.mode_serial);
        self.inherited.remove_own_leases(file_id, caller, claim.client_id, serial);
        let expiry = now + LEASE_LIFETIME;
        let mut grant = Grant {
            claim: claim.clone(),
            caller,
            expiry,
            is_revoked: false,
            is_broken: false,
            grant_count: 0,
            fence_version: claim.fence_version.max(known_version),
            own_write_id: None,
        };
        let Some(own) = self.find_grant(file_id, &caller.key, claim.client_id) else {
            let fence_version = grant.fence_version;
            self.files.entry(file_id).or_default().push(grant);
            *self.caller_counts.entry(caller).or_default() += 1;
            self.grant_counts[usize::from(caller.is_writer)] += 1;
            return Ok(fence_version);
        };
        if (own.claim.generation, own.claim.revision) > (claim.generation, claim.revision) {
            own.expiry = expiry;
            return Ok(own.fence_version);
        }
        if own.claim.generation == claim.generation {
            (grant.grant_count, grant.own_write_id) = (own.grant_count, own.own_write_id);
            // A proposal that the share has adopted since the grant must not raise the fence.
            if own.claim.revision.mode_serial == claim.revision.mode_serial && own.is_active(now) {
                grant.fence_version = claim.fence_version.max(own.fence_version);
            }
        }
        *own = grant;
        Ok(own.fence_version)
    }

    /// Answers [`crate::LeaseRequest::Extend`], and returns the fence version.
    pub fn extend_lease(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        (claim, grant_count): (&Arc<LeaseClaim>, u64),
        now: Duration,
    ) -> Result<Version, Refusal> {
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
        self.record_renewal(file_id, caller, (claim, Version(0)), grant_count > 0, now)?;
        if let Some(own) = self.find_grant(file_id, &caller.key, claim.client_id).filter(is_own) {
            own.grant_count = own.grant_count.max(grant_count);
            if own.claim.revision.mode_serial == claim.revision.mode_serial {
                own.fence_version = claim.fence_version;
            }
        }
        Ok(claim.fence_version)
    }

    /// Ends the lease `generation` of the client `client_id`.
    pub fn release_lease(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        client_id: ClientId,
        generation: u64,
    ) {
        self.inherited.remove_own_leases(file_id, caller, client_id, (generation, u64::MAX));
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
        } else if is_excluded || self.is_blocked(file_id, claim, now) {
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
        let unblocked = waiters.filter(|it| !self.is_blocked(file_id, &it.claim, now));
        unblocked.map(|waiter| waiter.connection_id).collect()
    }

    /// Revokes every lease on the file, for the writer that `claim` names.
    pub fn break_leases(&mut self, file_id: FileId, claim: &Arc<LeaseClaim>, now: Duration) {
        let mut has_reader = self.inherited.list_leases(file_id, now).any(|it| !it.is_writer);
        self.inherited.remove_file(file_id);
        for grant in self.files.get_mut(&file_id).into_iter().flatten() {
            has_reader |= grant.is_active(now) && !grant.caller.is_writer;
            (grant.is_revoked, grant.is_broken) = (true, true);
        }
        self.queues.remove_readers(file_id);
        let last = self.breaks.get(&file_id);
        let exclusion_duration = last.map_or(MIN_READER_EXCLUSION, |last| {
            MAX_READER_EXCLUSION.min(last.exclusion_duration * if has_reader { 2 } else { 1 })
        });
        let (exclusion_end, revocation_end) = (now + exclusion_duration, now + LEASE_LIFETIME);
        let claim = claim.clone();
        self.breaks
            .insert(file_id, Break { claim, exclusion_duration, exclusion_end, revocation_end });
    }

    /// Returns the leases that exclude other clients now. All servers truncate a long list alike.
    pub fn list_leases(&self, file_id: FileId, now: Duration) -> Vec<Arc<LeaseClaim>> {
        let mut claims = Vec::from_iter(self.list_proven_claims(file_id, now));
        claims.sort_by_key(|(claim, is_writer)| (!is_writer, claim.client_id));
        let mut byte_count = 0;
        let fits_list = |claim: &Arc<LeaseClaim>| {
            byte_count += encode_to_vec(claim).len();
            byte_count <= MAX_LIST_BYTES
        };
        claims.into_iter().map(|(claim, _)| claim).take_while(fits_list).collect()
    }

    /// Answers [`crate::LeaseRequest::List`]. It fails while an unproven lease is stronger than all listed.
    pub fn answer_listing(&self, file_id: FileId, now: Duration) -> Result<Reply, Refusal> {
        let claims = self.list_leases(file_id, now);
        let listed_mode = claims.iter().map(|claim| claim.mode).max();
        match self
            .inherited
            .list_leases(file_id, now)
            .find(|it| Some(it.claim.mode) > listed_mode && !it.claim.is_version_fence())
        {
            Some(lease) => Err(Refusal::LeaseUnproven(lease.claim)),
            None => Ok(Reply::Leases(claims)),
        }
    }

    /// Returns the exclusive lease of a client other than `client_id`.
    pub fn find_exclusive_rival(
        &self,
        file_id: FileId,
        client_id: ClientId,
        now: Duration,
    ) -> Option<Arc<LeaseClaim>> {
        let mut claims = self.list_proven_claims(file_id, now).map(|(claim, _)| claim);
        claims.find(|claim| claim.excludes_client(client_id, LeaseMode::Shared))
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
        self.check_inherited_leases(file_id, client_id, LeaseMode::Exclusive, now)
    }

    /// Lets `proposal` pass the fence of the client whose ballot it has, also under later ballots.
    pub fn record_proposal(&mut self, proposal: &Proposal) {
        let client_id = ClientId::from_ballot(&proposal.ballot);
        let grants = self.files.get_mut(&proposal.body.file_id).into_iter().flatten();
        for grant in grants.filter(|grant| grant.claim.client_id == client_id) {
            grant.own_write_id = Some(proposal.body.write_id);
        }
    }

    /// Fails if another client's fence excludes `proposal`, which changes the file's contents. No ballot
    /// and no recovery is exempt.
    pub fn check_fences(&self, proposal: &Proposal, now: Duration) -> Result<(), Refusal> {
        let (body, client_id) = (&proposal.body, ClientId::from_ballot(&proposal.ballot));
        let is_fenced = |claim: &LeaseClaim, fence_version| {
            body.version > fence_version
                && claim.covers_version(body.version)
                && (claim.client_id != client_id || client_id == ClientId::LEASE_EXEMPT)
        };
        if let Some(grant) = self.list_active_grants(body.file_id, now).find(|grant| {
            is_fenced(&grant.claim, grant.fence_version)
                && grant.own_write_id != Some(body.write_id)
        }) {
            return Err(Refusal::Leased(grant.claim.clone()));
        }
        let inherited = self.inherited.list_leases(body.file_id, now);
        let fences = inherited.filter(|lease| is_fenced(&lease.claim, lease.fence_version));
        match fences.max_by_key(|lease| lease.is_proven) {
            Some(lease) if lease.is_proven => Err(Refusal::Leased(lease.claim)),
            Some(lease) => Err(Refusal::LeaseUnproven(lease.claim)),
            None => Ok(()),
        }
    }

    fn list_active_grants(&self, file_id: FileId, now: Duration) -> impl Iterator<Item = &Grant> {
        self.files.get(&file_id).into_iter().flatten().filter(move |grant| grant.is_active(now))
    }

    /// Returns the claims of the unexpired leases other than version fences, each with whether its holder has
    /// the file's key.
    fn list_proven_claims(
        &self,
        file_id: FileId,
        now: Duration,
    ) -> impl Iterator<Item = (Arc<LeaseClaim>, bool)> {
        let grants = self.list_active_grants(file_id, now);
        let inherited = self.inherited.list_leases(file_id, now).filter(|lease| lease.is_proven);
        (grants.map(|grant| (grant.claim.clone(), grant.caller.is_writer)))
            .chain(inherited.map(|lease| (lease.claim, lease.is_writer)))
            .filter(|(claim, _)| !claim.is_version_fence())
    }

    fn has_lease(
        &self,
        file_id: FileId,
        client_id: ClientId,
        mode: LeaseMode,
        now: Duration,
    ) -> bool {
        let mut claims = self.list_proven_claims(file_id, now);
        claims.any(|(claim, _)| claim.client_id == client_id && claim.mode >= mode)
    }

    /// Fails if an inherited lease excludes `mode`. Of two conflicting leases one has ended, so a client
    /// that has the other only waits.
    fn check_inherited_leases(
        &self,
        file_id: FileId,
        client_id: ClientId,
        mode: LeaseMode,
        now: Duration,
    ) -> Result<(), Refusal> {
        match self.inherited.find_conflict(file_id, client_id, mode, now) {
            Some(rival) if rival.is_proven && !self.has_lease(file_id, client_id, mode, now) => {
                Err(Refusal::Leased(rival.claim))
            }
            Some(rival) => Err(Refusal::LeaseUnproven(rival.claim)),
            None => Ok(()),
        }
    }

    fn is_revoking(&self, file_id: FileId, now: Duration) -> bool {
        self.breaks.get(&file_id).is_some_and(|last| now < last.revocation_end)
    }

    fn is_blocked(&self, file_id: FileId, claim: &LeaseClaim, now: Duration) -> bool {
        self.find_blocker(file_id, claim, now).is_some()
            || self.inherited.find_conflict(file_id, claim.client_id, claim.mode, now).is_some()
    }

    /// Returns a holder or an earlier waiter that conflicts with `claim`. A holder passes the
    /// waiters, which may be waiting for it.
    fn find_blocker(
        &self,
        file_id: FileId,
        claim: &LeaseClaim,
        now: Duration,
    ) -> Option<Arc<LeaseClaim>> {
        let mut claims = self.list_active_grants(file_id, now).map(|grant| &grant.claim);
        let holder = claims.find(|other| other.conflicts_with(claim));
        let waiter = || {
            let waiter = self.queues.list_predecessors(file_id, claim, now).next()?;
            let is_holder = self.has_lease(file_id, claim.client_id, LeaseMode::Shared, now);
            (!is_holder).then_some(&waiter.claim)
        };
        holder.or_else(waiter).cloned()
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
        self.inherited.remove_expired(now);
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

#[cfg(test)]
mod tests {
    use truckee_format::SigningKey;

    use super::*;
    use crate::{Credential, Role};

    #[test]
    fn record_of_many_grants_copies_few_claims_and_covers_all() {
        let key = SigningKey::from_seed([1; 32]);
        let credential = Credential::new(key.get_public_key(), Role::Client, "");
        let template = LeaseClaim {
            client_id: ClientId(0),
            generation: 0,
            mode: LeaseMode::Shared,
            revision: Default::default(),
            ranges: Default::default(),
            ticket: LeaseClaim::FIRST_TICKET,
            fence_version: Version(0),
            credential: key.sign_record(credential),
            host: String::new(),
        };
        let (file_id, now) = (FileId(template.credential.key), Duration::from_secs(5));
        for grant_count in [0, 16, 17, 18, MAX_FILE_LEASES as u64] {
            let (mut table, mut leases) = (LeaseTable::default(), Vec::new());
            for index in 1..=grant_count {
                let client_id = ClientId(index * 997 % 8209);
                let claim = Arc::new(LeaseClaim { client_id, ..template.clone() });
                let caller = LeaseCaller { key: claim.credential.key, is_writer: index % 500 == 0 };
                let (fence_version, time) =
                    (Version(index * 31 % 8209), Duration::from_millis(index));
                table.acquire_lease(file_id, caller, (&claim, fence_version), time).unwrap();
                leases.push(RecordedLease {
                    claim: RecordedLease::normalize_claim(&claim),
                    is_writer: caller.is_writer,
                    is_proven: true,
                    fence_version,
                    lifetime_ms: convert_to_ms(time + LEASE_LIFETIME - now),
                });
            }
            assert!(table.summarize_grants(file_id, now).len() <= MAX_RECORDED_LEASES + 1);
            assert_eq!(table.build_record(file_id, now), LeaseRecord::new(leases, None));
        }
    }
}
