//! An empty file that is replaced while the log is written. No restore can set its creation time back,
//! and no change of its owner, mode or label advances it.

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use crate::disk::{Disk, DiskFile};

const STAMP_PATH: &str = "write-stamp";
const NEW_STAMP_PATH: &str = "write-stamp.new";
/// A backup has the latest stamp only if the log's last batch followed within this time.
const MAX_STAMP_AGE: Duration = Duration::from_millis(20);

fn get_creation_nanoseconds(file: &dyn DiskFile) -> Option<u128> {
    Some(file.get_times()?.creation_time?.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

/// Returns the stamp's creation time in nanoseconds. Blocks.
pub(super) fn read_stamp_time(disk: &dyn Disk) -> Option<u128> {
    get_creation_nanoseconds(&*disk.open_file(STAMP_PATH).ok()?)
}

pub(super) struct WriteStamp {
    /// `None` if the file system records no creation times.
    disk: Option<Arc<dyn Disk>>,
    /// When the stamp was last replaced, and its creation time.
    latest: Option<(Instant, u128)>,
}

impl WriteStamp {
    /// `file` is any file on `disk`.
    pub fn new(disk: Arc<dyn Disk>, file: &dyn DiskFile) -> Self {
        Self { disk: get_creation_nanoseconds(file).map(|_| disk), latest: None }
    }

    /// Returns the stamp's creation time in nanoseconds, unless it must be replaced.
    pub fn get_recent_stamp(&self) -> Option<u128> {
        let recent = self.latest.filter(|(time, _)| time.elapsed() < MAX_STAMP_AGE);
        if self.disk.is_some() { recent.map(|(_, nanoseconds)| nanoseconds) } else { Some(0) }
    }

    /// Replaces the stamp. Returns its creation time in nanoseconds,
    /// or 0 after removing one that cannot be replaced, which a backup may have. Blocks.
    pub fn refresh_stamp(&mut self) -> u128 {
        let Some(disk) = &self.disk else { return 0 };
        let replace_stamp = || {
            let nanoseconds = get_creation_nanoseconds(&*disk.create_file(NEW_STAMP_PATH).ok()?)?;
            disk.rename_file(NEW_STAMP_PATH, STAMP_PATH).ok().map(|()| nanoseconds)
        };
        let remove_stamp = || {
            drop(disk.remove_file(STAMP_PATH));
            0
        };
        let latest = (Instant::now(), replace_stamp().unwrap_or_else(remove_stamp));
        self.latest.insert(latest).1
    }
}
