//! Tells a file that is being edited from an asset that changes now and then.

use std::time::Duration;

use tokio::time::Instant;
use truckee_format::Version;

/// A new version adds this to the score, and a read subtracts its length.
const VERSION_SCORE: u64 = 4 << 20;
/// A file without a new version for this long starts again at 0.
const QUIET_DURATION: Duration = Duration::from_secs(10);

/// How often the reads of one file have met a new version.
#[derive(Default)]
pub(crate) struct EditActivity {
    /// The highest version that was read, and when that first happened.
    newest: Option<(Version, Instant)>,
    score: u64,
}

impl EditActivity {
    pub(super) fn record_read(&mut self, version: Version, byte_count: u64) {
        match self.newest {
            Some((newest, _)) if version <= newest => {}
            _ => {
                let score = if self.is_quiet() { 0 } else { self.score + VERSION_SCORE };
                *self = Self {
                    newest: Some((version, Instant::now())),
                    score: score.min(4 * VERSION_SCORE),
                };
            }
        }
        self.score = self.score.saturating_sub(byte_count);
    }

    fn is_quiet(&self) -> bool {
        self.newest.is_none_or(|(_, time)| time.elapsed() > QUIET_DURATION)
    }

    pub(super) fn is_being_edited(&self) -> bool {
        self.score > 2 * VERSION_SCORE && !self.is_quiet()
    }
}
