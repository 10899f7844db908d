//! The priority by which a writer that has lost several attempts asks its rivals to wait.
//!
//! It is a field of the signed ballot, and no safety property depends on it.

use std::time::Duration;

const FIRST_TURN_DURATION: Duration = Duration::from_millis(50);
/// The longest turn that is not extended. It is about a third of the default timeout.
const MAX_TURN_DURATION: Duration = Duration::from_millis(2500);
/// Backoffs earn at most this priority. Every second one above it doubles the turn.
const MAX_BACKOFF_PRIORITY: u8 = 16;
const MAX_TURN_DOUBLINGS: u8 = 4;

/// It grows with the attempts that a ballot's writer has lost, and with that writer's round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority(pub u8);

impl Priority {
    /// The lowest priority with the longest turn that is not extended.
    pub const LONGEST_TURN: Self = Self(6);

    /// Returns the highest priority whose turn is not longer than `duration`, or 0.
    pub fn from_duration(duration: Duration) -> Self {
        let turn_count = duration.as_millis() / FIRST_TURN_DURATION.as_millis();
        Self(turn_count.max(1).ilog2() as u8).min(Self::LONGEST_TURN)
    }

    /// Returns the lowest priority whose extended turn covers 1.5 times `attempt_duration`, up to 40 s,
    /// or 0 if that needs no extension.
    pub fn from_slow_attempt(attempt_duration: Duration) -> Self {
        let is_too_short = |count: &u8| MAX_TURN_DURATION * (1 << count) * 2 / 3 < attempt_duration;
        match (0..MAX_TURN_DOUBLINGS).filter(is_too_short).count() as u8 {
            0 => Self(0),
            doubling_count => Self(MAX_BACKOFF_PRIORITY + 2 * doubling_count),
        }
    }

    /// Returns whether the turn is too long to count toward a rival's timeout.
    pub fn has_extended_turn(self) -> bool {
        self.get_turn_duration() > MAX_TURN_DURATION
    }

    /// Returns the priority to sign with a ballot: this one if any rival would wait for it, or 0.
    pub fn to_ballot_priority(self) -> u8 {
        if self.is_above(Self(0)) { self.0 } else { 0 }
    }

    /// Returns whether a writer with `other` waits for this one. A difference of 1 is common in a fair race.
    pub fn is_above(self, other: Self) -> bool {
        self.0.saturating_sub(other.0) >= 2
    }

    /// Returns how long rivals wait for the version of a ballot with this priority.
    pub fn get_turn_duration(self) -> Duration {
        let doubling_count =
            (self.0.saturating_sub(MAX_BACKOFF_PRIORITY) / 2).min(MAX_TURN_DOUBLINGS);
        (FIRST_TURN_DURATION * (1 << self.min(Self::LONGEST_TURN).0)).min(MAX_TURN_DURATION)
            * (1 << doubling_count)
    }
}
