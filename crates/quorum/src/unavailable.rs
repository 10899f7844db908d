//! The error of a quorum that did not form.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use truckee_format::FileId;
use truckee_protocol::{Fork, Refusal, SignedTombstone, VerifiedRoster};
use truckee_transport::{CallError, Rejection};

/// The most server names that a message lists for one reason.
const MAX_LISTED_SERVERS: usize = 10;

/// Why one server did not count.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    /// The request or its reply did not arrive.
    #[error(transparent)]
    Call(CallError),
    /// The server refused.
    #[error(transparent)]
    Refused(Refusal),
    /// The reply failed verification.
    #[error("returned data that failed verification")]
    InvalidReply,
    /// The reply relies on a certified root that too few members hold.
    #[error("reports a certified root that too few other servers hold")]
    Uncorroborated,
    /// It uses the newest roster, but would lose it in a restart.
    #[error("has not saved the roster; see its log")]
    UnsavedRoster,
    /// There was no reply before the deadline.
    #[error("did not answer in time")]
    Silent,
}

impl Failure {
    /// Classifies a refusal about `file_id`. A forged tombstone or fork is an invalid reply.
    pub fn from_refusal(refusal: Refusal, roster: &VerifiedRoster, file_id: &FileId) -> Self {
        match refusal {
            Refusal::Tombstoned(tombstone) if !roster.is_valid_tombstone(file_id, &tombstone) => {
                Self::InvalidReply
            }
            Refusal::Forked(fork) if !fork.is_valid_for(roster, file_id) => Self::InvalidReply,
            Refusal::Forked(fork) if !fork.is_proven() => Self::Uncorroborated,
            refusal => Self::Refused(refusal),
        }
    }

    /// Returns the tombstone that [`Failure::from_refusal`] has verified.
    pub fn get_tombstone(&self) -> Option<&Arc<SignedTombstone>> {
        match self {
            Self::Refused(Refusal::Tombstoned(tombstone)) => Some(tombstone),
            _ => None,
        }
    }

    /// Returns whether a later attempt may not meet this failure.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Call(error) => matches!(
                error,
                CallError::Unreachable(_)
                    | CallError::ConnectionLost
                    | CallError::TimedOut
                    | CallError::QueueFull
            ),
            Self::Refused(refusal) => refusal.is_transient(),
            Self::Silent | Self::Uncorroborated | Self::UnsavedRoster => true,
            Self::InvalidReply => false,
        }
    }
}

/// Too few servers gave a usable answer.
#[derive(Clone, Debug, thiserror::Error)]
pub struct Unavailable {
    /// The step that failed, such as "reading the latest version".
    pub operation: &'static str,
    /// The number of servers that the step needs.
    pub needed_count: usize,
    /// The number that gave a usable answer.
    pub usable_count: usize,
    /// The name of each other server that was asked, and why it did not count.
    pub failures: Vec<(String, Failure)>,
}

impl Unavailable {
    pub(crate) const SNAPSHOT_WRITE_OPERATION: &str =
        "deciding whether the snapshot has an unfinished write";

    /// Returns whether a snapshot's read has failed because of an unfinished write. Any new version of
    /// the file decides that write.
    pub fn has_undecided_snapshot_write(&self) -> bool {
        self.operation == Self::SNAPSHOT_WRITE_OPERATION
    }

    /// Describes the failure of any step on a file with the verified `fork`.
    pub fn from_fork(fork: &Fork) -> Self {
        let failure = Failure::Refused(Refusal::Forked(fork.clone()));
        let failures = vec![("the file".into(), failure)];
        Self { operation: "comparing roots", needed_count: 1, usable_count: 0, failures }
    }

    /// Returns the evidence that the file has two histories, if that is the cause.
    pub fn get_fork(&self) -> Option<&Fork> {
        self.failures.iter().find_map(|(_, failure)| match failure {
            Failure::Refused(Refusal::Forked(fork)) => Some(fork),
            _ => None,
        })
    }

    /// Returns whether some server failed in a way that a later attempt may not meet.
    pub fn may_be_transient(&self) -> bool {
        !self.has_tombstone() && self.failures.iter().any(|(_, failure)| failure.is_transient())
    }

    /// Returns whether some server has answered that it does not hold the requested version.
    pub fn has_missing_version(&self) -> bool {
        self.failures
            .iter()
            .any(|(_, it)| matches!(it, Failure::Refused(Refusal::ViewUnavailable(_))))
    }

    /// Returns whether some server has proved that the grid authority deleted the file.
    pub fn has_tombstone(&self) -> bool {
        self.failures.iter().any(|(_, failure)| failure.get_tombstone().is_some())
    }

    /// Returns whether most of the failures are rejections of the client's expired credential.
    pub fn has_expired_credential(&self) -> bool {
        let is_expiry = |(_, failure): &&(String, Failure)| {
            matches!(failure, Failure::Call(CallError::Rejected(Rejection::Expired { .. })))
        };
        2 * self.failures.iter().filter(is_expiry).count() > self.failures.len()
    }

    /// Returns the number of servers that refused because their disks are full.
    pub fn count_full_disks(&self) -> usize {
        let is_full = |(_, failure): &&(String, Failure)| {
            matches!(failure, Failure::Refused(Refusal::DiskFull))
        };
        self.failures.iter().filter(is_full).count()
    }
}

impl fmt::Display for Unavailable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(fork) = self.get_fork() {
            return write!(formatter, "the file is forked at version {}", fork.get_version());
        }
        let Self { operation, needed_count, usable_count, failures } = self;
        if usable_count < needed_count {
            write!(
                formatter,
                "{operation} needs {needed_count} of the servers and got {usable_count}"
            )?;
        } else {
            write!(
                formatter,
                "{operation} did not finish although {usable_count} servers answered"
            )?;
        }
        let mut servers_by_reason = BTreeMap::<String, Vec<&str>>::new();
        for (server, failure) in failures {
            servers_by_reason.entry(failure.to_string()).or_default().push(server);
        }
        for (reason, servers) in servers_by_reason {
            let (listed, omitted) = servers.split_at(servers.len().min(MAX_LISTED_SERVERS));
            let ellipsis = if omitted.is_empty() { "" } else { ", ..." };
            let (count, names) = (servers.len(), listed.join(", "));
            write!(
                formatter,
                "; {count} of {} ({names}{ellipsis}): {reason}",
                usable_count + failures.len()
            )?;
        }
        Ok(())
    }
}
