//! Serves the manager's Prometheus metrics and its status page.

use std::fmt;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use truckee_metrics::MetricsListener;

use crate::page::render_page;
use crate::status::format_variant;
use crate::{Manager, ServerHealth, ServerSummary};

type Labels = Vec<(&'static str, String)>;

/// Reads the manager's state at each scrape.
struct StatusCollector(Arc<Manager>);

impl fmt::Debug for StatusCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StatusCollector")
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    (name, help): (&str, &str),
    metric_type: MetricType,
    samples: impl IntoIterator<Item = (Labels, f64)>,
) -> fmt::Result {
    let mut metric = encoder.encode_descriptor(name, help, None, metric_type)?;
    samples.into_iter().try_for_each(|(labels, value)| {
        let mut sample = metric.encode_family(&labels)?;
        match metric_type {
            MetricType::Counter => sample.encode_counter::<Labels, _, f64>(&value, None),
            _ => sample.encode_gauge(&value),
        }
    })
}

fn build_server_labels(server: &ServerSummary) -> Labels {
    vec![("server", server.name.clone()), ("rack", server.rack.clone())]
}

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (status, progress, encoder) =
            (self.0.get_exported_status(), self.0.get_progress(), &mut encoder);
        let files = &status.files;
        let quarantined = status.servers.iter().filter(|it| it.health == ServerHealth::Quarantined);
        #[rustfmt::skip]
        let gauges = [
            ("can_lose_two_racks", "1 if every file would stay writable", f64::from(status.can_lose_two_racks)),
            ("data_survives_two_racks", "1 if no file would lose data", f64::from(status.data_survives_two_racks)),
            ("running_managers", "Managers that announce themselves", status.managers.len() as f64),
            ("quarantined_servers", "Servers that a manager has quarantined", quarantined.count() as f64),
            ("roster_serial", "The serial of the manager's roster", status.roster_serial as f64),
            ("degraded_files", "Files with fewer than N sound shares", files.degraded as f64),
            ("unreadable_files", "Files that a new client cannot read now", (files.unreadable + files.unopenable) as f64),
            ("unwritable_files", "Files that cannot store a write now", (files.unwritable + files.unopenable) as f64),
            ("forked_files", "Files with two histories", status.forked_files.len() as f64),
            ("weak_files", "Files that do not survive two racks and f liars", files.weak as f64),
            ("unconfirmed_files", "Files that at most two servers list", files.unconfirmed as f64),
            ("retained_versions", "Retained versions that have not expired", files.versions.total as f64),
            ("retained_bytes", "The disk space that only retained versions and snapshots use", files.versions.stored_bytes as f64),
            ("snapshots", "The grid's snapshots", status.snapshots.total as f64),
            ("snapshot_due_timestamp_seconds", "When the schedule requires the next snapshot", status.snapshots.due_unix_ms.map_or(f64::NAN, |it| it as f64 / 1000.0)),
            ("degraded_versions", "Retained versions with fewer than N shares", files.versions.degraded as f64),
            ("unrecoverable_versions", "Retained versions with fewer than k shares in the grid", files.versions.unrecoverable as f64),
            ("unrepaired_bytes", "The disk space of the shares to rebuild", files.unrepaired_bytes as f64),
            ("queued_files", "Files that wait for a repair", progress.queued_files as f64),
            ("active_files", "Files that are being repaired", progress.active_files as f64),
            ("blocked_files", "Files whose move has no quorum or no target", progress.blocked_files as f64),
            ("scan_duration_seconds", "The duration of the last scan", status.scan_seconds),
            ("scan_age_seconds", "The time since the last scan", status.scan_age_seconds.unwrap_or(f64::NAN)),
        ];
        for (name, help, value) in gauges {
            encode_metric(encoder, (name, help), MetricType::Gauge, [(Labels::new(), value)])?;
        }
        for (name, help, value) in [
            ("moved_bytes", "The disk space of moved shares", progress.moved_bytes),
            ("failed_repairs", "Repairs that ended with an error", progress.failed_repairs),
            ("audited_blocks", "Blocks that audits asked for", progress.audited_blocks),
            ("failed_audits", "Audited blocks that were wrong or withheld", progress.failed_audits),
            ("healed_blocks", "Failed blocks that scrubbing healed", progress.healed_blocks),
        ] {
            let samples = [(Labels::new(), value as f64)];
            encode_metric(encoder, (name, help), MetricType::Counter, samples)?;
        }
        let samples = progress.moved_shares.iter();
        let samples = samples
            .map(|(reason, count)| (vec![("reason", format_variant(reason))], *count as f64));
        encode_metric(encoder, ("moved_shares", "Moved shares"), MetricType::Counter, samples)?;

        let samples = files.by_survivable_failures.iter().map(|(failures, count)| {
            (vec![("survivable_failures", failures.to_string())], *count as f64)
        });
        let descriptor = ("files", "Files by the further server failures that their data survives");
        encode_metric(encoder, descriptor, MetricType::Gauge, samples)?;

        let samples = status.servers.iter().map(|server| {
            (
                [build_server_labels(server), vec![("health", server.health.to_string())]].concat(),
                1.0,
            )
        });
        let descriptor = ("server_health", "1 for each server's current health");
        encode_metric(encoder, descriptor, MetricType::Gauge, samples)?;
        type GetBytes = fn(&ServerSummary) -> u64;
        let sizes: [(&str, &str, GetBytes); 3] = [
            ("server_capacity_bytes", "The reported capacity", |server| server.capacity_bytes),
            ("server_free_bytes", "The reported free space", |server| server.free_bytes),
            ("server_assigned_bytes", "The space of assigned shares", |server| {
                server.assigned_bytes
            }),
        ];
        sizes.into_iter().try_for_each(|(name, help, get_bytes)| {
            let servers = status.servers.iter();
            let samples =
                servers.map(|server| (build_server_labels(server), get_bytes(server) as f64));
            encode_metric(encoder, (name, help), MetricType::Gauge, samples)
        })
    }
}

impl Manager {
    /// Binds `address` to serve the status page at `/`, its data at `/status.json`, and `/metrics`.
    pub async fn bind_listener(
        self: &Arc<Self>,
        address: SocketAddr,
    ) -> io::Result<MetricsListener> {
        let mut registry = Registry::with_prefix("truckee_manager");
        registry.register_collector(Box::new(StatusCollector(self.clone())));
        let (html_manager, json_manager) = (self.clone(), self.clone());
        let render_html =
            move || render_page(&html_manager.get_exported_status(), &html_manager.get_progress());
        let render_json = move || {
            let (grid, repair) = (json_manager.get_exported_status(), json_manager.get_progress());
            serde_json::json!({ "grid": grid, "repair": repair }).to_string()
        };
        Ok(MetricsListener::bind(address, registry)
            .await?
            .with_page("/", "text/html; charset=utf-8", render_html)
            .with_page("/status.json", "application/json", render_json))
    }
}
