//! `truckee server`.

use anyhow::Result;
use truckee_config::ServerConfig;

use crate::exit::UsageError;
use crate::options::GlobalOptions;
use crate::output::print_message;
use crate::runtime::{Threading, run_future};
use crate::signals::listen_for_shutdown;

/// Runs the storage server that --config describes, in the foreground
#[derive(clap::Args)]
pub struct Arguments {
    /// Lets the next start use an empty or different data directory, and exits
    #[arg(long)]
    confirm_replaced_disk: bool,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let path = options.config.as_deref();
        let path = path.ok_or_else(|| UsageError("a server needs --config FILE".into()))?;
        let config = ServerConfig::load(path)?;
        if self.confirm_replaced_disk {
            let directory = config.data_directory.display();
            print_message(match truckee_server::confirm_replaced_disk(&config)? {
                true => format!("The server's next start will use {directory} as it is then."),
                false => format!("{directory} needs no confirmation."),
            });
            return Ok(());
        }
        run_future(Threading::Single, async {
            let signal = listen_for_shutdown()?;
            Ok(truckee_server::run_server(config, async { _ = signal.await }).await?)
        })
    }
}
