//! `--metrics-listen` for the gateways. Every label is a constant, so none can carry a capability.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use truckee_client::{Client, Error, Observer, Operation};
use truckee_metrics::{LatencyHistogram, MetricsListener, register_samples};

type Label = (&'static str, &'static str);

/// The metrics settings of a long-running client.
#[derive(clap::Args)]
pub struct MetricsOptions {
    /// Serves Prometheus metrics at http://ADDRESS/metrics, without authentication
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<SocketAddr>,
}

#[derive(Default)]
struct ClientMetrics {
    operations: Family<[Label; 2], Counter>,
    latencies: Family<[Label; 1], LatencyHistogram>,
}

impl Observer for ClientMetrics {
    fn record_operation(&self, operation: Operation, latency: Duration, error: Option<&Error>) {
        let operation = ("operation", operation.into());
        let outcome = ("outcome", error.map_or("success", Into::into));
        self.operations.get_or_create(&[operation, outcome]).inc();
        self.latencies.get_or_create(&[operation]).record_latency(latency);
    }
}

impl MetricsOptions {
    /// Serves the metrics of `client` until the runtime stops, if an address is set.
    pub async fn start_listener(&self, client: &Client) -> Result<()> {
        let Some(address) = self.metrics_listen else { return Ok(()) };
        let (metrics, mut registry) =
            (ClientMetrics::default(), Registry::with_prefix("truckee_client"));
        registry.register("operations", "Finished operations", metrics.operations.clone());
        registry.register("operation_seconds", "Their latency", metrics.latencies.clone());
        let pool = client.get_pool().clone();
        register_samples(&mut registry, move || {
            use MetricType::{Counter, Gauge};
            let traffic = pool.get_traffic();
            vec![
                (Counter, "requests", "Requests to servers", traffic.request_count),
                (Counter, "sent_bytes", "Bytes sent to servers", traffic.bytes_sent),
                (Counter, "received_bytes", "Bytes from servers", traffic.bytes_received),
                (Gauge, "roster_serial", "The serial of the roster", pool.get_roster().serial),
            ]
        });
        let listener = MetricsListener::bind(address, registry).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        tracing::info!(address = %listener.get_address()?, "serving metrics");
        client.set_observer(metrics);
        tokio::spawn(listener.serve());
        Ok(())
    }
}
