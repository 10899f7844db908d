//! The phases of a run: load the models, connect, offer the load, and read everything again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};
use truckee_client::{Client, File};

use crate::driver::{Driver, RunContext, Schedule};
use crate::history::History;
use crate::interface::{FileHandle, Services};
use crate::report::{Usage, Verification};
use crate::scan::{Subject, retry_transient_errors};
use crate::timer::PreciseTimer;
use crate::workload::Role;
use crate::{Interface, Manifest, Part, Report, Workers, Workload};

/// The clients that open their connections at once.
const MAX_CONCURRENT_CONNECTS: usize = 32;
/// The file descriptors that are left for runtimes, lookups and whole-file passes.
const SPARE_DESCRIPTOR_COUNT: usize = 512;

/// Settings of [`run_load`].
#[derive(Clone, Debug, Serialize)]
pub struct RunOptions {
    /// The load to offer.
    pub workload: Workload,
    /// The interface that carries it. The passes before and after it use the library.
    pub interface: Interface,
    /// The files of the manifest that this process drives.
    pub part: Part,
    /// When the warm-up begins. `None` is as soon as all clients are connected.
    pub start_time: Option<SystemTime>,
    /// How long the load is verified but not measured.
    pub warmup: Duration,
    /// How long it is measured after that.
    pub duration: Duration,
    /// An operation that succeeds later than this is also counted as a `timeout` error.
    pub request_timeout: Duration,
    /// Whether every file is read and verified after the load.
    pub has_final_pass: bool,
    /// Where to record every operation.
    #[serde(skip)]
    pub history_path: Option<PathBuf>,
    /// Where the expected content of each file is kept from one run to the next.
    #[serde(skip)]
    pub state_directory: Option<PathBuf>,
}

async fn load_subjects(
    workers: &Workers,
    manifest: &Manifest,
    options: &RunOptions,
) -> Result<Vec<Arc<Subject>>> {
    let files = manifest.files.iter().cloned().enumerate();
    let files = files.filter(|(file_index, _)| options.part.contains_file(*file_index));
    let start_loading = |(task_index, (file_index, prepared))| {
        let (create_client, options) = (workers.create_client.clone(), options.clone());
        let load_subject = async move {
            let subject = Subject::load(&create_client(), file_index, prepared, &options).await?;
            options.workload.check_file_size(subject.size)?;
            anyhow::Ok(Arc::new(subject))
        };
        let task = workers.spawn_task(task_index, load_subject);
        async move { task.await.with_context(|| format!("file {file_index}")) }
    };
    let subjects = stream::iter(files.enumerate()).map(start_loading);
    subjects.buffered(workers.get_transfer_limit()).try_collect().await
}

async fn open_library_file(client: &Client, subject: &Subject, role: Role) -> Result<File> {
    let open_file = || async {
        let file = client.open_file(&subject.capability).await?;
        if role.read_share < 1.0 { file.settle_writes().await } else { file.get_status().await }
            .map(|_| file)
    };
    Ok(retry_transient_errors(open_file).await?)
}

/// Fails if the clients would lack file descriptors, which would be measured as unreachable servers.
pub(crate) fn check_descriptor_limit(client_count: usize, connection_count: usize) -> Result<()> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        (connection_count + client_count + SPARE_DESCRIPTOR_COUNT) as u64 <= limit,
        "{client_count} clients need {connection_count} connections, a timer each and {SPARE_DESCRIPTOR_COUNT} \
         spare file descriptors, but the limit on open files is {limit}; raise it, or use more processes"
    );
    Ok(())
}

/// Opens each client's file and connections on the thread that its index selects.
async fn connect_clients(
    workers: &Workers,
    services: Option<&Services>,
    assignments: Vec<(Arc<Subject>, Role)>,
) -> Result<Vec<(Client, (Driver, PreciseTimer))>> {
    let connection_count = assignments.iter().map(|(subject, _)| subject.share_count).sum();
    check_descriptor_limit(assignments.len(), connection_count)?;
    let start_connecting = |(client_index, (subject, role)): (usize, (Arc<Subject>, Role))| {
        let create_client = workers.create_client.clone();
        let endpoint = services.map(|services| services.get_endpoint(subject.file_index));
        workers.spawn_task(client_index, async move {
            let client = create_client();
            let result = match endpoint {
                Some(endpoint) => endpoint.open_file().await.map(FileHandle::Unversioned),
                None => open_library_file(&client, &subject, role).await.map(FileHandle::Library),
            };
            let file =
                result.with_context(|| format!("cannot open file {}", subject.file_index))?;
            Ok((client, (Driver { client_index, subject, file, role }, PreciseTimer::create()?)))
        })
    };
    let clients = stream::iter(assignments.into_iter().enumerate()).map(start_connecting);
    clients.buffered(MAX_CONCURRENT_CONNECTS).try_collect().await
}

/// A process that is late keeps the common end time, so that it never runs alone.
fn build_schedule(options: &RunOptions) -> Result<Schedule> {
    let (now, unix_now) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
    let unix_start = match options.start_time {
        Some(time) => time.duration_since(SystemTime::UNIX_EPOCH)?,
        None => unix_now,
    };
    let lateness = unix_now.saturating_sub(unix_start);
    let to_instant = |elapsed: Duration| now + (unix_start + elapsed).saturating_sub(unix_now);
    let total = options.warmup + options.duration;
    ensure!(lateness < total, "the start time passed {lateness:.1?} ago, so the run is over");
    if !lateness.is_zero() {
        tracing::warn!("the clients were ready {lateness:.1?} after the start time");
    }
    Ok(Schedule {
        origin: (now, unix_now),
        load_start: to_instant(Duration::ZERO),
        measurement_start: to_instant(options.warmup),
        end: to_instant(total),
    })
}

/// Returns what the process, `services` and `clients` have used beyond `baseline`.
fn measure_usage(
    clients: &[Client],
    services: Option<&Services>,
    baseline: &Usage,
) -> Result<Usage> {
    let service_seconds = services.map_or(Ok(0.0), Services::measure_cpu_seconds)?;
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    let traffic: Vec<_> = clients.iter().map(|client| client.get_pool().get_traffic()).collect();
    let sum_field = |get_field: fn(&_) -> u64| traffic.iter().map(get_field).sum::<u64>();
    Ok(Usage {
        cpu_seconds: cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9 + service_seconds
            - baseline.cpu_seconds,
        bytes_sent: sum_field(|traffic| traffic.bytes_sent) - baseline.bytes_sent,
        bytes_received: sum_field(|traffic| traffic.bytes_received) - baseline.bytes_received,
        request_count: sum_field(|traffic| traffic.request_count) - baseline.request_count,
    })
}

async fn measure_load(
    workers: &Workers,
    services: Option<&Services>,
    connections: Vec<(Client, (Driver, PreciseTimer))>,
    context: &Arc<RunContext>,
) -> Result<Report> {
    let (clients, drivers): (Vec<_>, Vec<_>) = connections.into_iter().unzip();
    let schedule = context.schedule;
    let [start, end] =
        [schedule.measurement_start, schedule.end].map(|time| schedule.to_unix_time(time));
    let mut report = Report::new(start.as_secs_f64(), end.as_secs_f64());
    // Each thread records into its own report, so these locks are never contended.
    let thread_reports: Vec<_> =
        (0..workers.count_threads()).map(|_| Arc::new(Mutex::new(report.clone()))).collect();
    let start_driver = |(driver, timer): (Driver, PreciseTimer)| {
        let (index, context) = (driver.client_index, context.clone());
        let report = thread_reports[index % thread_reports.len()].clone();
        workers.spawn_task(index, async move {
            driver.drive_load(timer, &context, &report).await;
            // Closing a mounted file blocks, so it must not happen while other clients run.
            driver
        })
    };
    let tasks: Vec<_> = drivers.into_iter().map(start_driver).collect();
    sleep_until(schedule.measurement_start).await;
    let baseline = measure_usage(&clients, services, &Usage::default())?;
    sleep_until(schedule.end).await;
    join_all(tasks).await;
    (report.usage, report.client_count) =
        (measure_usage(&clients, services, &baseline)?, clients.len() as u64);
    thread_reports.iter().try_for_each(|other| report.merge_from(&other.lock()))?;
    Ok(report)
}

async fn recheck_files(workers: &Workers, subjects: &[Arc<Subject>], totals: &mut Verification) {
    let start_recheck = |(task_index, subject): (usize, Arc<Subject>)| {
        let create_client = workers.create_client.clone();
        workers.spawn_task(task_index, async move {
            let result = subject.recheck_file(&create_client()).await;
            result.with_context(|| format!("cannot read file {} again", subject.file_index))
        })
    };
    let passes = stream::iter(subjects.iter().cloned().enumerate()).map(start_recheck);
    let mut passes = passes.buffer_unordered(workers.get_transfer_limit());
    while let Some(result) = passes.next().await {
        match result {
            Ok(()) => totals.rechecked_file_count += 1,
            Err(error) => {
                tracing::error!("{error:#}");
                totals.unreadable_file_count += 1;
            }
        }
    }
}

/// A failure only makes the next run read the file.
async fn save_snapshots(workers: &Workers, subjects: &[Arc<Subject>], directory: &Path) {
    let client = &(workers.create_client)();
    let save_snapshot = async |subject: &Arc<Subject>| {
        if let Err(error) = subject.save_snapshot(client, directory).await {
            let (file_index, directory) = (subject.file_index, directory.display());
            tracing::warn!("cannot save the state of file {file_index} in {directory}: {error:#}");
        }
    };
    stream::iter(subjects).for_each_concurrent(MAX_CONCURRENT_CONNECTS, save_snapshot).await;
}

/// Offers the load of `options` to the files of `manifest`, which nothing else may write meanwhile.
///
/// Failed operations and wrong results are part of the report: see [`Report::check_verdict`].
pub async fn run_load(
    workers: &Workers,
    manifest: &Manifest,
    options: &RunOptions,
) -> Result<Report> {
    let history = options.history_path.as_deref().map(|path| {
        History::create_file(path).with_context(|| format!("cannot create {}", path.display()))
    });
    let history = history.transpose()?;
    let subjects = load_subjects(workers, manifest, options).await?;
    ensure!(
        !subjects.is_empty(),
        "part {} has none of the manifest's {} files",
        options.part,
        manifest.files.len()
    );
    let roles = options.workload.assign_roles(manifest.files.len());
    let assignments = subjects.iter().flat_map(|subject| {
        roles[subject.file_index].iter().map(move |role| (subject.clone(), *role))
    });
    let services = Services::start_processes(workers, &options.interface, &subjects).await?;
    let connections = connect_clients(workers, services.as_ref(), assignments.collect()).await?;

    let context = Arc::new(RunContext {
        workload: options.workload.clone(),
        schedule: build_schedule(options)?,
        request_timeout: options.request_timeout,
        history,
    });
    let mut report = measure_load(workers, services.as_ref(), connections, &context).await?;
    drop(services);
    if let Some(directory) = &options.state_directory {
        save_snapshots(workers, &subjects, directory).await;
    }
    report.runs.insert(format!("{:016x}", rand::random::<u64>()), serde_json::to_value(options)?);
    report.file_count = subjects.len() as u64;

    if options.has_final_pass {
        recheck_files(workers, &subjects, &mut report.verification).await;
    }
    for subject in &subjects {
        report.verification.add_verdict(subject.file_index, subject.model.lock().get_verdict());
    }
    if let Some((history, path)) = context.history.as_ref().zip(options.history_path.as_ref()) {
        history.flush_entries().with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(report)
}
