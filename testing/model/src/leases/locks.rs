//! Checks that no two clients rely on conflicting shared or exclusive leases at the same time.
//!
//! No lease may continue once another client has acquired a conflicting one, and no change of another
//! writer may apply under a lease. That holds through restarts and moves.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{Encoding, ShareIndex, SignedBallot, SignedProposal, Version};
use truckee_protocol::machine::lease::{
    FenceEvent, FenceMachine, FenceStep, GrantVerifier, LeaseAction, LeaseEvent, LeaseRound,
    LeaseSession, LeaseTerms, RenewalVerdict,
};
use truckee_protocol::{
    AcceptorReport, BootTime, ClientId, Credential, Epoch, KnownRivals, LeaseClaim, LeaseMode,
    LeaseRequest, Placement, Response, Role, SignedPlacement, Takeover,
};

use super::lock_shares::{CALLER, Shares};
use super::{LeaseRunResult, Scheduler, build_placement};
use crate::records::{replace_quorums, sign_record};

const STEP_COUNT: usize = 1500;
const CLIENT_COUNT: usize = 3;
/// The reads after which the deadline of a shared acquisition has passed.
const MAX_READ_COUNT: u32 = 4;
/// k, N, f and W.
const CONFIGURATIONS: [(u8, u8, u8, u8); 8] = [
    (1, 4, 1, 3),
    (1, 5, 1, 4),
    (1, 10, 2, 7),
    (2, 4, 1, 3),
    (2, 5, 1, 4),
    (3, 10, 2, 7),
    (3, 10, 2, 8),
    (5, 10, 2, 8),
];

/// An unsafe variant of shared and exclusive leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LockMutation {
    /// An exclusive lease takes W - 1 grants.
    SmallerExclusiveQuorum,
    /// A shared lease takes R - 1 grants.
    SmallerSharedQuorum,
    /// A lease is valid from the last reply, and not from the request.
    ValidityStartsAtReply,
    /// The holder's clock stops while it is suspended.
    MonotonicClock,
    /// A release ends the holder's later leases too.
    ReleaseWithoutGeneration,
    /// A late downgrade undoes a later upgrade.
    ClaimWithoutRevision,
    /// A restarted share does not read its lease record.
    RestartForgetsLeases,
    /// A joining share inherits only the leases that over f members report.
    HandoverNeedsProof,
    /// A shared lease leaves no durable evidence.
    SharedUseNotRecorded,
    /// An exclusive holder commits an empty version only for a proposal that a share has reported.
    SilentSharesHoldNothing,
    /// A share that holds a proposal counts toward a shared holder's R fences.
    FenceIgnoresProposal,
    /// A recovery is exempt from a shared lease's fence.
    RecoveryPassesFence,
    /// A confirmation is exempt from a shared lease's fence.
    ConfirmationPassesFence,
    /// A share that has confirmed a proposal counts toward a shared holder's R fences.
    FenceIgnoresConfirmation,
    /// A late renewal ignores the shares' ballots.
    RenewalIgnoresRivals,
}

/// An unsafe variant of renewals after a pause that has stopped the holder's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PauseMutation {
    /// A renewal looks for rivals' ballots only if the holder's clock shows the lease as old.
    ValidRenewalIgnoresRivals,
}

#[derive(Clone, Copy)]
enum Step {
    Deliver,
    Acquire,
    Renew,
    Leave,
    TimeOut,
    Tick,
    Lose,
    Suspend,
    Restart,
    Sync,
    Move,
    Promise,
    Propose,
    Recover,
    Confirm,
}

#[derive(Clone)]
enum Message {
    Request { round_id: usize, index: ShareIndex, request: LeaseRequest },
    Response { round_id: usize, index: ShareIndex, response: Box<Response> },
}

struct OpenRound {
    id: usize,
    client: usize,
    terms: LeaseTerms,
    is_acquisition: bool,
    tally: LeaseRound,
    /// The shared acquisition to which the round belongs.
    shared: Option<SharedAcquisition>,
}

struct SharedAcquisition {
    machine: FenceMachine,
    /// The version and the change count of the last read.
    root: (Version, u64),
    read_count: u32,
}

/// Liars report no records.
struct TrustingVerifier;

impl GrantVerifier for TrustingVerifier {
    fn is_valid_proposal(&self, _: &Arc<SignedProposal>) -> bool {
        true
    }

    fn is_valid_ballot(&self, _: &SignedBallot) -> bool {
        true
    }
}

#[derive(Default)]
struct Client {
    session: LeaseSession,
    generation: u64,
    /// The modes of the users whose acquisition has succeeded.
    held_modes: Vec<LeaseMode>,
    now: BootTime,
    /// The strongest mode that another client has acquired since this one's grant.
    rival_mode: Option<LeaseMode>,
    /// The change count when the lease was first granted.
    change_count: u64,
    /// When the lease was last acquired.
    grant_time: Option<BootTime>,
    /// How far `now` is behind the shares' clocks.
    clock_lag: Duration,
    /// The last round before its clock stopped, until a later one has granted the lease.
    pause_round_id: Option<usize>,
}

struct Run {
    mutation: Option<LockMutation>,
    pause_mutation: Option<PauseMutation>,
    placement: Arc<SignedPlacement>,
    shares: Shares,
    clients: [Client; CLIENT_COUNT],
    rounds: Vec<OpenRound>,
    last_round_id: usize,
    network: Vec<Message>,
}

impl Run {
    fn build_claim(&self, client: usize, terms: &LeaseTerms) -> Arc<LeaseClaim> {
        let has_revision = self.mutation != Some(LockMutation::ClaimWithoutRevision);
        Arc::new(LeaseClaim {
            client_id: ClientId(client as u64 + 1),
            generation: self.clients[client].generation,
            mode: terms.mode,
            revision: if has_revision { terms.revision } else { Default::default() },
            ranges: terms.ranges.clone(),
            ticket: LeaseClaim::FIRST_TICKET,
            fence_version: terms.fence_version,
            credential: sign_record(Credential::new(CALLER.key, Role::Client, "")),
            host: String::new(),
        })
    }

    fn send_request(&mut self, request: &LeaseRequest) {
        self.last_round_id += 1;
        for index in self.placement.get_all_shares().iter() {
            self.network.push(Message::Request {
                round_id: self.last_round_id,
                index,
                request: request.clone(),
            });
        }
    }

    fn start_round(&mut self, client: usize, terms: LeaseTerms, is_acquisition: bool) {
        let claim = self.build_claim(client, &terms);
        let request = match is_acquisition {
            true => LeaseRequest::Acquire(claim),
            false => terms.build_renewal_request(claim),
        };
        self.open_round(client, terms, &request, is_acquisition, None);
    }

    fn open_round(
        &mut self,
        client: usize,
        terms: LeaseTerms,
        request: &LeaseRequest,
        is_acquisition: bool,
        shared: Option<SharedAcquisition>,
    ) {
        self.send_request(request);
        let (id, tally) = (self.last_round_id, LeaseRound::new(self.placement.clone(), request));
        self.rounds.push(OpenRound { id, client, terms, is_acquisition, tally, shared });
    }

    /// Carries out the steps of a shared acquisition until one starts a round or ends it. `terms` are those
    /// of the last grant.
    fn run_fence_steps(
        &mut self,
        client: usize,
        terms: Option<LeaseTerms>,
        mut shared: SharedAcquisition,
        mut step: FenceStep,
    ) {
        let get_terms = || terms.clone().expect("the first step is a grant");
        let (terms, request) = loop {
            let event = match step {
                FenceStep::RequestGrant { fence_version, .. } => {
                    let Client { session, now, .. } = &mut self.clients[client];
                    let terms = LeaseTerms {
                        fence_version,
                        ..session.begin_acquisition(LeaseMode::Shared, *now)
                    };
                    let request = LeaseRequest::Acquire(self.build_claim(client, &terms));
                    break (terms, request);
                }
                FenceStep::ExtendGrant => {
                    let claim = self.build_claim(client, &get_terms());
                    break (get_terms(), LeaseRequest::Extend { claim, grant_count: 0 });
                }
                FenceStep::RecordSharedUse(ballot)
                    if self.mutation != Some(LockMutation::SharedUseNotRecorded) =>
                {
                    let client_id = ClientId(client as u64 + 1);
                    break (get_terms(), LeaseRequest::RecordSharedUse { client_id, ballot });
                }
                FenceStep::RecordSharedUse(_) | FenceStep::Succeed => {
                    let (fence_version, change_count) = shared.root;
                    let (terms, rivals) = (
                        LeaseTerms { fence_version, ..get_terms() },
                        shared.machine.get_grants().list_rivals(),
                    );
                    return self.finish_acquisition(client, terms, rivals, change_count);
                }
                FenceStep::Fail => {
                    return self.apply_event(client, LeaseEvent::Left(LeaseMode::Shared));
                }
                FenceStep::Pause => FenceEvent::Resumed,
                FenceStep::CloseVersion { has_write_quorum, .. } => {
                    // The other clients have no key, and wait for `Step::Recover`.
                    if has_write_quorum && client == 0 {
                        self.shares.take_over_version();
                    }
                    self.read_root(&mut shared)
                }
                FenceStep::ReadRoot => self.read_root(&mut shared),
            };
            step = shared.machine.handle_event(event, &TrustingVerifier);
        };
        self.open_round(client, terms, &request, true, Some(shared));
    }

    /// The first read has happened when the acquisition began.
    fn read_root(&self, shared: &mut SharedAcquisition) -> FenceEvent {
        if shared.read_count > 0 {
            shared.root = (self.shares.version, self.shares.change_count);
        }
        shared.read_count += 1;
        FenceEvent::Root {
            version: shared.root.0,
            is_past_deadline: shared.read_count > MAX_READ_COUNT,
        }
    }

    fn apply_event(&mut self, client: usize, event: LeaseEvent) {
        let mut actions = Vec::new();
        self.clients[client].session.handle_event(event, &mut actions);
        for action in actions {
            let state = &mut self.clients[client];
            match action {
                // `Step::Renew` may happen at any time.
                LeaseAction::ScheduleRenewal(_) => {}
                LeaseAction::Downgrade => {
                    let terms = state.session.build_renewal(state.now).expect("a grant remains");
                    self.send_request(
                        &terms.build_renewal_request(self.build_claim(client, &terms)),
                    );
                }
                LeaseAction::Release => {
                    let generation = match self.mutation {
                        Some(LockMutation::ReleaseWithoutGeneration) => u64::MAX,
                        _ => state.generation,
                    };
                    *state = Client {
                        generation: state.generation + 1,
                        now: state.now,
                        clock_lag: state.clock_lag,
                        ..Client::default()
                    };
                    self.rounds.retain(|round| round.client != client);
                    let client_id = ClientId(client as u64 + 1);
                    self.send_request(&LeaseRequest::Release { client_id, generation });
                }
            }
        }
    }

    fn acquire_lease(&mut self, client: usize, mode: LeaseMode) {
        let Client { session, held_modes, now, pause_round_id, .. } = &self.clients[client];
        // The driver renews a lease that is not valid before it acquires another mode.
        if held_modes.contains(&mode)
            || pause_round_id.is_some()
            || (session.get_granted_mode().is_some() && !session.is_valid(*now))
            || self.rounds.iter().any(|round| round.client == client && round.is_acquisition)
        {
            return;
        }
        self.apply_event(client, LeaseEvent::Joined(mode));
        let state = &mut self.clients[client];
        if state.session.get_granted_mode() >= Some(mode) {
            return state.held_modes.push(mode);
        }
        if mode == LeaseMode::Shared {
            let ((machine, step), root) =
                (FenceMachine::start(), (self.shares.version, self.shares.change_count));
            return self.run_fence_steps(
                client,
                None,
                SharedAcquisition { machine, root, read_count: 0 },
                step,
            );
        }
        let terms = state.session.begin_acquisition(mode, state.now);
        self.start_round(client, terms, true);
    }

    fn deliver_message(&mut self, message: Message) {
        match message {
            Message::Request { round_id, index, request } => {
                let response = Box::new(self.shares.answer_request(round_id, index, request));
                if self.rounds.iter().any(|round| round.id == round_id) {
                    self.network.push(Message::Response { round_id, index, response });
                }
            }
            Message::Response { round_id, index, response } => {
                let Some(position) = self.rounds.iter().position(|it| it.id == round_id) else {
                    return;
                };
                let OpenRound { tally, client, is_acquisition, .. } = &mut self.rounds[position];
                let Client { session, now, .. } = &self.clients[*client];
                let is_checked = !*is_acquisition
                    && self.mutation != Some(LockMutation::RenewalIgnoresRivals)
                    && !(self.pause_mutation.is_some() && session.is_valid(*now));
                match *response {
                    Ok(reply) if is_checked => {
                        let verdict = session.judge_renewal_reply(&reply);
                        tally.record_judged_reply(index, reply, verdict)
                    }
                    Ok(reply) => tally.record_judged_reply(index, reply, RenewalVerdict::Unused),
                    Err(refusal) => _ = tally.record_refusal(index, &refusal),
                }
                // Half of the acquisitions wait for all shares, or for their timeout.
                let awaits_all = *is_acquisition
                    && round_id.is_multiple_of(2)
                    && tally.get_answered_shares() != self.placement.get_all_shares();
                if (tally.has_quorum() && !awaits_all) || tally.is_lease_lost() {
                    self.finish_round(position);
                }
            }
        }
    }

    fn finish_round(&mut self, position: usize) {
        let mut round = self.rounds.remove(position);
        let Client { session, now, change_count, .. } = &self.clients[round.client];
        if self.mutation == Some(LockMutation::ValidityStartsAtReply) {
            round.terms.request_time = *now;
        }
        let OpenRound { client, terms, tally, .. } = &round;
        let is_late = session.get_granted_mode().is_some() && !session.is_valid(*now);
        let event = if round.is_acquisition {
            // The driver renews a late shared lease before its upgrade counts.
            if tally.has_quorum() && !is_late {
                return self.continue_acquisition(round);
            }
            LeaseEvent::Left(terms.mode)
        } else if tally.has_quorum() {
            // The driver's read follows the round.
            let has_open_change = tally.get_fence_version() > self.shares.version;
            let has_missed_write = terms.fence_version != LeaseClaim::NO_FENCE
                && ((is_late && has_open_change) || *change_count != self.shares.change_count);
            match has_missed_write {
                true => LeaseEvent::Lost,
                false => LeaseEvent::Granted(terms.clone(), tally.list_rivals()),
            }
        } else if tally.is_lease_lost() {
            LeaseEvent::Lost
        } else {
            LeaseEvent::RenewalFailed(*now)
        };
        if let LeaseEvent::Granted(..) = event {
            self.clients[*client].pause_round_id.take_if(|id| *id < round.id);
        }
        self.apply_event(*client, event);
    }

    /// Commits an empty version if the promises in `tally` may hide a proposal.
    fn fence_proposals(&mut self, tally: &LeaseRound) {
        let reporters = tally.get_answered_shares();
        let live_shares = match self.mutation {
            Some(LockMutation::SilentSharesHoldNothing) => reporters,
            _ => self.placement.get_all_shares(),
        };
        let mut takeover = Takeover::new(&self.placement, live_shares);
        reporters.iter().for_each(|index| takeover.add_report(index, AcceptorReport::default()));
        // These reports have no roots, so they cannot show the proposals.
        let has_proposal =
            tally.list_open_proposals(self.shares.version.get_next()).next().is_some();
        if has_proposal || takeover.may_hide_proposal() {
            self.shares.take_over_version();
        }
    }

    /// Continues after `round` has reached its quorum.
    fn continue_acquisition(&mut self, round: OpenRound) {
        let OpenRound { id, client, terms, tally, shared, .. } = round;
        if let Some(mut shared) = shared {
            let step = shared.machine.handle_event(FenceEvent::Replies(tally), &TrustingVerifier);
            return self.run_fence_steps(client, Some(terms), shared, step);
        }
        self.fence_proposals(&tally);
        let terms = LeaseTerms { fence_version: LeaseClaim::NO_FENCE, ..terms };
        let ballot = ClientId(client as u64 + 1).build_ballot(id as u64, 0);
        self.finish_acquisition(
            client,
            terms,
            KnownRivals::from_ballot(Some(ballot)),
            self.shares.change_count,
        );
    }

    fn finish_acquisition(
        &mut self,
        client: usize,
        terms: LeaseTerms,
        rivals: KnownRivals,
        change_count: u64,
    ) {
        let (mode, request_time) =
            (terms.mode, terms.request_time + self.clients[client].clock_lag);
        for state in &mut self.clients {
            // A rival's grant that is older than this request has been replaced.
            if state.grant_time.is_some_and(|time| time < request_time) {
                state.rival_mode = state.rival_mode.max(Some(mode));
            }
        }
        let state = &mut self.clients[client];
        if state.session.get_granted_mode().is_none() {
            state.change_count = change_count;
        }
        state.held_modes.push(mode);
        (state.grant_time, state.rival_mode) = (Some(state.now + state.clock_lag), None);
        self.apply_event(client, LeaseEvent::Granted(terms, rivals));
    }

    fn advance_clocks(&mut self, duration: Duration, stopped_client: Option<usize>) {
        self.shares.now += duration;
        for (client, state) in self.clients.iter_mut().enumerate() {
            if stopped_client != Some(client) {
                state.now = state.now + duration;
            }
        }
    }

    /// Stops the clock of a `client` that acquires nothing. It relies on its lease again only after a renewal.
    fn stop_clock(&mut self, client: usize, duration: Duration) {
        if self.rounds.iter().any(|round| round.client == client && round.is_acquisition) {
            return;
        }
        self.advance_clocks(duration, Some(client));
        let state = &mut self.clients[client];
        state.clock_lag += duration;
        state.pause_round_id = state.session.get_granted_mode().map(|_| self.last_round_id);
    }

    /// Returns the clients that rely on a lease now.
    fn list_holders(&self) -> impl Iterator<Item = &Client> {
        self.clients.iter().filter(|it| it.session.is_valid(it.now) && it.pause_round_id.is_none())
    }
}

/// Runs three clients that acquire, upgrade, downgrade, renew and release leases of one file.
pub fn check_lock_leases(seed: u64, mutation: Option<LockMutation>) -> LeaseRunResult {
    run_clients(seed, mutation, false, None)
}

/// Like [`check_lock_leases`], and a hypervisor stops the clients' clocks.
pub fn check_paused_lock_leases(seed: u64, mutation: Option<PauseMutation>) -> LeaseRunResult {
    run_clients(seed, None, true, mutation)
}

fn run_clients(
    seed: u64,
    mutation: Option<LockMutation>,
    stops_clocks: bool,
    pause_mutation: Option<PauseMutation>,
) -> LeaseRunResult {
    use Step::*;
    let weights = [
        (Deliver, 80),
        (Acquire, 6),
        (Renew, 2),
        (Leave, 6),
        (TimeOut, 2),
        (Tick, 1),
        (Lose, 1),
        (Suspend, 1),
        (Restart, 1),
        (Sync, 8),
        (Move, 1),
        (Promise, 1),
        (Propose, 1),
        (Recover, 1),
        (Confirm, 2),
    ];
    let mut scheduler = Scheduler::new(seed, &weights);
    let (needed, total, liar_count, write) =
        CONFIGURATIONS[scheduler.choose_index(CONFIGURATIONS.len())];
    let share_count = usize::from(total);
    let placement = build_placement(Epoch(0), &Vec::from_iter(0..share_count), liar_count, write);
    let encoding = Encoding::new(needed, total, liar_count, 4096).expect("the encoding is valid");
    let placement = replace_quorums(&Placement { encoding, ..placement.placement.clone() }, |_| {});
    let mut run = Run {
        mutation,
        pause_mutation,
        placement: replace_quorums(&placement, |quorums| {
            quorums.write -= u8::from(mutation == Some(LockMutation::SmallerExclusiveQuorum));
            quorums.read -= u8::from(mutation == Some(LockMutation::SmallerSharedQuorum));
        }),
        shares: Shares::new(placement.clone(), mutation),
        clients: Default::default(),
        rounds: Vec::new(),
        last_round_id: 0,
        network: Vec::new(),
    };
    let mut use_count = 0;
    for _ in 0..STEP_COUNT {
        let client = scheduler.choose_index(CLIENT_COUNT);
        let mode = [LeaseMode::Shared, LeaseMode::Exclusive][scheduler.choose_index(2)];
        let state = &mut run.clients[client];
        match scheduler.choose_step() {
            Deliver if let Some(message) = scheduler.take_message(&mut run.network) => {
                run.deliver_message(message)
            }
            Acquire => run.acquire_lease(client, mode),
            Renew if let Some(terms) = state.session.build_renewal(state.now) => {
                run.start_round(client, terms, false)
            }
            Leave if state.held_modes.contains(&mode) => {
                state.held_modes.retain(|held| *held != mode);
                run.apply_event(client, LeaseEvent::Left(mode));
            }
            TimeOut if !run.rounds.is_empty() => run.finish_round(0),
            Tick => run.advance_clocks(Duration::from_secs(2), None),
            Lose => drop(scheduler.take_message(&mut run.network)),
            Suspend if stops_clocks => run.stop_clock(client, Duration::from_secs(7)),
            Suspend => {
                let is_stopped = mutation == Some(LockMutation::MonotonicClock);
                run.advance_clocks(Duration::from_secs(7), is_stopped.then_some(client));
            }
            Restart => {
                let count = 1 + scheduler.choose_index(share_count);
                let (shares, read) = (
                    scheduler.choose_shares(share_count, count),
                    usize::from(placement.quorums.read),
                );
                run.shares.restart_shares(shares, client > 0, || {
                    let peer_count = read + scheduler.choose_index(share_count + 1 - read);
                    scheduler.choose_shares(share_count, peer_count)
                });
            }
            Sync => {
                let count =
                    if client > 0 { share_count } else { scheduler.choose_index(share_count) };
                run.shares.finish_syncs(scheduler.choose_shares(share_count, count));
            }
            Move => {
                let count = 1 + scheduler.choose_index(share_count);
                let silent_count = (share_count - usize::from(write)).saturating_sub(client);
                let silent_shares = scheduler.choose_shares(share_count, silent_count);
                run.shares.move_shares(scheduler.choose_shares(share_count, count), silent_shares);
                // No quorum mixes epochs.
                run.network.retain(|message| matches!(message, Message::Response { .. }));
            }
            step @ (Promise | Propose | Recover) => {
                let count = 1 + scheduler.choose_index(share_count);
                let shares = scheduler.choose_shares(share_count, count);
                if let Promise = step {
                    run.last_round_id += 1;
                    run.shares.request_promises(shares, run.last_round_id);
                } else {
                    run.shares.propose_change(shares, matches!(step, Recover));
                }
            }
            Confirm => run.shares.confirm_change(),
            Deliver | Renew | Leave | TimeOut => {}
        }
        if run.list_holders().any(|Client { rival_mode, session, .. }| {
            rival_mode.is_some()
                && session.get_granted_mode().max(*rival_mode) == Some(LeaseMode::Exclusive)
        }) {
            return Err("a lease continues after another client's conflicting lease");
        }
        if run.list_holders().any(|holder| holder.change_count != run.shares.change_count) {
            return Err("the contents have changed under a lease");
        }
        let modes =
            Vec::from_iter(run.list_holders().filter_map(|it| it.held_modes.iter().copied().max()));
        if modes.len() > 1 && modes.contains(&LeaseMode::Exclusive) {
            return Err("two clients rely on conflicting leases");
        }
        use_count += modes.len() as u64;
    }
    Ok(use_count)
}
