//! `truckee nbd`.

use std::io::{self, IsTerminal};
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::unistd::{User, geteuid};
use truckee_listener::bind_listeners;
use truckee_nbd::{Export, ExportOptions, ListenAddress, Listener};

use crate::directories::TrashOptions;
use crate::disk_cache::DiskCacheOptions;
use crate::metrics::MetricsOptions;
use crate::options::{GlobalOptions, VersionOptions};
use crate::output::print_message;
use crate::read_leases::ReadLeaseOptions;
use crate::runtime::{Threading, build_runtime, run_future};
use crate::session::{check_regular_file, connect_client, open_target};
use crate::signals::listen_for_shutdown;
use crate::snapshot_options::SnapshotOptions;
use crate::target::Target;
use crate::units::{format_size, parse_thread_count, parse_timeout};

const ROOT_USER_ID: u32 = 0;

/// Serves a file as the default NBD export, until SIGINT or SIGTERM
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("history").args(["at_version", "snapshot"]))]
pub struct Arguments {
    /// The file. A read capability or a read-only mode makes the export read-only
    target: Target,
    /// HOST:PORT, or the path of a Unix socket
    #[arg(long, value_name = "ADDRESS")]
    listen: ListenAddress,
    /// A user, by name or number, who may connect to a loopback address besides this user and root
    #[arg(long, value_name = "USER", value_parser = parse_user)]
    allow_user: Vec<u32>,
    /// Refuses writes even with a write capability
    #[arg(long)]
    read_only: bool,
    /// Lets several connections write. Not for a client that reconnects through a proxy
    #[arg(long)]
    shared: bool,
    /// How long a request is retried while too few servers answer, before it fails with EIO
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_timeout)]
    outage_timeout: Duration,
    /// The number of threads for small requests. More than one costs more CPU for each
    // One is the default because of that cost: see journal/nbd-threading.md.
    #[arg(long, value_name = "COUNT", default_value = "1", value_parser = parse_thread_count)]
    threads: NonZeroUsize,
    #[command(flatten)]
    read_leases: ReadLeaseOptions,
    #[command(flatten)]
    version: VersionOptions,
    #[command(flatten)]
    snapshot: SnapshotOptions,
    #[command(flatten)]
    trash: TrashOptions,
    #[command(flatten)]
    metrics: MetricsOptions,
    #[command(flatten)]
    cache: DiskCacheOptions,
}

fn parse_user(text: &str) -> Result<u32> {
    match text.parse() {
        Ok(user_id) => Ok(user_id),
        Err(_) => Ok(User::from_name(text)?.context("no user has this name")?.uid.as_raw()),
    }
}

impl Arguments {
    async fn bind_listener(&self) -> io::Result<Listener> {
        match &self.listen {
            ListenAddress::Unix(path) => Listener::bind_unix_socket(path).await,
            ListenAddress::Tcp(address) => {
                let user_ids = [&[ROOT_USER_ID, geteuid().as_raw()], &self.allow_user[..]].concat();
                Ok(Listener::from_tcp(bind_listeners(address).await?, user_ids))
            }
        }
    }

    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let transfer_runtime = build_runtime(Threading::Multiple)?;
        run_future(Threading::from_count(self.threads), async {
            let client = self.read_leases.configure_client(connect_client(options)?);
            client.get_pool().set_bulk_runtime(transfer_runtime.handle().clone());
            self.metrics.start_listener(&client).await?;
            let cache_flush = self.cache.attach_cache(&client, None)?;
            self.trash.apply_retention(&client);
            let file =
                open_target(&self.snapshot.open_client(&client).await?, &self.target).await?;
            let reader = match self.snapshot.has_snapshot() {
                true => Some(file.pin_latest().await?),
                false => self.version.open_version(&file).await?,
            };
            let listener = self.bind_listener().await;
            let listener = listener.with_context(|| format!("cannot listen on {}", self.listen))?;
            check_regular_file(&file.get_status().await?.metadata)?;
            let (is_read_only, outage_timeout) =
                (self.read_only || reader.is_some(), self.outage_timeout);
            if !is_read_only && io::stderr().is_terminal() {
                for holder in file.list_leases().await.unwrap_or_default() {
                    print_message(format_args!("the file is locked by {holder}"));
                }
            }
            let settings = ExportOptions { is_read_only, outage_timeout };
            let export = match reader {
                Some(reader) => Export::open_version(&client, file, reader, settings).await?,
                None => Export::open(&client, file, settings).await?,
            };
            let export = if self.shared { export.allow_shared_writes() } else { export };
            let shutdown = listen_for_shutdown()?;
            if !listener.is_local()? {
                print_message(
                    "warning: NBD has no authentication or encryption; anyone who can reach this \
                     address has the export's access to the file",
                );
            }
            let info = export.get_info();
            let access = if info.is_read_only { "read-only" } else { "writable" };
            let (uri, size) = (listener.get_uri()?, format_size(info.size));
            print_message(format_args!("listening on {uri} ({size}, {access})"));
            listener.serve_export(export, async { _ = shutdown.await }).await;
            tokio::join!(client.flush_requests(), cache_flush);
            Ok(())
        })
    }
}
