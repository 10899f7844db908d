//! The branches of the protocol that an exploration has reached.

use truckee_protocol::Reply;
use truckee_protocol::machine::share::ShareHost;

use crate::drivers::Channel;
use crate::transition::Transition;

/// A branch of the protocol that an exploration can prove that it has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Milestone {
    /// A write was acknowledged.
    Acknowledgement,
    /// A write was acknowledged in an epoch after the first.
    AcknowledgementAfterMove,
    /// A writer reported a conflict.
    Conflict,
    /// A writer proposed another writer's unfinished write.
    Recovery,
    /// A deletion got a root.
    Deletion,
    /// A reader returned a version after writing it back.
    WriteBack,
    /// A write-back received the writer's statement that its root is final.
    SignedFinality,
    /// A write-back received an honest share's own record of that.
    ObservedFinality,
    /// After the faults of a run, a read of an unfinished commit needed the silent servers.
    ReadAwaitedServers,
    /// A manager had to propose a rival's placement.
    RegisterRecovery,
    /// A handover adopted an unfinished write.
    HandoverRecovery,
    /// A handover used the members of the new epoch.
    LateHandover,
    /// A handover used fewer than W survivors.
    SurvivorHandover,
    /// A handover reached W only with members that had no vote to report.
    AbstainerHandover,
    /// A share voted in the third epoch.
    SecondMove,
    /// A wiped server voted with a new incarnation.
    Reincarnation,
    /// A former member freed its data.
    Release,
    /// A move was shown to finish from the last state of a run.
    FinishedMove,
    /// A share voted again after a rollback.
    SyncAfterRollback,
    /// A restarted share adopted an unfinished write.
    SyncRecovery,
    /// After the faults of a run, restarted shares needed one of the silent servers.
    SyncAwaitedServer,
    /// A power loss took back a root.
    LostRoot,
    /// A share finished a handover.
    Handover,
    /// A version after the first was committed.
    SecondVersion,
    /// A fast write was acknowledged.
    FastAcknowledgement,
    /// W confirmations decided a fast proposal.
    ConfirmedDecision,
    /// A read returned.
    Read,
    /// A read had to wait for a fast proposal.
    BlockedRead,
    /// An audit showed a holder to be false.
    FalseHolder,
    /// The keys of former members signed a certificate.
    ForgedCertificate,
    /// Servers certified a root.
    CertifiedRoot,
    /// A read returned a certified root.
    CertifiedRead,
    /// A writer signed the content of a certified root.
    CertifiedRootSigned,
    /// After the faults of a run, a read needed a recovery.
    ReadNeededRecovery,
    /// After the faults of a run, a new writer's write was acknowledged.
    FinalWrite,
    /// A writer replaced its own proposal, which full disks had refused.
    Withdrawal,
    /// A writer retracted its confirmation.
    Retraction,
    /// A share copied a retained version that it had missed.
    RetainedVersionFetched,
    /// A share freed a retained version at its expiry.
    RetainedVersionExpired,
    /// A former member freed a share that had a retained version.
    RetainedVersionReleased,
    /// A writer proposed its write again with a higher stamp.
    Restamp,
    /// A snapshot read of the latest version was final.
    FinalSnapshotRead,
    /// A snapshot read certified its fences.
    FenceCertificate,
    /// A share freed a version of a deleted snapshot.
    SnapshotVersionFreed,
}

impl Milestone {
    /// Returns whether only a scenario that retains versions reaches the milestone.
    pub fn needs_retention(self) -> bool {
        matches!(
            self,
            Self::RetainedVersionFetched
                | Self::RetainedVersionExpired
                | Self::RetainedVersionReleased
                | Self::Restamp
                | Self::FinalSnapshotRead
                | Self::FenceCertificate
                | Self::SnapshotVersionFreed
        )
    }

    /// Returns whether only a scenario with restarts reaches the milestone.
    pub fn needs_restart(self) -> bool {
        matches!(
            self,
            Self::SyncAfterRollback | Self::SyncRecovery | Self::SyncAwaitedServer | Self::LostRoot
        )
    }
}

/// What an exploration that found no violation has visited.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    /// Distinct states up to symmetry in an exhaustive exploration, or steps in a random one.
    pub state_count: u64,
    pub(crate) milestones: u64,
}

impl Coverage {
    /// Returns whether some step reached `milestone`.
    pub fn has_reached(&self, milestone: Milestone) -> bool {
        self.milestones & 1 << milestone as u32 != 0
    }

    pub(crate) fn add_milestone(&mut self, milestone: Milestone) {
        self.milestones |= 1 << milestone as u32;
    }

    /// Adds the counts and milestones of two explorations.
    pub fn merge(self, other: Self) -> Self {
        Self {
            state_count: self.state_count + other.state_count,
            milestones: self.milestones | other.milestones,
        }
    }
}

impl Transition<'_> {
    /// Records whether the handover that a task has just finished had fewer than W voters.
    pub(crate) fn classify_handover(&mut self, task_index: usize) {
        let (model, state, task) = (self.model, &*self.state, &self.state.tasks[task_index]);
        let round = task.get_round(Channel::Main);
        let source = model.get_placement(round.placement);
        let voters = model.select_members(round.placement, |server| {
            let index = model.servers[server].index;
            let own_share = state.get_share(server).filter(|_| task.server == Some(server));
            match round.links[index.as_usize()].last_response.as_ref().map(|it| it.get_content()) {
                Some(Ok(Reply::PeerShare { report, .. })) => report.has_voted_in(source, index),
                _ => own_share.is_some_and(|share| {
                    share.control.placement.epoch > source.epoch
                        && share.build_report().has_voted_in(source, index)
                }),
            }
        });
        let live = model.select_members(round.placement, |server| !state.nodes[server].is_lost);
        let milestone = if source.quorums.is_write_quorum(live) {
            Milestone::AbstainerHandover
        } else {
            Milestone::SurvivorHandover
        };
        self.mark_milestone(milestone, !source.quorums.is_write_quorum(voters));
    }
}
