//! What is known of the size that the kernel has for an inode, and of the probes that may still change it.
//!
//! The thread that gets a reply with a new size stores it, and then truncates the page cache at an unknown
//! time. So only a *probe*, whose end the mount sees, gets such a reply for another client's change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use fuser::FileHandle;

use super::Node;

/// The smallest and the largest of some sizes.
type Bounds = Option<(u64, u64)>;

fn join_bounds(first: Bounds, second: Bounds) -> Bounds {
    first.into_iter().chain(second).reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
}

#[derive(Default)]
struct RunningProbe {
    /// Whether the size for its reply is being computed, and may thus be any earlier one.
    is_replying: bool,
    replied_sizes: Bounds,
    /// Those of them that the kernel did not already have. No other truncates a page.
    truncation_sizes: Bounds,
    /// The sizes that the kernel may adopt after this probe has read its result.
    concurrent_sizes: Bounds,
}

#[derive(Default)]
pub(crate) struct KernelSize {
    /// The sizes that the kernel may have, or may be about to adopt.
    sizes: Bounds,
    probes: BTreeMap<u64, RunningProbe>,
    /// Each probe's ID is this count after its start.
    pub(crate) probe_count: u64,
    /// The ID of the latest probe whose size the kernel has adopted.
    pub(crate) last_adopted_id: u64,
    /// The sizes that programs' threads have got since the last successful probe, because probes failed.
    unprobed_sizes: Bounds,
    /// The end offsets of the writes in progress. The kernel raises its size after their replies.
    write_ends: Vec<u64>,
    /// Whether an append that has landed elsewhere has raised the size since the last adopted probe or truncation.
    pub(crate) has_displaced_append: bool,
    /// The sizes that the kernel may have had since the last write, and so may have made the offset of an append.
    append_offsets: Bounds,
    /// The descriptors whose `open` with `O_TRUNC` may not have returned. The kernel may still store that size
    /// after a later write's.
    truncating_handles: BTreeSet<FileHandle>,
}

impl KernelSize {
    fn get_replied_sizes(&self) -> Bounds {
        self.probes.values().map(|probe| probe.replied_sizes).fold(None, join_bounds)
    }

    fn add_size(&mut self, size: u64) {
        self.sizes = join_bounds(self.sizes, Some((size, size)));
        self.append_offsets = join_bounds(self.append_offsets, self.sizes);
        for probe in self.probes.values_mut() {
            probe.concurrent_sizes = join_bounds(probe.concurrent_sizes, Some((size, size)));
        }
    }

    /// Precedes any reply with `size`. The kernel adopts the first.
    pub(crate) fn initialize_size(&mut self, size: u64) {
        self.sizes.get_or_insert((size, size));
        self.append_offsets = join_bounds(self.append_offsets, Some((size, size)));
    }

    /// Precedes the reply to the `open` of `handle` with `O_TRUNC`.
    pub(crate) fn record_truncating_open(&mut self, handle: FileHandle) {
        self.set_size(0);
        self.truncating_handles.insert(handle);
    }

    /// Precedes a write through `handle` or its release, either of which shows that its `open` has returned.
    pub(crate) fn finish_open(&mut self, handle: FileHandle) {
        self.truncating_handles.remove(&handle);
    }

    /// Follows the open of the inode's only writable descriptor, so that no write is in progress.
    pub(crate) fn record_first_writer(&mut self) {
        self.append_offsets = self.sizes;
    }

    /// Precedes a write or a `fallocate` that ends at `end_offset`.
    pub(crate) fn begin_write(&mut self, end_offset: u64) {
        self.write_ends.push(end_offset);
    }

    /// Precedes the reply to that request.
    pub(crate) fn finish_write(&mut self, end_offset: u64, has_succeeded: bool) {
        let index = self.write_ends.iter().position(|it| *it == end_offset);
        index.map(|index| self.write_ends.swap_remove(index));
        if !has_succeeded {
            return;
        }
        if let Some((_, max_size)) = self.sizes.filter(|(min_size, _)| *min_size < end_offset) {
            let raised_sizes = Some((end_offset, max_size.max(end_offset)));
            self.sizes = join_bounds(self.get_replied_sizes(), raised_sizes);
            self.add_size(end_offset);
        }
        if self.truncating_handles.is_empty() {
            let min_size = self.get_replied_sizes().map_or(end_offset, |it| it.0.min(end_offset));
            self.append_offsets = self.append_offsets.map(|(_, max_size)| (min_size, max_size));
        }
    }

    /// Returns the largest size to which a write in progress raises the kernel's, or 0.
    pub(crate) fn get_max_write_end(&self) -> u64 {
        self.write_ends.iter().copied().max().unwrap_or(0)
    }

    /// Returns whether the kernel has `size`, or gets it from a write in progress.
    pub(crate) fn is_set_by_writes(&self, size: u64) -> bool {
        // Until that write returns, a copy ends at the present size, which must be that of a version.
        let is_write_end = !self.has_displaced_append && self.write_ends.contains(&size);
        self.find_exact_size().is_some_and(|it| it == size || (it < size && is_write_end))
    }

    /// Returns whether another size than `size` has reached a program's thread since the last successful probe.
    pub(crate) fn has_other_unprobed_size(&self, size: u64) -> bool {
        self.unprobed_sizes.is_some_and(|sizes| sizes != (size, size))
    }

    /// Returns whether the kernel may have taken `offset` from its size.
    pub(crate) fn is_append_offset(&self, offset: u64) -> bool {
        self.append_offsets
            .is_none_or(|(min_size, max_size)| (min_size..=max_size).contains(&offset))
    }

    /// Precedes a reply from which the kernel always takes `size`.
    pub(crate) fn set_size(&mut self, size: u64) {
        (self.sizes, self.has_displaced_append) = (self.get_replied_sizes(), false);
        self.add_size(size);
    }

    /// Precedes a reply with `size` to a program's thread, which no probe could replace.
    pub(crate) fn set_unprobed_size(&mut self, size: u64) {
        self.unprobed_sizes = join_bounds(self.unprobed_sizes, Some((size, size)));
        self.add_size(size);
    }

    /// Precedes a page read's reply that ends early, at `size`. The kernel may then lower a larger size to that.
    pub(crate) fn record_short_read(&mut self, size: u64) {
        if self.find_max_size() > Some(size) {
            self.add_size(size);
        }
    }

    /// Returns the kernel's size, unless it may have several.
    pub(crate) fn find_exact_size(&self) -> Option<u64> {
        self.sizes.filter(|(min_size, max_size)| min_size == max_size).map(|(size, _)| size)
    }

    pub(crate) fn find_max_size(&self) -> Option<u64> {
        self.sizes.map(|(_, max_size)| max_size)
    }

    /// Returns whether a thread may still zero a part of the pages in `bytes`. A truncation removes each page past
    /// its size, and overwrites only the one in which that size falls.
    pub(crate) fn may_zero_pages(&self, bytes: &Range<u64>) -> bool {
        let is_inside = |sizes: Bounds| {
            sizes.is_some_and(|(min_size, max_size)| min_size < bytes.end && max_size > bytes.start)
        };
        is_inside(self.unprobed_sizes)
            || self.probes.values().any(|it| it.is_replying || is_inside(it.truncation_sizes))
    }
}

/// Stands for one probe, from before its lookup until its thread has returned.
pub struct ProbeRecord {
    node: Arc<Node>,
    id: u64,
}

impl ProbeRecord {
    pub(crate) fn new(node: Arc<Node>) -> Self {
        let id = {
            let kernel_size = &mut node.state.lock().kernel_size;
            let concurrent_sizes = kernel_size.get_replied_sizes();
            kernel_size.probe_count += 1;
            let probe = RunningProbe { concurrent_sizes, ..RunningProbe::default() };
            kernel_size.probes.insert(kernel_size.probe_count, probe);
            kernel_size.probe_count
        };
        Self { node, id }
    }

    /// Precedes the computation of the size for its reply.
    pub(crate) fn begin_reply(&self) {
        let probes = &mut self.node.state.lock().kernel_size.probes;
        probes.entry(self.id).and_modify(|probe| probe.is_replying = true);
    }

    /// Precedes its reply, which has `size` unless it is an error.
    pub(crate) fn finish_reply(&self, size: Option<u64>) {
        let kernel_size = &mut self.node.state.lock().kernel_size;
        let Some(mut probe) = kernel_size.probes.remove(&self.id) else { return };
        let new_size = size.filter(|_| size != kernel_size.find_exact_size());
        probe.truncation_sizes = join_bounds(probe.truncation_sizes, new_size.zip(new_size));
        size.inspect(|size| kernel_size.add_size(*size));
        probe.replied_sizes = join_bounds(probe.replied_sizes, size.zip(size));
        kernel_size.probes.insert(self.id, RunningProbe { is_replying: false, ..probe });
    }

    /// Ends the probe, after which the kernel has had `size`.
    pub fn record_result(&self, size: u64) {
        let kernel_size = &mut self.node.state.lock().kernel_size;
        if let Some(probe) = kernel_size.probes.remove(&self.id) {
            kernel_size.sizes = join_bounds(probe.concurrent_sizes, Some((size, size)));
            kernel_size.unprobed_sizes = None;
            if probe.replied_sizes == Some((size, size)) {
                kernel_size.has_displaced_append = false;
                kernel_size.last_adopted_id = kernel_size.last_adopted_id.max(self.id);
            }
        }
    }
}

impl Drop for ProbeRecord {
    fn drop(&mut self) {
        self.node.state.lock().kernel_size.probes.remove(&self.id);
    }
}
