//! `truckee nbd`.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result};
use truckee_nbd::{Export, ExportOptions, ListenAddress, Listener};

use crate::metrics::MetricsOptions;
use crate::options::GlobalOptions;
use crate::output::print_message;
use crate::runtime::{Threading, run_future};
use crate::session::{connect_client, flush_stragglers, open_target};
use crate::signals::listen_for_shutdown;
use crate::target::Target;
use crate::units::{format_size, parse_timeout};

/// Serves a file as the default NBD export, until SIGINT or SIGTERM
#[derive(clap::Args)]
pub struct Arguments {
    /// The file. A read capability makes the export read-only
    target: Target,
    /// HOST:PORT, or the path of a Unix socket
    #[arg(long, value_name = "ADDRESS")]
    listen: ListenAddress,
    /// Refuses writes even with a write capability
    #[arg(long)]
    read_only: bool,
    /// How long a request is retried while too few servers answer, before it fails with EIO
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_timeout)]
    outage_timeout: Duration,
    /// The number of threads. More than one speeds up large reads and costs more CPU for each
    /// request
    // One is the default because of that cost: see journal/nbd-threading.md.
    #[arg(long, value_name = "COUNT", default_value = "1")]
    threads: NonZeroUsize,
    #[command(flatten)]
    metrics: MetricsOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_future(Threading::from_count(self.threads), async {
            let client = connect_client(options)?;
            self.metrics.start_listener(&client).await?;
            let file = open_target(&client, &self.target).await?;
            // Binding comes first, so that a start on a running export's address does not fence it.
            let listener = Listener::bind(&self.listen).await;
            let listener = listener.with_context(|| format!("cannot listen on {}", self.listen))?;
            let (is_read_only, outage_timeout) = (self.read_only, self.outage_timeout);
            let export = Export::open(file, ExportOptions { is_read_only, outage_timeout }).await?;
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
            flush_stragglers(client.get_pool()).await;
            Ok(())
        })
    }
}
