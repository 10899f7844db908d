//! `truckee server`.

use std::time::Duration;

use anyhow::Result;
use truckee_config::ServerConfig;

use crate::exit::UsageError;
use crate::options::GlobalOptions;
use crate::runtime::{Threading, run_future};
use crate::signals::listen_for_shutdown;
use crate::units::parse_duration;

/// Runs the storage server that --config describes, in the foreground
#[derive(clap::Args)]
pub struct Arguments {
    /// Commits on the event loop while the log's syncs average less than this; 0s never does
    #[arg(long, value_name = "DURATION", default_value = "1ms", env = "TRUCKEE_INLINE_SYNC_LIMIT")]
    #[arg(value_parser = parse_duration)]
    inline_sync_limit: Duration,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let path = options.config.as_deref();
        let path = path.ok_or_else(|| UsageError("a server needs --config FILE".into()))?;
        let config = ServerConfig::load(path)?;
        // Replacing a share is atomic only on one thread.
        run_future(Threading::Single, async {
            let signal = listen_for_shutdown()?;
            Ok(truckee_server::run_server(config, self.inline_sync_limit, async {
                _ = signal.await
            })
            .await?)
        })
    }
}
