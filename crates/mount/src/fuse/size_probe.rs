//! Makes Linux adopt the current size of an inode, by looking the inode up from inside the mount.
//!
//! No notification lowers a size, and the one that raises it overwrites a cached byte. The reply to a
//! lookup sets any size. A thread of the mount therefore looks up a name that only it can resolve.
//!
//! A first lookup waits for its directory's lock, which a rename can hold for seconds. So the names are
//! in a directory of their own, which the kernel caches from the start of the mount.
//!
//! Such a thread can also take the inode's lock, by removing an extended attribute. Linux holds that
//! lock until the mount replies. And it can write the dirty pages back with `fdatasync`, which drops none.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use fuser::{Errno, FileAttr, FileHandle, INodeNo, ReplyEmpty};
use parking_lot::Mutex;
use procfs::process::Process;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, fdatasync, lremovexattr, open, statx};
use rustix::process::getgroups;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use truckee_client::FileStatus;
use truckee_directory::FileKind;

use crate::caller::can_override_modes;
use crate::errno::Result;
use crate::inode::attributes::InodeAttributes;
use crate::inode::kernel_size::ProbeRecord;
use crate::kernel::{InodeGuard, ThreadId};
use crate::volume::Volume;

const DIRECTORY_NAME: &str = ".truckee-inodes";
/// It is above the number of every node.
const DIRECTORY_NUMBER: INodeNo = INodeNo(i64::MAX as u64);
/// Linux checks no permission for a name in this namespace.
const ATTRIBUTE_NAME: &str = "system.truckee";

/// The descriptor of each probe's `open`. No table has it.
pub(crate) const PROBE_HANDLE: FileHandle = FileHandle(u64::MAX);

/// The running probes of each kind, past which one waits. Each has two threads. One that takes a lock can
/// wait for a call that needs a size, so the kinds share no limit.
const MAX_PROBE_COUNT: usize = 256;

/// The reply to a request to remove an extended attribute. Dropping it unlocks the inode.
pub(crate) struct RemovalReply(pub(crate) Option<ReplyEmpty>);

impl Drop for RemovalReply {
    fn drop(&mut self) {
        if let Some(reply) = self.0.take() {
            reply.error(Errno::EOPNOTSUPP);
        }
    }
}

struct Probe {
    target: INodeNo,
    /// Concurrent probes of `target` use different names, because Linux serializes the first lookups of one.
    name_index: usize,
    guard_sender: Option<oneshot::Sender<InodeGuard>>,
    /// It is `None` if the probe must not change the size.
    record: Option<Arc<ProbeRecord>>,
}

pub(crate) struct SizeProbe {
    /// The directory under the mount, whose path changes if an ancestor is renamed. A descriptor within the
    /// mount would keep that busy.
    mount_point: OwnedFd,
    /// The device numbers of the mount, which are set before the first probe.
    pub(crate) device: OnceLock<(u32, u32)>,
    /// The task of each running thread.
    probes: Mutex<BTreeMap<u32, Probe>>,
    lock_permits: Arc<Semaphore>,
    size_permits: Arc<Semaphore>,
}

/// Returns the device numbers of the file system at `path`. It sends no request to a FUSE mount there.
pub(crate) fn get_device(path: &Path) -> io::Result<(u32, u32)> {
    let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}

/// Decodes the four escape sequences that `/proc/self/mountinfo` uses in a path.
fn unescape_mount_point(path: &Path) -> PathBuf {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let text = path.to_string_lossy().into_owned();
    escapes.into_iter().fold(text, |text, (escape, byte)| text.replace(escape, byte)).into()
}

/// Gives the calling thread an empty table of descriptors, and returns its ID.
///
/// A killed thread keeps waiting for a request that the mount has read. If it shared the descriptor of
/// `/dev/fuse`, the connection would never be aborted, and the process would never end.
///
/// The thread also blocks all signals, because a handler reports its signal through a descriptor.
#[expect(unsafe_code, reason = "rustix has no close_range")]
fn detach_thread() -> io::Result<u32> {
    // SAFETY: `signals` is initialized before its use.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigfillset(&mut signals);
        libc::pthread_sigmask(libc::SIG_SETMASK, &signals, std::ptr::null_mut());
    }
    // SAFETY: the call closes no descriptor of another thread, and this one uses none afterwards.
    match unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } {
        // SAFETY: the call has no precondition.
        0 => Ok(unsafe { libc::gettid() } as u32),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Runs `call` on a thread without descriptors, with that thread's ID, and waits for its result.
///
/// `call` must not log or wake a task, which dropping a channel's sender also does: both write to a descriptor.
fn run_detached<T: Send>(call: impl FnOnce(u32) -> T + Send) -> io::Result<T> {
    std::thread::scope(|scope| {
        let thread =
            std::thread::Builder::new().spawn_scoped(scope, || detach_thread().map(call))?;
        thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
    })
}

impl SizeProbe {
    /// It must precede the mount at `mount_point`.
    pub(crate) fn new(mount_point: &Path) -> io::Result<Self> {
        let mount_point = open(mount_point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let [lock_permits, size_permits] = [MAX_PROBE_COUNT; 2].map(Semaphore::new).map(Arc::new);
        let (device, probes) = Default::default();
        Ok(Self { mount_point, device, probes, lock_permits, size_permits })
    }

    /// Returns a path of the mount's root. After `mount --move`, or `mount --bind` and an unmount, that is no
    /// longer the original mount point.
    fn find_root_path(&self) -> io::Result<PathBuf> {
        let device = *self.device.wait();
        let is_root = |path: &PathBuf| get_device(path).is_ok_and(|it| it == device);
        let path = std::fs::read_link(format!("/proc/self/fd/{}", self.mount_point.as_raw_fd()))?;
        if is_root(&path) {
            return Ok(path);
        }
        let mounts = Process::myself().and_then(|it| it.mountinfo()).map_err(io::Error::other)?;
        let device_name = format!("{}:{}", device.0, device.1);
        let roots = mounts.into_iter().filter(|it| it.majmin == device_name && it.root == "/");
        let mut paths = roots.map(|it| unescape_mount_point(&it.mount_point));
        paths.find(is_root).ok_or(io::ErrorKind::NotFound.into())
    }

    /// Returns the inode that `caller` looks up, if it is a probing thread.
    pub(crate) fn find_target(&self, caller: ThreadId) -> Option<INodeNo> {
        Some(self.probes.lock().get(&caller.0)?.target)
    }

    pub(crate) fn find_record(&self, caller: ThreadId) -> Option<Arc<ProbeRecord>> {
        self.probes.lock().get(&caller.0)?.record.clone()
    }

    /// Starts a thread that runs `call` on the path of the target of `probe`. It returns any size that it has read.
    fn run_probe(
        self: Arc<Self>,
        (probe, permit): (Probe, OwnedSemaphorePermit),
        call: fn(&Path) -> rustix::io::Result<Option<u64>>,
    ) -> impl Future<Output = io::Result<Option<u64>>> {
        let (sender, receiver) = oneshot::channel();
        let run_call = move || {
            let (number, _permit) = (probe.target, permit);
            let mount_point = self.find_root_path()?;
            // The probe returns to this thread, which drops its sender.
            let mut probe = Some(probe);
            let result = run_detached(|thread_id| {
                let mut probes = self.probes.lock();
                let is_free = |index: &usize| {
                    !probes.values().any(|it| (it.target, it.name_index) == (number, *index))
                };
                let name_index = (0..probes.len()).find(is_free).unwrap_or(probes.len());
                probes.extend(probe.take().map(|probe| (thread_id, Probe { name_index, ..probe })));
                drop(probes);
                let mut path = mount_point.join(DIRECTORY_NAME);
                path.extend(
                    (number != DIRECTORY_NUMBER).then(|| format!("{}-{name_index}", number.0)),
                );
                let result = call(&path);
                probe = self.probes.lock().remove(&thread_id);
                result
            });
            let size = result??;
            if let Some((record, size)) = probe.and_then(|probe| probe.record).zip(size) {
                record.record_result(size);
            }
            Ok(size)
        };
        let thread = std::thread::Builder::new().spawn(move || _ = sender.send(run_call()));
        async move {
            thread?;
            receiver.await.map_err(io::Error::other)?
        }
    }

    /// Returns once no call holds the lock of inode `number`, and holds it instead.
    pub(crate) async fn lock_inode(self: Arc<Self>, number: INodeNo) -> io::Result<InodeGuard> {
        let (sender, receiver) = oneshot::channel();
        let probe =
            Probe { target: number, name_index: 0, guard_sender: Some(sender), record: None };
        let permit = self.lock_permits.clone().acquire_owned().await.map_err(io::Error::other)?;
        let removal = self
            .run_probe((probe, permit), |path| lremovexattr(path, ATTRIBUTE_NAME).map(|()| None));
        match receiver.await {
            Ok(guard) => Ok(guard),
            Err(error) => removal.await.and(Err(io::Error::other(error))),
        }
    }

    /// Returns once the mount has answered the write-back of each dirty page of inode `number`.
    pub(crate) async fn write_back_pages(self: Arc<Self>, number: INodeNo) -> io::Result<()> {
        let sync_pages = |path: &Path| {
            fdatasync(open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?).map(|()| None)
        };
        let probe = Probe { target: number, name_index: 0, guard_sender: None, record: None };
        let permit = self.lock_permits.clone().acquire_owned().await.map_err(io::Error::other)?;
        self.run_probe((probe, permit), sync_pages).await.map(drop)
    }

    /// Serves the request of the probing thread `caller` to remove an extended attribute.
    pub(crate) fn serve_removal(&self, caller: ThreadId, reply: RemovalReply) {
        let sender = self.probes.lock().get_mut(&caller.0).and_then(|it| it.guard_sender.take());
        if let Some(sender) = sender {
            _ = sender.send(Box::new(reply));
        }
    }

    /// Makes the kernel cache the directory. If that fails, the first probe does.
    pub(crate) async fn cache_directory(self: Arc<Self>) {
        _ = self.refresh_size(DIRECTORY_NUMBER, None).await;
    }

    /// Looks up inode `number`, and returns the size that the kernel has afterwards.
    pub(crate) async fn refresh_size(
        self: Arc<Self>,
        number: INodeNo,
        record: Option<ProbeRecord>,
    ) -> io::Result<Option<u64>> {
        let get_size = |path: &Path| {
            let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
            Ok(Some(statx(CWD, path, flags, StatxFlags::SIZE)?.stx_size))
        };
        let record = record.map(Arc::new);
        let probe = Probe { target: number, name_index: 0, guard_sender: None, record };
        let permit = self.size_permits.clone().acquire_owned().await.map_err(io::Error::other)?;
        self.run_probe((probe, permit), get_size).await
    }
}

impl Volume {
    /// Fails if Linux would not let a probe pass through the root, while other users can.
    pub(crate) fn check_root_permission(&self, root: &FileStatus) -> io::Result<()> {
        let root = self.convert_attributes(INodeNo::ROOT, FileKind::Directory, root.into());
        let is_member =
            root.gid == self.group_id || getgroups()?.iter().any(|it| it.as_raw() == root.gid);
        let search_bit = match (root.uid == self.user_id, is_member) {
            (true, _) => 0o100,
            (false, true) => 0o010,
            (false, false) => 0o001,
        };
        if self.options.allows_other_users
            && !self.is_snapshot()
            && root.perm & search_bit == 0
            && !can_override_modes()
        {
            let message = format!(
                "user {} needs search permission on the root, which has mode {:o}",
                self.user_id, root.perm
            );
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(())
    }

    /// Returns whether the attributes of inode `number` are known without a server.
    pub(crate) fn can_describe_node(&self, number: INodeNo) -> bool {
        number == DIRECTORY_NUMBER
            || self.get_node(number).is_ok_and(|node| !node.state.lock().recent_sizes.is_empty())
    }

    /// Precedes the lookup by a probe that may change the size of inode `number`. Returns `None` if the kernel
    /// has forgotten that.
    pub fn begin_probe(&self, number: INodeNo) -> Option<ProbeRecord> {
        self.get_node(number).ok().map(ProbeRecord::new)
    }

    /// Answers a probing thread's request for the attributes of inode `number`. Without the `record` of a probe
    /// of that inode, the kernel keeps its size.
    pub fn answer_probe(&self, number: INodeNo, record: Option<&ProbeRecord>) -> Result<FileAttr> {
        record.inspect(|record| record.begin_reply());
        let result = self.describe_node(number);
        let size = result.as_ref().ok().map(|file_attr| file_attr.size);
        match (record, self.get_node(number).ok().zip(size)) {
            (Some(record), _) => record.finish_reply(size),
            (None, Some((node, size))) if node.has_other_size(size) => {
                self.kernel.invalidate_attributes(number)?
            }
            (None, _) => {}
        }
        result
    }

    /// Returns the attributes of inode `number` for a probe. It asks no server.
    fn describe_node(&self, number: INodeNo) -> Result<FileAttr> {
        if number == DIRECTORY_NUMBER {
            let root = self.describe_node(INodeNo::ROOT)?;
            return Ok(FileAttr { ino: number, uid: self.user_id, perm: 0o100, ..root });
        }
        let node = self.get_node(number)?;
        let (attributes, size) = {
            let state = node.state.lock();
            (state.attributes, state.recent_sizes.front().copied().unwrap_or(0))
        };
        let Some(session) = self.write_back.find_session(node.get_file_id()) else {
            let snapshot = InodeAttributes { size, attributes, ..InodeAttributes::default() };
            return Ok(self.build_file_attr(&node, snapshot));
        };
        let snapshot = session.build_attributes(attributes);
        let Some(required_size) = session.find_required_size(number) else {
            let size = session.get_kernel_size(number, snapshot.size);
            return Ok(self.build_file_attr(&node, InodeAttributes { size, ..snapshot }));
        };
        let size = snapshot.size.max(required_size).max(self.find_pass_size(&node).unwrap_or(0));
        if size > snapshot.size {
            session.reset_size_verification(number);
        }
        let file_attr = self.build_file_attr(&node, InodeAttributes { size, ..snapshot });
        self.protect_pass_size(&node, size).map(|()| file_attr)
    }

    /// Answers a probing thread's lookup in `parent`, on its way to inode `number`.
    pub(crate) fn look_up_node(
        &self,
        parent: INodeNo,
        number: INodeNo,
        record: Option<&ProbeRecord>,
    ) -> Result<FileAttr> {
        if parent == INodeNo::ROOT {
            return self.describe_node(DIRECTORY_NUMBER);
        }
        let file_attr = self.answer_probe(number, record)?;
        self.nodes.lock().count_lookup(number)?;
        Ok(FileAttr { ino: number, ..file_attr })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::pin::pin;
    use std::sync::{Barrier, mpsc};
    use std::task::{Context, Wake, Waker};

    use super::*;

    /// Writes to a descriptor, as Tokio's waker does, and reports the result.
    struct DescriptorWaker {
        writer: io::PipeWriter,
        result_sender: mpsc::Sender<io::Result<()>>,
    }

    impl Wake for DescriptorWaker {
        fn wake(self: Arc<Self>) {
            _ = self.result_sender.send((&self.writer).write_all(&[1]));
        }
    }

    #[test]
    fn thread_without_descriptors_blocks_signals() {
        let read_status = |_| std::fs::read_to_string("/proc/thread-self/status");
        let status = run_detached(read_status).unwrap().unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigBlk:")).unwrap();
        let mask = u64::from_str_radix(mask.trim(), 16).unwrap();
        for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGTERM] {
            assert_ne!(mask & (1 << (signal - 1)), 0, "signal {signal} is not blocked");
        }
    }

    #[test]
    fn probe_wakes_tasks_from_a_thread_with_descriptors() {
        static POLL_BARRIER: Barrier = Barrier::new(2);
        let (_reader, writer) = io::pipe().unwrap();
        let (result_sender, result_receiver) = mpsc::channel();
        let waker = Waker::from(Arc::new(DescriptorWaker { writer, result_sender }));
        let mut context = Context::from_waker(&waker);
        let (guard_sender, guard_receiver) = oneshot::channel();
        let probe = Probe {
            target: INodeNo::ROOT,
            name_index: 0,
            guard_sender: Some(guard_sender),
            record: None,
        };
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let size_probe = Arc::new(SizeProbe::new(Path::new("/")).unwrap());
        size_probe.device.get_or_init(|| get_device(Path::new("/")).unwrap());
        let mut completion = pin!(size_probe.run_probe((probe, permit), |_| {
            POLL_BARRIER.wait();
            Ok(None)
        }));
        let mut guard_receiver = pin!(guard_receiver);
        assert!(completion.as_mut().poll(&mut context).is_pending());
        assert!(guard_receiver.as_mut().poll(&mut context).is_pending());

        POLL_BARRIER.wait();

        for _ in 0..2 {
            result_receiver.recv().unwrap().expect("the waker's descriptor is open");
        }
    }
}
