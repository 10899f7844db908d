//! `--read-leases`.

use truckee_client::Client;

#[derive(clap::Args)]
pub struct ReadLeaseOptions {
    /// Reads cached names and data with no round trip, as read_leases = true does. Not for a virtual machine
    /// that may be paused
    // It is off by default because freshness then depends on the clock: see journal/cache-leases.md.
    #[arg(long)]
    read_leases: bool,
}

impl ReadLeaseOptions {
    /// Without the option, `client` keeps the setting of its configuration.
    pub fn configure_client(&self, client: Client) -> Client {
        if self.read_leases { client.with_read_leases(true) } else { client }
    }
}
