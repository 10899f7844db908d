//! Lease renewals as the rounds from which a writer learns of snapshots.
//!
//! One holder writes whenever a renewal has started within [`STAMP_WINDOW`]. It must then know each
//! snapshot whose creation has returned. An honest share's catalog precedes its reply.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{PublicKey, ShareIndex, Stamp, Version};
use truckee_protocol::machine::lease::{LeaseEvent, LeaseRound, LeaseSession, LeaseTerms};
use truckee_protocol::{
    BootTime, ClientId, Credential, Epoch, KnownRivals, LEASE_RENEWAL_INTERVAL, LeaseClaim,
    LeaseMode, Reply, Role, STAMP_WINDOW, SignedPlacement,
};

use super::{LeaseRunResult, Scheduler, build_placement};
use crate::records::sign_record;

const STEP_COUNT: usize = 200;
/// One further share lies. It grants every renewal, and never sends a catalog.
const HONEST_SHARE_COUNT: usize = 4;

/// An unsafe variant of the rule that a renewal spares a write its own round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum StampMutation {
    /// The window counts from a renewal's end.
    WindowStartsAtReply,
    /// R - 1 replies count as a round.
    SmallerQuorum,
    /// A creation waits only for the interval between two renewals.
    CreationWaitsForRenewalInterval,
    /// A creation returns although R members lack its catalog.
    CreationSkipsServer,
}

#[derive(Clone, Copy)]
enum Step {
    StartRenewal,
    DeliverMessage,
    /// A renewal ends without a quorum. R replies still count as a round.
    TimeOutRenewal,
    AdvanceClock,
    CreateSnapshot,
}

#[derive(Clone)]
struct Message {
    round_index: usize,
    share_index: usize,
    /// The catalog that precedes a reply, or `None` in a request.
    serial: Option<Stamp>,
}

struct World {
    scheduler: Scheduler<Step>,
    mutation: Option<StampMutation>,
    placement: Arc<SignedPlacement>,
    now: BootTime,
    share_serials: [Stamp; HONEST_SHARE_COUNT + 1],
    /// When the creation of each serial returns, from serial 1 on.
    return_times: Vec<BootTime>,
    network: Vec<Message>,
    session: LeaseSession,
    rounds: Vec<Option<(LeaseTerms, LeaseRound)>>,
    writer_serial: Stamp,
    window_start_time: Option<BootTime>,
}

fn record_grant(round: &mut LeaseRound, share_index: usize) {
    let reply = Reply::LeaseUpdated {
        latest_version: Version(0),
        fence_version: LeaseClaim::NO_FENCE,
        rival_ballot: None,
        shared_ballot: None,
        open_proposal: None,
    };
    round.record_reply(ShareIndex(share_index as u8), reply);
}

impl World {
    fn start_renewal(&mut self) {
        let terms = self.session.build_renewal(self.now).expect("the session has a grant");
        let request = terms.build_renewal_request(Arc::new(LeaseClaim {
            client_id: ClientId(1),
            generation: 0,
            mode: terms.mode,
            revision: terms.revision,
            ranges: terms.ranges.clone(),
            ticket: LeaseClaim::FIRST_TICKET,
            fence_version: terms.fence_version,
            credential: sign_record(Credential::new(PublicKey([0; 32]), Role::Client, "")),
            host: String::new(),
        }));
        let round_index = self.rounds.len();
        let build_request = |share_index| Message { round_index, share_index, serial: None };
        self.network.extend((0..self.share_serials.len()).map(build_request));
        self.rounds.push(Some((terms, LeaseRound::new(self.placement.clone(), &request))));
    }

    fn deliver_message(&mut self) {
        let Some(message) = self.scheduler.take_message(&mut self.network) else { return };
        let Message { round_index, share_index, serial } = message;
        match (serial, &mut self.rounds[round_index]) {
            (None, _) => self
                .network
                .push(Message { serial: Some(self.share_serials[share_index]), ..message }),
            (Some(serial), Some((_, round))) => {
                self.writer_serial = self.writer_serial.max(serial);
                record_grant(round, share_index);
                if round.has_quorum() {
                    self.finish_renewal(round_index);
                }
            }
            (Some(_), None) => {}
        }
    }

    fn finish_renewal(&mut self, round_index: usize) {
        let Some((terms, mut round)) = self.rounds.get_mut(round_index).and_then(Option::take)
        else {
            return;
        };
        let mut start_time = terms.request_time;
        match self.mutation {
            Some(StampMutation::WindowStartsAtReply) => start_time = self.now,
            Some(StampMutation::SmallerQuorum) => record_grant(&mut round, 0),
            _ => {}
        }
        if round.confirms_latest_version(Version(0)) {
            self.window_start_time = self.window_start_time.max(Some(start_time));
        }
        if round.has_quorum() {
            self.session
                .handle_event(LeaseEvent::Granted(terms, round.list_rivals()), &mut Vec::new());
        }
    }

    /// Stores the next catalog on as few members as possible: the others and the liar number R - 1.
    fn create_snapshot(&mut self) {
        let mut unaware_count = usize::from(self.placement.quorums.read) - 1;
        let mut delay = STAMP_WINDOW;
        match self.mutation {
            Some(StampMutation::CreationSkipsServer) => unaware_count += 1,
            Some(StampMutation::CreationWaitsForRenewalInterval) => delay = LEASE_RENEWAL_INTERVAL,
            _ => {}
        }
        self.return_times.push(self.now + delay);
        let aware_count = self.share_serials.len() - unaware_count;
        for index in self.scheduler.choose_shares(HONEST_SHARE_COUNT, aware_count).iter() {
            self.share_serials[index.as_usize()] = Stamp(self.return_times.len() as u64);
        }
    }
}

/// Runs one seed, and returns in how many states after a snapshot a write needed no round of its own.
pub fn check_renewals_as_stamp_rounds(
    seed: u64,
    mutation: Option<StampMutation>,
) -> LeaseRunResult {
    let weights = [
        (Step::StartRenewal, 2),
        (Step::DeliverMessage, 40),
        (Step::TimeOutRenewal, 2),
        (Step::AdvanceClock, 4),
        (Step::CreateSnapshot, 2),
    ];
    let mut world = World {
        scheduler: Scheduler::new(seed, &weights),
        mutation,
        placement: build_placement(Epoch(1), &[0, 1, 2, 3, 4], 1, HONEST_SHARE_COUNT as u8),
        now: BootTime::default(),
        share_serials: Default::default(),
        return_times: Vec::new(),
        network: Vec::new(),
        session: LeaseSession::default(),
        rounds: Vec::new(),
        writer_serial: Stamp(0),
        window_start_time: None,
    };
    let terms = world.session.begin_acquisition(LeaseMode::Exclusive, world.now);
    for event in
        [LeaseEvent::Joined(terms.mode), LeaseEvent::Granted(terms, KnownRivals::default())]
    {
        world.session.handle_event(event, &mut Vec::new());
    }
    let mut use_count = 0;
    for _ in 0..STEP_COUNT {
        match world.scheduler.choose_step() {
            Step::StartRenewal => world.start_renewal(),
            Step::DeliverMessage => world.deliver_message(),
            Step::TimeOutRenewal => {
                let round_index = world.scheduler.choose_index(world.rounds.len().max(1));
                world.finish_renewal(round_index)
            }
            Step::AdvanceClock => {
                world.now =
                    world.now + Duration::from_millis(world.scheduler.choose_index(1500) as u64)
            }
            Step::CreateSnapshot => world.create_snapshot(),
        }
        if world.window_start_time.is_some_and(|time| world.now <= time + STAMP_WINDOW) {
            let returned_count = world.return_times.partition_point(|time| *time < world.now);
            if world.writer_serial < Stamp(returned_count as u64) {
                return Err("a snapshot has a write that began after its creation returned");
            }
            use_count += u64::from(returned_count > 0);
        }
    }
    Ok(use_count)
}
