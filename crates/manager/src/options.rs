//! A manager's settings.

use std::time::Duration;

/// A larger grid is audited in proportion, so the time to catch a liar does not grow with it.
const SERVERS_PER_AUDIT: usize = 40;

/// Settings of a [`crate::Manager`].
#[derive(Clone, Debug)]
pub struct ManagerOptions {
    /// The grace period: how long a server may be down, or the grid imbalanced, before shares move.
    /// A shorter one also shortens the intervals of probes and scans.
    pub repair_delay: Duration,
    /// The time over which the moves of a backlog start, so that few servers rebuild at once. At
    /// least two start in a second. Zero starts them as fast as the other limits allow.
    pub repair_window: Duration,
    /// The most files that are repaired at once. Files without a spare voter may double it.
    pub max_concurrent_moves: usize,
    /// The most repairs that start in a second. Each target paces its own copies.
    pub max_moves_per_second: u32,
    /// The pause between audits for each 40 servers. An audit checks one segment on all holders of
    /// one file.
    pub audit_interval: Duration,
    /// A grid with more shares is *large*. Its managers then also run partial scans, and publish their status.
    pub large_grid_shares: u64,
    /// The pause after a full scan for each entry that it has read.
    pub full_scan_entry_pause: Duration,
}

impl Default for ManagerOptions {
    fn default() -> Self {
        Self {
            repair_delay: Duration::from_secs(600),
            repair_window: Duration::from_secs(120),
            max_concurrent_moves: 2048,
            max_moves_per_second: 10_000,
            audit_interval: Duration::from_secs(1),
            large_grid_shares: 100_000,
            full_scan_entry_pause: crate::scan::ENTRY_PAUSE,
        }
    }
}

impl ManagerOptions {
    /// It stays well below `ANNOUNCEMENT_LIFETIME`, because each probe renews the announcement.
    pub(crate) fn get_probe_interval(&self) -> Duration {
        (self.repair_delay / 4).clamp(Duration::from_millis(250), Duration::from_secs(5))
    }

    pub(crate) fn get_min_scan_interval(&self) -> Duration {
        (self.repair_delay / 2).clamp(Duration::from_secs(1), Duration::from_secs(60))
    }

    pub(crate) fn compute_audit_pause(&self, server_count: usize) -> Duration {
        self.audit_interval / server_count.div_ceil(SERVERS_PER_AUDIT).max(1) as u32
    }

    /// How long a server that answers probes may take to catch up or to heal a damaged block.
    pub(crate) fn get_heal_timeout(&self) -> Duration {
        self.repair_delay.max(Duration::from_secs(20))
    }
}
