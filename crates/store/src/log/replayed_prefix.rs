//! Finds the first position that replay lacks. Later ones may be present, if they overtook its entry.

use std::collections::BTreeSet;

use super::LogPosition;

pub(super) struct ReplayedPrefix {
    /// Every position before this one is present.
    end_position: LogPosition,
    later_positions: BTreeSet<LogPosition>,
}

impl ReplayedPrefix {
    pub fn new(end_position: LogPosition) -> Self {
        Self { end_position, later_positions: BTreeSet::new() }
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition(self.end_position.0.saturating_sub(1))
    }

    pub fn add_position(&mut self, position: LogPosition) {
        self.later_positions.insert(position);
        self.extend_to(self.end_position);
    }

    /// Counts every position before `end_position` as present.
    pub fn extend_to(&mut self, end_position: LogPosition) {
        self.end_position = self.end_position.max(end_position);
        while let Some(&first) = self.later_positions.first()
            && first <= self.end_position
        {
            self.later_positions.pop_first();
            self.end_position = self.end_position.max(LogPosition(first.0 + 1));
        }
    }
}
