//! Finds a file in a directory's trash.

use std::time::Duration;

use truckee_client::FileId;

use crate::{Directory, MAX_LIST_ENTRIES, Result, TrashId};

/// The removals of this period are searched first. That affects only the cost.
const RECENT_PERIOD: Duration = Duration::from_secs(10);

impl Directory {
    /// Returns whether the trash has the entry that owns `file_id`. It needs a write capability.
    ///
    /// It reads the whole trash, unless a client with the same retention period has just removed that entry.
    pub async fn has_trashed_file(&self, file_id: FileId) -> Result<bool> {
        let retention = self.directories.get_options().trash_retention;
        let start_ms = self.fetch_time_ms().await?.saturating_sub(RECENT_PERIOD.as_millis() as u64);
        let recent_id = TrashId::generate(start_ms, retention, self.get_entropy());
        for mut after in [recent_id, TrashId::default()] {
            loop {
                let page = self.list_trash_page(after, MAX_LIST_ENTRIES).await?;
                if page.iter().any(|it| it.entry.file_id == file_id && it.entry.is_owner) {
                    return Ok(true);
                }
                let Some(last) = page.get(MAX_LIST_ENTRIES - 1) else { break };
                after = last.id;
            }
        }
        Ok(false)
    }
}
