//! Sizes the store's caches from the memory of the machine, or of the process's control group.
//!
//! The store bypasses the page cache, so the kernel cannot reclaim its caches for other programs. The
//! budget therefore follows the available memory, which also lets several servers share a machine.

use std::time::Duration;

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use truckee_store::Store;

use crate::allocator::{delay_purges, purge_free_memory};

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// Evicting more than this in one update returns the free memory to the kernel at once.
const MIN_PURGED_BYTES: u64 = 16 << 20;

/// Returns the total and the available bytes of memory.
fn measure_memory() -> Option<(u64, u64)> {
    let (mut system, pid) = (System::new().ok()?, Pid::from_u32(std::process::id()));
    let details = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, details);
    let limits = system.process(pid)?.cgroup_limits();
    Some(match limits.filter(|limits| limits.total_memory < system.total_memory()) {
        Some(limits) => (limits.total_memory, limits.free_memory.min(system.available_memory())),
        None => (system.total_memory(), system.available_memory()),
    })
}

/// Returns at most five eighths of the memory, and what leaves a quarter of it available.
fn compute_budget(total_bytes: u64, available_bytes: u64, cached_bytes: u64) -> u64 {
    (cached_bytes + available_bytes).saturating_sub(total_bytes / 4).min(total_bytes / 8 * 5)
}

/// Updates the budget of `store`, up to `max_bytes`, for as long as it is polled.
pub(crate) async fn run_cache_sizing(store: Store, max_bytes: u64) {
    delay_purges();
    // The first upload is cached too.
    let mut is_first_update = true;
    loop {
        if std::mem::take(&mut is_first_update) || store.is_cache_budget_used() {
            let store = store.clone();
            let update_budget = move || {
                let (total_bytes, available_bytes) = measure_memory().unwrap_or_default();
                let budget = compute_budget(total_bytes, available_bytes, store.get_cached_bytes());
                let old_bytes = store.get_cached_bytes();
                store.set_cache_budget(budget.min(max_bytes));
                if store.get_cached_bytes() + MIN_PURGED_BYTES < old_bytes {
                    purge_free_memory();
                }
            };
            drop(tokio::task::spawn_blocking(update_budget).await);
        }
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_is_capped_and_yields_to_other_programs() {
        assert_eq!(compute_budget(16_000, 15_000, 0), 10_000);
        assert_eq!(compute_budget(16_000, 5_000, 10_000), 10_000);
        assert_eq!(compute_budget(16_000, 1_000, 10_000), 7_000);
        assert_eq!(compute_budget(16_000, 600, 200), 0);
        let (total_bytes, available_bytes) = measure_memory().unwrap();
        assert!(total_bytes > 0 && available_bytes <= total_bytes);
    }
}
