//! A large random file takes thousands of edits and equals a local model while racks fail.
//!
//! `TRUCKEE_TEST_FILE_SIZE` sets the size, 256MiB by default. `4GiB` needs about 20 GiB of disk.
//! The test prints its memory and start-up measurements.

mod common;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::process::Child;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use common::{Grid, Outcome, generate_data, wait_until};
use futures::future::try_join_all;
use rand::random_range;

const MAX_RESIDENT_BYTES: u64 = 256 << 20;
const SEGMENT_BYTES: u64 = 4096;
const CHUNK_BYTES: u64 = 1 << 20;
/// Each phase makes this many library edits, and then this many with `truckee write`.
const LIBRARY_EDIT_COUNT: usize = 1000;
const COMMAND_EDIT_COUNT: usize = 10;

/// Reads a field such as `VmHWM` of a process that has not exited.
fn read_memory_bytes(pid: u32, field: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find(|line| line.starts_with(field))?;
    Some(line.split_whitespace().nth(1)?.parse::<u64>().ok()? << 10)
}

fn check_memory(subject: &str, resident_bytes: u64) {
    println!("{subject}: peak RSS {}", ByteSize(resident_bytes));
    assert!((1..MAX_RESIDENT_BYTES).contains(&resident_bytes), "{subject}: {resident_bytes} bytes");
}

/// Runs `consume_output` on `child`, and checks the peak RSS that `child` reaches until it exits.
fn monitor_child<T>(subject: &str, child: Child, consume_output: impl FnOnce(Child) -> T) -> T {
    let (pid, start_time) = (child.id(), Instant::now());
    let sampler = std::thread::spawn(move || {
        let samples = std::iter::from_fn(|| {
            std::thread::sleep(Duration::from_millis(5));
            read_memory_bytes(pid, "VmHWM")
        });
        samples.max().unwrap_or(0)
    });
    let result = consume_output(child);
    check_memory(&format!("{subject} in {:.1?}", start_time.elapsed()), sampler.join().unwrap());
    result
}

fn check_server_memory(grid: &Grid, subject: &str) {
    let pids = grid.list_servers().into_iter().filter_map(|server| server.pid);
    let peak_bytes = pids.map(|pid| read_memory_bytes(pid, "VmHWM").unwrap()).max().unwrap();
    check_memory(&format!("largest server, {subject}"), peak_bytes);
}

fn measure_restart(grid: &Grid, subject: &str) {
    grid.stop_servers();
    let start_time = Instant::now();
    grid.restart_servers();
    check_server_memory(grid, &format!("{subject}, grid started in {:.0?}", start_time.elapsed()));
}

struct Scenario {
    grid: Grid,
    capability: String,
    model: File,
}

impl Scenario {
    fn put_random_file(grid: Grid, size: u64) -> Self {
        let mut model = File::create_new(grid.get_path("model")).unwrap();
        for offset in (0..size).step_by(CHUNK_BYTES as usize) {
            model.write_all(&generate_data(CHUNK_BYTES.min(size - offset) as usize)).unwrap();
        }
        let child = grid.build_command(&["put", "model"]).spawn().unwrap();
        let capability = monitor_child("put", child, Outcome::wait_for_child).expect_text();
        Self { grid, capability, model }
    }

    fn get_size(&self) -> u64 {
        self.model.metadata().unwrap().len()
    }

    /// Applies a random edit to the model and returns it. Half of the edits are aligned, and some
    /// extend the file.
    fn generate_edit(&self, max_bytes: u64) -> (u64, Vec<u8>) {
        let size = self.get_size();
        let (mut offset, mut length) = match random_range(0..100) {
            0 => (random_range(size - 10_000..size + 10_000), random_range(1..=max_bytes)),
            1..30 => (random_range(0..CHUNK_BYTES), random_range(1..=max_bytes)),
            30..60 => (random_range(0..size), random_range(1..=SEGMENT_BYTES)),
            _ => (random_range(0..size), random_range(1..=max_bytes)),
        };
        if rand::random() {
            offset -= offset % SEGMENT_BYTES;
            length = length.next_multiple_of(SEGMENT_BYTES);
        }
        let data = generate_data(length as usize);
        self.model.write_all_at(&data, offset).unwrap();
        (offset, data)
    }

    async fn apply_library_edits(&self) {
        let client = self.grid.connect_client();
        let file = client.open_file(&self.capability.parse().unwrap()).await.unwrap();
        let mut edit_count = 0;
        while edit_count < LIBRARY_EDIT_COUNT {
            let edits: Vec<_> =
                (0..random_range(1..=4)).map(|_| self.generate_edit(64 << 10)).collect();
            edit_count += edits.len();
            let (offset, length) = (edits[0].0, edits[0].1.len());
            // Concurrent writes apply in the order of their first poll, as in the model.
            let writes = edits.into_iter().map(|(offset, data)| file.write(offset, data));
            try_join_all(writes).await.unwrap();
            let mut expected = vec![0; length];
            self.model.read_exact_at(&mut expected, offset).unwrap();
            let actual = file.read(offset, length as u64).await.unwrap().data;
            assert!(actual == expected, "{length} bytes at {offset} differ");
        }
    }

    fn apply_edits(&self) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(self.apply_library_edits());
        for index in 0..COMMAND_EDIT_COUNT {
            // The longer edits are streamed through the servers' staging.
            let (offset, data) = self.generate_edit(if index < 3 { 16 << 20 } else { 64 << 10 });
            let arguments = ["write", &self.capability, "--offset", &offset.to_string()];
            self.grid.run_with_input(&arguments, &data).expect_text();
        }
    }

    fn compare_with_model(&self, subject: &str) {
        let child = self.grid.build_command(&["get", &self.capability, "-"]).spawn().unwrap();
        monitor_child(&format!("get, {subject},"), child, |mut child| {
            let (mut stdout, mut offset) = (child.stdout.take().unwrap(), 0);
            loop {
                let mut actual = Vec::with_capacity(CHUNK_BYTES as usize);
                if (&mut stdout).take(CHUNK_BYTES).read_to_end(&mut actual).unwrap() == 0 {
                    break;
                }
                let mut expected = vec![0; actual.len()];
                self.model.read_exact_at(&mut expected, offset).unwrap();
                assert!(actual == expected, "{subject}: the chunk at {offset} differs");
                offset += actual.len() as u64;
            }
            Outcome::wait_for_child(child).expect_bytes();
            assert_eq!(offset, self.get_size());
        });
        check_server_memory(&self.grid, subject);
    }

    fn wait_for_current_shares(&self) {
        let run_check = || self.grid.run(&["check", &self.capability]).exit_code == Some(0);
        wait_until("all shares are current", run_check);
    }
}

#[test]
fn edited_file_equals_its_model_through_two_double_rack_failures() {
    let size = std::env::var("TRUCKEE_TEST_FILE_SIZE").unwrap_or("256MiB".into());
    let grid = Grid::start();
    // The caches would otherwise grow with the machine's memory, which MAX_RESIDENT_BYTES does not.
    for server in grid.list_servers() {
        let path = server.data_directory.with_file_name("server.toml");
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("{text}max_cache_size = \"192 MiB\"\n")).unwrap();
    }
    measure_restart(&grid, "empty");
    let scenario = Scenario::put_random_file(grid, size.parse::<ByteSize>().unwrap().0);
    let (grid, capability) = (&scenario.grid, &scenario.capability);
    scenario.apply_edits();
    scenario.compare_with_model("all racks up");

    // Each rack has one server. Shares 0 to 2 are systematic, so both failures force decoding.
    let servers = grid.list_share_servers(capability);
    grid.kill_servers(&servers[..2]);
    scenario.apply_edits();
    scenario.compare_with_model("two racks killed");

    // The returned racks have missed every edit since, and get no time to catch up.
    grid.restart_servers();
    grid.kill_servers(&servers[2..4]);
    scenario.compare_with_model("two others killed");
    scenario.apply_edits();
    scenario.compare_with_model("edited again");

    grid.restart_servers();
    scenario.wait_for_current_shares();
    grid.run(&["check", capability, "--verify"]).expect_text();
    check_server_memory(grid, "caught up and verified");
    measure_restart(grid, "full");
    scenario.compare_with_model("restarted");
}
