//! `truckee cache`.

use anyhow::Result;
use truckee_config::SiteCacheConfig;
use truckee_site_cache::run_site_cache;

use crate::exit::UsageError;
use crate::options::GlobalOptions;
use crate::runtime::{Threading, run_future};
use crate::signals::listen_for_shutdown;

/// Runs the site cache that --config describes, in the foreground
#[derive(clap::Args)]
pub struct Arguments {}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let path = options.config.as_deref();
        let path = path.ok_or_else(|| UsageError("a site cache needs --config FILE".into()))?;
        let config = SiteCacheConfig::load(path)?;
        run_future(Threading::Multiple, async {
            let signal = listen_for_shutdown()?;
            tokio::select! {
                result = run_site_cache(config) => result,
                _ = signal => Ok(()),
            }
        })
    }
}
