//! Drivers of the product's machines. They turn responses into events and actions into requests, as
//! the async drivers do, and apply the mutations. Each is a pure function of its [`Stimulus`].

mod manager;
pub(crate) mod reader;
pub(crate) mod recovery;
pub(crate) mod repair;
pub(crate) mod share;
mod write_back;
pub(crate) mod writer;
mod writer_host;
mod writer_mutations;

use std::rc::Rc;
use std::sync::Arc;

use truckee_format::{ShareIndex, SignedProposal, SignedRoot, Stamp, Version, WriteId};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::share::MemoryShare;
use truckee_protocol::{
    AcceptorReport, Epoch, FileRequest, Placement, Response, ShareSet, VoteSubject,
};

use self::manager::ManagerDriver;
use self::reader::{ClientKnowledge, ReaderDriver};
use self::recovery::RecoveryDriver;
use self::repair::RepairDriver;
use self::writer::WriterDriver;
use crate::hashed::{Hashed, Message};
use crate::model::Model;
use crate::ranges::ReadScope;
use crate::records::{PlacementId, get_placement_id};
use crate::state::Visibility;
use crate::{Milestone, Mutation, Property};

/// One of the two rounds that a process can run at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Channel {
    Main,
    WriteBack,
}

/// A transfer of verified data, which is one step of the model.
#[derive(Hash)]
pub(crate) enum Fetch {
    Blocks {
        source: PlacementId,
        proposal: Arc<SignedProposal>,
        holders: ShareSet,
    },
    Root(Version),
    /// The reports of W shares that they store this version.
    Storage(Arc<SignedRoot>),
}

#[derive(Hash)]
pub(crate) enum Input {
    StartWrite,
    StartRead(Visibility, ClientKnowledge),
    StartRecovery {
        placement: PlacementId,
        parent: Option<Arc<SignedRoot>>,
        /// What a lying coordinator pretends that every member has reported.
        forged_report: Option<Box<AcceptorReport>>,
    },
    /// Starts a manager's ballot among the members of this placement.
    StartMove(PlacementId),
    StartRepair,
    /// The response of [`Stimulus::sender`].
    Response(Channel, Message<Response>),
    Timer(Timer),
    /// The fetch has succeeded, with the root that it asked for.
    Fetched(Option<Arc<SignedRoot>>),
    /// A [`Fetch::Storage`] has succeeded.
    Stored,
    /// The fetch has failed. Any [`Stimulus::sender`] has denied the blocks, and has this root.
    FetchFailed(Option<Arc<SignedRoot>>),
    /// The round's deadline has passed.
    RoundEnded,
    /// The process has learned of a root outside its rounds.
    Root(Arc<SignedRoot>),
    Placement(PlacementId),
}

/// An input, with all that names a server kept apart so that `symmetry` can permute it.
#[derive(Clone, Hash)]
pub(crate) struct Stimulus {
    pub(crate) input: Hashed<Input>,
    pub(crate) sender: Option<ShareIndex>,
    /// The server and the share of a repair.
    pub(crate) host: Option<(usize, Hashed<MemoryShare>)>,
    /// A bit for each server that the roster marks lost.
    pub(crate) lost_servers: u32,
    pub(crate) catalog_serial: Stamp,
}

pub(crate) enum Output {
    StartRound(Channel, PlacementId),
    Send(Channel, ShareSet, Message<FileRequest>),
    /// Sends a request to members of the main round, and ignores the replies.
    Notify(ShareSet, Message<FileRequest>),
    /// Drops the unanswered requests of the main round, whose responses still count.
    CancelRequests,
    EndRound(Channel),
    SetTimer(Timer),
    StartFetch(Hashed<Fetch>),
    /// Makes all changes of the repaired share durable.
    SyncLog,
    /// The coordinator stands for every voter of the placement, so all discard these votes.
    DiscardVotes(PlacementId, VoteSubject),
    /// Ends all rounds, timers and fetches.
    Finish,
    /// Adds a signed root or a decided placement to the history.
    Publish(Message<FileRequest>),
    /// A read that began at `required` has found `root` to be fresh.
    CheckRead {
        root: Option<Arc<SignedRoot>>,
        required: Visibility,
        scope: ReadScope,
    },
    /// A snapshot read has found `root`. Its caller returns that only if the read `has_enough_answers`.
    CheckSnapshotRead {
        root: Option<Arc<SignedRoot>>,
        has_enough_answers: bool,
    },
    BeginWrite(WriteId),
    MarkVisible(Visibility),
    Acknowledge(Version),
    RejectWrite(WriteId),
    Reach(Milestone),
}

/// What a driver may read and change besides itself.
pub(crate) struct Context<'a> {
    pub(crate) model: &'a Model,
    pub(crate) sender: Option<ShareIndex>,
    lost_servers: u32,
    catalog_serial: Stamp,
    pub(crate) outputs: Vec<Output>,
}

impl<'a> Context<'a> {
    pub(crate) fn new(model: &'a Model) -> Self {
        Self { model, sender: None, lost_servers: 0, catalog_serial: Stamp(0), outputs: Vec::new() }
    }

    fn get_sender(&self) -> ShareIndex {
        self.sender.expect("a response has a sender")
    }

    fn get_live_shares(&self, placement: &Placement) -> ShareSet {
        let is_live = |server: usize| self.lost_servers & 1 << server == 0;
        self.model.select_members(get_placement_id(placement), is_live)
    }

    /// Returns those of the `holders` in the placement `id` that an audit shows to be false.
    fn audit_holders(&mut self, id: PlacementId, holders: ShareSet) -> ShareSet {
        let model = self.model;
        let false_holders =
            holders.intersection(model.select_members(
                id,
                |server| match model.scenario.mutation {
                    Some(Mutation::RefusalProvesLie) => true,
                    Some(Mutation::InvalidBlocksProveNothing) => false,
                    _ => model.scenario.has_false_holders && model.servers[server].is_liar,
                },
            ));
        self.mark_milestone(Milestone::FalseHolder, !false_holders.is_empty());
        false_holders
    }

    fn start_round(&mut self, channel: Channel, placement: &Placement) {
        self.outputs.push(Output::StartRound(channel, get_placement_id(placement)));
    }

    fn send_request(&mut self, channel: Channel, shares: ShareSet, request: FileRequest) {
        self.outputs.push(Output::Send(channel, shares, Message::from_content(request)));
    }

    /// Starts a main round that sends `request` to all members of the placement `id`.
    fn broadcast_request(&mut self, id: PlacementId, request: FileRequest) {
        self.outputs.push(Output::StartRound(Channel::Main, id));
        self.send_request(Channel::Main, self.model.get_placement(id).get_all_shares(), request);
    }

    fn publish_root(&mut self, root: &Arc<SignedRoot>) {
        self.outputs.push(Output::Publish(build_root_request(root)));
    }

    fn mark_visible(&mut self, version: Version, property: Property) {
        self.outputs.push(Output::MarkVisible(Visibility { version, property }));
    }

    fn mark_milestone(&mut self, milestone: Milestone, is_reached: bool) {
        self.outputs.extend(is_reached.then_some(Output::Reach(milestone)));
    }
}

/// A share records a published root in any epoch.
pub(crate) fn build_root_request(root: &Arc<SignedRoot>) -> Message<FileRequest> {
    let (epoch, root, siblings) = (Epoch(0), root.clone(), Arc::default());
    Message::from_content(FileRequest::PublishRoot { epoch, root, siblings })
}

#[derive(Clone, Hash)]
pub(crate) enum Process {
    Writer(Box<WriterDriver>),
    Reader(Box<ReaderDriver>),
    Recovery(Box<RecoveryDriver>),
    Manager(Box<ManagerDriver>),
    /// Runs the handover, sync or release of one share at a time.
    Repair(Box<RepairDriver>),
}

/// The result of one stimulus.
pub(crate) struct Reaction {
    pub(crate) process: Hashed<Process>,
    /// The repaired share, if it has changed.
    pub(crate) share: Option<Hashed<MemoryShare>>,
    pub(crate) outputs: Vec<Output>,
}

impl Process {
    pub(crate) fn list_initial(model: &Model) -> Vec<Self> {
        let (scenario, mut processes) = (&model.scenario, Vec::new());
        for (id, &(write_count, ballot_count)) in (0..).zip(&scenario.writers) {
            processes.push(Self::Writer(WriterDriver::new(model, id, write_count, ballot_count)));
        }

        for (count, writer) in [(scenario.read_count, None), (scenario.own_read_count, Some(0))] {
            processes.extend((count > 0).then(|| Self::Reader(ReaderDriver::new(count, writer))));
        }
        if scenario.snapshot_read_count > 0 {
            let mut reader = ReaderDriver::new(scenario.snapshot_read_count, None);
            reader.reads_snapshot = true;
            processes.push(Self::Reader(reader));
        }
        for (count, is_lying) in
            [(scenario.recovery_count, false), (scenario.forged_recovery_count, true)]
        {
            processes
                .extend((count > 0).then(|| Self::Recovery(RecoveryDriver::new(count, is_lying))));
        }
        processes.extend((1..model.placements.len()).map(ManagerDriver::new).map(Self::Manager));
        let has_handovers = !scenario.moves.is_empty() && !scenario.writers.is_empty();
        let observes_finality =
            !model.is_exhaustive && model.get_placement(0).can_two_racks_block_writes();
        if has_handovers
            || observes_finality
            || scenario.power_loss_count + scenario.rollback_count > 0
        {
            let count = if model.is_exhaustive { 1 } else { 2 };
            processes.extend(vec![Self::Repair(Box::default()); count]);
        }
        processes
    }

    /// Returns the placement that a client with remaining work uses.
    pub(crate) fn get_client_placement(&self) -> Option<PlacementId> {
        match self {
            Self::Writer(writer) => writer.get_placement(),
            Self::Reader(reader) => reader.get_placement(),
            Self::Recovery(_) | Self::Manager(_) | Self::Repair(_) => None,
        }
    }
}

impl Model {
    pub(crate) fn compute_reaction(
        &self,
        process: &Hashed<Process>,
        stimulus: &Stimulus,
    ) -> Rc<Reaction> {
        self.reactions.get_or_compute((process, stimulus), || {
            let Stimulus { sender, lost_servers, catalog_serial, ref input, ref host } = *stimulus;
            let mut context =
                Context { sender, lost_servers, catalog_serial, ..Context::new(self) };
            let (mut process, mut changed_share) = (Process::clone(process), None);
            match &mut process {
                Process::Writer(writer) => writer.handle_input(input, &mut context),
                Process::Reader(reader) => reader.handle_input(input, &mut context),
                Process::Recovery(recovery) => recovery.handle_input(input, &mut context),
                Process::Manager(manager) => manager.handle_input(input, &mut context),
                Process::Repair(repair) => {
                    let (server, stored) = host.as_ref().expect("a repair has a share");
                    ((), changed_share) = self.update_share(*server, stored, |share| {
                        repair.handle_input(input, share, &mut context)
                    });
                }
            }
            let (process, outputs) = (Hashed::new(process), context.outputs);
            Rc::new(Reaction { process, share: changed_share, outputs })
        })
    }
}
