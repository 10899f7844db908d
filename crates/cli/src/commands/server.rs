//! `truckee server`.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use truckee_config::ServerConfig;
use truckee_store::{LogFileOptions, LogWriteMethod};

use crate::exit::UsageError;
use crate::options::GlobalOptions;
use crate::runtime::{Threading, raise_open_file_limit, run_future};
use crate::signals::listen_for_shutdown;

/// Runs the storage server that --config describes, in the foreground
#[derive(clap::Args)]
pub struct Arguments {
    /// The number of threads that answer requests
    #[arg(long, value_name = "COUNT", default_value = "1", env = "TRUCKEE_SERVER_THREADS")]
    threads: NonZeroUsize,
    /// How the log is written: buffered, direct or io-uring
    #[arg(long, value_name = "METHOD", default_value = "buffered", env = "TRUCKEE_LOG_WRITES")]
    log_writes: LogWriteMethod,
    /// Commits on the event loop while the log's syncs take less than this
    #[arg(long, value_name = "DURATION", default_value = "0s", env = "TRUCKEE_INLINE_SYNC_LIMIT")]
    #[arg(value_parser = humantime::parse_duration)]
    inline_sync_limit: Duration,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let path = options.config.as_deref();
        let path = path.ok_or_else(|| UsageError("a server needs --config FILE".into()))?;
        let config = ServerConfig::load(path)?;
        // Each client holds up to two connections, and the usual soft limit is 1,024 descriptors.
        raise_open_file_limit()?;
        let log_options = LogFileOptions {
            write_method: self.log_writes,
            inline_sync_limit: self.inline_sync_limit,
        };
        run_future(Threading::from_count(self.threads), async {
            let signal = listen_for_shutdown()?;
            Ok(truckee_server::run_server(config, log_options, async { _ = signal.await }).await?)
        })
    }
}
