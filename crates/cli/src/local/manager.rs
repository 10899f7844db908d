//! The manager of a local grid.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use humantime::format_duration;
use serde::Serialize;

use super::{Daemon, LocalGrid, POLL_INTERVAL, PROBE_TIMEOUT, START_TIMEOUT, stop_daemons};

/// The manager in the output of `local status --json`.
#[derive(Serialize)]
pub struct ManagerStatus {
    pub pid: Option<i32>,
    /// The address of its status page and metrics, while it runs.
    pub address: Option<SocketAddr>,
}

impl LocalGrid {
    fn get_address_path(&self) -> PathBuf {
        self.layout.get_manager_path().with_extension("address")
    }

    /// Returns the file that keeps `--repair-delay` for later restarts.
    fn get_repair_delay_path(&self) -> PathBuf {
        self.layout.get_manager_path().with_extension("repair-delay")
    }

    fn read_repair_delay(&self) -> Option<String> {
        fs::read_to_string(self.get_repair_delay_path()).ok().map(|text| text.trim().into())
    }

    /// Returns the manager's process.
    pub fn get_manager_daemon(&self) -> Daemon {
        let mut arguments = vec!["--listen=127.0.0.1:0".into(), "--address-file".into()];
        arguments.push(self.get_address_path().into());
        arguments
            .extend(self.read_repair_delay().map(|text| format!("--repair-delay={text}").into()));
        Daemon::new("manager", self.layout.get_manager_path()).with_arguments(arguments)
    }

    /// Returns the state of the manager.
    pub fn get_manager_status(&self) -> Result<ManagerStatus> {
        let pid = self.get_manager_daemon().find_pid()?.map(|pid| pid.as_raw_pid());
        let text = pid.and_then(|_| fs::read_to_string(self.get_address_path()).ok());
        let address = text.and_then(|text| text.strip_suffix('\n')?.parse().ok());
        Ok(ManagerStatus { pid, address })
    }

    /// Sets the manager's grace period, and stops the manager if it runs with another one.
    pub fn set_repair_delay(&self, repair_delay: Duration) -> Result<()> {
        let (path, text) =
            (self.get_repair_delay_path(), format_duration(repair_delay).to_string());
        if self.read_repair_delay().as_ref() == Some(&text) {
            return Ok(());
        }
        stop_daemons(&[self.get_manager_daemon()])?;
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Starts the manager if it is stopped, and returns the address of its status page.
    pub fn start_manager(&self) -> Result<SocketAddr> {
        let (daemon, deadline) = (self.get_manager_daemon(), Instant::now() + START_TIMEOUT);
        let mut child = None;
        loop {
            match &mut child {
                Some(child) => daemon.check_child(child).context("cannot start the manager")?,
                None if daemon.find_pid()?.is_none() => {
                    fs::write(self.get_address_path(), "")
                        .context("cannot clear manager.address")?;
                    child = daemon.start_if_stopped()?;
                }
                None => {}
            }
            // A manager that was killed just now holds its lock for a moment, but answers nothing.
            if let Some(address) = self.get_manager_status()?.address
                && is_serving(address)
            {
                return Ok(address);
            }
            ensure!(
                Instant::now() < deadline,
                "the manager runs but has not answered for {START_TIMEOUT:?}; see {}",
                daemon.get_log_path().display()
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Returns whether the status page at `address` answers a request.
fn is_serving(address: SocketAddr) -> bool {
    let request_page = || {
        let mut stream = TcpStream::connect_timeout(&address, PROBE_TIMEOUT)?;
        stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
        stream.write_all(b"HEAD /status.json HTTP/1.0\r\n\r\n")?;
        stream.read_exact(&mut [0])
    };
    request_page().is_ok()
}
