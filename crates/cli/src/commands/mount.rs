//! `truckee mount`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use truckee_directory::Directories;
use truckee_mount::{Mount, MountOptions};

use crate::directories::TrashOptions;
use crate::disk_cache::DiskCacheOptions;
use crate::metrics::MetricsOptions;
use crate::options::GlobalOptions;
use crate::read_leases::ReadLeaseOptions;
use crate::runtime::{Threading, run_future};
use crate::session::connect_client;
use crate::signals::listen_for_shutdown;
use crate::snapshot_options::SnapshotOptions;
use crate::target::Target;
use crate::units::parse_timeout;

/// Mounts a directory through FUSE, in the foreground. SIGTERM flushes and unmounts
#[derive(clap::Args)]
pub struct Arguments {
    /// A directory: a capability, @FILE or ALIAS:path
    target: Target,
    /// An existing local directory
    mount_point: PathBuf,
    /// Keeps each open file at one version, for render jobs and backups
    #[arg(long)]
    pin: bool,
    /// Refuses all changes. A read capability implies it
    #[arg(long)]
    read_only: bool,
    /// Gives other local users access, subject to the files' modes
    #[arg(long)]
    allow_other: bool,
    /// Omits the unlisted .versions of each directory, so that programs can create that name
    #[arg(long)]
    hide_versions: bool,
    /// How long a write or a rename waits for another machine to close or unlock the file, before
    /// it fails with EBUSY [default: 5s]
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout)]
    busy_timeout: Option<Duration>,
    /// Where changes that cannot be committed are kept [default: truckee/unsaved in the user's
    /// local data directory]
    #[arg(long, value_name = "DIRECTORY")]
    recovery_directory: Option<PathBuf>,
    #[command(flatten)]
    read_leases: ReadLeaseOptions,
    #[command(flatten)]
    snapshot: SnapshotOptions,
    #[command(flatten)]
    trash: TrashOptions,
    #[command(flatten)]
    metrics: MetricsOptions,
    #[command(flatten)]
    cache: DiskCacheOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let recovery_directory = (self.recovery_directory)
            .or_else(|| Some(dirs::data_local_dir()?.join("truckee/unsaved")))
            .context("the user has no home directory: pass --recovery-directory")?;
        let mount_options = MountOptions {
            recovery_directory,
            pins_open_files: self.pin,
            is_read_only: self.read_only,
            allows_other_users: self.allow_other,
            hides_versions: self.hide_versions,
        };
        run_future(Threading::Multiple, async {
            let (client, shutdown) = (connect_client(options)?, listen_for_shutdown()?);
            let client = self.read_leases.configure_client(client);
            self.metrics.start_listener(&client).await?;
            let cache_flush = self.cache.attach_cache(&client, Some(&self.mount_point))?;
            let mut settings = self.trash.apply_retention(&client);
            settings.busy_timeout = self.busy_timeout.unwrap_or(settings.busy_timeout);
            let directories = Directories::new(self.snapshot.open_client(&client).await?, settings);
            let root = self.target.open_directory(&directories).await?;
            let mount = Mount::start(root.clone(), &self.mount_point, mount_options).await?;
            tracing::info!("mounted at {}", self.mount_point.display());
            if !self.read_only && !self.snapshot.has_snapshot() {
                tokio::spawn(root.get_root().run_trash_collector());
            }
            let result = mount.serve_until(shutdown).await;
            tokio::join!(client.flush_requests(), cache_flush);
            Ok(result?)
        })
    }
}
