//! The manager's errors.

use truckee_protocol::PlacementError;
use truckee_quorum::Unavailable;

/// The credential cannot list shares or sign placements.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the credential {name:?} does not have the manager role")]
pub struct NotManagerError {
    /// The credential's name.
    pub name: String,
}

/// Why a file's placement did not change. The file is as safe as it was before.
#[derive(Clone, Debug, thiserror::Error)]
pub enum MoveError {
    /// Too few members vote.
    #[error(
        "{voter_count} shares vote, and a move needs {write}; a recovery needs {read}, and every other holder marked lost (not yet: {})",
        absent_servers.join(", ")
    )]
    NoQuorum {
        /// The members that vote.
        voter_count: usize,
        /// W.
        write: u8,
        /// R.
        read: u8,
        /// The holders that have no intact share or do not answer, and are not marked lost.
        absent_servers: Vec<String>,
    },
    /// Too few members vote to tell whether an unfinished write is complete.
    #[error(
    "an unfinished write stays undecided until one of these holders returns with its share or all are marked lost: {}",
    absent_servers.join(", ")
)]
    UndecidedWrite {
        /// The holders that have no intact share or do not answer, and are not marked lost.
        absent_servers: Vec<String>,
    },
    /// Too few members have the latest version, which only former members may hold otherwise.
    #[error(
        "{current_count} shares have the latest version, and a new placement needs {needed_count}"
    )]
    TooFewCurrentShares {
        /// The members that have applied it.
        current_count: usize,
        /// k + f.
        needed_count: usize,
    },
    /// Fewer than k servers have the data, although enough members vote.
    #[error("{intact_count} shares are intact, and the data needs {needed_count}")]
    TooFewShares {
        /// The reachable members and former members that have a share.
        intact_count: usize,
        /// k.
        needed_count: usize,
    },
    /// The file is recovered, except for a retained version.
    #[error(
        "{holder_count} servers store the retained version {version}, and it needs {needed_count}"
    )]
    TooFewVersionHolders {
        /// The version.
        version: truckee_format::Version,
        /// The reachable members that store it, and the former members that may.
        holder_count: usize,
        /// k.
        needed_count: usize,
    },
    /// No choice of targets gives a valid placement.
    #[error("too few usable servers have room in racks that the rack rule allows")]
    NoTarget,
    /// A target did not finish its copy. The next attempt picks another.
    #[error("the target {server} {cause}")]
    TargetFailed {
        /// The target's name.
        server: String,
        /// What it did.
        cause: String,
    },
    /// Too few servers have replaced a revoked signature.
    #[error("only {installed_count} servers have installed the new signature")]
    NotInstalled {
        /// The servers that have.
        installed_count: usize,
    },
    /// Another manager has a higher ballot, or has moved the file.
    #[error("another manager is moving the file")]
    Preempted,
    /// Members stopped answering during the decision.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    /// The roster changed, so that the planned placement is no longer valid.
    #[error(transparent)]
    Placement(#[from] PlacementError),
}
