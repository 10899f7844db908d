//! Decides whether a few stopped servers can hold a file that no other server lists.
//!
//! A server tells its witnesses before it takes a share of a file with a small read quorum.

use borsh::{BorshDeserialize, BorshSerialize};

/// Any server may hold a file with this read quorum or a larger one.
pub const MIN_UNREPORTED_READ_QUORUM: u8 = 5;
/// The read quorum of a file with f = 0 and W = N - 1.
const MIN_READ_QUORUM: u8 = 2;

/// What a witness knows of a server's shares. Among several witnesses, the lowest value counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum WitnessedQuorum {
    /// The lowest read quorum that the server has reported.
    Reported(u8),
    /// The server ran an earlier release, which sent no report.
    Unreported,
    /// The witness has no entry for the server.
    Unknown,
}

impl WitnessedQuorum {
    /// Returns whether the servers with `quorums` can be a read quorum of one file.
    pub fn may_form_read_quorum(quorums: &[Self]) -> bool {
        let get_lower_bound = |quorum: &Self| match quorum {
            Self::Reported(quorum) => *quorum,
            Self::Unreported => MIN_READ_QUORUM,
            Self::Unknown => MIN_UNREPORTED_READ_QUORUM,
        };
        (MIN_READ_QUORUM..=MIN_UNREPORTED_READ_QUORUM).any(|size| {
            quorums.iter().filter(|quorum| get_lower_bound(quorum) <= size).count() >= size.into()
        })
    }

    /// Returns whether a report that `holder_count` of `live_count` servers have, its sender included,
    /// is enough. If they all stop, that alone shows that files may be unlisted.
    pub fn is_report_spread(holder_count: usize, live_count: usize) -> bool {
        holder_count >= MIN_UNREPORTED_READ_QUORUM.into() || 2 * holder_count >= live_count
    }
}
