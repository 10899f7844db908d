//! Counts how often a simulation reaches the branches that it exists for.

use std::collections::BTreeMap;
use std::fmt;

use clap::ValueEnum;

/// Something that a client saw, or that a server was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Event {
    /// A write was acknowledged.
    WriteAcknowledged,
    /// A write lost its version.
    WriteConflict,
    /// A write was refused for lack of a quorum.
    WriteUnavailable,
    /// A write was refused for lack of space.
    WriteDiskFull,
    /// A write's outcome was unknown.
    WriteIndeterminate,
    /// An indeterminate write turned out to be applied.
    ResolvedApplied,
    /// An indeterminate write turned out not to be applied.
    ResolvedNotApplied,
    /// A file was created amid the faults.
    FileCreated,
    /// An operation met a deleted file.
    FileDeleted,
    /// A read returned bytes.
    ReadReturned,
    /// A read failed.
    ReadUnavailable,
    /// A pinned read returned a version that had been replaced.
    ReplacedVersionRead,
    /// A read returned bytes of a retained version.
    RetainedVersionRead,
    /// A restore was acknowledged.
    VersionRestored,
    /// The deletion of a retained version was acknowledged.
    VersionDeleted,
    /// The creation of a snapshot was acknowledged.
    SnapshotCreated,
    /// A read returned a file as a snapshot shows it.
    SnapshotRead,
    /// A client with the write capability read a file in a snapshot after one without it had failed to.
    SnapshotWriteDecided,
    /// A read of a scratch file in a snapshot found no version.
    ScratchFileOmitted,
    /// The deletion of a snapshot was acknowledged.
    SnapshotDeleted,
    /// A client was killed during its operations.
    ClientKilled,
    /// A writer proposed another writer's candidate again.
    ProposalRecovered,
    /// That other writer was dead.
    DeadWriterRecovered,
    /// A share was asked to accept a fast proposal.
    FastProposal,
    /// A share was asked to record a writer's confirmation.
    ProposalConfirmed,
    /// A writer was killed at the moment of an acknowledgement.
    KilledAtAcknowledgement,
    /// A reader waited for a pending proposal's root.
    RootAwaited,
    /// The first root of a version was a certified one.
    RootCertified,
    /// A share refused a ballot below its recovery ballot.
    RefusedRecovering,
    /// A client acquired a lease.
    LeaseAcquired,
    /// A write was refused because of another client's lease.
    WriteLeased,
    /// A write began while another client had a valid cache lease.
    WriteMetCacheLease,
    /// A share was asked for the blocks of an uncommitted proposal.
    CandidateFetched,
    /// A share was asked to accept staged blocks.
    StagedProposal,
    /// A share was asked for blocks by a server that was catching up.
    CatchUpFetch,
    /// A share refused to vote after a restart.
    RefusedSyncing,
    /// A share refused a proposal because it was behind.
    RefusedBehind,
    /// A share refused a lower ballot.
    RefusedPreempted,
    /// A share found that its data had rotted.
    RefusedDamaged,
    /// A server stopped after a disk error.
    ServerStopped,
    /// A fault was injected.
    FaultInjected,
    /// A liar changed a reply or a connection.
    LieTold,
    /// A manager gave a file a new placement.
    PlacementChanged,
    /// A manager quarantined a server.
    ServerQuarantined,
    /// A recovery re-placed a file that had fewer than W survivors.
    FileRecovered,
    /// Old disks and silent servers exceeded the limits of docs/rollbacks.md.
    RollbackBoundExceeded,
    /// A file forked after that, and all its servers reported it.
    ForkAlarm,
    /// A rival won the version of a decided proposal whose voters are intact, and the alarm followed.
    DecisionOverridden,
}

impl Event {
    /// Returns whether only the seeds from [`super::FIRST_RETENTION_SEED`] on reach the event.
    pub fn needs_retention(self) -> bool {
        matches!(self, Self::RetainedVersionRead | Self::VersionRestored | Self::VersionDeleted)
    }

    /// Returns whether only the seeds from [`super::FIRST_SNAPSHOT_SEED`] on reach the event.
    pub fn needs_snapshots(self) -> bool {
        matches!(
            self,
            Self::SnapshotCreated
                | Self::SnapshotRead
                | Self::SnapshotWriteDecided
                | Self::SnapshotDeleted
        )
    }

    /// Returns whether only the seeds from [`super::FIRST_SCRATCH_SEED`] on reach the event.
    pub fn needs_scratch_file(self) -> bool {
        self == Self::ScratchFileOmitted
    }

    /// Returns whether only the simulation with unbounded old disks reaches the event.
    pub fn needs_unbounded_old_disks(self) -> bool {
        matches!(self, Self::RollbackBoundExceeded | Self::ForkAlarm | Self::DecisionOverridden)
    }

    /// Returns whether only the simulation with managers reaches the event.
    pub fn needs_manager(self) -> bool {
        matches!(self, Self::PlacementChanged | Self::ServerQuarantined | Self::FileRecovered)
    }
}

/// The number of times that each [`Event`] happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<Event, u64>);

impl Coverage {
    pub(super) fn add_events(&mut self, event: Event, count: u64) {
        *self.0.entry(event).or_default() += count;
    }

    pub(super) fn add_coverage(&mut self, other: &Self) {
        other.0.iter().for_each(|(event, count)| self.add_events(*event, *count));
    }

    /// Iterates over every event and its count.
    pub fn list_counts(&self) -> impl Iterator<Item = (Event, u64)> {
        let get_count = |event| self.0.get(event).copied().unwrap_or(0);
        Event::value_variants().iter().map(move |event| (*event, get_count(event)))
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.list_counts()
            .try_for_each(|(event, count)| writeln!(formatter, "{count:>12} {event:?}"))
    }
}
