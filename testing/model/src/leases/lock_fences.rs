//! Checks that no change by an earlier holder of a lock applies after a later holder has read the protected file.
//!
//! Each round is atomic, and reaches random shares. A proposal has no expiry, so it can arrive or be repeated at any
//! later time. `locks` checks that the lock's leases exclude each other, which this model assumes.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{Proposal, ProposalBody, ProposalKind, ShareIndex, Version};
use truckee_protocol::{
    ClientId, Credential, Epoch, FENCED_VERSION_COUNT, LEASE_LIFETIME, LeaseClaim, LeaseMode,
    LeaseRecord, LeaseRevision, LeaseTable, Quorums, Role, ShareSet,
};

use super::lock_shares::CALLER;
use super::{LeaseRunResult, Scheduler, build_placement};
use crate::records::{FILE_ID, build_write_id, sign_record};

const STEP_COUNT: usize = 300;
/// The last client has no write capability.
const CLIENT_COUNT: usize = 3;
/// N, f and W.
const CONFIGURATIONS: [(usize, u8, u8); 4] = [(4, 1, 3), (5, 1, 4), (10, 2, 7), (10, 2, 8)];

/// An unsafe variant of the fences under a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FenceMutation {
    /// A holder proposes a later version without a new renewal.
    RetryWithoutRenewal,
    /// That renewal does not mark the lease as protecting.
    RenewalMarksNothing,
    /// A holder releases its lease while its change is undecided.
    ReleaseBeforeDecision,
    /// A holder downgrades its lease while its change is undecided.
    DowngradeBeforeDecision,
    /// The next holder on the same client does not fence that client's undecided change.
    LocalHolderSkipsFence,
    /// R - 1 unchanged counts spare a holder its fence.
    SmallerCountQuorum,
    /// Another client's fence suffices, whatever counts it has followed.
    SharedFenceIgnoresCounts,
    /// A restarted share forgets its count.
    RestartForgetsCount,
    /// A holder fences only if a share of its read holds a proposal.
    FenceOnlyForSeenProposal,
    /// A version fence takes R - 1 grants.
    SmallerFenceQuorum,
    /// A version fence ends at the version after the read.
    FenceCoversOneVersion,
}

#[derive(Clone, Copy)]
enum Step {
    Acquire,
    Read,
    Propose,
    Deliver,
    Publish,
    Release,
    Downgrade,
    PassLock,
    Disconnect,
    Restart,
    ChangeAttributes,
}

/// An honest share of the lock file, and one of the protected file.
#[derive(Clone, Default)]
struct Share {
    lock_table: LeaseTable,
    lock_record: LeaseRecord,
    fence_table: LeaseTable,
    /// The version of the last change of the contents that it has accepted.
    accepted_version: Version,
}

impl Share {
    fn log_leases(&mut self, released: Option<(ClientId, u64)>, now: Duration) {
        let record = self.lock_table.build_record(FILE_ID, now).into_durable();
        self.lock_record = record.into_successor(&self.lock_record, released, None);
    }
}

/// The count of each honest share that has reported one.
type ReportedCounts = [Option<u64>; 10];

#[derive(Default)]
struct Client {
    /// Its lease of the lock file.
    claim: Option<Arc<LeaseClaim>>,
    /// The process or thread that has the lock.
    holder_id: u64,
    /// Whether it has renewed a lease that it has lost since.
    is_disconnected: bool,
    /// The highest version that it has proposed under the lease.
    proposed_version: Version,
    known_counts: [u64; 10],
    needs_fence: bool,
    /// What the round that last changed `known_counts` has reported, if R shares had a count.
    reported_counts: Option<ReportedCounts>,
    /// The number of other holders' changes at its first read under the lease.
    read_change_count: Option<usize>,
}

#[derive(Clone, Copy)]
struct Change {
    holder_id: u64,
    version: Version,
}

struct Run {
    scheduler: Scheduler<Step>,
    mutation: Option<FenceMutation>,
    share_count: usize,
    quorums: Quorums,
    /// The honest shares, which come first. Liars grant and accept everything, and report no change.
    shares: Vec<Share>,
    clients: [Client; CLIENT_COUNT],
    last_generation: u64,
    now: Duration,
    proposed_changes: Vec<Change>,
    decided_changes: Vec<Change>,
    decided_version: Version,
    /// What a read returns. A decided version has no root until it is published or has a successor.
    visible_version: Version,
    /// The last empty version that is a fence, and the counts that it has followed.
    last_fence: Option<(Version, ReportedCounts)>,
}

fn build_claim(
    client_id: u64,
    generation: u64,
    mode: LeaseMode,
    range_serial: u64,
) -> Arc<LeaseClaim> {
    Arc::new(LeaseClaim {
        client_id: ClientId(client_id),
        generation,
        mode,
        revision: LeaseRevision { mode_serial: 1, range_serial },
        ranges: Default::default(),
        ticket: LeaseClaim::FIRST_TICKET,
        fence_version: Version(0),
        credential: sign_record(Credential::new(CALLER.key, Role::Client, "")),
        host: String::new(),
    })
}

impl Run {
    fn has_mutation(&self, mutation: FenceMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Calls `vote` on the honest ones of at least `needed_count` shares, and returns whether so many agree.
    fn run_round(
        &mut self,
        needed_count: u8,
        mut vote: impl FnMut(usize, &mut Share) -> bool,
    ) -> bool {
        let needed_count = usize::from(needed_count);
        let spare_count = self.scheduler.choose_index(2) * (self.share_count - needed_count);
        let shares: ShareSet =
            self.scheduler.choose_shares(self.share_count, needed_count + spare_count);
        let agrees = |index: &ShareIndex| {
            self.shares.get_mut(index.as_usize()).is_none_or(|share| vote(index.as_usize(), share))
        };
        shares.iter().filter(agrees).count() >= needed_count
    }

    fn decide_version(&mut self) {
        self.visible_version = self.decided_version;
        self.decided_version = self.decided_version.get_next();
    }

    fn count_foreign_changes(&self, client: usize) -> usize {
        let holder_id = self.clients[client].holder_id;
        let is_counted =
            |it: &&Change| it.holder_id != holder_id && it.version <= self.visible_version;
        self.decided_changes.iter().filter(is_counted).count()
    }

    fn acquire_lock(&mut self, client: usize) {
        let (mode, needed_count) = match client == CLIENT_COUNT - 1 {
            true => (LeaseMode::Shared, self.quorums.read),
            false => (LeaseMode::Exclusive, self.quorums.write),
        };
        let is_conflict = |(index, other): (usize, &Client)| {
            let claim = other.claim.as_ref().filter(|_| !other.is_disconnected);
            claim.is_some_and(|it| index == client || it.mode.max(mode) == LeaseMode::Exclusive)
        };
        if self.clients.iter().enumerate().any(is_conflict) {
            return;
        }
        self.last_generation += 1;
        let (claim, now) =
            (build_claim(client as u64 + 1, self.last_generation, mode, 0), self.now);
        let is_granted = self.run_round(needed_count, |_, share| {
            let result = share.lock_table.acquire_lease(FILE_ID, CALLER, (&claim, Version(0)), now);
            share.log_leases(None, now);
            result.is_ok()
        });
        let state = &mut self.clients[client];
        (state.holder_id, state.claim, state.is_disconnected) =
            (claim.generation, Some(claim), false);
        (state.proposed_version, state.read_change_count) = (Version(0), None);
        if !is_granted {
            self.release_lock(client);
        }
    }

    fn release_lock(&mut self, client: usize) {
        let Some(claim) = self.clients[client].claim.take() else { return };
        let (LeaseClaim { client_id, generation, .. }, now) = (&*claim, self.now);
        self.run_round(self.quorums.write, |_, share| {
            share.lock_table.release_lease(FILE_ID, CALLER, *client_id, *generation);
            share.log_leases(Some((*client_id, *generation)), now);
            true
        });
    }

    fn downgrade_lock(&mut self, client: usize) {
        let Client { claim: Some(claim), is_disconnected: false, proposed_version, .. } =
            &self.clients[client]
        else {
            return;
        };
        if *proposed_version > self.visible_version
            && !self.has_mutation(FenceMutation::DowngradeBeforeDecision)
        {
            return;
        }
        let range_serial = if proposed_version.0 > 0 { LeaseRevision::PROTECTION_BIT } else { 0 };
        let revision = LeaseRevision { mode_serial: 2, range_serial };
        let claim = Arc::new(LeaseClaim { mode: LeaseMode::Shared, revision, ..(**claim).clone() });
        let now = self.now;
        self.run_round(self.quorums.write, |_, share| {
            let result = share.lock_table.renew_lease(FILE_ID, CALLER, (&claim, Version(0)), now);
            share.log_leases(None, now);
            result.is_ok()
        });
        self.clients[client].claim = Some(claim);
    }

    /// Gives the lock to another process of the client, under the same lease.
    fn pass_lock(&mut self, client: usize) {
        let skips_fence = self.has_mutation(FenceMutation::LocalHolderSkipsFence);
        self.last_generation += 1;
        let state = &mut self.clients[client];
        (state.holder_id, state.read_change_count) = (self.last_generation, None);
        state.needs_fence |= state.proposed_version > self.visible_version && !skips_fence;
    }

    /// The holder learns the head, renews its lease, and proposes the next version.
    fn propose_change(&mut self, client: usize) {
        let Client { claim: Some(claim), is_disconnected, proposed_version, .. } =
            &self.clients[client]
        else {
            return;
        };
        let (generation, version, now) =
            (claim.generation, self.decided_version.get_next(), self.now);
        let skips_renewal =
            self.has_mutation(FenceMutation::RetryWithoutRenewal) && proposed_version.0 > 0;
        if claim.mode == LeaseMode::Shared || (*is_disconnected && !skips_renewal) {
            return;
        }
        let is_marked = !self.has_mutation(FenceMutation::RenewalMarksNothing);
        let range_serial = if is_marked { LeaseRevision::PROTECTION_BIT } else { 0 };
        let claim = build_claim(claim.client_id.0, generation, claim.mode, range_serial);
        let renew_lease = |_, share: &mut Share| {
            let result = share.lock_table.renew_lease(FILE_ID, CALLER, (&claim, Version(0)), now);
            share.log_leases(None, now);
            result.is_ok()
        };
        if skips_renewal || self.run_round(self.quorums.write, renew_lease) {
            self.clients[client].proposed_version = version;
            let holder_id = self.clients[client].holder_id;
            self.proposed_changes.push(Change { holder_id, version });
        }
    }

    /// Sends a change of the open version to some shares, as its writer, a takeover or a recovery does.
    fn deliver_change(&mut self) {
        let (version, now) = (self.decided_version.get_next(), self.now);
        self.proposed_changes.retain(|change| change.version >= version);
        let index = self.scheduler.choose_index(self.proposed_changes.len().max(1));
        let Some(&change) = self.proposed_changes.get(index) else { return };
        let write_id = build_write_id(0, 0, false, ProposalKind::Classic);
        let body = ProposalBody::from_parent(FILE_ID, None, write_id, ProposalKind::Classic);
        let ballot = sign_record(ClientId::LEASE_EXEMPT.build_ballot(1, 0)).into();
        let proposal =
            Proposal { ballot, body: ProposalBody { version, ..body }, is_repeated: true };
        let is_decided = self.run_round(self.quorums.write, |_, share| {
            let is_accepted = share.fence_table.check_fences(&proposal, now).is_ok();
            share.accepted_version = if is_accepted { version } else { share.accepted_version };
            is_accepted
        });
        if is_decided {
            self.decide_version();
            self.decided_changes.push(change);
        }
    }

    /// Compares the shares' counts with those that the holder of `claim` knows.
    fn confirm_counts(&mut self, client: usize, claim: &LeaseClaim) {
        let needed_count =
            self.quorums.read - u8::from(self.has_mutation(FenceMutation::SmallerCountQuorum));
        let (mut counts, now) = (self.clients[client].known_counts, self.now);
        let mut reported = ReportedCounts::default();
        let is_confirmed = self.run_round(needed_count, |index, share| {
            let report =
                share.lock_table.build_record(FILE_ID, now).into_report(&share.lock_record);
            let count = report.find_unreleased_count(claim.client_id, claim.mode);
            reported[index] = count;
            let is_unchanged = count == Some(counts[index]);
            counts[index] = count.unwrap_or(counts[index]);
            is_unchanged
        });
        if !is_confirmed {
            (self.clients[client].known_counts, self.clients[client].needs_fence) = (counts, true);
            // Every liar reports the count that the last fence has followed.
            let report_count =
                reported.iter().flatten().count() + self.share_count - self.shares.len();
            self.clients[client].reported_counts =
                Some(reported).filter(|_| report_count >= self.quorums.read.into());
        }
    }

    /// Returns whether R shares have granted a version fence, and hold no change above the latest root.
    fn acquire_version_fence(&mut self) -> bool {
        let (version, now) = (self.visible_version, self.now);
        let is_short = self.has_mutation(FenceMutation::FenceCoversOneVersion);
        let last_version = version.0 + FENCED_VERSION_COUNT - u64::from(is_short);
        self.last_generation += 1;
        let client_id = CLIENT_COUNT as u64 + self.last_generation;
        let claim = build_claim(
            client_id,
            last_version,
            LeaseMode::Shared,
            LeaseRevision::VERSION_FENCE_BIT,
        );
        let needed_count =
            self.quorums.read - u8::from(self.has_mutation(FenceMutation::SmallerFenceQuorum));
        self.run_round(needed_count, |_, share| {
            let known_version = share.accepted_version.max(version);
            let result =
                share.fence_table.acquire_lease(FILE_ID, CALLER, (&claim, known_version), now);
            result.is_ok_and(|fence_version| fence_version <= version)
        })
    }

    /// Returns whether the holder has made its first read under the lock.
    fn read_file(&mut self, client: usize) -> bool {
        let state = &self.clients[client];
        let is_first_read = !state.is_disconnected && state.read_change_count.is_none();
        let Some(claim) = state.claim.clone().filter(|_| is_first_read) else { return false };
        self.confirm_counts(client, &claim);
        let version = self.visible_version;
        let skips_fence = self.has_mutation(FenceMutation::FenceOnlyForSeenProposal)
            && self.run_round(self.quorums.read, |_, share| share.accepted_version <= version);
        let Client { reported_counts, proposed_version, .. } = self.clients[client];
        let has_shared_fence = self.last_fence.is_some_and(|(fence_version, counts)| {
            fence_version == version
                && proposed_version <= version
                && (reported_counts == Some(counts)
                    || self.has_mutation(FenceMutation::SharedFenceIgnoresCounts))
        });
        if self.clients[client].needs_fence && !skips_fence && !has_shared_fence {
            if claim.mode == LeaseMode::Exclusive {
                self.decide_version();
                self.visible_version = self.decided_version;
                self.last_fence = reported_counts.map(|counts| (self.visible_version, counts));
                self.clients[client].needs_fence = false;
            } else if !self.acquire_version_fence() {
                return false;
            }
        }
        self.clients[client].read_change_count = Some(self.count_foreign_changes(client));
        true
    }

    /// Lets every lease expire. Its holder may still send what it has prepared.
    fn expire_leases(&mut self) {
        self.now += LEASE_LIFETIME;
        self.clients.iter_mut().for_each(|client| client.is_disconnected = true);
        // The other shares have yet to log the expiry.
        let now = self.now;
        self.run_round(self.quorums.read, |_, share| {
            share.log_leases(None, now);
            true
        });
    }

    fn restart_share(&mut self) {
        let index = self.scheduler.choose_index(self.shares.len());
        let forgets_count = self.has_mutation(FenceMutation::RestartForgetsCount);
        let share = &mut self.shares[index];
        let mut record = share.lock_record.clone();
        record.take_marker();
        if forgets_count {
            share.lock_record = record.clone();
        }
        share.lock_table = LeaseTable::default();
        share.lock_table.inherit_record(FILE_ID, record, self.now);
        let fences = share.fence_table.build_record(FILE_ID, self.now).into_durable();
        share.fence_table = LeaseTable::default();
        share.fence_table.inherit_record(FILE_ID, fences, self.now);
    }
}

/// Runs two writers and a reader that take turns under a lock file, and lose it at any step.
pub fn check_lock_fences(seed: u64, mutation: Option<FenceMutation>) -> LeaseRunResult {
    use Step::*;
    let weights = [
        (Acquire, 8),
        (Read, 8),
        (Propose, 6),
        (Deliver, 3),
        (Publish, 2),
        (Release, 4),
        (Downgrade, 1),
        (PassLock, 1),
        (Disconnect, 1),
        (Restart, 1),
        (ChangeAttributes, 1),
    ];
    let mut scheduler = Scheduler::new(seed, &weights);
    let (share_count, liar_count, write) =
        CONFIGURATIONS[scheduler.choose_index(CONFIGURATIONS.len())];
    let placement = build_placement(Epoch(0), &Vec::from_iter(0..share_count), liar_count, write);
    let mut run = Run {
        scheduler,
        mutation,
        share_count,
        quorums: placement.quorums,
        shares: vec![Share::default(); share_count - usize::from(liar_count)],
        clients: Default::default(),
        last_generation: 0,
        now: Duration::ZERO,
        proposed_changes: Vec::new(),
        decided_changes: Vec::new(),
        decided_version: Version(1),
        visible_version: Version(1),
        last_fence: None,
    };
    let mut read_count = 0;
    for _ in 0..STEP_COUNT {
        let client = run.scheduler.choose_index(CLIENT_COUNT);
        match run.scheduler.choose_step() {
            Acquire => run.acquire_lock(client),
            Read => read_count += u64::from(run.read_file(client)),
            Propose => run.propose_change(client),
            Deliver => run.deliver_change(),
            Publish => run.visible_version = run.decided_version,
            Release
                if run.clients[client].proposed_version <= run.visible_version
                    || run.has_mutation(FenceMutation::ReleaseBeforeDecision) =>
            {
                run.release_lock(client)
            }
            Release => {}
            Downgrade => run.downgrade_lock(client),
            PassLock => run.pass_lock(client),
            Disconnect => run.expire_leases(),
            Restart => run.restart_share(),
            ChangeAttributes => run.decide_version(),
        }
        for (index, client) in run.clients.iter().enumerate() {
            if client.claim.is_some()
                && !client.is_disconnected
                && client.read_change_count.is_some_and(|it| it != run.count_foreign_changes(index))
            {
                return Err("an earlier holder's change has applied after a read under the lock");
            }
        }
    }
    Ok(read_count)
}
