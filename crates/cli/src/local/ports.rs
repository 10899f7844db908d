//! Chooses loopback ports that stay free for a grid, also while its servers are stopped.
//!
//! A reservation is a symbolic link from the port's number to the grid's directory, in a registry
//! that the user's grids share. It ends when that directory is deleted.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::{Context, Result, bail};
use truckee_format::Entropy;

/// Below the ephemeral range, so no outgoing connection takes a stopped server's port.
const PORT_RANGE: Range<u16> = 12_000..32_000;

/// Reserves `port_count` unused ports for the new grid in the absolute `grid_directory`.
pub fn reserve_ports(
    grid_directory: &Path,
    port_count: usize,
    entropy: &Entropy,
) -> Result<Vec<u16>> {
    let user_id = rustix::process::getuid().as_raw();
    let registry = std::env::temp_dir().join(format!("truckee-ports-{user_id}"));
    let lock = fs::create_dir_all(&registry).and_then(|()| File::open(&registry));
    let lock = lock.with_context(|| format!("cannot open {}", registry.display()))?;
    lock.lock()?;
    for entry in fs::read_dir(&registry)? {
        let link = entry?.path();
        let is_stale = |owner: &Path| owner == grid_directory || !owner.exists();
        if fs::read_link(&link).is_ok_and(|owner| is_stale(&owner)) {
            fs::remove_file(link)?;
        }
    }
    // A random start makes a collision with a grid in another registry unlikely.
    let first_port = PORT_RANGE.start + entropy.generate_below(PORT_RANGE.len() as u64) as u16;
    let mut ports = Vec::new();
    for port in (first_port..PORT_RANGE.end).chain(PORT_RANGE.start..first_port) {
        let link = registry.join(port.to_string());
        if !link.is_symlink() && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok() {
            symlink(grid_directory, link)?;
            ports.push(port);
            if ports.len() == port_count {
                return Ok(ports);
            }
        }
    }
    bail!("only {} of the ports {PORT_RANGE:?} are free, expected {port_count}", ports.len())
}
