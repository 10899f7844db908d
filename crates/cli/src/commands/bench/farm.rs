//! `truckee bench farm`.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, ValueEnum};
use truckee_bench::{FarmLoad, FarmOptions, Workers, create_farm_root, delete_farm_root, run_farm};

use super::{OutputOptions, build_service_command};
use crate::options::GlobalOptions;
use crate::output::{print_json, print_line, print_message};
use crate::signals::cancel_on_signal;
use crate::units::{format_size, parse_size, parse_timeout};

/// A client creates a file in one edit.
const MAX_OUTPUT_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum InterfaceName {
    Library,
    Mount,
}

#[derive(Args)]
pub(super) struct Arguments {
    /// Groups of clients that run at once. KIND is metadata, files, frames or assets. RATE selects an open loop with that many operations a second
    #[arg(value_name = "KIND:CLIENTS[@RATE]", default_values = ["metadata:4@4000", "files:4", "frames:4", "assets:4"])]
    loads: Vec<FarmLoad>,
    /// What carries the load. The run starts and stops one mount for each client
    #[arg(long, value_name = "NAME", default_value = "library")]
    interface: InterfaceName,
    /// How long operations are started
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_timeout)]
    duration: Duration,
    /// An operation that succeeds later than this is also counted as a timeout
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_timeout)]
    request_timeout: Duration,
    /// The directories of files and frames, among which the clients are divided
    #[arg(long, value_name = "COUNT", default_value = "1")]
    directories: NonZeroUsize,
    /// The size of a small file
    #[arg(long, value_name = "SIZE", default_value = "1000", value_parser = parse_output_size)]
    file_size: u64,
    /// The size of a frame
    #[arg(long, value_name = "SIZE", default_value = "64KiB", value_parser = parse_output_size)]
    frame_size: u64,
    /// The number of assets
    #[arg(long, value_name = "COUNT", default_value = "2")]
    assets: NonZeroUsize,
    /// The size of an asset
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = parse_size)]
    asset_size: u64,
    #[command(flatten)]
    output: OutputOptions,
}

fn parse_output_size(text: &str) -> Result<u64, String> {
    let size = Some(parse_size(text)?).filter(|size| *size <= MAX_OUTPUT_BYTES);
    size.ok_or_else(|| format!("expected up to {}", format_size(MAX_OUTPUT_BYTES)))
}

impl Arguments {
    /// Runs the load on a new tree and deletes that, also after a failure or a signal.
    pub(super) async fn run_load(self, workers: &Workers, options: &GlobalOptions) -> Result<()> {
        let uses_mounts = self.interface == InterfaceName::Mount;
        let farm_options = FarmOptions {
            loads: self.loads,
            mount_command: uses_mounts.then(|| build_service_command(options)).transpose()?,
            duration: self.duration,
            request_timeout: self.request_timeout,
            directory_count: self.directories,
            file_bytes: self.file_size,
            frame_bytes: self.frame_size,
            asset_count: self.assets,
            asset_bytes: self.asset_size,
        };
        let root = cancel_on_signal(create_farm_root(workers)).await?;
        let result = cancel_on_signal(run_farm(workers, &root, &farm_options)).await;
        let result = result.and_then(|report| {
            let summary = report.to_string();
            let printed = if self.output.json {
                print_message(summary.trim_end());
                print_json(&report)
            } else {
                print_line(summary.trim_end())
            };
            report.check_verdict().and(printed)
        });
        result.and(cancel_on_signal(delete_farm_root(&root)).await)
    }
}
