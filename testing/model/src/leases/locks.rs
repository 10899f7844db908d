//! Checks that no two clients rely on conflicting shared or exclusive leases at the same time.
//!
//! Liars grant everything. A server that has lost its table since a holder's last renewal counts as
//! one of them, so restarts are not modelled separately.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{PublicKey, ShareIndex};
use truckee_protocol::machine::lease::{
    LeaseAction, LeaseEvent, LeaseRound, LeaseSession, LeaseTerms,
};
use truckee_protocol::{
    BootTime, ClientId, Credential, Epoch, LeaseCaller, LeaseClaim, LeaseMode, LeaseRequest,
    LeaseTable, Reply, Response, Role, SignedPlacement,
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
}

struct Run {
    mutation: Option<LockMutation>,
    placement: Arc<SignedPlacement>,
    /// The tables of the honest shares, which come first.
    tables: Vec<LeaseTable>,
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
        let build_request =
            if is_acquisition { LeaseRequest::Acquire } else { LeaseRequest::Renew };
        let request = build_request(self.build_claim(client, &terms));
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
                    self.send_request(&LeaseRequest::Renew(self.build_claim(client, &terms)));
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
        if self.clients[client].held_modes.contains(&mode)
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

    fn answer_request(&mut self, index: ShareIndex, request: LeaseRequest) -> Response {
        let Some(table) = self.tables.get_mut(usize::from(index.0)) else { return Ok(Reply::Done) };
        match request {
            LeaseRequest::Acquire(claim) => {
                table.acquire_lease(FILE_ID, CALLER, &claim, self.server_time)?
            }
            LeaseRequest::Renew(claim) => {
                table.renew_lease(FILE_ID, CALLER, &claim, self.server_time)?
            }
            LeaseRequest::Release { client_id, generation } => {
                table.release_lease(FILE_ID, CALLER, client_id, generation)
            }
            other => unreachable!("no client of the model sends {other:?}"),
        }
        Ok(Reply::Done)
    }

    fn deliver_message(&mut self, message: Message) {
        match message {
            Message::Request { round_id, index, request } => {
                let response = Box::new(self.answer_request(index, request));
                if self.rounds.iter().any(|round| round.id == round_id) {
                    self.network.push(Message::Response { round_id, index, response });
                }
            }
            Message::Response { round_id, index, response } => {
                let Some(position) = self.rounds.iter().position(|it| it.id == round_id) else {
                    return;
                };
                let tally = &mut self.rounds[position].tally;
                match *response {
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
        let OpenRound { client, mut terms, is_acquisition, tally, .. } =
            self.rounds.remove(position);
        let state = &mut self.clients[client];
        if self.mutation == Some(LockMutation::ValidityStartsAtReply) {
            terms.request_time = state.now;
        }
        let event = if tally.has_quorum() {
            state.held_modes.extend(is_acquisition.then_some(terms.mode));
            LeaseEvent::Granted(terms)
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
        let holders = self.clients.iter().filter(|client| client.session.is_valid(client.now));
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
        tables: vec![LeaseTable::new(false); share_count - usize::from(liar_count)],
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
            Deliver | Renew | Leave | TimeOut => {}
        }
        let modes = run.list_valid_modes();
        if modes.len() > 1 && modes.contains(&LeaseMode::Exclusive) {
            return Err("two clients rely on conflicting leases");
        }
        use_count += modes.len() as u64;
    }
    Ok(use_count)
}
