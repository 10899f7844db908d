//! One client of a farm run, which makes one operation at a time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::{Exp1, Zipf};
use tokio::time::Instant;

use super::FarmOptions;
use super::file_system::FileSystem;
use super::load::{FarmLoad, LoadKind};
use super::report::LoadReport;
use super::tree::{
    LIBRARY_FILE_COUNT, build_asset_path, build_library_path, build_output_path, generate_data,
};
use crate::PreciseTimer;

const ASSET_READ_BYTES: u64 = 1 << 20;
const LIBRARY_SKEW: f64 = 1.1;

pub(super) struct RenderNode {
    node_index: usize,
    file_system: FileSystem,
    options: Arc<FarmOptions>,
    rng: SmallRng,
    report: LoadReport,
}

impl RenderNode {
    pub(super) fn new(
        node_index: usize,
        file_system: FileSystem,
        load: FarmLoad,
        options: Arc<FarmOptions>,
    ) -> Self {
        Self {
            node_index,
            file_system,
            options,
            rng: rand::make_rng(),
            report: LoadReport::new(load),
        }
    }

    /// Returns the requests and the bytes that the client has exchanged with servers.
    fn count_traffic(&self) -> (u64, u64) {
        let FileSystem::Library(root) = &self.file_system else { return (0, 0) };
        let traffic = root.get_directories().get_client().get_pool().get_traffic();
        (traffic.request_count, traffic.bytes_sent + traffic.bytes_received)
    }

    /// Returns the intended start of the operation after the one of `previous_time`.
    fn draw_start_time(&mut self, previous_time: Instant) -> Instant {
        let FarmLoad { client_count, rate: Some(rate), .. } = self.report.load else {
            return Instant::now();
        };
        previous_time
            + Duration::from_secs_f64(self.rng.sample::<f64, _>(Exp1) * client_count as f64 / rate)
    }

    /// Starts operations from `start_time` for the run's duration, and waits for the last.
    pub(super) async fn run_operations(mut self, start_time: Instant) -> Result<LoadReport> {
        let (mut timer, end_time) = (PreciseTimer::create()?, start_time + self.options.duration);
        let (initial_traffic, mut intended_time) = (self.count_traffic(), start_time);
        for operation_index in 0.. {
            intended_time = self.draw_start_time(intended_time);
            if intended_time >= end_time {
                break;
            }
            if Instant::now() >= end_time + self.options.request_timeout {
                self.report.dropped_count += 1;
                continue;
            }
            timer.sleep_until(intended_time).await;
            match self.run_operation(operation_index).await {
                Ok(()) => self
                    .report
                    .record_success(intended_time.elapsed(), self.options.request_timeout),
                Err(error) => self.report.record_error(&error),
            }
            // A cached answer never suspends the task, and other clients share its thread.
            tokio::task::yield_now().await;
        }
        let (request_count, network_bytes) = self.count_traffic();
        self.report.request_count = request_count - initial_traffic.0;
        self.report.network_bytes = network_bytes - initial_traffic.1;
        self.report.elapsed_seconds = start_time.elapsed().max(self.options.duration).as_secs_f64();
        if let FileSystem::Library(root) = &self.file_system {
            root.get_directories().get_client().flush_requests().await;
        }
        Ok(self.report)
    }

    async fn run_operation(&mut self, operation_index: u64) -> Result<()> {
        let build_path = |prefix: &str| {
            let directory = build_output_path(self.node_index % self.options.directory_count);
            format!("{directory}/{prefix}.{operation_index:06}.{}", self.node_index)
        };
        match self.report.load.kind {
            LoadKind::Metadata => self.check_library_file().await,
            LoadKind::Assets => self.read_asset(operation_index).await,
            LoadKind::Files => {
                self.publish_file(build_path("file"), "", self.options.file_bytes).await
            }
            LoadKind::Frames => {
                self.publish_file(build_path("frame"), ".tmp", self.options.frame_bytes).await
            }
        }
    }

    async fn check_library_file(&mut self) -> Result<()> {
        // The upper half of the names is missing, as in a search path.
        let ranks = Zipf::new(2.0 * LIBRARY_FILE_COUNT as f64, LIBRARY_SKEW)?;
        let file_index = self.rng.sample(ranks) as u64 - 1;
        let (path, expected) = (
            build_library_path(file_index),
            (file_index < LIBRARY_FILE_COUNT).then_some(file_index),
        );
        let size = self.file_system.find_size(&path).await?;
        if size != expected {
            self.report
                .record_violation(format!("{path} has size {size:?}, expected {expected:?}"));
        }
        Ok(())
    }

    async fn read_asset(&mut self, operation_index: u64) -> Result<()> {
        let size = self.options.asset_bytes;
        let read_count = size.div_ceil(ASSET_READ_BYTES).max(1);
        let asset_index =
            (self.node_index + (operation_index / read_count) as usize) % self.options.asset_count;
        let offset = operation_index % read_count * ASSET_READ_BYTES;
        let (path, range) =
            (build_asset_path(asset_index), offset..size.min(offset + ASSET_READ_BYTES));
        if self.file_system.read_range(&path, range.clone()).await? != generate_data(&path, range) {
            self.report.record_violation(format!("{path} has wrong bytes after offset {offset}"));
        }
        Ok(())
    }

    /// Creates `path` with `temporary_suffix`, and renames it unless that is empty.
    async fn publish_file(
        &mut self,
        path: String,
        temporary_suffix: &str,
        size: u64,
    ) -> Result<()> {
        let first_path = format!("{path}{temporary_suffix}");
        let mut result =
            self.file_system.create_file(&first_path, generate_data(&path, 0..size)).await;
        if result.is_ok() && first_path != path {
            result = self.file_system.rename_file(&first_path, &path).await;
        }
        match result {
            Ok(()) => self.report.created_files.push((path, size)),
            Err(_) => self.report.failed_paths.extend([first_path, path]),
        }
        result
    }
}
