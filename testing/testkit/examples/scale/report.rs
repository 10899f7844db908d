//! Prints what each phase has cost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_protocol::Epoch;
use truckee_testkit::{Node, SimulatedGrid};

use crate::counters::CountingInterceptor;
use crate::load::Sample;

/// An operation meets a handover if it overlaps this time after the first installation.
const HANDOVER_WINDOW: Duration = Duration::from_millis(10);

pub struct Reporter<'a> {
    pub grid: &'a SimulatedGrid,
    pub interceptor: CountingInterceptor,
    pub samples: Arc<Mutex<Vec<Sample>>>,
    pub node_groups: BTreeMap<&'static str, Vec<Node>>,
    /// The bytes that each group had sent and received at the start of the phase.
    pub previous_bytes: BTreeMap<&'static str, u64>,
    pub start_time: Instant,
}

fn describe_latencies<'a>(samples: impl Iterator<Item = &'a Sample>) -> String {
    let (edits, reads): (Vec<_>, Vec<_>) = samples.partition(|sample| sample.is_edit);
    let [edits, reads] = [edits, reads].map(|samples| {
        let mut latencies: Vec<_> = samples.iter().map(|it| it.latency.as_millis()).collect();
        latencies.sort_unstable();
        let Some(last_index) = latencies.len().checked_sub(1) else { return "none".into() };
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(|it| latencies[last_index * it / 100]);
        format!("{} (p50 {p50}, p90 {p90}, p99 {p99}, max {max} ms)", latencies.len())
    });
    format!("edits {edits}, reads {reads}")
}

fn measure_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux has this file");
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    line.and_then(|text| text.trim().parse::<u64>().ok()).expect("VmRSS is a number") << 10
}

impl Reporter<'_> {
    /// Prints the totals since the previous call, divided by the number of servers or clients.
    pub fn finish_phase(&mut self, name: &str) {
        let duration = std::mem::replace(&mut self.start_time, Instant::now()).elapsed();
        let counters = std::mem::take(&mut *self.interceptor.counters.lock());
        let samples = std::mem::take(&mut *self.samples.lock());
        let servers = self.grid.list_servers();
        let divide = |total: u64| total as f64 / servers.len() as f64;
        println!("{name}: {duration:.1?}");

        let mut requests_by_role = BTreeMap::<_, Vec<_>>::new();
        for ((role, request_name), count) in counters.request_counts {
            let text = format!("{request_name} {:.1}", divide(count));
            requests_by_role.entry(role).or_default().push(text);
        }
        for (role, requests) in requests_by_role {
            println!("  {role} requests per server: {}", requests.join(", "));
        }
        let traffic = self.node_groups.iter().map(|(group, nodes)| {
            let traffic = nodes.iter().map(|node| self.grid.get_network().get_traffic(*node));
            let total: u64 = traffic.map(|it| it.sent_bytes + it.received_bytes).sum();
            let byte_count = total - self.previous_bytes.insert(group, total).unwrap_or(0);
            format!("{group} {:.1}", byte_count as f64 / 1024.0 / nodes.len() as f64)
        });
        println!("  KiB sent and received per {}", traffic.collect::<Vec<_>>().join(", "));
        let open_count = Arc::strong_count(&self.interceptor.connection_token) - servers.len() - 1;
        println!(
            "  inbound connections per server: {:.1} new, {:.1} in the peak second, {:.1} open",
            divide(counters.connection_counts.values().sum()),
            divide(counters.connection_counts.into_values().max().unwrap_or(0)),
            divide(open_count as u64),
        );
        let disk_bytes = servers.iter().map(|it| self.grid.get_disk(*it).get_allocated_bytes());
        println!(
            "  KiB per server: {:.0} resident in this process, {:.0} allocated on its disk",
            divide(measure_resident_bytes() >> 10),
            divide(disk_bytes.sum::<u64>() >> 10),
        );
        if !samples.is_empty() {
            println!("  all operations: {}", describe_latencies(samples.iter()));
        }
        let meets_handover = |sample: &&Sample| {
            let epochs = (sample.file_id, Epoch(0))..=(sample.file_id, Epoch(u64::MAX));
            counters.install_times.range(epochs).any(|(_, time)| {
                sample.start_time <= *time + HANDOVER_WINDOW
                    && *time <= sample.start_time + sample.latency
            })
        };
        let mut install_counts = BTreeMap::<u64, u64>::new();
        for time in counters.install_times.values() {
            *install_counts.entry(time.elapsed().as_secs()).or_default() += 1;
        }
        if let Some(peak_count) = install_counts.values().max() {
            let count = counters.install_times.len();
            println!("  handovers: {count}, {peak_count} in the peak second");
            println!(
                "  at a handover: {}",
                describe_latencies(samples.iter().filter(meets_handover))
            );
        }
    }
}
