//! `truckee manager`.

use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use truckee_config::ClientConfig;
use truckee_listener::retry_bind;
use truckee_manager::{Manager, ManagerOptions};

use crate::options::GlobalOptions;
use crate::runtime::{Threading, run_future};
use crate::session::connect_manager;
use crate::signals::listen_for_shutdown;
use crate::units::parse_interval;

/// Repairs, rebalances and audits the grid, in the foreground. --config needs a manager's credential
#[derive(clap::Args)]
pub struct Arguments {
    /// How long a server may be down before its shares move [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    repair_delay: Option<Duration>,
    /// The time over which the moves of a backlog start; 0s starts them at once [default: 2m]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    repair_window: Option<Duration>,
    /// The most files that are repaired at once
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    #[arg(default_value_t = ManagerOptions::default().max_concurrent_moves as u16)]
    max_concurrent_moves: u16,
    /// The most repairs that start in a second
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    #[arg(default_value_t = ManagerOptions::default().max_moves_per_second)]
    max_moves_per_second: u32,
    /// The pause between audits of a random segment, for each 40 servers [default: 1s]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    audit_interval: Option<Duration>,
    /// The address of the status page and of /metrics. They have no authentication
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9470")]
    listen: SocketAddr,
    /// Writes the bound address to this file once the manager has started
    #[arg(long, value_name = "FILE")]
    address_file: Option<PathBuf>,
}

impl Arguments {
    async fn start_status_page(
        &self,
        manager: &Arc<Manager>,
        repair_delay: Duration,
    ) -> Result<()> {
        let bind_listener = || manager.bind_listener(self.listen);
        let listener = match bind_listener().await {
            // At a boot, the interface may get its address later.
            Err(error) if error.kind() == ErrorKind::AddrNotAvailable => {
                retry_bind(self.listen, bind_listener).await
            }
            result => result.with_context(|| format!("cannot listen on {}", self.listen))?,
        };
        let address = listener.get_address()?;
        if let Some(path) = &self.address_file {
            fs::write(path, format!("{address}\n"))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        tracing::info!(status_page = %format_args!("http://{address}/"), ?repair_delay, "the manager is running");
        tokio::spawn(listener.serve());
        Ok(())
    }

    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let path = ClientConfig::find_path(options.config.as_deref())?;
        let defaults = ManagerOptions::default();
        let options = ManagerOptions {
            repair_delay: self.repair_delay.unwrap_or(defaults.repair_delay),
            repair_window: self.repair_window.unwrap_or(defaults.repair_window),
            max_concurrent_moves: self.max_concurrent_moves.into(),
            max_moves_per_second: self.max_moves_per_second,
            audit_interval: self.audit_interval.unwrap_or(defaults.audit_interval),
            ..ManagerOptions::default()
        };
        run_future(Threading::Multiple, async {
            let (signal, repair_delay) = (listen_for_shutdown()?, options.repair_delay);
            let manager = connect_manager(&path, options)?;
            tokio::select! {
                biased;
                Err(error) = self.start_status_page(&manager, repair_delay) => Err(error),
                never = manager.run() => match never {},
                _ = signal => Ok(()),
            }
        })
    }
}
