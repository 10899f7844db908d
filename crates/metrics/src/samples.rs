//! Metrics whose values are read from their owner at each scrape.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

/// A metric without labels: its type (counter or gauge), name, help text and value.
pub type Sample = (MetricType, &'static str, &'static str, u64);

struct SampleCollector<F>(F);

impl<F> fmt::Debug for SampleCollector<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SampleCollector")
    }
}

impl<F: Fn() -> Vec<Sample> + Send + Sync + 'static> Collector for SampleCollector<F> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.0().into_iter().try_for_each(|(metric_type, name, help, value)| {
            let mut metric = encoder.encode_descriptor(name, help, None, metric_type)?;
            match metric_type {
                MetricType::Counter => metric.encode_counter::<NoLabelSet, _, u64>(&value, None),
                _ => metric.encode_gauge(&(value as f64)),
            }
        })
    }
}

/// Adds the metrics that `read_samples` returns at each scrape to `registry`.
pub fn register_samples(
    registry: &mut Registry,
    read_samples: impl Fn() -> Vec<Sample> + Send + Sync + 'static,
) {
    registry.register_collector(Box::new(SampleCollector(read_samples)));
}
