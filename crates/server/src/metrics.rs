//! The server's Prometheus metrics. Every label here is a constant, so none can carry a caller's data.
//!
//! These series exist from the start, and a request only does relaxed additions to them.

use std::sync::Arc;

use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use strum::{IntoDiscriminant, VariantNames};
use tokio::time::Instant;
use truckee_metrics::{LatencyHistogram, Sample, register_samples};
use truckee_protocol::{FileRequest, Refusal, Reply, Request, Response, StagingStep};

use crate::Server;
use crate::health::RateMeter;

/// One counter for each variant of an enum, with the variant's name as the label `kind`.
struct KindCounters {
    family: Family<[(&'static str, &'static str); 1], Counter>,
    by_discriminant: Vec<Counter>,
}

impl KindCounters {
    fn new(names: &[&'static str]) -> Self {
        let family = Family::<_, Counter>::default();
        let create_counter = |name: &&'static str| family.get_or_create(&[("kind", *name)]).clone();
        Self { by_discriminant: names.iter().map(create_counter).collect(), family }
    }
}

/// The counters of the request path.
pub(crate) struct RequestMetrics {
    /// The variants of `Request`, then those of `FileRequest`.
    requests: KindCounters,
    refusals: KindCounters,
    received_bytes: Counter,
    sent_bytes: Counter,
    pub(crate) durable_latency: LatencyHistogram,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        let requests = KindCounters::new(&[Request::VARIANTS, FileRequest::VARIANTS].concat());
        // A file request counts under its own kind.
        requests.family.remove(&[("kind", "file")]);
        Self {
            requests,
            refusals: KindCounters::new(Refusal::VARIANTS),
            received_bytes: Counter::default(),
            sent_bytes: Counter::default(),
            durable_latency: LatencyHistogram::default(),
        }
    }
}

impl RequestMetrics {
    pub(crate) fn count_request(&self, request: &Request) {
        let Request::File(_, request) = request else {
            self.requests.by_discriminant[request.discriminant() as usize].inc();
            return;
        };
        self.requests.by_discriminant[Request::VARIANTS.len() + request.discriminant() as usize]
            .inc();
        let runs = match request {
            FileRequest::Propose { payload, .. } => &payload.runs[..],
            FileRequest::Stage { step: StagingStep::Append(run), .. } => std::slice::from_ref(run),
            _ => return,
        };
        self.received_bytes.inc_by(runs.iter().map(|run| run.records.len() as u64).sum());
    }

    pub(crate) fn count_response(&self, response: &Response) {
        match response {
            Ok(Reply::Range(data)) => {
                self.sent_bytes.inc_by(data.records.len() as u64);
            }
            Ok(Reply::Head(head)) => {
                self.sent_bytes
                    .inc_by(head.data.as_ref().map_or(0, |data| data.records.len() as u64));
            }
            Ok(_) => {}
            Err(refusal) => {
                _ = self.refusals.by_discriminant[refusal.discriminant() as usize].inc()
            }
        }
    }
}

/// The counters of background work.
#[derive(Default)]
pub(crate) struct RepairMetrics {
    pub(crate) active_repairs: Gauge,
    pub(crate) failed_steps: Counter,
    pub(crate) catch_ups: Counter,
    pub(crate) rebuilt_bytes: Counter,
    pub(crate) rebuild_rate: RateMeter,
    pub(crate) scrubbed_bytes: Counter,
    pub(crate) scrub_passes: Counter,
    pub(crate) damaged_ranges: Counter,
    pub(crate) healed_ranges: Counter,
    pub(crate) lost_shares: Counter,
    pub(crate) certified_roots: Counter,
    pub(crate) failed_recoveries: Counter,
}

impl Server {
    /// Returns a registry of this server's metrics, with the prefix `truckee_server`.
    pub fn build_registry(self: &Arc<Self>) -> Registry {
        let (mut registry, metrics) =
            (Registry::with_prefix("truckee_server"), &self.request_metrics);
        registry.register("requests", "Requests", metrics.requests.family.clone());
        registry.register("refusals", "Refused requests", metrics.refusals.family.clone());
        registry.register(
            "durable_reply_seconds",
            "The time for which a reply waited for the disk",
            metrics.durable_latency.clone(),
        );
        registry.register_collector(Box::new(self.scheduler.clone()));
        let (server, start_time) = (self.clone(), Instant::now());
        register_samples(&mut registry, move || server.read_samples(start_time));
        registry
    }

    #[rustfmt::skip]
    fn read_samples(&self, start_time: Instant) -> Vec<Sample> {
        use MetricType::{Counter, Gauge};
        let _guard = self.state_lock.acquire_guard();
        let (usage, requests, repairs) =
            (self.store.get_usage(), &self.request_metrics, &self.repair_metrics);
        let health = self.get_health();
        vec![
            (Counter, "received_bytes", "Record bytes in requests", requests.received_bytes.get()),
            (Counter, "sent_bytes", "Record bytes in replies", requests.sent_bytes.get()),
            (Gauge, "capacity_bytes", "The disk's size or the quota", usage.capacity_bytes),
            (Gauge, "free_bytes", "The space left for records", usage.free_bytes),
            (Gauge, "used_bytes", "The disk space of the store", usage.used_bytes),
            (Gauge, "shares", "Shares, including tombstones", usage.share_count),
            (Gauge, "accepts_new_shares", "0 if the server is full", self.has_space().into()),
            (Gauge, "disk_hung", "1 if the disk completes no write", health.disk_error.is_some().into()),
            (Gauge, "checkpoint_failing", "1 if checkpoints fail", health.checkpoint_error.is_some().into()),
            (Gauge, "log_full", "1 if failing checkpoints have filled the log", health.is_log_full.into()),
            (Gauge, "stalled_shares", "Shares that cannot catch up", health.stalled_share_count),
            (Gauge, "unrecoverable_versions", "Retained versions with too few intact copies", health.unrecoverable_version_count),
            (Gauge, "overlay_bytes", "Memory that awaits a checkpoint", usage.overlay_bytes),
            (Gauge, "roster_serial", "The serial of the roster", self.pool.get_roster().serial),
            (Gauge, "uptime_seconds", "The time for which the process has served metrics", start_time.elapsed().as_secs()),
            (Counter, "group_commits", "Syncs of the log", usage.commit_count),
            (Counter, "log_written_bytes", "Bytes written to the log", usage.log_written_bytes),
            (Counter, "data_written_bytes", "Bytes written to shares", usage.data_written_bytes),
            (Counter, "blocking_reads", "Disk reads on the event loop", usage.blocking_read_count),
            (Counter, "failed_checksums", "Reads of corrupt metadata or log entries", usage.failed_checksum_count),
            (Gauge, "active_repairs", "Shares that sync or copy", repairs.active_repairs.get() as u64),
            (Counter, "failed_repair_steps", "Failed syncs and copies", repairs.failed_steps.get()),
            (Counter, "catch_ups", "Versions copied from peers", repairs.catch_ups.get()),
            (Counter, "rebuilt_bytes", "Record bytes rebuilt from peers", repairs.rebuilt_bytes.get()),
            (Counter, "scrubbed_bytes", "Record bytes rehashed", repairs.scrubbed_bytes.get()),
            (Counter, "scrub_passes", "Complete scrubs of the store", repairs.scrub_passes.get()),
            (Counter, "damaged_ranges", "Ranges found damaged", repairs.damaged_ranges.get()),
            (Counter, "healed_ranges", "Damaged ranges rebuilt", repairs.healed_ranges.get()),
            (Counter, "rollbacks", "Detected rollbacks of the disk", self.rollback_detector.get_rollback_count()),
            (Gauge, "waiting_shares", "Shares that lack the peers to sync", self.blocked_files.count_waiting_shares()),
            (Gauge, "forked_files", "Files with two histories", self.blocked_files.count_forks()),
            (Counter, "certified_roots", "Roots certified for silent writers", repairs.certified_roots.get()),
            (Counter, "failed_recoveries", "Failed attempts to certify a root", repairs.failed_recoveries.get()),
            (Counter, "lost_shares", "Shares removed as corrupt", repairs.lost_shares.get()),
        ]
    }
}
