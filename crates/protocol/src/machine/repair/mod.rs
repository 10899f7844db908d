//! The steps in which a share compares itself with its peers: the handover into a placement, the sync
//! after a restart, and the release of moved data.
//!
//! They have the same events and actions, so one driver runs them all. Each machine is one attempt,
//! and changes its share through the [`ShareHost`] that comes with each event.

mod expiry;
mod handover;
mod inspection;
mod peers;
mod read_access;
mod redundancy;
mod release;
mod sync;

use std::sync::Arc;

pub use handover::HandoverMachine;
pub use inspection::InspectionMachine;
pub use peers::PeerRound;
pub use redundancy::{FreeingReason, RedundancyCheck, RedundancyVerdict};
pub use release::ReleaseMachine;
pub use sync::SyncMachine;
use truckee_format::{ShareIndex, SignedProposal};

use super::Timer;
use super::share::{Control, ShareHost};
use crate::{FastVotes, FileRequest, ShareReport, ShareSet, SignedPlacement, SyncState};

/// An input. The driver delivers only responses to the last [`RepairAction::AskPeers`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RepairEvent {
    /// A peer's report. Every record in it that the share could adopt is authenticated.
    Report(ShareIndex, Box<ShareReport>, SyncState),
    /// A peer says that it has no share.
    Absent(ShareIndex),
    /// A peer refused, was unreachable, or sent an invalid reply.
    Failed(ShareIndex),
    /// A timer has expired.
    Timeout(Timer),
    /// The share has installed a placement of a higher epoch.
    Moved,
    /// The last action that asks for this event has ended.
    Completed,
    /// [`RepairAction::AdoptProposal`] has failed.
    AdoptionFailed {
        /// The members of its `source` that denied having the blocks, or returned invalid ones.
        denying_shares: ShareSet,
    },
}

/// An output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RepairAction {
    /// Waits until all that the share has logged is durable, and delivers [`RepairEvent::Completed`].
    WaitUntilDurable,
    /// Cancels all timers, and sends one request.
    AskPeers {
        /// The placement that names the peers.
        placement: Arc<SignedPlacement>,
        /// The peers.
        shares: ShareSet,
        /// `Inspect` or `InstallPlacement`.
        request: Box<FileRequest>,
    },
    /// Starts a timer.
    SetTimer(Timer),
    /// Searches the grid for a newer placement, installs any, and delivers [`RepairEvent::Completed`].
    LocatePlacement,
    /// Catches the share up, fetches its blocks of `proposal`, and calls `adopt_proposal`. Then
    /// delivers [`RepairEvent::Completed`] or [`RepairEvent::AdoptionFailed`].
    AdoptProposal {
        /// The placement that names the holders.
        source: Arc<SignedPlacement>,
        /// The proposal.
        proposal: Arc<SignedProposal>,
        /// The peers' votes on its body.
        votes: Box<FastVotes>,
        /// The shares that claim its blocks.
        holders: ShareSet,
    },
    /// Frees the share's data and votes, and keeps only this record.
    Release(Box<Control>),
    /// Ends the attempt. The driver delivers no further event.
    Finish(RepairOutcome),
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RepairOutcome {
    /// The step is complete.
    Done,
    /// The share has installed a later placement, so the step no longer applies.
    Moved,
    /// Too few peers have given the required answer.
    TooFewPeers,
}

/// One attempt at a step.
pub trait RepairMachine {
    /// Applies `event` to the machine and to `host`, and appends what the driver must do to `actions`.
    /// An error ends the attempt.
    fn handle_event<H: ShareHost>(
        &mut self,
        host: &mut H,
        event: RepairEvent,
        actions: &mut Vec<RepairAction>,
    ) -> Result<(), H::Error>;
}
