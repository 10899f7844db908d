//! Every timer of the protocol. No safety property depends on any of them.

use std::time::Duration;

/// A timer that a machine asks its driver to set. Setting a running timer restarts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Timer {
    /// The wait for a slow share before another one is asked.
    Hedge,
    /// The wait for further replies that may save work, once a quorum has answered.
    Straggler,

    /// A writer's wait for F acceptances, once it has W, before it sends a confirmation.
    Confirm,
    /// A writer's wait for a request that carries its root, before it sends the root alone.
    PublishRoot,
    /// The same wait for a steady writer that no other client waits for. It is below `WriterSilence`.
    DeferredRoot,
    /// A writer's wait for the next proposal to commit a classic root, before it writes the root back.
    Commit,
    /// A writer's wait for an acceptance with a tree proof, once its proposal is decided.
    Proof,
    /// The interval at which a writer asks a share again that lags or reports a lease.
    PromisePoll,
    /// A writer's wait for another client's lease. A mount releases its lease just after `close`.
    LeaseRelease,
    /// The time for the holders of an unfinished proposal to accept it again, and then to confirm it.
    /// Afterwards its records are fetched.
    Reacceptance,
    /// The time that a writer's round continues after a refusal that may be a lie.
    UnprovenRefusal,
    /// A writer's wait for the last promises, which may spare a new lease holder an empty version, or
    /// show that too many disks are full.
    FenceStraggler,
    /// A writer's wait for a late share that could replace full ones. It is below `RecoveryStart`.
    Withdrawal,
    /// The upper limit of the random pause of a writer that has lost to a rival.
    Backoff,

    /// A reader's wait for a pending proposal's root before it asks all shares.
    PendingProposal,
    /// A reader's pause before it asks a share for that root again.
    RootPoll,
    /// A snapshot read's wait for further members, while over f have not answered.
    SnapshotStraggler,

    /// The longest that a share delays a read that awaits a root.
    RootWait,

    /// The silence of all writers after which a share votes in a recovery.
    WriterSilence,
    /// The silence of all writers, or the pause after a failed attempt, before a share coordinates a
    /// recovery.
    RecoveryStart,
    /// The delay between the recoveries of consecutive share indexes, unless a reader waits.
    RecoveryStagger,
    /// A coordinator's wait for further reports once it has W. A slow member may hold a higher ballot.
    RecoveryStraggler,
    /// The timeout of one round of a recovery.
    RecoveryRound,

    /// The timeout of a share's request to its peers in a handover, a sync or a release.
    PeerRound,
    /// The time from such a request after which a quorum of answers ends a sync's or a release's wait.
    PeerStraggler,
}

impl Timer {
    /// Returns the timer's duration. `attempt` counts the earlier failures of the same step.
    pub fn get_duration(self, hedge_delay: Duration, attempt: u32) -> Duration {
        let back_off = |first_millis: u64, max_millis: u64| {
            Duration::from_millis(max_millis.min(first_millis << attempt.min(16)))
        };
        match self {
            Self::Hedge | Self::Straggler => hedge_delay,

            Self::Confirm => (hedge_delay / 4).max(Duration::from_millis(2)),
            Self::PublishRoot => Duration::from_millis(2),
            Self::DeferredRoot => Duration::from_millis(400),
            Self::Commit => 2 * hedge_delay,
            Self::Proof => hedge_delay / 3,
            Self::PromisePoll => Duration::from_millis(20),
            Self::LeaseRelease => Duration::from_millis(500),
            Self::Reacceptance => Duration::from_secs(1),
            Self::UnprovenRefusal => back_off(2000, 32_000),
            Self::FenceStraggler => hedge_delay.max(Duration::from_millis(50)),
            Self::Withdrawal => Duration::from_millis(500),
            Self::Backoff => hedge_delay * (2 << attempt.min(11)),

            Self::PendingProposal => 2 * hedge_delay,
            Self::RootPoll => Duration::from_millis(5),
            Self::SnapshotStraggler => Duration::from_millis(500),

            Self::RootWait => Duration::from_millis(500),

            Self::WriterSilence => Duration::from_millis(500),
            Self::RecoveryStart => back_off(1000, 32_000),
            Self::RecoveryStagger => Duration::from_millis(100),
            Self::RecoveryStraggler => back_off(50, 1600),
            Self::RecoveryRound => back_off(2000, 16_000),

            Self::PeerRound => Duration::from_secs(2),
            Self::PeerStraggler => Duration::from_millis(500),
        }
    }
}
