//! `truckee server`.

use anyhow::Result;
use truckee_config::ServerConfig;

use crate::exit::UsageError;
use crate::options::GlobalOptions;
use crate::runtime::{Threading, run_future};
use crate::signals::listen_for_shutdown;

/// Runs the storage server that --config describes, in the foreground
#[derive(clap::Args)]
pub struct Arguments {}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let path = options.config.as_deref();
        let path = path.ok_or_else(|| UsageError("a server needs --config FILE".into()))?;
        let config = ServerConfig::load(path)?;
        // Replacing a share is atomic only on one thread.
        run_future(Threading::Single, async {
            let signal = listen_for_shutdown()?;
            Ok(truckee_server::run_server(config, async { _ = signal.await }).await?)
        })
    }
}
