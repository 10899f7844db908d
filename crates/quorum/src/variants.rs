//! Selects the variants of an experiment through environment variables.

use std::sync::LazyLock;
use std::time::Duration;

/// The variants that journal/fewer-messages.md compares.
#[allow(missing_docs)]
pub struct Variants {
    pub shares_rounds: bool,
    /// When a read asks W shares: 0 after it met a new version, 1 unless the version is its own, 2 always.
    pub write_quorum_policy: u64,
    pub spare_root_count: usize,
    pub spare_data_count: usize,
    pub max_spare_bytes: u64,
    pub max_spare_read_count: usize,
    pub hedge_percent: u32,
    pub min_hedge_delay: Duration,
    pub commit_delay: Duration,
    pub cache_bytes: usize,
    pub lease_duration: Duration,
}

fn parse_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect("the variable is an integer"))
}

/// The variants of this process.
pub static VARIANTS: LazyLock<Variants> = LazyLock::new(|| Variants {
    shares_rounds: parse_variable("TRUCKEE_SHARED_ROUNDS", 0) > 0,
    write_quorum_policy: parse_variable("TRUCKEE_ASK_W", 0),
    spare_root_count: parse_variable("TRUCKEE_SPARE_ROOTS", 0) as usize,
    spare_data_count: parse_variable("TRUCKEE_SPARE_DATA", 0) as usize,
    max_spare_bytes: parse_variable("TRUCKEE_SPARE_MAX_KIB", 1 << 20) << 10,
    max_spare_read_count: parse_variable("TRUCKEE_SPARE_MAX_READS", 1 << 20) as usize,
    hedge_percent: parse_variable("TRUCKEE_HEDGE_PERCENT", 300) as u32,
    min_hedge_delay: Duration::from_millis(parse_variable("TRUCKEE_HEDGE_MIN_MS", 3)),
    commit_delay: Duration::from_millis(parse_variable("TRUCKEE_COMMIT_DELAY_MS", 0)),
    cache_bytes: (parse_variable("TRUCKEE_CACHE_MIB", 0) << 20) as usize,
    lease_duration: Duration::from_millis(parse_variable("TRUCKEE_LEASE_MS", 0)),
});
