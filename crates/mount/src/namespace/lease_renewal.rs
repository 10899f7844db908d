//! Requests the cache leases that the next lookups will probably need, in one round.
//!
//! Linux looks up one name at a time, so expired leases would otherwise cost a round trip each. No
//! answer depends on these guesses.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures::future::join_all;
use tokio::time::timeout;
use truckee_client::FileId;
use truckee_directory::{Directory, Entry, Result};

use crate::inode::Node;
use crate::inode::scan::Scan;
use crate::kernel::ThreadId;
use crate::volume::Volume;

/// How long a request waits for the leases of other files, one of which may be unavailable.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(250);
/// The lookups after a listing that show a program such as `ls -l`, `cp -r` or `rm -r`.
const SCAN_LOOKUP_COUNT: usize = 2;
const FIRST_BATCH_ENTRY_COUNT: usize = 128;
/// A scan must use a batch within the term of its leases.
const MAX_BATCH_ENTRY_COUNT: usize = 512;
/// The most entries in a batch for each lookup since the previous batch.
const BATCH_GROWTH_FACTOR: usize = 4;

impl Node {
    /// Returns whether the node has no cache lease, and the servers granted the last request for one.
    fn needs_renewal(&self) -> bool {
        !self.has_cache_lease() && !self.state.lock().is_lease_declined
    }

    pub(crate) fn has_cache_lease(&self) -> bool {
        self.file.get_cached_view().is_some()
    }

    /// Records whether the request for a cache lease that has just ended was granted.
    pub(crate) fn record_lease_outcome(&self) {
        let has_cache_lease = self.has_cache_lease();
        self.state.lock().is_lease_declined = !has_cache_lease;
    }

    /// Counts a lookup in this directory. If it `is_miss` during a scan, returns the number of entries
    /// whose leases to request.
    fn advance_scan(&self, is_miss: bool) -> Option<usize> {
        let slot = &mut self.state.lock().scan;
        slot.as_mut()?.lookup_count += 1;
        let scan = slot.take_if(|scan| is_miss && scan.lookup_count >= SCAN_LOOKUP_COUNT)?;
        let entry_count = match scan.has_batch {
            true => MAX_BATCH_ENTRY_COUNT.min(BATCH_GROWTH_FACTOR * scan.lookup_count),
            false => FIRST_BATCH_ENTRY_COUNT,
        };
        *slot =
            (scan.remaining_entry_count.checked_sub(entry_count)).map(|remaining_entry_count| {
                Scan { lookup_count: 0, has_batch: true, remaining_entry_count }
            });
        Some(entry_count)
    }
}

/// Runs each of `renewals` as a task, and waits up to [`RENEWAL_TIMEOUT`] for all.
async fn run_renewals<F>(renewals: impl IntoIterator<Item = F>)
where
    F: Future<Output: Send> + Send + 'static,
{
    let tasks = join_all(renewals.into_iter().map(tokio::spawn));
    drop(timeout(RENEWAL_TIMEOUT, tasks).await);
}

/// Requests the leases of `entry_count` entries after `name`, continuing at the directory's start.
async fn lease_entries(directory: &Directory, name: &[u8], entry_count: usize) -> Result<()> {
    let mut entries = directory.list_entries(name, entry_count).await?;
    if entries.len() < entry_count {
        let first_entries = directory.list_entries(&[], entry_count - entries.len()).await?;
        entries.extend(first_entries.into_iter().take_while(|entry| entry.name[..] < *name));
    }
    let lease_entry = |entry: Entry| {
        let directory = directory.clone();
        async move {
            Result::<_>::Ok(directory.open_file(&entry).await?.to_cached().get_status().await?)
        }
    };
    run_renewals(entries.into_iter().map(lease_entry).collect::<Vec<_>>()).await;
    Ok(())
}

impl Volume {
    /// If the lease of `node` or of its successor on the previous path of `caller` has expired, renews
    /// the expired leases on the rest of that path. The caller fetches `node` and `child_id` itself.
    pub(crate) async fn renew_path(&self, caller: ThreadId, node: &Node, child_id: Option<FileId>) {
        let numbers: Vec<_> = {
            let mut recent_paths = self.recent_paths.lock();
            let path = recent_paths.get_path(caller).iter().copied();
            path.skip_while(|number| *number != node.number).collect()
        };
        let find_expired =
            |number: &INodeNo| self.get_node(*number).ok().filter(|node| node.needs_renewal());
        if numbers.iter().take(2).any(|number| find_expired(number).is_some()) {
            let mut nodes: Vec<_> = numbers[1..].iter().filter_map(find_expired).collect();
            nodes.retain(|node| Some(node.get_file_id()) != child_id);
            let renew_lease = |node: Arc<Node>| async move {
                // The lookup that needs the node reports any error.
                drop(node.file.to_cached().get_status().await);
                node.record_lease_outcome();
            };
            Box::pin(run_renewals(nodes.into_iter().map(renew_lease).collect::<Vec<_>>())).await;
        }
    }

    /// Accompanies a lookup in `parent`. If that is part of a scan and finds `unleased_entry`, this
    /// requests the leases of the following entries.
    pub(crate) async fn lease_scanned_entries(&self, parent: &Node, unleased_entry: Option<Entry>) {
        let missed_entry = unleased_entry.filter(|entry| {
            self.find_entry_node(parent, entry).is_none_or(|node| node.needs_renewal())
        });
        if let Some(entry_count) = parent.advance_scan(missed_entry.is_some())
            && let (Some(entry), Ok(directory)) = (missed_entry, parent.get_directory())
        {
            // The lookups report any error.
            drop(Box::pin(lease_entries(&directory.to_cached(), &entry.name, entry_count)).await);
        }
    }
}
