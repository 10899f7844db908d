//! A sparse log-linear histogram of durations, which merges without loss.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};

/// The significant bits of a bucket's bound. A value is rounded up by less than 1/64.
const PRECISION_BITS: u32 = 7;

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredHistogram")]
pub(crate) struct Histogram {
    /// Counts by the bucket's inclusive upper bound in microseconds.
    buckets: BTreeMap<u64, u64>,
    max_us: u64,
}

/// The JSON form. The count and percentiles are derived, and ignored on input.
#[derive(Serialize, Deserialize)]
struct StoredHistogram {
    count: u64,
    p50_us: u64,
    p90_us: u64,
    p99_us: u64,
    p999_us: u64,
    max_us: u64,
    buckets: Vec<(u64, u64)>,
}

impl From<StoredHistogram> for Histogram {
    fn from(stored: StoredHistogram) -> Self {
        Self { buckets: stored.buckets.into_iter().collect(), max_us: stored.max_us }
    }
}

impl Serialize for Histogram {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = StoredHistogram {
            count: self.count_samples(),
            p50_us: self.compute_quantile_us(0.5),
            p90_us: self.compute_quantile_us(0.9),
            p99_us: self.compute_quantile_us(0.99),
            p999_us: self.compute_quantile_us(0.999),
            max_us: self.max_us,
            buckets: self.buckets.iter().map(|(bound, count)| (*bound, *count)).collect(),
        };
        stored.serialize(serializer)
    }
}

/// Adds `count` to `total`. Counts from a report file can be arbitrary, so it saturates.
pub(crate) fn add_count(total: &mut u64, count: u64) {
    *total = total.saturating_add(count);
}

impl Histogram {
    pub(crate) fn record_duration(&mut self, duration: Duration) {
        let value = duration.as_micros() as u64;
        let dropped_bits = (u64::BITS - value.leading_zeros()).saturating_sub(PRECISION_BITS);
        *self.buckets.entry(value | ((1 << dropped_bits) - 1)).or_default() += 1;
        self.max_us = self.max_us.max(value);
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        for (bound, count) in &other.buckets {
            add_count(self.buckets.entry(*bound).or_default(), *count);
        }
        self.max_us = self.max_us.max(other.max_us);
    }

    pub(crate) fn count_samples(&self) -> u64 {
        self.buckets.values().fold(0, |total, count| total.saturating_add(*count))
    }

    /// Returns a bound that at least the fraction `quantile` of the samples do not exceed.
    pub(crate) fn compute_quantile_us(&self, quantile: f64) -> u64 {
        let mut remaining = (quantile * self.count_samples() as f64).ceil() as u64;
        let bucket = self.buckets.iter().find(|(_, count)| {
            remaining = remaining.saturating_sub(**count);
            remaining == 0
        });
        bucket.map_or(0, |(bound, _)| self.max_us.min(*bound))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn build_histogram(values: &[u64]) -> Histogram {
        let mut histogram = Histogram::default();
        values.iter().for_each(|value| histogram.record_duration(Duration::from_micros(*value)));
        histogram
    }

    proptest! {
        #[test]
        fn merged_quantiles_bound_the_exact_ones(
            mut values in prop::collection::vec((0..1_u64 << 34, 0..34).prop_map(|(v, s)| v >> s), 1..300),
            quantile in 0.001..=1.0_f64,
        ) {
            let (left, right) = values.split_at(values.len() / 3);
            let json = serde_json::to_string(&build_histogram(left)).unwrap();
            let mut merged: Histogram = serde_json::from_str(&json).unwrap();
            merged.merge_from(&build_histogram(right));
            prop_assert_eq!(&merged, &build_histogram(&values));

            values.sort_unstable();
            let exact = values[(quantile * values.len() as f64).ceil() as usize - 1];
            prop_assert!((exact..=exact + exact / 64).contains(&merged.compute_quantile_us(quantile)));
        }
    }
}
