//! Checks that no holder of a cache lease takes an old version for the latest.
//!
//! Two holders and a third client propose successive versions, amid restarts and one move. Liars grant
//! every lease and vote for everything. W votes in one epoch count as a visible decision, under any
//! ballots, which includes every fast, classic and recovered one. The holders' clocks run slow.
//! They also stop, after which a lease counts only if the servers' clocks confirm it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use truckee_format::{
    Ballot, Hash, Proposal, ProposalBody, ProposalKind, ShareIndex, SignedProposal, SignedRoot,
    Version, WriteId,
};
use truckee_protocol::machine::lease::{CacheGrant, CacheLeaseHolder, ServerClocks};
use truckee_protocol::machine::share::{MemoryShare, ShareHost};
use truckee_protocol::{
    BootTime, CACHE_LEASE_TERM, CacheGrants, CacheLeaseId, CacheLeaseRequest, ClientId,
    ConnectionId, Epoch, RecoveryBallot, RecoveryRequest, RecoveryStep, SignedPlacement,
    VoteCertificate, get_root_version,
};

use super::{LeaseRunResult, Scheduler, build_placement};
use crate::records::{FILE_ID, build_server_id, replace_quorums, sign_record};

const STEP_COUNT: usize = 600;
const VERSION_COUNT: u64 = 8;
const HOLDER_COUNT: usize = 2;
/// N, f, and W before and after the move.
const LAYOUTS: [(usize, u8, [u8; 2]); 5] =
    [(4, 1, [3, 3]), (4, 1, [3, 3]), (8, 1, [7, 5]), (6, 1, [4, 5]), (10, 2, [7, 7])];

/// An unsafe variant of cache leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CacheMutation {
    /// A lease takes R - 1 grants.
    SmallerQuorum,
    /// A lease counts the grants of two epochs.
    MixedEpochs,
    /// The holder's clock stops while it is suspended.
    MonotonicClock,
    /// The holder's clock is slower than the margin allows.
    ExcessiveDrift,
    /// A holder ignores the proposal that a grantor holds.
    GrantWithProposal,
    /// A share grants before it votes in the epoch.
    GrantBeforeHandover,
    /// A recall leaves an open round running.
    RecallIgnoresOpenRound,
    /// A release ends the holder's later leases too.
    ReleaseWithoutSerial,
    /// A holder's proposal passes its later leases too.
    ProposalWithoutSerial,
    /// A holder uses its lease while its own proposal is in flight.
    NoSuspension,
    /// A restarted share votes at once.
    NoDelayAfterRestart,
    /// A new member votes at once.
    NoDelayAfterJoin,
    /// A continuing member votes at once although W has decreased.
    NoDelayAfterSmallerQuorum,
    /// A share forgets its grants when it installs a placement.
    MoveDiscardsGrants,
}

/// An unsafe way to confirm a lease after a pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ClockMutation {
    /// The clocks of f servers confirm a lease after a pause.
    FewerConfirmingClocks,
    /// A clock that was first read during a lease confirms it.
    LateFirstReading,
}

#[derive(Clone, Copy)]
enum Step {
    Deliver,
    Ask,
    Propose,
    Publish,
    Learn,
    Handover,
    Sync,
    Tick,
    Lose,
    Suspend,
    /// A hypervisor stops the holders' clocks.
    Pause,
    /// A freshness round of any file.
    ReadClocks,
    Restart,
    Install,
    /// A whole move, so that it often fits within one lease.
    Move,
}

#[derive(Clone, Copy)]
enum Message {
    Ask {
        id: CacheLeaseId,
        epoch: usize,
    },
    /// A grant has the versions of the root and of the last accepted proposal.
    Answer {
        id: CacheLeaseId,
        epoch: usize,
        grant: Option<[Version; 2]>,
    },
    Propose {
        version: usize,
        epoch: usize,
        lease: Option<CacheLeaseId>,
    },
    Recall(CacheLeaseId),
    Release(CacheLeaseId),
    AskClock {
        holder: usize,
        request_time: BootTime,
    },
    Clock {
        holder: usize,
        request_time: BootTime,
        server_time: BootTime,
    },
}

struct Holder {
    machine: CacheLeaseHolder,
    known_version: Version,
    now: BootTime,
    proposed_versions: BTreeSet<usize>,
    clocks: ServerClocks,
    /// Its clock after the last pause.
    resume_time: BootTime,
}

struct Run {
    scheduler: Scheduler<Step>,
    mutation: Option<CacheMutation>,
    placements: [Arc<SignedPlacement>; 2],
    /// The proposal and root of version 1, 2 and so on.
    versions: Vec<(Arc<SignedProposal>, Arc<SignedRoot>)>,
    /// Each server's share, or `None` for a liar. The last server replaces server 0.
    shares: Vec<Option<MemoryShare>>,
    holders: Vec<Holder>,
    /// Each message with the server that sends or receives it.
    network: Vec<(usize, Message)>,
    /// The honest voters for each version and epoch.
    voters: BTreeMap<(usize, usize), BTreeSet<usize>>,
    decided_version: usize,
    /// Whether shares take every proposal for the requester's, as with two copies of one machine.
    confuses_writers: bool,
    /// The clock of the honest servers.
    server_time: BootTime,
}

fn build_versions(placement: &SignedPlacement) -> Vec<(Arc<SignedProposal>, Arc<SignedRoot>)> {
    let mut parent = Hash::HOLE;
    let build_version = |version| {
        let kind = if version % 3 != 0 { ProposalKind::Fast } else { ProposalKind::Classic };
        let body = ProposalBody {
            version: Version(version),
            parent,
            ..ProposalBody::from_parent(FILE_ID, None, WriteId(version.into()), kind)
        };
        let root = Arc::new(SignedRoot::from(sign_record(
            body.build_root(placement.encoding, Hash::HOLE),
        )));
        parent = root.compute_digest();
        let ballot = sign_record(Ballot { counter: 1, writer_id: 0 }).into();
        (Arc::new(sign_record(Proposal { ballot, body, is_repeated: false })), root)
    };
    (1..=VERSION_COUNT).map(build_version).collect()
}

impl Run {
    fn has_mutation(&self, mutation: CacheMutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn count_liars(&self) -> usize {
        self.placements[0].encoding.tolerated_liars()
    }

    /// Sends a message to all or some members of an epoch that some share has installed.
    fn send_to_members(&mut self, build_message: impl Fn(usize) -> Message) {
        let epoch = self.scheduler.choose_index(1 + self.list_moved_servers().len().min(1));
        let (percent, liars) =
            ([35, 70, 100][self.scheduler.choose_index(3)], 1..=self.count_liars());
        let servers = (epoch..self.shares.len() - 1 + epoch)
            .filter(|server| liars.contains(server) || self.scheduler.choose_index(100) < percent);
        self.network.extend(servers.map(|server| (server, build_message(epoch))));
    }

    /// Returns the honest members of epoch 0 that have installed epoch 1.
    fn list_moved_servers(&self) -> BTreeSet<usize> {
        let has_moved = |server: &usize| {
            self.shares[*server].as_ref().is_some_and(|it| it.control.placement.epoch.0 == 1)
        };
        (0..self.shares.len() - 1).filter(has_moved).collect()
    }

    /// Gives the honest `server` the root and the data of `version`.
    fn catch_up(&mut self, server: usize, version: usize) {
        if let (Some(share), Some((_, root))) =
            (&mut self.shares[server], self.versions[..version].last())
        {
            share.get_machine().record_root(root).expect("memory does not fail");
            if share.is_behind() {
                (share.applied_root, share.accepted) = (share.latest_root.clone(), None);
            }
        }
    }

    fn grant_lease(
        &mut self,
        server: usize,
        id: CacheLeaseId,
        epoch: Epoch,
    ) -> Option<[Version; 2]> {
        let Some(share) = &mut self.shares[server] else { return Some([Version(0); 2]) };
        // Every ballot names client 0.
        let accepted_version =
            share.get_acceptor().accepted.map_or(Version(0), |it| it.body.version);
        let proposed_versions = &self.holders[id.holder as usize].proposed_versions;
        let is_writer =
            proposed_versions.contains(&(accepted_version.0 as usize)) || self.confuses_writers;
        let client_id = ClientId((!is_writer).into());
        let (connection_id, request) =
            (ConnectionId(id.holder), CacheLeaseRequest { id, client_id });
        let skips_checks = match self.mutation {
            Some(CacheMutation::GrantBeforeHandover) => share.get_acceptor().accepted.is_none(),
            _ => false,
        };
        let is_granted = match skips_checks {
            true => share
                .update_cache_grants(|grants, now| grants.add_grant(connection_id, request, now)),
            false => share.get_machine().grant_cache_lease(epoch, connection_id, request),
        };
        is_granted.then(|| [get_root_version(share.latest_root.as_ref()), accepted_version])
    }

    /// Offers `version` to `server` as a proposal, as its hashes or in a recovery.
    fn request_vote(
        &mut self,
        server: usize,
        (version, epoch): (usize, usize),
        lease: Option<CacheLeaseId>,
    ) {
        self.catch_up(server, version - 1);
        let Some(share) = &mut self.shares[server] else { return };
        let (proposal, placement) = (&self.versions[version - 1].0, &self.placements[epoch]);
        let result = match self.scheduler.choose_index(8) {
            0 => share.get_machine().accept_hashes(placement.epoch, proposal),
            1 => {
                let ballot =
                    RecoveryBallot { promised: proposal.ballot.clone(), origin: proposal.clone() };
                let subject = ballot.build_subject(placement.epoch);
                let promises = VoteCertificate {
                    subject,
                    placement: placement.clone(),
                    signatures: Vec::new(),
                };
                let (ballot, step) = (Arc::new(ballot), RecoveryStep::Accept(Arc::new(promises)));
                let request =
                    RecoveryRequest { epoch: placement.epoch, parent: None, ballot, step };
                share.get_machine().vote_in_recovery(&request, Some(&())).map(drop)
            }
            _ => share.get_machine().with_cache_lease(lease).accept_proposal(
                placement.epoch,
                proposal,
                &(),
            ),
        };
        let recalls = share.update_cache_grants(|grants, _| grants.take_recalls());
        self.network.extend(recalls.into_iter().map(|(_, id)| (server, Message::Recall(id))));
        if result.is_ok() {
            let needed_count = usize::from(placement.quorums.write) - self.count_liars();
            let voters = self.voters.entry((version, epoch)).or_default();
            voters.insert(server);
            if voters.len() >= needed_count {
                self.decided_version = self.decided_version.max(version);
            }
        }
    }

    fn deliver_message(&mut self, (server, message): (usize, Message)) {
        match message {
            Message::Ask { id, epoch } => {
                let grant = self.grant_lease(server, id, self.placements[epoch].epoch);
                self.network.push((server, Message::Answer { id, epoch, grant }));
            }
            Message::Answer { id, epoch, grant } => {
                let epoch = if self.has_mutation(CacheMutation::MixedEpochs) { 0 } else { epoch };
                let mut placement = self.placements[epoch].clone();
                if self.has_mutation(CacheMutation::SmallerQuorum) {
                    placement = replace_quorums(&placement, |quorums| quorums.read -= 1);
                }
                let index = ShareIndex((server % placement.members.len()) as u8);
                let ignores_proposal = self.has_mutation(CacheMutation::GrantWithProposal);
                let grant = grant.map(|[version, accepted_version]| {
                    let accepted = self.versions[..accepted_version.0 as usize].last();
                    CacheGrant {
                        version,
                        accepted: accepted.map(|it| &*it.0).filter(|_| !ignores_proposal),
                    }
                });
                let holder = &mut self.holders[id.holder as usize];
                holder.known_version =
                    holder.known_version.max(grant.map_or(Version(0), |it| it.version));
                holder.machine.record_answer(id, (&placement, index), grant);
            }
            Message::Propose { version, epoch, lease } => {
                self.request_vote(server, (version, epoch), lease)
            }
            Message::Recall(id) => {
                let ignores_round = self.has_mutation(CacheMutation::RecallIgnoresOpenRound);
                let machine = &mut self.holders[id.holder as usize].machine;
                if !(ignores_round && machine.get_open_round().is_some()) {
                    machine.handle_recall(id);
                }
                let id = self.erase_serial(id, CacheMutation::ReleaseWithoutSerial);
                self.network.push((server, Message::Release(id)));
            }
            Message::AskClock { holder, request_time } => {
                // A liar hides every pause.
                let server_time = match self.shares[server] {
                    Some(_) => self.server_time,
                    None => self.holders[holder].now,
                };
                self.network.push((server, Message::Clock { holder, request_time, server_time }));
            }
            Message::Clock { holder, request_time, server_time } => {
                let (liar_count, time_ms) = (self.count_liars(), server_time.0.as_millis() as u64);
                let Holder { machine, clocks, now, .. } = &mut self.holders[holder];
                clocks.record_reading(
                    build_server_id(server),
                    time_ms,
                    request_time..=*now,
                    liar_count,
                );
                machine.handle_pause(clocks.get_last_pause_time());
            }
            Message::Release(id) => {
                let share = self.shares[server].as_mut().expect("only an honest share recalls");
                share.update_cache_grants(|grants, _| {
                    grants.release_grant(ConnectionId(id.holder), id)
                });
            }
        }
    }

    fn erase_serial(&self, id: CacheLeaseId, mutation: CacheMutation) -> CacheLeaseId {
        if self.has_mutation(mutation) { CacheLeaseId { serial: u64::MAX, ..id } } else { id }
    }

    fn request_lease(&mut self, holder: usize) {
        let Holder { machine, now, .. } = &mut self.holders[holder];
        if machine.get_open_round().is_none() || self.scheduler.choose_index(2) == 0 {
            machine.begin_round(*now);
        }
        if let Some(id) = machine.get_open_round() {
            self.send_to_members(|epoch| Message::Ask { id, epoch });
        }
    }

    fn propose_version(&mut self) {
        let version = self.versions.len().min(self.decided_version + 1);
        let (skips_suspension, proposal) =
            (self.has_mutation(CacheMutation::NoSuspension), &self.versions[version - 1].0);
        let holder = self.holders.get_mut(self.scheduler.choose_index(HOLDER_COUNT + 1));
        let lease = holder.map(|holder| {
            holder.proposed_versions.insert(version);
            match skips_suspension {
                true => holder.machine.clone().suspend_lease(proposal),
                false => holder.machine.suspend_lease(proposal),
            }
        });
        let lease = lease.map(|id| self.erase_serial(id, CacheMutation::ProposalWithoutSerial));
        self.send_to_members(|epoch| Message::Propose { version, epoch, lease });
    }

    fn install_placement(&mut self, server: usize) {
        let Some(share) = &mut self.shares[server] else { return };
        let [previous, placement] = &self.placements;
        share
            .get_machine()
            .install_placement(placement, Some(previous))
            .expect("memory does not fail");
        if self.mutation == Some(CacheMutation::MoveDiscardsGrants)
            && share.control.voted_epoch != Some(Epoch(1))
        {
            share.update_cache_grants(|grants, _| *grants = CacheGrants::default());
        }
    }

    /// Lets `server` vote in epoch 1, with the least state that a handover can leave it.
    fn finish_handover(&mut self, server: usize) {
        let (moved_servers, write) =
            (self.list_moved_servers(), self.placements[0].quorums.write.into());
        if moved_servers.len() + self.count_liars() < write {
            return;
        }
        self.install_placement(server);
        let may_be_decided = |version: &usize| {
            let voters = self.voters.get(&(*version, 0)).cloned().unwrap_or_default();
            self.shares.len() - 1 - moved_servers.difference(&voters).count() >= write
        };
        let adopted_version = (1..=self.versions.len()).rfind(may_be_decided).unwrap_or(0);
        self.catch_up(server, adopted_version.saturating_sub(1));
        let skips_delay = self.has_mutation(match server == self.shares.len() - 1 {
            true => CacheMutation::NoDelayAfterJoin,
            false => CacheMutation::NoDelayAfterSmallerQuorum,
        });
        let Some(share) = &mut self.shares[server] else { return };
        if adopted_version as u64 > get_root_version(share.latest_root.as_ref()).0 {
            let proposal = &self.versions[adopted_version - 1].0;
            let result =
                share.get_machine().adopt_proposal(proposal, &Default::default(), Some(&()));
            result.expect("the share has the parent");
        }
        let undelayed = share.cache_leases.clone();
        share.get_machine().finish_handover(Epoch(1)).expect("memory does not fail");
        if skips_delay {
            share.cache_leases = undelayed;
        }
    }

    fn restart_server(&mut self, server: usize) {
        let skips_delay = self.has_mutation(CacheMutation::NoDelayAfterRestart);
        let Some(share) = &mut self.shares[server] else { return };
        share.boot_id += 1;
        share.update_cache_grants(|grants, now| {
            *grants = CacheGrants::default();
            if !skips_delay {
                grants.delay_votes(now);
            }
        });
    }

    fn advance_server_clocks(&mut self, duration: Duration) {
        self.server_time = self.server_time + duration;
        for (_, now) in
            self.shares.iter_mut().flatten().filter_map(|it| it.cache_leases.as_deref_mut())
        {
            *now = *now + duration;
        }
    }

    fn pause_holders(&mut self) {
        self.advance_server_clocks(CACHE_LEASE_TERM);
        self.advance_clocks(Duration::from_millis(10), false);
        self.holders.iter_mut().for_each(|it| it.resume_time = it.now);
    }

    /// Returns whether the lease of `holder` began after its last pause, or is confirmed since then.
    fn is_lease_reliable(&self, holder: &Holder, mutation: Option<ClockMutation>) -> bool {
        let start_time = holder.machine.get_start_time().unwrap_or_default();
        let first_time =
            if mutation == Some(ClockMutation::LateFirstReading) { holder.now } else { start_time };
        let liar_count = self.count_liars()
            - usize::from(mutation == Some(ClockMutation::FewerConfirmingClocks));
        let servers = (0..self.shares.len()).map(build_server_id);
        start_time >= holder.resume_time
            || holder.clocks.is_confirmed(first_time..=holder.resume_time, servers, liar_count)
    }

    fn advance_clocks(&mut self, duration: Duration, is_suspend: bool) {
        self.advance_server_clocks(duration);
        let rate_percent = match self.mutation {
            Some(CacheMutation::MonotonicClock) if is_suspend => 0,
            Some(CacheMutation::ExcessiveDrift) => 89,
            _ => 90,
        };
        self.holders.iter_mut().for_each(|it| it.now = it.now + duration * rate_percent / 100);
    }

    fn take_step(&mut self, has_used_lease: bool) {
        let server = self.scheduler.choose_index(self.shares.len());
        let holder = self.scheduler.choose_index(HOLDER_COUNT);
        match self.scheduler.choose_step() {
            Step::Deliver => self
                .scheduler
                .take_message(&mut self.network)
                .into_iter()
                .for_each(|it| self.deliver_message(it)),
            Step::Ask => self.request_lease(holder),
            Step::Propose => self.propose_version(),
            Step::Publish => self.catch_up(server, self.decided_version),
            Step::Learn => {
                self.holders[holder].known_version = Version(self.decided_version as u64)
            }
            Step::Handover => self.finish_handover(server),
            Step::Sync => self.shares[server].iter_mut().for_each(|share| {
                let boot_id = share.boot_id;
                share.get_machine().finish_sync(boot_id).expect("memory does not fail")
            }),
            Step::Tick => self.advance_clocks(CACHE_LEASE_TERM / 2, false),
            Step::Lose => _ = self.scheduler.take_message(&mut self.network),
            Step::Suspend => self.advance_clocks(CACHE_LEASE_TERM, true),
            // Earlier ones would only keep the run from using a lease.
            Step::Pause | Step::ReadClocks if !has_used_lease => self.take_step(false),
            Step::Pause => self.pause_holders(),
            Step::ReadClocks => {
                let request_time = self.holders[holder].now;
                self.send_to_members(|_| Message::AskClock { holder, request_time })
            }
            Step::Restart => self.restart_server(server),
            Step::Move => {
                (0..self.shares.len()).for_each(|server| self.install_placement(server));
                (0..self.shares.len()).for_each(|server| self.finish_handover(server));
            }
            Step::Install => (0..=server).for_each(|server| self.install_placement(server)),
        }
    }
}

/// Runs the holders' and the shares' machines for cache leases of one file.
pub fn check_cache_leases(seed: u64, mutation: Option<CacheMutation>) -> LeaseRunResult {
    run_seed(seed, mutation, None, &[])
}

/// Like [`check_cache_leases`], and also stops the holders' clocks.
pub fn check_paused_cache_leases(seed: u64, mutation: Option<ClockMutation>) -> LeaseRunResult {
    run_seed(seed, None, mutation, &[(Step::Pause, 1), (Step::ReadClocks, 1)])
}

fn run_seed(
    seed: u64,
    mutation: Option<CacheMutation>,
    clock_mutation: Option<ClockMutation>,
    clock_steps: &[(Step, u32)],
) -> LeaseRunResult {
    use Step::*;
    let steps = [
        (Deliver, 60),
        (Ask, 3),
        (Propose, 2),
        (Publish, 10),
        (Learn, 2),
        (Handover, 10),
        (Sync, 10),
        (Tick, 2),
    ];
    let faults = [Lose, Suspend, Restart, Install, Move].map(|fault| (fault, 1));
    let mut scheduler = Scheduler::new(seed, &[&steps[..], &faults, clock_steps].concat());
    let (share_count, liar_count, write_quorums) = LAYOUTS[scheduler.choose_index(LAYOUTS.len())];
    let placements = [0, 1].map(|epoch| {
        let servers = Vec::from_iter([epoch * share_count].into_iter().chain(1..share_count));
        build_placement(Epoch(epoch as u64), &servers, liar_count, write_quorums[epoch])
    });
    let create_share = |server| {
        let share = MemoryShare::new(
            &placements[server / share_count],
            ShareIndex((server % share_count) as u8),
        );
        let is_liar = (1..=usize::from(liar_count)).contains(&server);
        (!is_liar).then(|| MemoryShare { cache_leases: Some(Box::default()), ..share })
    };
    let create_holder = |holder| Holder {
        machine: CacheLeaseHolder::new(holder),
        known_version: Version(0),
        now: BootTime::default(),
        proposed_versions: BTreeSet::new(),
        clocks: ServerClocks::default(),
        resume_time: BootTime::default(),
    };
    let mut run = Run {
        scheduler,
        mutation,
        versions: build_versions(&placements[0]),
        shares: (0..=share_count).map(create_share).collect(),
        holders: (0..HOLDER_COUNT as u64).map(create_holder).collect(),
        placements,
        network: Vec::new(),
        voters: BTreeMap::new(),
        decided_version: 0,
        confuses_writers: seed.is_multiple_of(7),
        server_time: BootTime::default(),
    };
    let mut use_count = 0;
    for _ in 0..STEP_COUNT {
        run.take_step(use_count > 0);
        for holder in run.holders.iter().filter(|it| run.is_lease_reliable(it, clock_mutation)) {
            let Holder { ref machine, known_version, now, ref proposed_versions, .. } = *holder;
            let missed_count = run.decided_version.saturating_sub(known_version.0 as usize);
            let is_own = missed_count == 1 && proposed_versions.contains(&run.decided_version);
            if machine.find_only_successor(known_version, now).is_some()
                && missed_count > 0
                && !is_own
            {
                return Err("a suspended cache lease hides another client's version");
            }
            if machine.is_latest(known_version, now) {
                if missed_count > 0 {
                    return Err("a cache lease is valid for a superseded version");
                }
                use_count += 1;
            }
        }
    }
    Ok(use_count)
}
