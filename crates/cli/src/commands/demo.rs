//! `truckee demo`.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tempfile::TempDir;
use truckee_client::{Client, Edit, Encoding, File, StreamPosition};
use truckee_format::Entropy;

use crate::local::LocalGrid;
use crate::options::GlobalOptions;
use crate::output::{print_line, print_message};
use crate::runtime::{Threading, run_future};
use crate::session::load_client;
use crate::signals::cancel_on_signal;
use crate::units::format_size;

const SERVER_COUNT: usize = 12;
const KILLED_RACK_COUNT: usize = 2;
const FILE_BYTES: usize = 64 << 20;
const EDIT_BYTES: usize = 4 << 10;
const EDIT_COUNT: usize = 200;

/// Starts a temporary grid, edits a file, kills two racks, and edits and verifies again
#[derive(clap::Args)]
pub struct Arguments {}

/// Stops its processes on drop, before its directory is deleted.
struct TemporaryGrid {
    grid: LocalGrid,
    _directory: TempDir,
}

impl Drop for TemporaryGrid {
    fn drop(&mut self) {
        if let Err(error) = self.grid.stop_processes() {
            print_message(format_args!("warning: cannot stop the grid: {error:#}"));
        }
    }
}

/// A file on the grid, and the bytes that it must have.
struct ModelledFile {
    client: Client,
    file: File,
    expected: Vec<u8>,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_future(Threading::Multiple, cancel_on_signal(run_demo(options)))?;
        print_line("Stopped the grid and deleted its files.")
    }
}

async fn run_demo(options: &GlobalOptions) -> Result<()> {
    let directory = TempDir::with_prefix("truckee-demo-").with_context(|| {
        format!("cannot create a directory in {}", std::env::temp_dir().display())
    })?;
    let temporary =
        TemporaryGrid { grid: LocalGrid::lock_directory(directory.path())?, _directory: directory };
    let (grid, start_time) = (&temporary.grid, Instant::now());
    grid.create_files(SERVER_COUNT, SERVER_COUNT)?;
    grid.start_servers().await?;
    print_line(format_args!(
        "Started {SERVER_COUNT} server processes in {SERVER_COUNT} racks in {:.2?}.",
        start_time.elapsed()
    ))?;

    let client = load_client(&grid.layout.get_client_path(), options)?;
    let mut model = ModelledFile::store_random_file(client).await?;
    model.apply_edits().await?;
    model.verify_contents().await?;
    for share in model.file.list_shares().iter().take(KILLED_RACK_COUNT) {
        grid.get_server_daemon(&share.server).send_signal(Signal::KILL)?;
        print_line(format_args!("Killed {}, which holds share {}.", share.rack, share.index))?;
    }
    model.apply_edits().await?;
    model.verify_contents().await
}

fn generate_data(entropy: &Entropy, byte_count: usize) -> Vec<u8> {
    let mut data = vec![0; byte_count];
    entropy.fill_bytes(&mut data);
    data
}

#[expect(clippy::disallowed_methods, reason = "no directory owns the file")]
impl ModelledFile {
    async fn store_random_file(client: Client) -> Result<Self> {
        let (expected, encoding) =
            (generate_data(client.get_entropy(), FILE_BYTES), Encoding::default());
        let start_time = Instant::now();
        let file = client.allocate_file(encoding).await?;
        file.write_stream(StreamPosition::Replace, &expected[..], Edit::new()).await?;
        print_line(format_args!(
            "Stored {} of random data, encrypted and coded {}-of-{}, in {:.2?}.",
            format_size(FILE_BYTES as u64),
            encoding.needed_shares(),
            encoding.total_shares(),
            start_time.elapsed()
        ))?;
        Ok(Self { client, file, expected })
    }

    /// Returns the bytes exchanged with all servers so far, including the stragglers' replies.
    async fn measure_traffic(&self) -> u64 {
        self.client.flush_requests().await;
        let traffic = self.client.get_pool().get_traffic();
        traffic.bytes_sent + traffic.bytes_received
    }

    async fn apply_edits(&mut self) -> Result<()> {
        let (entropy, initial_traffic) = (self.client.get_entropy(), self.measure_traffic().await);
        let mut latencies = Vec::new();
        for _ in 0..EDIT_COUNT {
            let offset =
                entropy.generate_below((FILE_BYTES / EDIT_BYTES) as u64) * EDIT_BYTES as u64;
            let data = generate_data(entropy, EDIT_BYTES);
            self.expected[offset as usize..][..EDIT_BYTES].copy_from_slice(&data);
            let start_time = Instant::now();
            self.file.write(offset, data).await?;
            latencies.push(start_time.elapsed());
        }
        latencies.sort();
        print_line(format_args!(
            "Made {EDIT_COUNT} durable edits of {}: median {:.1?}, slowest {:.1?}, {} of traffic each.",
            format_size(EDIT_BYTES as u64),
            latencies[EDIT_COUNT / 2],
            latencies[EDIT_COUNT - 1],
            format_size((self.measure_traffic().await - initial_traffic) / EDIT_COUNT as u64)
        ))
    }

    async fn verify_contents(&self) -> Result<()> {
        let start_time = Instant::now();
        let actual = self.file.read(0, FILE_BYTES as u64).await?;
        ensure!(actual.data == self.expected, "version {} differs from the model", actual.version);
        print_line(format_args!(
            "Read version {} in {:.2?}: every byte matches the local copy.",
            actual.version,
            start_time.elapsed()
        ))
    }
}
