//! Counts each credential's use of the disk, and exports the heaviest users as metrics.

use std::fmt;
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use tokio::time::Instant;
use truckee_format::PublicKey;

use super::{Scheduler, Work};

/// The most credentials in one scrape.
const MAX_EXPORTED_COUNT: usize = 10;
/// The cost by which credentials are ranked halves in this time.
const COST_HALF_LIFE: Duration = Duration::from_secs(30);

/// What one credential has asked of the server.
#[derive(Clone, Default)]
pub(super) struct Load {
    name: String,
    connection_count: usize,
    request_count: u64,
    read_bytes: u64,
    written_bytes: u64,
    pub(super) wait_time: Duration,
    recent_cost: u64,
    /// When `recent_cost` next halves.
    decay_time: Option<Instant>,
}

impl Load {
    fn decay_cost(&mut self, now: Instant) -> u64 {
        let decay_time = self.decay_time.get_or_insert(now);
        if now >= *decay_time {
            let halving_count = 1 + (now - *decay_time).div_duration_f64(COST_HALF_LIFE) as u32;
            self.recent_cost = self.recent_cost.unbounded_shr(halving_count);
            *decay_time = now + COST_HALF_LIFE;
        }
        self.recent_cost
    }

    pub(super) fn record_work(&mut self, work: &Work, now: Instant) {
        self.recent_cost = self.decay_cost(now) + work.class.compute_cost(work.byte_count);
        self.request_count += 1;
        let total_bytes = if work.class.writes_records() {
            &mut self.written_bytes
        } else {
            &mut self.read_bytes
        };
        *total_bytes += work.byte_count as u64;
    }

    pub(super) fn is_idle(&mut self, now: Instant) -> bool {
        self.connection_count == 0 && self.decay_cost(now) == 0
    }
}

impl Scheduler {
    /// Records that the caller with `key` and `name` has connected.
    pub(crate) fn open_connection(&self, key: PublicKey, name: &str) {
        let mut queues = self.0.queues.lock();
        queues.evict_idle_accounts(Instant::now());
        let load = &mut queues.get_account(key).load;
        // The encoder does not escape label values.
        load.name = name.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
        load.connection_count += 1;
    }

    pub(crate) fn close_connection(&self, key: PublicKey) {
        self.0.queues.lock().get_account(key).load.connection_count -= 1;
    }

    fn list_heaviest_loads(&self) -> Vec<(PublicKey, Load)> {
        let (now, accounts) = (Instant::now(), &mut self.0.queues.lock().accounts);
        let mut costs: Vec<_> =
            accounts.iter_mut().map(|(key, it)| (it.load.decay_cost(now), *key)).collect();
        costs.retain(|(cost, key)| *cost > 0 && *key != self.0.server_key);
        costs.sort_unstable();
        let heaviest = costs.into_iter().rev().take(MAX_EXPORTED_COUNT);
        heaviest.map(|(_, key)| (key, accounts[&key].load.clone())).collect()
    }
}

impl fmt::Debug for Scheduler {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Scheduler")
    }
}

impl Collector for Scheduler {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let loads = self.list_heaviest_loads();
        let mut encode_family = |name, help, get_value: fn(&Load) -> f64| {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            loads.iter().try_for_each(|(key, load)| {
                // A reissued credential may have the name of an earlier one.
                let labels = [
                    ("credential", load.name.clone()),
                    ("key", format!("{:.12}", key.to_string())),
                ];
                family
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, u64>(&get_value(load), None)
            })
        };
        encode_family("credential_requests", "Reads and writes of the busiest callers", |it| {
            it.request_count as f64
        })?;
        encode_family("credential_read_bytes", "Their estimated reply bytes", |it| {
            it.read_bytes as f64
        })?;
        encode_family("credential_written_bytes", "Their record bytes", |it| {
            it.written_bytes as f64
        })?;
        encode_family("credential_wait_seconds", "Their wait for the scheduler", |it| {
            it.wait_time.as_secs_f64()
        })
    }
}
