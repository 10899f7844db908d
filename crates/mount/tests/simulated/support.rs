//! Mounts without a kernel, on a grid in which only the network takes time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo, LockOwner, LockType, OpenFlags, Owner, WriteFlags};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tempfile::TempDir;
use truckee_client::Capability;
use truckee_directory::{Attributes, Directories, DirectoryOptions, FileKind};
use truckee_mount::{
    Creation, Kernel, LockKind, LockRequest, MountOptions, ProcessId, ThreadId, Volume,
};
use truckee_testkit::{GridOptions, Latency, SimulatedClient, SimulatedGrid};

pub const ROUND_TRIP: Duration = Duration::from_millis(20);
/// In [`EmptyKernel`], a PID above this is a child of the PID that is lower by this.
pub const CHILD_PID_OFFSET: u32 = 1_000_000;
/// In [`EmptyKernel`], thread IDs that differ by a multiple of this belong to one process.
pub const THREAD_ID_OFFSET: u32 = 100_000_000;
const CALLER: ThreadId = ThreadId(1);

/// A kernel that has no caches.
pub struct EmptyKernel;

impl Kernel for EmptyKernel {
    fn invalidate_attributes(&self, _: INodeNo) -> io::Result<()> {
        Ok(())
    }

    fn refresh_size(&self, _: INodeNo) -> BoxFuture<'static, io::Result<Option<u64>>> {
        ready(Ok(None)).boxed()
    }

    fn invalidate_pages(&self, _: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        ready(Ok(())).boxed()
    }

    fn get_parent_pid(&self, pid: u32) -> Option<u32> {
        pid.checked_sub(CHILD_PID_OFFSET)
    }

    fn get_process_id(&self, ThreadId(id): ThreadId) -> ProcessId {
        ProcessId { pid: id % THREAD_ID_OFFSET, generation: 0 }
    }
}

pub struct Fixture {
    pub grid: SimulatedGrid,
    pub root: Capability,
    pub recovery_directory: TempDir,
}

fn connect_client(grid: &SimulatedGrid) -> Directories {
    Directories::new((*grid.create_client()).clone(), Default::default())
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with_options(GridOptions::from_rack_count(10)).await
    }

    pub async fn start_with_options(options: GridOptions) -> Self {
        let grid = SimulatedGrid::start(GridOptions {
            latency: Latency { base: ROUND_TRIP / 2, jitter: Duration::ZERO },
            max_disk_delay: Duration::ZERO,
            ..options
        });
        let root = connect_client(&grid).create_root(Attributes::new(FileKind::Directory)).await;
        let root = root.unwrap().get_capability().clone();
        Self { grid, root, recovery_directory: TempDir::new().unwrap() }
    }

    pub async fn start_volume(&self) -> Volume {
        self.start_volume_with_kernel(Arc::new(EmptyKernel)).await
    }

    pub async fn start_volume_with_kernel(&self, kernel: Arc<dyn Kernel>) -> Volume {
        self.start_volume_on_client(connect_client(&self.grid), kernel, |_| {}).await
    }

    pub async fn start_configured_volume(
        &self,
        kernel: Arc<dyn Kernel>,
        configure: impl FnOnce(&mut MountOptions),
    ) -> Volume {
        self.start_volume_on_client(connect_client(&self.grid), kernel, configure).await
    }

    pub async fn start_volume_with_busy_timeout(&self, busy_timeout: Duration) -> Volume {
        let options = DirectoryOptions { busy_timeout, ..Default::default() };
        let directories = Directories::new((*self.grid.create_client()).clone(), options);
        self.start_volume_on_client(directories, Arc::new(EmptyKernel), |_| {}).await
    }

    /// Also returns the volume's client.
    pub async fn start_observed_volume(&self) -> (Volume, SimulatedClient) {
        self.start_volume_with_leases(false).await
    }

    /// Like [`Self::start_observed_volume`], with `read_leases` set to `uses_read_leases`.
    pub async fn start_volume_with_leases(
        &self,
        uses_read_leases: bool,
    ) -> (Volume, SimulatedClient) {
        let client = self.grid.create_client();
        let directories = Directories::new(
            (*client).clone().with_read_leases(uses_read_leases),
            Default::default(),
        );
        (self.start_volume_on_client(directories, Arc::new(EmptyKernel), |_| {}).await, client)
    }

    async fn start_volume_on_client(
        &self,
        client: Directories,
        kernel: Arc<dyn Kernel>,
        configure: impl FnOnce(&mut MountOptions),
    ) -> Volume {
        let root = client.open_root(&self.root).await.unwrap();
        let mut options = MountOptions {
            recovery_directory: self.recovery_directory.path().into(),
            pins_open_files: false,
            is_read_only: false,
            allows_other_users: false,
            hides_versions: false,
        };
        configure(&mut options);
        Volume::new(root, "/mount".into(), options, kernel)
    }

    /// Pauses all servers for `duration`.
    pub async fn inject_outage(&self, duration: Duration) {
        let set_paused = |is_paused| {
            for server in self.grid.list_servers() {
                self.grid.get_network().set_paused(self.grid.get_node(server), is_paused);
            }
        };
        set_paused(true);
        tokio::time::sleep(duration).await;
        set_paused(false);
    }
}

/// An open file in the root directory.
pub struct Descriptor<'a> {
    pub volume: &'a Volume,
    pub handle: FileHandle,
    flags: OpenFlags,
    caller: ThreadId,
}

impl<'a> Descriptor<'a> {
    pub async fn create_file(volume: &'a Volume, name: &str, flags: i32) -> Self {
        let (flags, owner) = (OpenFlags(flags), Owner { uid: 0, gid: 0, supplementary_gid: None });
        let creation = Creation {
            parent: INodeNo::ROOT,
            name: name.into(),
            mode: 0o644,
            owner,
            caller: CALLER,
        };
        Self {
            volume,
            handle: volume.create_open_file(&creation, flags).await.unwrap().1,
            flags,
            caller: CALLER,
        }
    }

    pub async fn open_file(volume: &'a Volume, name: &str, flags: i32) -> Self {
        Self::open_in_process(volume, name, flags, CALLER).await
    }

    pub async fn open_in_process(
        volume: &'a Volume,
        name: &str,
        flags: i32,
        caller: ThreadId,
    ) -> Self {
        let file_attr = volume.look_up_entry(INodeNo::ROOT, name.as_bytes(), caller).await.unwrap();
        let flags = OpenFlags(flags);
        Self {
            volume,
            handle: volume.open_file(file_attr.ino, flags, caller).await.unwrap(),
            flags,
            caller,
        }
    }

    /// Returns the descriptor as process `pid` has inherited it.
    pub fn to_inherited(&self, pid: u32) -> Self {
        Self { caller: ThreadId(pid), ..*self }
    }

    pub async fn write_bytes(&self, offset: u64, data: impl Into<Bytes>) -> Result<(), Errno> {
        let flags = (self.flags, WriteFlags::empty());
        let result = self.volume.write_file(self.handle, offset, data.into(), flags, self.caller);
        result.await.map_err(|failure| failure.0)
    }

    pub async fn read_bytes(&self, offset: u64, length: u32) -> Bytes {
        self.try_read(offset, length).await.unwrap()
    }

    pub async fn try_read(&self, offset: u64, length: u32) -> Result<Bytes, Errno> {
        self.volume
            .read_file(self.handle, offset, length, self.caller)
            .await
            .map_err(|failure| failure.0)
    }

    pub async fn sync_file(&self) -> Result<(), Errno> {
        self.volume.sync_file(self.handle).await.map_err(|failure| failure.0)
    }

    /// Waits for an `fcntl` lock of the whole file.
    pub async fn set_lock(&self, owner: u64, lock_type: LockType) -> Result<(), Errno> {
        let request = LockRequest::for_whole_file(
            LockKind::Posix,
            LockOwner(owner),
            lock_type,
            self.caller.0,
        );
        let result = self.volume.set_lock(self.handle, request, true, Default::default());
        result.await.map_err(|failure| failure.0)
    }

    /// Serves `close`. The kernel does not make the caller wait for the release that follows.
    pub async fn close_file(&self) {
        self.volume.flush_handle(self.handle, LockOwner(0), self.caller).await.unwrap();
    }

    pub async fn release_file(self) {
        self.volume.release_file(self.handle).await;
    }
}
