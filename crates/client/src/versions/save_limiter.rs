//! Decides which of the saves through one descriptor or file object retain their parent.
//!
//! A database's transactions look like saves. Retaining each of them would copy what the next one touches.

use std::time::Duration;

use tokio::time::Instant;

/// The first saves, which all retain.
const UNLIMITED_SAVE_COUNT: u32 = 16;
/// A later save retains if it begins this long after the previous one has ended.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// Limits the rate at which the overwrites through one handle use [`crate::Retention::Always`].
#[derive(Debug, Default)]
pub struct SaveLimiter {
    retained_count: u32,
    last_save_time: Option<Instant>,
}

impl SaveLimiter {
    /// Returns whether a save that begins now retains its parent.
    pub fn should_retain(&self) -> bool {
        self.retained_count < UNLIMITED_SAVE_COUNT
            || self.last_save_time.is_some_and(|time| time.elapsed() >= MIN_SAVE_INTERVAL)
    }

    /// Returns whether any save has been acknowledged.
    pub fn has_saved(&self) -> bool {
        self.last_save_time.is_some()
    }

    /// Follows the acknowledgement of a save.
    pub fn record_save(&mut self, has_retained: bool) {
        self.retained_count = self.retained_count.saturating_add(has_retained.into());
        self.last_save_time = Some(Instant::now());
    }
}
