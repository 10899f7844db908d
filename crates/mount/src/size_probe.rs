//! Makes Linux adopt the current size of an inode, by looking the inode up from inside the mount.
//!
//! No notification lowers a size, and the one that raises it overwrites a cached byte. The reply to a
//! lookup does both. A thread of the mount therefore looks up a name that only it can resolve.
//!
//! A first lookup waits for its directory's lock, which a rename can hold for seconds. So the names are
//! in a directory of their own, which the kernel caches from the start of the mount.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use fuser::{FileAttr, INodeNo};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use tokio::sync::oneshot;

use crate::attributes::Snapshot;
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::volume::Volume;

const DIRECTORY_NAME: &str = ".truckee-inodes";
/// It is above the number of every node.
const DIRECTORY_NUMBER: INodeNo = INodeNo(i64::MAX as u64);

pub(crate) struct SizeProbe {
    mount_point: PathBuf,
    /// The inode that each running thread looks up.
    targets: Mutex<BTreeMap<u32, INodeNo>>,
}

/// Gives the calling thread an empty table of descriptors, and returns its ID.
///
/// A killed thread keeps waiting for a request that the mount has read. If it shared the descriptor of
/// `/dev/fuse`, the connection would never be aborted, and the process would never end.
#[expect(unsafe_code, reason = "rustix has no close_range")]
fn detach_thread() -> io::Result<u32> {
    // SAFETY: the call closes no descriptor of another thread, and this one uses none afterwards.
    match unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } {
        // SAFETY: the call has no precondition.
        0 => Ok(unsafe { libc::gettid() } as u32),
        _ => Err(io::Error::last_os_error()),
    }
}

impl SizeProbe {
    pub(crate) fn new(mount_point: PathBuf) -> Self {
        Self { mount_point, targets: Mutex::default() }
    }

    /// Returns the inode that `caller` looks up, if it is a probing thread.
    pub(crate) fn find_target(&self, caller: ThreadId) -> Option<INodeNo> {
        self.targets.lock().get(&caller.0).copied()
    }

    fn look_up_size(&self, number: INodeNo) -> io::Result<u64> {
        let thread_id = detach_thread()?;
        let mut path = self.mount_point.join(DIRECTORY_NAME);
        path.extend((number != DIRECTORY_NUMBER).then(|| number.0.to_string()));
        self.targets.lock().insert(thread_id, number);
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
        let status = statx(CWD, path, flags, StatxFlags::SIZE);
        self.targets.lock().remove(&thread_id);
        Ok(status?.stx_size)
    }

    /// Makes the kernel cache the directory. If that fails, the first probe does.
    pub(crate) async fn cache_directory(self: Arc<Self>) {
        _ = self.refresh_size(DIRECTORY_NUMBER).await;
    }

    /// Looks up inode `number`, and returns the size that the kernel has afterwards.
    pub(crate) async fn refresh_size(self: Arc<Self>, number: INodeNo) -> io::Result<u64> {
        let (sender, receiver) = oneshot::channel();
        std::thread::Builder::new().spawn(move || _ = sender.send(self.look_up_size(number)))?;
        receiver.await.map_err(io::Error::other)?
    }
}

impl Volume {
    /// Returns whether the attributes of inode `number` are known without a server.
    pub(crate) fn can_describe_node(&self, number: INodeNo) -> bool {
        number == DIRECTORY_NUMBER
            || self.get_node(number).is_ok_and(|node| !node.state.lock().recent_sizes.is_empty())
    }

    /// Answers a probing thread's request for the attributes of inode `number`. It asks no server.
    pub(crate) fn describe_node(&self, number: INodeNo) -> Result<FileAttr> {
        if number == DIRECTORY_NUMBER {
            let root = self.describe_node(INodeNo::ROOT)?;
            return Ok(FileAttr { ino: number, uid: self.user_id, perm: 0o100, ..root });
        }
        let node = self.get_node(number)?;
        let (attributes, size) = {
            let state = node.state.lock();
            (state.attributes, state.recent_sizes.front().copied().unwrap_or(0))
        };
        let snapshot = match self.write_back.find_session(node.get_file_id()) {
            Some(session) => session.build_snapshot(attributes),
            None => Snapshot { size, attributes, ..Snapshot::default() },
        };
        Ok(self.build_file_attr(&node, snapshot))
    }

    /// Answers a probing thread's lookup in `parent`, on its way to inode `number`.
    pub(crate) fn look_up_node(&self, parent: INodeNo, number: INodeNo) -> Result<FileAttr> {
        if parent == INodeNo::ROOT {
            return self.describe_node(DIRECTORY_NUMBER);
        }
        let file_attr = self.describe_node(number)?;
        self.nodes.lock().count_lookup(number)?;
        Ok(FileAttr { ino: number, ..file_attr })
    }
}
