//! The priority by which a writer that has lost several attempts asks its rivals to wait.
//!
//! It travels in the random part of a ballot, and no safety property depends on it.

use std::time::Duration;

use truckee_format::Ballot;

/// The top 24 bits of the `writer_id` of a ballot with a priority. The next 8 bits are the priority.
const PREFIX: u64 = 0x9e_37_79;
const FIRST_TURN_DURATION: Duration = Duration::from_millis(50);
/// The longest wait for one ballot. It is about a third of the default timeout.
const MAX_TURN_DURATION: Duration = Duration::from_millis(2500);

/// It grows with the attempts that a ballot's writer has lost, and with that writer's round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority(pub u8);

impl Priority {
    /// The lowest priority with the longest turn.
    pub const LONGEST_TURN: Self = Self(6);

    /// Returns the priority of `ballot`, which is 0 if it has none.
    pub fn from_ballot(ballot: &Ballot) -> Self {
        let nonce = (ballot.writer_id >> 64) as u64;
        Self(if nonce >> 40 == PREFIX { (nonce >> 32) as u8 } else { 0 })
    }

    /// Returns the highest priority whose turn is not longer than `duration`, or 0.
    pub fn from_duration(duration: Duration) -> Self {
        let turn_count = duration.as_millis() / FIRST_TURN_DURATION.as_millis();
        Self(turn_count.max(1).ilog2() as u8).min(Self::LONGEST_TURN)
    }

    /// Returns the nonce of a ballot with this priority, for [`crate::ClientId::build_ballot`].
    pub fn build_nonce(self, random_bits: u64) -> u64 {
        match self.is_above(Self(0)) {
            true => PREFIX << 40 | u64::from(self.0) << 32 | random_bits >> 32,
            false => random_bits,
        }
    }

    /// Returns whether a writer with `other` waits for this one. A difference of 1 is common in a fair race.
    pub fn is_above(self, other: Self) -> bool {
        self.0.saturating_sub(other.0) >= 2
    }

    /// Returns how long rivals wait for the version of a ballot with this priority.
    pub fn get_turn_duration(self) -> Duration {
        (FIRST_TURN_DURATION * (1 << self.min(Self::LONGEST_TURN).0)).min(MAX_TURN_DURATION)
    }
}
