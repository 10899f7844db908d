//! The results of a run. The reports of threads, processes and machines all merge in one way.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::histogram::{Histogram, add_count};
use crate::model::Verdict;

const FORMAT_VERSION: u32 = 1;
/// The most descriptions of violations that a report keeps.
const MAX_VIOLATION_SAMPLES: usize = 20;

/// The operations of one kind in one period.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Statistics {
    /// The data of the operations that succeeded.
    pub(crate) bytes: u64,
    /// The latency of those that succeeded, even too late.
    pub(crate) latency: Histogram,
    /// The time until the others failed.
    pub(crate) failure_latency: Histogram,
    pub(crate) errors: BTreeMap<String, u64>,
    /// The longest wait of one client for its next answer.
    pub(crate) longest_stall_us: u64,
}

/// The operations that ended in one period.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Period {
    pub(crate) read: Statistics,
    pub(crate) write: Statistics,
}

/// What the load generator's process used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) cpu_seconds: f64,
    pub(crate) bytes_sent: u64,
    pub(crate) bytes_received: u64,
    pub(crate) request_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Verification {
    /// The bytes that equaled the model, in the warm-up, the measurement and the final pass.
    pub(crate) verified_bytes: u64,
    pub(crate) violation_count: u64,
    pub(crate) violations: Vec<String>,
    /// The reads that could not be judged, because a write's outcome stayed unknown.
    pub(crate) unchecked_read_count: u64,
    /// The files that the final pass read to their end.
    pub(crate) rechecked_file_count: u64,
    /// The files that it could not read.
    pub(crate) unreadable_file_count: u64,
}

/// The measurements and the verdict of one or more runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub(crate) format_version: u32,
    /// The settings of each run, by a random identifier.
    pub(crate) runs: BTreeMap<String, serde_json::Value>,
    pub(crate) file_count: u64,
    pub(crate) client_count: u64,
    pub(crate) start_unix_seconds: f64,
    pub(crate) end_unix_seconds: f64,
    pub(crate) usage: Usage,
    pub(crate) verification: Verification,
    pub(crate) warmup_error_count: u64,
    /// In an open loop, how late the generator issued operations. It is part of their latency.
    pub(crate) start_delay: Histogram,
    /// Periods of one second, by Unix time.
    pub(crate) timeline: BTreeMap<u64, Period>,
}

/// The JSON form, which adds the derived totals.
#[derive(Serialize)]
struct StoredReport<'a> {
    operations_per_second: f64,
    #[serde(flatten)]
    totals: Period,
    #[serde(flatten)]
    report: &'a Report,
}

impl Statistics {
    fn merge_from(&mut self, other: &Self) {
        add_count(&mut self.bytes, other.bytes);
        self.latency.merge_from(&other.latency);
        self.failure_latency.merge_from(&other.failure_latency);
        for (kind, count) in &other.errors {
            add_count(self.errors.entry(kind.clone()).or_default(), *count);
        }
        self.longest_stall_us = self.longest_stall_us.max(other.longest_stall_us);
    }
}

impl Period {
    fn merge_from(&mut self, other: &Self) {
        self.read.merge_from(&other.read);
        self.write.merge_from(&other.write);
    }

    pub(crate) fn count_successes(&self) -> f64 {
        self.read.latency.count_samples() as f64 + self.write.latency.count_samples() as f64
    }
}

impl Verification {
    pub(crate) fn add_verdict(&mut self, file_index: usize, verdict: Verdict) {
        let describe = |violation| format!("file {file_index}: {violation}");
        self.merge_from(&Self {
            verified_bytes: verdict.verified_bytes,
            violation_count: verdict.violation_count,
            violations: verdict.first_violation.iter().map(describe).collect(),
            unchecked_read_count: verdict.unchecked_count,
            ..Self::default()
        });
    }

    fn merge_from(&mut self, other: &Self) {
        add_count(&mut self.verified_bytes, other.verified_bytes);
        add_count(&mut self.violation_count, other.violation_count);
        add_count(&mut self.unchecked_read_count, other.unchecked_read_count);
        add_count(&mut self.rechecked_file_count, other.rechecked_file_count);
        add_count(&mut self.unreadable_file_count, other.unreadable_file_count);
        self.violations.extend_from_slice(&other.violations);
        self.violations.truncate(MAX_VIOLATION_SAMPLES);
    }
}

impl Report {
    pub(crate) fn new(start_unix_seconds: f64, end_unix_seconds: f64) -> Self {
        let format_version = FORMAT_VERSION;
        Self { format_version, start_unix_seconds, end_unix_seconds, ..Self::default() }
    }

    /// Parses what [`Report::write_json`] wrote.
    pub fn parse_json(text: &str) -> Result<Self> {
        let report: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        let version = report.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "format_version is {version}, expected {FORMAT_VERSION}"
        );
        Ok(report)
    }

    /// Writes the report as one line of JSON.
    pub fn write_json(&self, mut output: impl Write) -> Result<()> {
        let totals = self.compute_totals();
        let operations_per_second = totals.count_successes() / self.get_elapsed_seconds();
        let stored = StoredReport { operations_per_second, totals, report: self };
        serde_json::to_writer(&mut output, &stored)?;
        writeln!(output)?;
        Ok(output.flush()?)
    }

    /// Adds the report of other runs. It fails if both reports contain one run.
    pub fn merge_from(&mut self, other: &Self) -> Result<()> {
        for (id, settings) in &other.runs {
            let is_new = self.runs.insert(id.clone(), settings.clone()).is_none();
            ensure!(is_new, "run {id} is in more than one report");
        }
        add_count(&mut self.file_count, other.file_count);
        add_count(&mut self.client_count, other.client_count);
        add_count(&mut self.warmup_error_count, other.warmup_error_count);
        self.start_unix_seconds = self.start_unix_seconds.min(other.start_unix_seconds);
        self.end_unix_seconds = self.end_unix_seconds.max(other.end_unix_seconds);
        self.usage.cpu_seconds += other.usage.cpu_seconds;
        add_count(&mut self.usage.bytes_sent, other.usage.bytes_sent);
        add_count(&mut self.usage.bytes_received, other.usage.bytes_received);
        add_count(&mut self.usage.request_count, other.usage.request_count);
        self.verification.merge_from(&other.verification);
        self.start_delay.merge_from(&other.start_delay);
        for (second, period) in &other.timeline {
            self.timeline.entry(*second).or_default().merge_from(period);
        }
        Ok(())
    }

    /// Fails if a result was wrong or could not be checked, or if no operation succeeded.
    pub fn check_verdict(&self) -> Result<()> {
        let Verification { violation_count, unchecked_read_count, unreadable_file_count, .. } =
            self.verification;
        ensure!(violation_count == 0, "verification failed: {violation_count} wrong results");
        ensure!(
            unchecked_read_count == 0 && unreadable_file_count == 0,
            "verification is incomplete: {unchecked_read_count} reads depend on a write with an \
             unknown outcome, and the final pass could not read {unreadable_file_count} files"
        );
        ensure!(self.compute_totals().count_successes() > 0.0, "no operation succeeded");
        Ok(())
    }

    pub(crate) fn compute_totals(&self) -> Period {
        let mut totals = Period::default();
        self.timeline.values().for_each(|period| totals.merge_from(period));
        totals
    }

    pub(crate) fn get_elapsed_seconds(&self) -> f64 {
        self.end_unix_seconds - self.start_unix_seconds
    }
}
