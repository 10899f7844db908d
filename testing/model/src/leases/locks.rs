//! Checks that no two clients rely on conflicting shared or exclusive leases at the same time.
//!
//! Liars grant everything. A restart or a move loses a share's table and keeps its ballots. No lease
//! may continue once another client has acquired the exclusive one.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{PublicKey, ShareIndex, SignedBallot, Version};
use truckee_protocol::machine::lease::{
    LeaseAction, LeaseEvent, LeaseRound, LeaseSession, LeaseTerms,
};
use truckee_protocol::{
    BootTime, ClientId, Credential, DisplacedBallots, Epoch, KnownRivals, LeaseCaller, LeaseClaim,
    LeaseMode, LeaseRequest, LeaseTable, Refusal, Reply, Response, Role, SignedPlacement,
};

use super::{LeaseRunResult, Scheduler, build_placement};
use crate::records::{FILE_ID, replace_quorums, sign_record};

const STEP_COUNT: usize = 1500;
const CLIENT_COUNT: usize = 3;
const CALLER: LeaseCaller = LeaseCaller { key: PublicKey([0; 32]), is_writer: true };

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
    /// A share that has lost its table grants leases at once.
    NoGracePeriod,
    /// A late renewal ignores the shares' ballots.
    RenewalIgnoresRivals,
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
    LoseTables,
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
}

#[derive(Default)]
struct Client {
    session: LeaseSession,
    generation: u64,
    /// The modes of the users whose acquisition has succeeded.
    held_modes: Vec<LeaseMode>,
    now: BootTime,
    /// Whether another client has acquired the exclusive lease since this one's grant.
    is_superseded: bool,
    /// Whether another client has acquired a shared lease since. That leaves no durable record.
    is_overlapped: bool,
    /// The last round that had started when the lease was granted.
    grant_id: Option<usize>,
}

/// An honest share.
#[derive(Clone)]
struct Share {
    table: LeaseTable,
    promised: Option<SignedBallot>,
    displaced_ballots: DisplacedBallots,
}

struct Run {
    mutation: Option<LockMutation>,
    placement: Arc<SignedPlacement>,
    /// The honest shares, which come first.
    shares: Vec<Share>,
    has_lost_tables: bool,
    server_time: Duration,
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
            credential: sign_record(Credential {
                key: CALLER.key,
                role: Role::Client,
                name: String::new(),
            }),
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
        self.send_request(&request);
        let tally = LeaseRound::new(self.placement.clone(), &request);
        self.rounds.push(OpenRound {
            id: self.last_round_id,
            client,
            terms,
            is_acquisition,
            tally,
        });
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
        let Client { session, held_modes, now, .. } = &self.clients[client];
        // The driver renews a lease that is not continuous before it acquires another mode.
        if held_modes.contains(&mode)
            || (session.get_granted_mode().is_some() && !session.is_continuous(*now))
            || self.rounds.iter().any(|round| round.client == client && round.is_acquisition)
        {
            return;
        }
        self.apply_event(client, LeaseEvent::Joined(mode));
        let state = &mut self.clients[client];
        if state.session.get_granted_mode() >= Some(mode) {
            return state.held_modes.push(mode);
        }
        let terms = state.session.begin_acquisition(mode, state.now);
        self.start_round(client, terms, true);
    }

    /// An exclusive acquisition also promises the ballot whose counter is `round_id`.
    fn answer_request(
        &mut self,
        round_id: usize,
        index: ShareIndex,
        request: LeaseRequest,
    ) -> Response {
        let build_reply = |rival_ballot| Reply::LeaseUpdated {
            latest_version: Version(0),
            rival_ballot,
            open_proposal: None,
        };
        let Some(share) = self.shares.get_mut(usize::from(index.0)) else {
            return Ok(build_reply(None));
        };
        let (Share { table, promised, displaced_ballots }, now) = (share, self.server_time);
        let client_id = match request {
            LeaseRequest::Acquire(claim) => {
                table.acquire_lease(FILE_ID, CALLER, &claim, now)?;
                if claim.mode == LeaseMode::Exclusive {
                    let ballot = sign_record(claim.client_id.build_ballot(round_id as u64, 0));
                    if let Some(rival) = promised.as_ref().filter(|it| it.content > ballot.content)
                    {
                        return Err(Refusal::Preempted(rival.clone()));
                    }
                    displaced_ballots.raise_promised(promised, &ballot);
                }
                claim.client_id
            }
            LeaseRequest::Renew(claim) => {
                table.renew_lease(FILE_ID, CALLER, &claim, now)?;
                claim.client_id
            }
            LeaseRequest::Extend { claim, grant_count } => {
                table.extend_lease(FILE_ID, CALLER, (&claim, grant_count), now)?;
                claim.client_id
            }
            LeaseRequest::Release { client_id, generation } => {
                table.release_lease(FILE_ID, CALLER, client_id, generation);
                client_id
            }
            other => unreachable!("no client of the model sends {other:?}"),
        };
        Ok(build_reply(displaced_ballots.find_rival(promised.as_ref(), client_id)))
    }

    fn lose_tables(&mut self, first_index: usize) {
        self.has_lost_tables = true;
        for Share { table, .. } in &mut self.shares[first_index..] {
            *table = LeaseTable::new(false);
            if self.mutation != Some(LockMutation::NoGracePeriod) {
                table.start_grace_period(FILE_ID, self.server_time);
            }
        }
    }

    fn deliver_message(&mut self, message: Message) {
        match message {
            Message::Request { round_id, index, request } => {
                let response = Box::new(self.answer_request(round_id, index, request));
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
                let is_checked =
                    !*is_acquisition && self.mutation != Some(LockMutation::RenewalIgnoresRivals);
                match *response {
                    Ok(reply)
                        if is_checked && session.check_renewal_reply(&reply, *now).is_err() =>
                    {
                        tally.record_suspect_reply(index, reply)
                    }
                    Ok(reply) => tally.record_reply(index, reply),
                    Err(refusal) => _ = tally.record_refusal(index, &refusal),
                }
                if tally.has_quorum() || tally.is_lease_lost() {
                    self.finish_round(position);
                }
            }
        }
    }

    fn finish_round(&mut self, position: usize) {
        let OpenRound { id, client, mut terms, is_acquisition, tally } =
            self.rounds.remove(position);
        let mut rivals = tally.list_rivals();
        if is_acquisition && terms.mode == LeaseMode::Exclusive && tally.has_quorum() {
            let ballot = ClientId(client as u64 + 1).build_ballot(id as u64, 0);
            rivals = KnownRivals::from_ballot(Some(ballot));
            for (other, state) in self.clients.iter_mut().enumerate() {
                // A rival's grant that is older than this request has been replaced.
                state.is_superseded = other != client
                    && (state.is_superseded
                        || state.grant_id.is_some_and(|grant_id| grant_id < id));
            }
        }
        if is_acquisition && terms.mode == LeaseMode::Shared && tally.has_quorum() {
            for state in &mut self.clients {
                state.is_overlapped |=
                    state.session.get_needed_mode() == Some(LeaseMode::Exclusive);
            }
        }
        let state = &mut self.clients[client];
        if self.mutation == Some(LockMutation::ValidityStartsAtReply) {
            terms.request_time = state.now;
        }
        let event = if tally.has_quorum() {
            state.held_modes.extend(is_acquisition.then_some(terms.mode));
            state.grant_id = Some(self.last_round_id).filter(|_| is_acquisition).or(state.grant_id);
            state.is_superseded &= !is_acquisition;
            LeaseEvent::Granted(terms, rivals)
        } else if is_acquisition {
            LeaseEvent::Left(terms.mode)
        } else if tally.is_lease_lost() {
            LeaseEvent::Lost
        } else {
            LeaseEvent::RenewalFailed(state.now)
        };
        self.apply_event(client, event);
    }

    fn advance_clocks(&mut self, duration: Duration, stopped_client: Option<usize>) {
        self.server_time += duration;
        for (client, state) in self.clients.iter_mut().enumerate() {
            if stopped_client != Some(client) {
                state.now = state.now + duration;
            }
        }
    }

    /// Returns the strongest mode on which each client's users may rely now.
    fn list_valid_modes(&self) -> Vec<LeaseMode> {
        // A share that has lost its table honours the lease only for the grace period.
        let holders = self.clients.iter().filter(|client| match self.has_lost_tables {
            true => client.session.is_continuous(client.now) && !client.is_overlapped,
            false => client.session.is_valid(client.now),
        });
        holders.filter_map(|client| client.held_modes.iter().copied().max()).collect()
    }
}

/// Runs three clients that acquire, upgrade, downgrade, renew and release leases of one file.
pub fn check_lock_leases(seed: u64, mutation: Option<LockMutation>) -> LeaseRunResult {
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
        (LoseTables, 1),
    ];
    let mut scheduler = Scheduler::new(seed, &weights);
    let (share_count, liar_count, write) =
        [(4, 1, 3), (5, 1, 4), (10, 2, 7)][scheduler.choose_index(3)];
    let placement = build_placement(Epoch(0), &Vec::from_iter(0..share_count), liar_count, write);
    let mut run = Run {
        mutation,
        placement: replace_quorums(&placement, |quorums| {
            quorums.write -= u8::from(mutation == Some(LockMutation::SmallerExclusiveQuorum));
            quorums.read -= u8::from(mutation == Some(LockMutation::SmallerSharedQuorum));
        }),
        shares: vec![
            Share {
                table: LeaseTable::new(false),
                promised: None,
                displaced_ballots: Default::default()
            };
            share_count - usize::from(liar_count)
        ],
        has_lost_tables: false,
        server_time: Duration::ZERO,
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
            Suspend => {
                let is_stopped = mutation == Some(LockMutation::MonotonicClock);
                run.advance_clocks(Duration::from_secs(7), is_stopped.then_some(client));
            }
            LoseTables if seed % 4 < 2 => run.lose_tables(client),
            Deliver | Renew | Leave | TimeOut | LoseTables => {}
        }
        if run.clients.iter().any(|it| it.is_superseded && it.session.is_continuous(it.now)) {
            return Err("a lease continues after another client's exclusive lease");
        }
        let modes = run.list_valid_modes();
        if modes.len() > 1 && modes.contains(&LeaseMode::Exclusive) {
            return Err("two clients rely on conflicting leases");
        }
        use_count += modes.len() as u64;
    }
    Ok(use_count)
}
