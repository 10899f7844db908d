//! `truckee bench`.

mod farm;

use std::fs::{self, File, OpenOptions};
use std::io::{BufWriter, Write};
use std::num::NonZeroUsize;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::{Args, Subcommand, ValueEnum};
use truckee_bench::{
    Interface, Manifest, Part, Report, RunOptions, ServiceCommand, SizeMix, Workers, Workload,
    delete_files, prepare_files, remove_snapshots, run_load,
};
use truckee_client::Client;
use truckee_config::{ClientConfig, open_roster};
use truckee_format::Entropy;
use truckee_transport::{Pool, PoolOptions, TlsNetwork};

use crate::exit::UsageError;
use crate::options::{EncodingOptions, GlobalOptions};
use crate::output::{print_line, print_message};
use crate::profile::resolve_profile;
use crate::runtime::{Threading, run_future};
use crate::signals::cancel_on_signal;
use crate::standard_streams::get_standard_output;
use crate::units::{
    format_size, parse_cache_size, parse_duration, parse_size, parse_thread_count, parse_timeout,
};

const MAX_RATE: f64 = 1e8;
const MAX_SKEW: f64 = 10.0;
const MAX_WARMUP: Duration = Duration::from_secs(24 * 60 * 60);

/// Runs a load in which every byte is verified
///
/// Without a subcommand, it prepares temporary files, runs the load and deletes them.
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    step: Option<Box<Step>>,
    #[command(flatten)]
    files: FileOptions,
    #[command(flatten)]
    load: Box<LoadOptions>,
    #[command(flatten)]
    output: OutputOptions,
    /// The number of threads [default: one for each core]
    #[arg(long, global = true, value_name = "COUNT", value_parser = parse_thread_count, help_heading = None)]
    threads: Option<NonZeroUsize>,
    /// The memory of each client's cache of verified segments. 0 turns it off
    #[arg(long, global = true, value_name = "SIZE", value_parser = parse_cache_size, help_heading = None)]
    #[arg(default_value_t = truckee_client::DEFAULT_CACHE_BYTES as u64)]
    cache_size: u64,
    /// Makes short reads ask one server more than they need
    #[arg(long, global = true, help_heading = None)]
    spare_share: bool,
}

#[derive(Subcommand)]
enum Step {
    /// Creates fully written files and lists their write capabilities in a manifest
    Prepare {
        /// The manifest to create
        manifest: PathBuf,
        #[command(flatten)]
        files: FileOptions,
    },
    /// Runs the load on prepared files, which no other process may write meanwhile
    Run {
        /// The manifest of the files
        manifest: PathBuf,
        /// Drives only the files whose index modulo COUNT is INDEX
        #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
        part: Part,
        /// When the warm-up starts, in Unix seconds or as RFC 3339 in UTC [default: when ready]
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        start_at: Option<SystemTime>,
        #[command(flatten)]
        load: Box<LoadOptions>,
        #[command(flatten)]
        output: OutputOptions,
    },
    /// Combines the JSON reports of runs that took place together
    Merge {
        /// The reports
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        #[command(flatten)]
        output: OutputOptions,
    },
    /// Deletes the files of a manifest from the grid
    Delete {
        /// The manifest of the files
        manifest: PathBuf,
    },
    /// Runs a render farm's load on a temporary tree: metadata calls, small files, frames and shared assets
    Farm(farm::Arguments),
}

#[derive(Args)]
#[command(next_help_heading = "Files")]
struct FileOptions {
    /// The number of files. Each has one client, unless --writers or --readers add more
    #[arg(long, visible_alias = "clients", value_name = "COUNT", default_value = "8")]
    files: NonZeroUsize,
    /// The size of each file, a multiple of 512
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = parse_size)]
    file_size: u64,
    #[command(flatten)]
    encoding: EncodingOptions,
}

#[derive(Clone, Copy, ValueEnum)]
enum InterfaceName {
    Library,
    Mount,
    MountDsync,
    Nbd,
}

#[derive(Args)]
#[command(next_help_heading = "Load")]
struct LoadOptions {
    /// What carries the load. The run starts and stops one mount, or one export for each file
    #[arg(long, value_name = "NAME", default_value = "library")]
    interface: InterfaceName,
    /// How long the load is measured
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_timeout)]
    duration: Duration,
    /// How long it runs before that, verified but not measured
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_warmup)]
    warmup: Duration,
    /// Selects an open loop with this many operations a second, over all files of the manifest
    #[arg(long, value_parser = |text: &str| parse_number(text, 0.001, MAX_RATE))]
    rate: Option<f64>,
    /// In the closed loop, the operations that each client keeps in flight
    #[arg(long, value_name = "COUNT", default_value = "1", conflicts_with = "rate")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=4096))]
    depth: u16,
    /// The percentage of operations that are reads
    #[arg(long, value_name = "PERCENT", default_value = "80")]
    #[arg(value_parser = |text: &str| parse_number(text, 0.0, 100.0))]
    read_percent: f64,
    /// Operation sizes, as SIZE/WEIGHT pairs. Each size is a multiple of 512
    #[arg(long, value_name = "MIX", default_value = SizeMix::STUDIO)]
    sizes: SizeMix,
    /// The sizes of writes [default: --sizes]
    #[arg(long, value_name = "MIX")]
    write_sizes: Option<SizeMix>,
    /// The Zipf exponent of offsets; 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value = "1.1", value_parser = parse_skew)]
    offset_skew: f64,
    /// The Zipf exponent by which --rate is divided among the files; 0 is even
    #[arg(long, value_name = "EXPONENT", default_value = "0", value_parser = parse_skew)]
    #[arg(requires = "rate")]
    file_skew: f64,
    /// The clients that read and write each shared file, racing with each other
    #[arg(long, value_name = "COUNT", default_value = "1")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    writers: u16,
    /// The further clients that only read each shared file
    #[arg(long, value_name = "COUNT", default_value = "0")]
    readers: u16,
    /// How many files, from the first, are shared [default: all]
    #[arg(long, value_name = "COUNT")]
    shared_files: Option<usize>,
    /// An operation that succeeds later than this is also counted as a timeout
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_timeout)]
    request_timeout: Duration,
    /// Skips reading every file again at the end
    #[arg(long)]
    no_final_pass: bool,
    /// Records every operation in this file, as lines of JSON
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

#[derive(Args)]
#[command(next_help_heading = "Output")]
struct OutputOptions {
    /// Prints the report as JSON, and the summary to standard error
    #[arg(long)]
    json: bool,
}

fn parse_number(text: &str, minimum: f64, maximum: f64) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (minimum..=maximum).contains(number));
    number.ok_or_else(|| format!("expected a number from {minimum} to {maximum}"))
}

fn parse_skew(text: &str) -> Result<f64, String> {
    parse_number(text, 0.0, MAX_SKEW)
}

fn parse_warmup(text: &str) -> Result<Duration, String> {
    let warmup = parse_duration(text)?;
    (warmup <= MAX_WARMUP).then_some(warmup).ok_or_else(|| "expected up to 24h".into())
}

fn parse_time(text: &str) -> Result<SystemTime, String> {
    match parse_number(text, 0.0, u32::MAX.into()) {
        Ok(seconds) => Ok(SystemTime::UNIX_EPOCH + Duration::from_secs_f64(seconds)),
        Err(_) => humantime::parse_rfc3339_weak(text)
            .map_err(|_| "expected Unix seconds or a time such as 2030-01-31T12:00:00Z".into()),
    }
}

impl FileOptions {
    async fn prepare_files(&self, workers: &Workers, manifest: &mut Manifest) -> Result<()> {
        let encoding = match self.encoding.profile {
            Some(profile) => resolve_profile(profile, &(workers.create_client)(), None)?,
            None => self.encoding.to_encoding()?,
        };
        let file_count = self.files.get();
        print_message(format_args!(
            "writing {file_count} files of {}",
            format_size(self.file_size)
        ));
        cancel_on_signal(prepare_files(workers, manifest, file_count, self.file_size, encoding))
            .await
    }
}

/// Returns this executable with the global options that select and reach the grid.
fn build_service_command(options: &GlobalOptions) -> Result<ServiceCommand> {
    let config_path = ClientConfig::find_path(options.config.as_deref())?;
    let timeout = humantime::format_duration(options.get_client_options().timeout).to_string();
    Ok(ServiceCommand {
        program: std::env::current_exe().context("cannot find the truckee executable")?,
        arguments: vec!["--config".into(), config_path.into(), "--timeout".into(), timeout.into()],
    })
}

fn get_state_directory(manifest_path: &Path) -> PathBuf {
    manifest_path.with_added_extension("state")
}

impl LoadOptions {
    /// Returns the settings of a run on all files that starts at once and saves no state.
    fn into_run_options(self, options: &GlobalOptions) -> Result<RunOptions> {
        let interface = match self.interface {
            InterfaceName::Library => Interface::Library,
            InterfaceName::Mount => Interface::Mount(build_service_command(options)?),
            InterfaceName::MountDsync => Interface::MountDsync(build_service_command(options)?),
            InterfaceName::Nbd => Interface::Nbd(build_service_command(options)?),
        };
        let workload = Workload {
            read_share: self.read_percent / 100.0,
            write_sizes: self.write_sizes.unwrap_or_else(|| self.sizes.clone()),
            read_sizes: self.sizes,
            offset_skew: self.offset_skew,
            rate: self.rate,
            file_skew: self.file_skew,
            depth: self.depth.into(),
            shared_file_count: self.shared_files.unwrap_or(u32::MAX as usize),
            writer_count: self.writers.into(),
            reader_count: self.readers.into(),
        };
        Ok(RunOptions {
            workload,
            interface,
            part: Part::WHOLE,
            start_time: None,
            warmup: self.warmup,
            duration: self.duration,
            request_timeout: self.request_timeout,
            has_final_pass: !self.no_final_pass,
            history_path: self.history,
            state_directory: None,
        })
    }
}

impl OutputOptions {
    /// Prints `report`, and then fails if its verification did.
    fn print_report(&self, report: &Report) -> Result<()> {
        let summary = report.to_string();
        let printed = if self.json {
            print_message(summary.trim_end());
            report.write_json(BufWriter::new(get_standard_output()?))
        } else {
            print_line(summary.trim_end())
        };
        report.check_verdict().and(printed)
    }
}

/// Starts the threads. Their clients share one roster and nothing else.
fn start_workers(
    options: &GlobalOptions,
    thread_count: Option<NonZeroUsize>,
    cache_bytes: u64,
    asks_spare_share: bool,
) -> Result<Workers> {
    let config = ClientConfig::load(&ClientConfig::find_path(options.config.as_deref())?)?;
    let roster = open_roster(&config.roster_path, config.authority)?;
    let client_options = options.get_client_options();
    let create_client = move || {
        let network = Arc::new(TlsNetwork::new(config.private_key.clone()));
        let credential = Some(config.credential.clone());
        let pool = Pool::new(network, credential, roster.clone(), PoolOptions::default());
        let client = Client::new(pool, Entropy::from_system(), client_options.clone());
        client.set_cache_capacity(cache_bytes as usize);
        client.set_spare_share(asks_spare_share);
        client.with_read_leases(config.read_leases)
    };
    let thread_count = thread_count.map_or_else(available_parallelism, Ok)?;
    Workers::start_threads(thread_count, create_client).context("cannot start the threads")
}

fn load_file<T>(path: &Path, parse_text: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let text = fs::read_to_string(path).map_err(Into::into);
    text.and_then(|text| parse_text(&text))
        .with_context(|| format!("cannot read {}", path.display()))
}

fn merge_reports(paths: &[PathBuf]) -> Result<Report> {
    let mut merged = load_file(&paths[0], Report::parse_json)?;
    for path in &paths[1..] {
        let result = merged.merge_from(&load_file(path, Report::parse_json)?);
        result.with_context(|| format!("cannot merge {}", path.display()))?;
    }
    Ok(merged)
}

/// After a failure, the manifest lists the files that were finished, and is removed if none was.
async fn prepare_manifest(workers: &Workers, files: &FileOptions, path: &Path) -> Result<()> {
    let describe_failure = || format!("cannot create {}", path.display());
    let output = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    let mut output: File = output.with_context(describe_failure)?;
    let mut manifest = Manifest::default();
    let result = files.prepare_files(workers, &mut manifest).await;
    let saved = match manifest.expose_text() {
        text if text.is_empty() => fs::remove_file(path),
        text => output.write_all(text.as_bytes()).and_then(|()| output.sync_all()),
    };
    result.and(saved.with_context(describe_failure))
}

/// Prepares files, runs the load and deletes them, also after a failure or a signal.
async fn run_on_temporary_files(
    workers: &Workers,
    files: &FileOptions,
    run_options: &RunOptions,
    output: &OutputOptions,
) -> Result<()> {
    let mut manifest = Manifest::default();
    let run = async {
        files.prepare_files(workers, &mut manifest).await?;
        output.print_report(&cancel_on_signal(run_load(workers, &manifest, run_options)).await?)
    };
    let result = run.await;
    result.and(cancel_on_signal(delete_files(workers, &manifest)).await)
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let start_workers =
            || start_workers(options, self.threads, self.cache_size, self.spare_share);
        run_future(Threading::Single, async {
            match self.step.map(|step| *step) {
                None => {
                    let run_options = self.load.into_run_options(options)?;
                    let checked = run_options.workload.check_file_size(self.files.file_size);
                    checked.map_err(|error| UsageError(error.to_string()))?;
                    let workers = start_workers()?;
                    run_on_temporary_files(&workers, &self.files, &run_options, &self.output).await
                }
                Some(Step::Prepare { manifest, files }) => {
                    prepare_manifest(&start_workers()?, &files, &manifest).await
                }
                Some(Step::Run { manifest, part, start_at, load, output }) => {
                    let run_options = RunOptions {
                        part,
                        start_time: start_at,
                        state_directory: Some(get_state_directory(&manifest)),
                        ..load.into_run_options(options)?
                    };
                    let (manifest, workers) = (load_file(&manifest, str::parse)?, start_workers()?);
                    let report = cancel_on_signal(run_load(&workers, &manifest, &run_options));
                    output.print_report(&report.await?)
                }
                Some(Step::Merge { reports, output }) => {
                    output.print_report(&merge_reports(&reports)?)
                }
                Some(Step::Farm(farm)) => farm.run_load(&start_workers()?, options).await,
                Some(Step::Delete { manifest }) => {
                    let state_directory = get_state_directory(&manifest);
                    let manifest = load_file(&manifest, str::parse)?;
                    delete_files(&start_workers()?, &manifest).await?;
                    remove_snapshots(&state_directory, &manifest);
                    Ok(())
                }
            }
        })
    }
}
