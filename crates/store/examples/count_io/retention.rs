//! Measures what edits of the first share write and keep while it retains versions.

use truckee_format::{AutomaticRetention, MAX_AUTOMATIC_VERSIONS, RetainedEntry, RetainedList};
use truckee_store::{Result, Share};

use crate::Benchmark;
use crate::common::commit_changes;

const EDIT_COUNT: usize = 2000;

/// Adds the applied version to the share's list, and drops the oldest beyond the limit.
pub fn build_next_list(share: &Share) -> RetainedList {
    let guard = share.lock();
    let parent =
        RetainedEntry::from_root(guard.get_applied_root().expect("the share was filled"), 0);
    let mut entries = guard.get_retained_list().get_entries().to_vec();
    entries.push(RetainedEntry { automatic: Some(AutomaticRetention::default()), ..parent });
    entries.drain(..entries.len().saturating_sub(MAX_AUTOMATIC_VERSIONS));
    RetainedList::new(entries).expect("the list is within its limit")
}

impl Benchmark {
    pub async fn measure_retention(&mut self, label: &str, sizes: &[u64]) -> Result<()> {
        for save_count in [0, 1, 16, EDIT_COUNT] {
            let mut ranges = self.draw_ranges(sizes, EDIT_COUNT as u64);
            ranges.iter_mut().for_each(|(share_number, _)| *share_number = 0);
            let initial = self.store.get_usage();
            self.retention_interval = EDIT_COUNT.checked_div(save_count);
            self.measure_edits(&format!("edit, {label}, {save_count} retain"), &ranges, true)
                .await?;
            let kept_bytes = self.store.get_usage().used_bytes.saturating_sub(initial.used_bytes);
            println!("  {:.1} KiB kept", kept_bytes as f64 / 1024.0 / EDIT_COUNT as f64);
            let (share, list) = (&self.shares[0].share, Some(RetainedList::default()));
            commit_changes(share, Vec::new(), Default::default(), None, list)?;
            self.store.wait_until_checkpointed().await?;
            assert_eq!(self.store.get_usage().record_bytes, initial.record_bytes);
            self.checkpoint_count = self.store.get_usage().checkpoint_count;
            self.disk.take_counts();
        }
        Ok(())
    }
}
