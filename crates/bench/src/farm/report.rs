//! The results of a farm run.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::load::FarmLoad;
use crate::histogram::Histogram;

const MAX_MESSAGE_COUNT: usize = 20;

/// The results of one client, or of all clients of one load.
#[derive(Serialize)]
pub(super) struct LoadReport {
    #[serde(flatten)]
    pub(super) load: FarmLoad,
    pub(super) elapsed_seconds: f64,
    latency: Histogram,
    timeout_count: u64,
    error_count: u64,
    /// The arrivals that had not started one request timeout after the end of the run.
    pub(super) dropped_count: u64,
    pub(super) request_count: u64,
    pub(super) network_bytes: u64,
    pub(super) rechecked_file_count: u64,
    violation_count: u64,
    /// The first violations and errors.
    messages: Vec<String>,
    /// The path and the size of each acknowledged file.
    #[serde(skip)]
    pub(super) created_files: Vec<(String, u64)>,
    /// The paths that a failed operation may have left.
    #[serde(skip)]
    pub(super) failed_paths: Vec<String>,
}

impl LoadReport {
    pub(super) fn new(load: FarmLoad) -> Self {
        Self {
            load,
            elapsed_seconds: 0.0,
            latency: Histogram::default(),
            timeout_count: 0,
            error_count: 0,
            dropped_count: 0,
            request_count: 0,
            network_bytes: 0,
            rechecked_file_count: 0,
            violation_count: 0,
            messages: Vec::new(),
            created_files: Vec::new(),
            failed_paths: Vec::new(),
        }
    }

    fn add_messages(&mut self, messages: impl IntoIterator<Item = String>) {
        self.messages.extend(messages.into_iter().take(MAX_MESSAGE_COUNT - self.messages.len()));
    }

    pub(super) fn record_success(&mut self, latency: Duration, request_timeout: Duration) {
        self.latency.record_duration(latency);
        self.timeout_count += u64::from(latency > request_timeout);
    }

    pub(super) fn record_error(&mut self, error: &anyhow::Error) {
        self.error_count += 1;
        self.add_messages([format!("error: {error:#}")]);
    }

    pub(super) fn record_violation(&mut self, description: String) {
        self.violation_count += 1;
        self.add_messages([format!("violation: {description}")]);
    }

    pub(super) fn merge_from(&mut self, other: Self) {
        self.elapsed_seconds = self.elapsed_seconds.max(other.elapsed_seconds);
        self.latency.merge_from(&other.latency);
        self.timeout_count += other.timeout_count;
        self.error_count += other.error_count;
        self.dropped_count += other.dropped_count;
        self.request_count += other.request_count;
        self.network_bytes += other.network_bytes;
        self.violation_count += other.violation_count;
        self.add_messages(other.messages);
        self.created_files.extend(other.created_files);
        self.failed_paths.extend(other.failed_paths);
    }
}

/// The results of [`crate::run_farm`].
#[derive(Serialize)]
pub struct FarmReport {
    pub(super) loads: Vec<LoadReport>,
    /// The entries of the output directories that no operation should have left.
    pub(super) unexpected_paths: Vec<String>,
}

impl FarmReport {
    fn count_violations(&self) -> u64 {
        self.loads.iter().map(|load| load.violation_count).sum::<u64>()
            + self.unexpected_paths.len() as u64
    }

    /// Fails if a result was wrong, or if no operation of a load succeeded.
    pub fn check_verdict(&self) -> Result<()> {
        let violation_count = self.count_violations();
        ensure!(violation_count == 0, "verification found {violation_count} violations");
        for report in &self.loads {
            ensure!(
                report.latency.count_samples() > 0,
                "no {} operation succeeded",
                report.load.kind
            );
        }
        Ok(())
    }
}

impl Display for FarmReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut write_row = |name: &str, cells: [String; 10]| {
            writeln!(formatter, "{name:8}{}", cells.map(|cell| format!(" {cell:>9}")).concat())
        };
        let titles = [
            "clients", "count", "ops/s", "p50 ms", "p99 ms", "max ms", "timeouts", "failed",
            "req/op", "kB/op",
        ];
        write_row("", titles.map(String::from))?;
        for report in &self.loads {
            let count = report.latency.count_samples();
            let format_latency = |quantile| {
                format!("{:.2}", report.latency.compute_quantile_us(quantile) as f64 / 1e3)
            };
            // A mount's traffic is not counted.
            let format_traffic = |total: f64| match report.request_count {
                0 => "-".into(),
                _ => format!("{:.3}", total / count.max(1) as f64),
            };
            let cells = [
                report.load.client_count.to_string(),
                count.to_string(),
                format!("{:.1}", count as f64 / report.elapsed_seconds),
                format_latency(0.5),
                format_latency(0.99),
                format_latency(1.0),
                report.timeout_count.to_string(),
                (report.error_count + report.dropped_count).to_string(),
                format_traffic(report.request_count as f64),
                format_traffic(report.network_bytes as f64 / 1e3),
            ];
            write_row(&report.load.kind.to_string(), cells)?;
        }
        let file_count: u64 = self.loads.iter().map(|load| load.rechecked_file_count).sum();
        writeln!(
            formatter,
            "\nverification: {} violations, {file_count} files read again",
            self.count_violations()
        )?;
        let messages = self.loads.iter().flat_map(|load| load.messages.clone());
        let paths = self.unexpected_paths.iter().take(MAX_MESSAGE_COUNT);
        messages
            .chain(paths.map(|path| format!("violation: {path} should not exist")))
            .try_for_each(|message| writeln!(formatter, "  {message}"))
    }
}
