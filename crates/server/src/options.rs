//! A server's tunable settings.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use truckee_config::{DEFAULT_LOG_BYTES, ServerConfig};
use truckee_store::StoreOptions;

/// The source of the time that a server reports to clients. It also ends retained versions, but only if
/// a majority of the file's servers agree.
pub trait WallClock: Debug + Send + Sync {
    /// Returns the current time.
    fn get_time(&self) -> SystemTime;
}

#[derive(Debug)]
struct SystemClock;

impl WallClock for SystemClock {
    fn get_time(&self) -> SystemTime {
        SystemTime::now()
    }
}

/// Settings of a [`crate::Server`].
#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// The store's settings.
    pub store: StoreOptions,
    /// The pause between two passes that compare every share with its peers. The first pass starts
    /// with the server.
    pub sweep_interval: Duration,
    /// With fewer shares, a sweep inspects each instead of comparing digests, which would save nothing.
    pub min_compared_shares: u64,
    /// The pause before each pass that rehashes every stored block.
    pub scrub_interval: Duration,
    /// The most record bytes that scrubbing reads in a second.
    pub scrub_bytes_per_second: u64,
    /// The most record bytes that the server rebuilds in a second as the target of moves whose files
    /// have a spare voter. `u64::MAX` is no limit.
    pub move_bytes_per_second: u64,
    /// How long an idle share is kept whose creation or move was never finished.
    pub abandonment_timeout: Duration,
    /// How long after a start that follows an unclean stop a share waits for silent members.
    pub member_wait_timeout: Duration,
    /// The system's clock, unless a simulation replaces it.
    pub wall_clock: Arc<dyn WallClock>,
}

impl ServerOptions {
    /// Returns the milliseconds since 1970 by `wall_clock`.
    pub(crate) fn get_unix_ms(&self) -> u64 {
        let time = self.wall_clock.get_time().duration_since(SystemTime::UNIX_EPOCH);
        time.unwrap_or_default().as_millis() as u64
    }

    /// Returns the defaults, overridden by the keys that `config` sets.
    pub fn from_config(config: &ServerConfig) -> Self {
        let (defaults, overrides) = (Self::default(), config.maintenance);
        Self {
            store: StoreOptions {
                capacity_bytes: config.capacity_bytes,
                log_bytes: config.log_bytes.unwrap_or(DEFAULT_LOG_BYTES),
                max_log_bytes: config.log_bytes.unwrap_or(defaults.store.max_log_bytes),
                metadata_cache_bytes: config
                    .metadata_cache_bytes
                    .unwrap_or(defaults.store.metadata_cache_bytes),
                ..defaults.store
            }
            .limit_caches(config.max_cache_bytes.unwrap_or(u64::MAX)),
            sweep_interval: overrides.sweep_interval.unwrap_or(defaults.sweep_interval),
            scrub_interval: overrides.scrub_interval.unwrap_or(defaults.scrub_interval),
            scrub_bytes_per_second: overrides
                .scrub_bytes_per_second
                .unwrap_or(defaults.scrub_bytes_per_second),
            move_bytes_per_second: overrides
                .move_bytes_per_second
                .unwrap_or(defaults.move_bytes_per_second),
            member_wait_timeout: overrides
                .member_wait_timeout
                .unwrap_or(defaults.member_wait_timeout),
            ..defaults
        }
    }
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            store: StoreOptions::default(),
            sweep_interval: Duration::from_secs(300),
            min_compared_shares: 16,
            scrub_interval: Duration::from_secs(3600),
            scrub_bytes_per_second: 8 << 20,
            move_bytes_per_second: u64::MAX,
            abandonment_timeout: Duration::from_secs(3600),
            member_wait_timeout: Duration::from_secs(60),
            wall_clock: Arc::new(SystemClock),
        }
    }
}
