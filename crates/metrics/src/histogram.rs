//! A latency histogram for request paths. The one in `prometheus_client` takes a lock.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::{MetricType, TypedMetric};

/// The upper bound of the first bucket. Each further bound is twice the one before.
const FIRST_BOUND_MICROSECONDS: u64 = 125;
/// The last finite bound is 16.384 s.
const BUCKET_COUNT: usize = 19;

#[derive(Debug, Default)]
struct Totals {
    bucket_counts: [AtomicU64; BUCKET_COUNT],
    sum_microseconds: AtomicU64,
}

/// Counts durations in seconds, with two relaxed additions for each. Clones share their counts.
#[derive(Clone, Debug, Default)]
pub struct LatencyHistogram(Arc<Totals>);

impl LatencyHistogram {
    /// Counts `latency`.
    pub fn record_latency(&self, latency: Duration) {
        let microseconds = latency.as_micros() as u64;
        let index = microseconds.div_ceil(FIRST_BOUND_MICROSECONDS).next_power_of_two().ilog2();
        self.0.bucket_counts[(index as usize).min(BUCKET_COUNT - 1)]
            .fetch_add(1, Ordering::Relaxed);
        self.0.sum_microseconds.fetch_add(microseconds, Ordering::Relaxed);
    }
}

impl TypedMetric for LatencyHistogram {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for LatencyHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let mut buckets: [(f64, u64); BUCKET_COUNT] = std::array::from_fn(|index| {
            let bound = (FIRST_BOUND_MICROSECONDS << index) as f64 / 1e6;
            (bound, self.0.bucket_counts[index].load(Ordering::Relaxed))
        });
        buckets[BUCKET_COUNT - 1].0 = f64::INFINITY;
        let sum = self.0.sum_microseconds.load(Ordering::Relaxed) as f64 / 1e6;
        let count = buckets.iter().map(|bucket| bucket.1).sum();
        encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        Self::TYPE
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::encoding::text::encode;
    use prometheus_client::registry::Registry;

    use super::*;

    #[test]
    fn bucket_bounds_are_inclusive() {
        let (histogram, mut registry) = (LatencyHistogram::default(), Registry::default());
        registry.register("latency", "", histogram.clone());
        for microseconds in [0, 125, 126, 1000, 1001, 100_000_000] {
            histogram.record_latency(Duration::from_micros(microseconds));
        }
        let mut text = String::new();
        encode(&mut text, &registry).unwrap();
        for (bound, count) in
            [("0.000125", 2), ("0.00025", 3), ("0.001", 4), ("16.384", 5), ("+Inf", 6)]
        {
            assert!(text.contains(&format!("{{le=\"{bound}\"}} {count}\n")), "{text}");
        }
        assert!(text.contains("latency_sum 100.002252\n"), "{text}");
    }
}
