//! Mounts a directory through FUSE. `docs/mount-rules.md` states the semantics.
//!
//! Each module imports only later ones in this list:
//!
//! - `fuse` exchanges requests and notifications with Linux.
//! - `namespace` serves the requests that name an entry or an inode.
//! - `file` serves the requests through a descriptor.
//! - `volume` has the tables of one mount.
//! - `versions` has the inodes and descriptors in `.versions` and in snapshots.
//! - `open_file` has the state of one descriptor.
//! - `session` has what the descriptors of one file share: leases, locks, pages and the commit queue.
//! - `conflict` decides whether a save is stale.
//! - `page_cache` has what is known of the kernel's pages.
//! - `lock` has the locked ranges and their waiters.
//! - `unsaved` keeps changes that cannot be committed.
//! - `write` has the buffered changes.
//! - `inode` has the inodes that the kernel knows.
//! - `interrupt` tells a request that its caller is being killed.
//! - `caller` reads `/proc`.
//! - `kernel` is the interface to the operating system, which a simulation replaces.
//! - `errno` converts errors.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod caller;
mod conflict;
mod errno;
mod file;
mod fuse;
mod inode;
mod interrupt;
mod kernel;
mod lock;
mod namespace;
mod open_file;
mod page_cache;
mod session;
mod unsaved;
mod versions;
mod volume;
mod write;

use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use fuser::{Config, MountOption, Session, SessionACL, SessionUnmounter};
use tokio::task::{JoinHandle, spawn_blocking};
use truckee_directory::Directory;

pub use crate::errno::Failure;
use crate::fuse::core_dumps::disable_core_dumps;
use crate::fuse::dispatch::Dispatcher;
use crate::fuse::inode_pruner::InodePruner;
use crate::fuse::linux::LinuxKernel;
use crate::fuse::request_runner::{RequestRunner, RuntimeGuard};
use crate::fuse::size_probe::{SizeProbe, get_device};
use crate::fuse::watchdog::Watchdog;
pub use crate::inode::number::{compute_file_inode_number, extract_file_bits, has_inode_number};
pub use crate::interrupt::run_with_interrupt;
pub use crate::kernel::{
    CloseCause, InodeGuard, Kernel, MAX_REQUEST_BYTES, MAX_WRITE_BYTES, ProcessId, ThreadId,
};
pub use crate::lock::table::{LockKind, LockRequest};
pub use crate::namespace::entries::Creation;
pub use crate::namespace::extended_attributes::{LINK_ATTRIBUTE_PREFIX, PARTIAL_LISTING_ATTRIBUTE};
pub use crate::unsaved::reader::{BaseComparison, ExtentSource, UnsavedChanges};
pub use crate::volume::listing::ListedEntry;
pub use crate::volume::{MountOptions, Volume};

/// The threads that read kernel requests. None of them waits for the grid.
const REQUEST_THREAD_COUNT: usize = 4;

/// The failure of a [`Mount`].
#[derive(Debug, thiserror::Error)]
pub enum MountError {
    /// The directory cannot be read.
    #[error(transparent)]
    Directory(#[from] truckee_directory::Error),
    /// The kernel refused to mount or unmount.
    #[error("cannot {operation} {}: {cause}", mount_point.display())]
    Kernel {
        /// "mount", "serve" or "unmount".
        operation: &'static str,
        /// The mount point.
        mount_point: PathBuf,
        /// The kernel's error.
        cause: io::Error,
    },
    /// The recovery directory would be hidden by the mount.
    #[error("the recovery directory {} must be outside the mount point", .0.display())]
    RecoveryInsideMount(PathBuf),
    /// Some buffered changes did not reach the grid before the unmount.
    #[error("the changes to {file_count} files are not committed; see {}", directory.display())]
    Unsaved {
        /// The number of files.
        file_count: usize,
        /// The recovery directory.
        directory: PathBuf,
    },
}

/// A mounted directory. It needs a multi-threaded tokio runtime.
pub struct Mount {
    volume: Arc<Volume>,
    mount_point: PathBuf,
    /// The major and minor device numbers of the mounted file system.
    device: (u32, u32),
    unmounter: SessionUnmounter,
    request_loop: JoinHandle<io::Result<()>>,
    _watchdog: Option<Watchdog>,
    _inode_pruner: InodePruner,
    _runtime_guard: RuntimeGuard,
}

fn build_kernel_error(
    operation: &'static str,
    mount_point: &Path,
) -> impl Fn(io::Error) -> MountError {
    move |cause| MountError::Kernel { operation, mount_point: mount_point.into(), cause }
}

impl Mount {
    /// Mounts `root` at `mount_point`, and starts to answer the kernel. From then on the process dumps
    /// no core.
    pub async fn start(
        root: Directory,
        mount_point: &Path,
        mut options: MountOptions,
    ) -> Result<Self, MountError> {
        let to_error = build_kernel_error("mount", mount_point);
        let mount_point = mount_point.canonicalize().map_err(&to_error)?;
        if !mount_point.is_dir() {
            return Err(to_error(io::ErrorKind::NotADirectory.into()));
        }
        let recovery = std::path::absolute(&options.recovery_directory).map_err(&to_error)?;
        if recovery
            .ancestors()
            .any(|path| path.canonicalize().is_ok_and(|path| path == mount_point))
        {
            return Err(MountError::RecoveryInsideMount(recovery));
        }
        options.recovery_directory = recovery;
        options.is_read_only |=
            !root.is_writable() || root.get_directories().get_client().get_snapshot().is_some();
        // This fails unless `root` is a directory and its servers answer.
        root.list_entries(b"", 1).await?;
        let root_status =
            root.get_file().get_status().await.map_err(truckee_directory::Error::from)?;

        disable_core_dumps();
        let mut config = Config::default();
        config.n_threads = Some(REQUEST_THREAD_COUNT);
        config.acl = if options.allows_other_users { SessionACL::All } else { SessionACL::Owner };
        config.mount_options = vec![
            MountOption::FSName("truckee".into()),
            MountOption::Subtype("truckee".into()),
            MountOption::DefaultPermissions,
            MountOption::NoSuid,
            MountOption::NoDev,
            MountOption::NoAtime,
            MountOption::CUSTOM(format!("max_read={MAX_REQUEST_BYTES}")),
            if options.is_read_only { MountOption::RO } else { MountOption::RW },
        ];
        let size_probe = Arc::new(SizeProbe::new(&mount_point).map_err(&to_error)?);
        let kernel = Arc::new(LinuxKernel {
            notifier: OnceLock::new(),
            volume: OnceLock::new(),
            size_probe: size_probe.clone(),
        });
        let volume = Arc::new(Volume::new(root, mount_point.clone(), options, kernel.clone()));
        volume.check_root_permission(&root_status).map_err(&to_error)?;
        kernel.volume.get_or_init(|| Arc::downgrade(&volume));
        let (runner, _runtime_guard) = RequestRunner::new();
        let dispatcher = Dispatcher::new(volume.clone(), size_probe.clone(), runner);
        let mut session = Session::new(dispatcher, &mount_point, &config).map_err(&to_error)?;
        let device = get_device(&mount_point).map_err(to_error)?;
        size_probe.device.get_or_init(|| device);
        let unmounter = session.unmount_callable();
        kernel.notifier.get_or_init(|| session.notifier());
        let _inode_pruner = InodePruner::start_task(volume.clone(), session.notifier());
        let _watchdog = (session.as_fd().try_clone_to_owned().and_then(Watchdog::start_process))
            .inspect_err(|error| {
                tracing::info!("cannot start the watchdog process, which needs Linux 6.9: {error}")
            })
            .ok();
        let request_loop = spawn_blocking(|| session.run());
        size_probe.cache_directory().await;
        Ok(Self {
            volume,
            mount_point,
            device,
            unmounter,
            request_loop,
            _watchdog,
            _inode_pruner,
            _runtime_guard,
        })
    }

    /// Serves until `shutdown` completes or someone unmounts. Then it unmounts and commits all
    /// buffered changes. Programs that still have files open get errors from then on.
    pub async fn serve_until(mut self, shutdown: impl Future) -> Result<(), MountError> {
        let result = tokio::select! {
            result = &mut self.request_loop => result
                .expect("the request loop does not panic")
                .map_err(build_kernel_error("serve", &self.mount_point)),
            _ = shutdown => {
                self.volume.write_back.begin_unmount();
                let mount_point = self.mount_point.clone();
                // After a lazy unmount, the path may lead to another file system.
                let unmount = move || match get_device(&mount_point) {
                    Ok(device) if device == self.device => self.unmounter.unmount(),
                    Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                    _ => Ok(()),
                };
                let result = spawn_blocking(unmount).await.expect("unmounting does not panic");
                self.volume.write_back_mappings().await;
                result.map_err(build_kernel_error("unmount", &self.mount_point))
            }
        };
        match self.volume.shut_down().await {
            0 => result,
            file_count => {
                let directory = self.volume.options.recovery_directory.clone();
                Err(MountError::Unsaved { file_count, directory })
            }
        }
    }
}
