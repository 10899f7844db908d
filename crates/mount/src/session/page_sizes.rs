//! Rule 3: the kernel's size of an inode and the bytes that it limits belong to one version.
//!
//! `sendfile`, `copy_file_range` and mappings end at that size, and send no request for it. So no page is
//! returned until the kernel has reported the size of its version, and no `fstat` returns another size.
//! An asynchronous read at or past that size returns nothing, also without a request.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout};

use super::Session;
use super::barriers::Epoch;
use super::kernel_cache::MAX_PROBE_WAIT;
use super::pages::SizeRequest;
use super::state::State;
use super::write_back::STALL_TIMEOUT;
use crate::errno::Result;
use crate::inode::Node;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The probes for one read. It succeeds without them, since most reads are synchronous.
const MAX_READ_PROBE_COUNT: usize = 32;
/// How long a page read waits for an older probe, which may itself be waiting for that read's pages.
const MAX_TRUNCATION_WAIT: Duration = Duration::from_millis(50);
const PAGE_USER_POLL_INTERVAL: Duration = Duration::from_millis(5);

impl State {
    /// Returns whether the kernel's size of `inode` is known to include other clients' last change.
    fn has_current_size(&self, inode: INodeNo) -> bool {
        self.size_versions.get(&inode) == Some(&self.last_foreign_change.version)
    }
}

impl Node {
    /// Returns once no probe can zero a part of the pages in `bytes`. Fails with `ESTALE` after `max_wait`.
    async fn wait_for_probes(&self, bytes: Range<u64>, max_wait: Duration) -> Result<()> {
        let wait = async {
            while self.state.lock().kernel_size.may_zero_pages(&bytes) {
                sleep(MIN_PROBE_INTERVAL).await;
            }
        };
        timeout(max_wait, wait).await.map_err(|_| Errno::ESTALE.into())
    }
}

impl Session {
    /// Returns once the kernel's size of `inode` is the result of `get_size`.
    ///
    /// The probe that changes the size then waits for the page read that is being served. So a further one
    /// starts after each interval, and reports the result.
    pub(super) async fn probe_until_adopted(
        &self,
        inode: INodeNo,
        get_size: impl Fn() -> u64,
    ) -> std::io::Result<()> {
        let (mut probes, mut interval) = (FuturesUnordered::new(), MIN_PROBE_INTERVAL);
        loop {
            let old_size = get_size();
            probes.push(self.write_back.kernel.refresh_size(inode));
            if let Ok(Some(result)) = timeout(interval, probes.next()).await {
                // Another process of this mount may be writing.
                let new_size = get_size();
                if result?.is_none_or(|it| {
                    (old_size.min(new_size)..=old_size.max(new_size)).contains(&it)
                }) {
                    return Ok(());
                }
                sleep(interval).await;
            }
            interval = MAX_PROBE_INTERVAL.min(2 * interval);
        }
    }

    /// Precedes the reply to a read of `length` bytes into the pages of `node`. Fails with `ESTALE` if the kernel may
    /// keep another size.
    pub(crate) async fn verify_page_size(&self, node: &Node, length: u32) -> Result<()> {
        let inode = node.number;
        // After a failed readahead, Linux reads the one page that it needs.
        let is_readahead = u64::from(length) > procfs::page_size();
        let max_wait = if is_readahead { MAX_TRUNCATION_WAIT } else { MAX_PROBE_WAIT };
        let Some(verification) = self.inspect_state(|state| state.find_size_verification(inode))
        else {
            return Ok(());
        };
        let verify_size = async || {
            let get_size = || self.get_kernel_size(inode, self.get_size());
            tokio::select! {
                biased;
                result = self.wait_for_local_size(node, max_wait) => result,
                result = self.verify_kernel_size(node, get_size) => result,
            }
        };
        verification.get_or_try_init(verify_size).await.copied()
    }

    /// Returns once the kernel's size of `node` needs no probe, because it includes other clients' changes.
    ///
    /// A local write or truncation may be waiting for the pages of the caller's read, and Linux adopts no probe
    /// until it has returned. So after one, this fails with `ESTALE` past `max_wait`, which unlocks the pages.
    async fn wait_for_local_size(&self, node: &Node, max_wait: Duration) -> Result<()> {
        let (inode, mut deadline) = (node.number, Instant::now() + max_wait);
        let is_current = |state: &State| {
            !state.has_stale_pages(inode)
                && (state.has_current_size(inode)
                    || node.state.lock().kernel_size.is_set_by_writes(state.get_size()))
        };
        while !self.inspect_state(is_current) {
            // A change that waits for its lease has not reached the pages.
            if self.inspect_state(|state| state.is_preparing)
                || !self.has_write_after(Epoch::default())
            {
                deadline = Instant::now() + max_wait;
            } else if Instant::now() > deadline {
                return Err(Errno::ESTALE.into());
            }
            sleep(PAGE_USER_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Precedes the reply with `bytes` to a page read of `node`. Fails with `ESTALE` while a probe may still zero
    /// some of them.
    pub(crate) async fn wait_for_truncations(&self, node: &Node, bytes: Range<u64>) -> Result<()> {
        node.wait_for_probes(bytes, MAX_TRUNCATION_WAIT).await
    }

    /// Precedes a reply with `size` for `node`. Returns whether a probe must change the kernel's size. It waits
    /// instead for a write that does so itself, because that probe would fail the page reads of later bytes.
    pub(crate) async fn needs_probe(&self, node: &Node, size: u64) -> bool {
        let deadline = Instant::now() + MAX_PROBE_WAIT;
        loop {
            let old_size = node.state.lock().kernel_size.find_exact_size();
            let expected_size = self.get_kernel_size(node.number, self.get_size());
            let (new_size, write_end) = {
                let kernel_size = &node.state.lock().kernel_size;
                (kernel_size.find_exact_size(), kernel_size.get_max_write_end())
            };
            let Some((old_size, new_size)) = old_size.zip(new_size) else { return true };
            if !(old_size..=new_size.max(write_end)).contains(&expected_size)
                || Instant::now() > deadline
            {
                return true;
            }
            // A local change may have overtaken the reply.
            if size.min(expected_size) <= new_size {
                return false;
            }
            sleep(MIN_PROBE_INTERVAL).await;
        }
    }

    /// Follows the pinning of `node` at `size`. Returns once the kernel has that size, and no earlier probe can
    /// fail a page read.
    pub(crate) async fn verify_pinned_size(&self, node: &Node, size: u64) -> Result<()> {
        self.verify_kernel_size(node, || size).await?;
        node.wait_for_probes(0..size, STALL_TIMEOUT).await
    }

    /// Returns once the kernel's size of `node` is the result of `get_size`, which probes must report.
    /// Fails with `ESTALE` if the kernel may keep another size.
    async fn verify_kernel_size(&self, node: &Node, get_size: impl Fn() -> u64) -> Result<()> {
        let size = get_size();
        let (is_only_size, is_last_size) = {
            let state = node.state.lock();
            // Linux adopts no reply during a write.
            let is_only_size = state.extended_size <= size
                && state.recent_sizes.iter().all(|it| *it == size)
                && state.kernel_size.find_exact_size() == Some(size);
            (is_only_size, state.recent_sizes.front() == Some(&size))
        };
        if is_only_size {
            return Ok(());
        }
        let probes = Box::pin(self.probe_until_adopted(node.number, get_size));
        let error = match timeout(self.get_busy_timeout() + STALL_TIMEOUT, probes).await {
            Ok(Ok(())) => return Ok(()),
            // No probe succeeds after a lazy unmount.
            Ok(Err(_)) if is_last_size => return Ok(()),
            Ok(Err(error)) => error,
            Err(elapsed) => elapsed.into(),
        };
        let path = &node.get_location().path;
        tracing::error!("cannot read the pages of {path}: cannot set its size to {size}: {error}");
        Err(Errno::ESTALE.into())
    }

    /// Makes the next page read or lock of `inode` verify the kernel's size.
    pub(crate) fn reset_size_verification(&self, inode: INodeNo) {
        self.state.lock().reset_size_verification(inode);
    }

    /// Precedes the reply to an append through `node`, for which Linux has chosen `bytes`. Linux then raises its size
    /// to their end, which is no version's size if the append has landed elsewhere. So a copy must read the last page
    /// again, and that read verifies the size.
    pub(crate) async fn check_appended_size(&self, node: &Node, bytes: Range<u64>) {
        if bytes.end != self.get_size() {
            let inode = node.number;
            node.state.lock().kernel_size.has_displaced_append = true;
            self.reset_size_verification(inode);
            // The caller drops all stale pages next.
            if self.has_pages(inode) && !self.inspect_state(|state| state.has_stale_pages(inode)) {
                Box::pin(self.invalidate_range(inode, Some((bytes, 0)))).await;
            }
        }
    }

    /// Returns the size that reads in progress need a probe to give the kernel for `inode`, if any.
    pub(crate) fn find_required_size(&self, inode: INodeNo) -> Option<u64> {
        self.inspect_state(|state| {
            let sizes = state.list_descriptors(inode).map(|it| it.required_size);
            sizes.max().filter(|size| *size > 0 && !state.pages.contains_key(&inode))
        })
    }

    /// Precedes the reply to a read or seek through `handle` that ends before the `size` of its version.
    /// Raises the kernel's size to that, unless `node` has pages.
    pub(crate) async fn raise_size_for_read(&self, handle: FileHandle, node: &Node, size: u64) {
        let probed_size = self.inspect_state(|state| {
            let descriptor = state.get_descriptor(handle).ok()?;
            // An older reply to another thread may have displaced each reply that the opener got.
            (descriptor.opened_version < state.last_foreign_change.version
                || !state.has_current_size(node.number))
            .then_some(descriptor.probed_size)
        });
        let may_be_smaller = probed_size.is_some_and(|probed_size| {
            let reply_count = if probed_size == size { 1 } else { usize::MAX };
            node.state.lock().recent_sizes.iter().take(reply_count).any(|it| *it < size)
        });
        if !may_be_smaller {
            return;
        }
        let set_sizes = |sizes| {
            let descriptors = &mut self.state.lock().descriptors;
            descriptors.entry(handle).and_modify(|it| (it.required_size, it.probed_size) = sizes);
        };
        set_sizes((size, 0));
        let mut probed_size = 0;
        for _ in (0..MAX_READ_PROBE_COUNT).take_while(|_| !self.has_pages(node.number)) {
            if !matches!(self.write_back.kernel.refresh_size(node.number).await, Ok(Some(it)) if it < size)
            {
                probed_size = size;
                break;
            }
        }
        set_sizes((0, probed_size));
    }

    /// Delays the first `fstat` after an `open` while other processes use pages of another size, because `cp`
    /// and `cat` give up if it fails. Returns whether it did.
    pub(crate) async fn wait_for_page_users(self: &Arc<Self>, request: SizeRequest) -> bool {
        let mut has_waited = false;
        while self.inspect_state(|state| state.should_delay_status(request)) {
            sleep(PAGE_USER_POLL_INTERVAL).await;
            has_waited = true;
        }
        has_waited
    }
}
