//! Local file systems that fold case, renumber inodes or list names that they cannot look up.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, UNIX_EPOCH};

use rustix::process::Signal;

use crate::common::{Grid, Outcome, send_signal, wait_until};
use crate::harness::*;

/// A file system at `disk` in a grid's directory. Dropping it unmounts.
struct Disk(PathBuf);

impl Disk {
    /// Runs the mounting `script`, or returns `None` if this user or kernel cannot.
    fn mount(grid: &Grid, script: &str) -> Option<Self> {
        fs::create_dir_all(grid.get_path("disk")).unwrap();
        let mut command = Command::new("sh");
        let status = command.args(["-ec", script]).current_dir(grid.get_directory()).status();
        if !status.unwrap().success() {
            eprintln!("skipped: this user or kernel cannot run: {script}");
            return None;
        }
        Some(Self(grid.get_path("disk")))
    }

    fn mount_exfat(grid: &Grid) -> Option<Self> {
        let script = "test -e image || { truncate -s 32M image; mkfs.exfat image > /dev/null; }
            mount -o loop -t exfat-fuse image disk";
        Self::mount(grid, script)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let unmount = |options: &[&str]| Command::new("umount").args(options).arg(&self.0).status();
        if !unmount(&[]).is_ok_and(|status| status.success()) {
            drop(unmount(&["--lazy"]));
        }
    }
}

#[test]
fn listed_name_without_a_status_fails_and_keeps_its_copy() {
    let grid = start_grid();
    for name in ["café", "plain"] {
        write_file(&grid, &format!("tree/{name}"), name);
    }
    let script =
        "LC_ALL=C bindfs -o modules=iconv,from_code=UTF-8,to_code=ASCII//TRANSLIT tree disk";
    let Some(_disk) = Disk::mount(&grid, script) else { return };
    run_lines(&grid, &["sync tree main:backup"]);
    for line in ["sync disk main:backup --delete", "sync disk main:new", "cp -r disk main:copy"] {
        run_line(&grid, line).expect_failure(1, "is listed, but has no status");
    }
    assert_eq!(list_names(&grid, "main:backup"), "café plain");
    assert_eq!(list_names(&grid, "main:new"), "plain");
}

#[test]
fn case_insensitive_disk_follows_renames_and_refuses_collisions() {
    let grid = start_grid();
    let Some(_disk) = Disk::mount_exfat(&grid) else { return };
    run_lines(&grid, &["mkdir main:Shots", "put - main:Shots/scene", "put - main:notes"]);
    run_lines(
        &grid,
        &["sync main: disk/show", "mv main:Shots main:shots", "mv main:notes main:Notes"],
    );
    run_lines(&grid, &["sync main: disk/show --delete"]);
    let entries = fs::read_dir(grid.get_path("disk/show")).unwrap();
    let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
    names.sort();
    assert_eq!(names, ["Notes", "shots"]);
    assert_eq!(fs::read(grid.get_path("disk/show/shots/scene")).unwrap(), b"input");

    run_lines(&grid, &["create main:notes", "mkdir main:Shots", "create main:Shots/scene"]);
    for destination in ["disk/show", "disk/new"] {
        let line = format!("sync main: {destination} --delete --force");
        let errors = run_line(&grid, &line).expect_failure(1, "failed entries: 2");
        assert!(errors.contains("does not distinguish"), "{errors}");
    }
    assert_eq!(fs::read(grid.get_path("disk/show/Notes")).unwrap(), b"input");
    run_line(&grid, "cp -r main: disk/copy").expect_failure(1, "does not distinguish");
}

#[test]
fn copies_with_new_inode_numbers_are_no_conflict() {
    let grid = start_grid();
    write_file(&grid, "tree/directory/file", "first");
    write_file(&grid, "tree/file", "first");
    run_lines(&grid, &["sync tree main:", "sync main: output"]);
    let mut command = Command::new("sh");
    command.args(["-ec", "mkdir old; mv output/* old; cp -a old/* output"]);
    command.current_dir(grid.get_directory());
    assert!(command.status().unwrap().success());
    run_lines(&grid, &["put - main:directory/file", "put - main:file"]);
    assert_changes(&grid, "main: output", &["update directory/file", "update file"]);
}

#[test]
fn disks_that_share_a_path_keep_their_own_records() {
    let grid = start_grid();
    let rename = |old, new| fs::rename(grid.get_path(old), grid.get_path(new)).unwrap();
    write_file(&grid, "later", "later");
    run_lines(&grid, &["put - main:edited", "put - main:unedited", "sync main: output"]);
    write_file(&grid, "output/edited", "local work");
    rename("output", "first");
    run_lines(&grid, &["put later main:unedited", "sync main: output"]);
    rename("output", "second");
    rename("first", "output");
    run_line(&grid, "sync main: output").expect_failure(1, "failed entries: 1");
    assert_eq!(fs::read(grid.get_path("output/edited")).unwrap(), b"local work");
    assert_eq!(fs::read(grid.get_path("output/unedited")).unwrap(), b"later");
}

#[test]
fn different_files_with_equal_inode_numbers_stay_different() {
    let grid = start_grid();
    let script = "for name in first second; do
            mkdir -p tree/$name; mount -t tmpfs tmpfs tree/$name
            echo $name > tree/$name/a; ln tree/$name/a tree/$name/b
        done; bindfs tree disk";
    let _volumes = ["tree/first", "tree/second"].map(|name| Disk(grid.get_path(name)));
    let Some(_disk) = Disk::mount(&grid, script) else { return };
    run_lines(&grid, &["sync disk main:"]);
    grid.assert_contents("main:first/b", b"first\n");
    grid.assert_contents("main:second/b", b"second\n");
}

fn assert_mapped_stores_are_synced(grid: &Grid, directory: &Path) {
    let path = directory.join("file");
    fs::write(&path, "first").unwrap();
    let file = fs::File::options().read(true).write(true).open(&path).unwrap();
    #[expect(unsafe_code, reason = "a mapping has no safe constructor")]
    // SAFETY: no other process writes the file.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    for data in [b"draft", b"final"] {
        mapping.copy_from_slice(data);
        grid.run(&["sync", path.to_str().unwrap(), "main:"]).expect_text();
        grid.assert_contents("main:file", data);
    }
}

#[test]
fn later_store_to_a_dirty_mapped_page_is_synced() {
    let grid = start_grid();
    let script = "truncate -s 16M image; mkfs.ext4 -q image; mount -o loop image disk";
    let Some(disk) = Disk::mount(&grid, script) else { return };
    assert_mapped_stores_are_synced(&grid, &disk.0);
}

#[test]
fn later_store_to_a_mapped_page_of_tmpfs_is_synced() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    assert_mapped_stores_are_synced(&start_grid(), directory.path());
}

#[test]
fn later_store_to_a_mapped_page_of_ramfs_is_synced() {
    let grid = start_grid();
    let Some(disk) = Disk::mount(&grid, "mount -t ramfs ramfs disk") else { return };
    assert_mapped_stores_are_synced(&grid, &disk.0);
}

/// Keeps the process with this identifier stopped. Dropping it sends `SIGCONT`.
struct PauseGuard(u32);

impl PauseGuard {
    fn stop_process(process_id: u32) -> Self {
        send_signal(process_id, Signal::STOP);
        Self(process_id)
    }
}

impl Drop for PauseGuard {
    fn drop(&mut self) {
        send_signal(self.0, Signal::CONT);
    }
}

/// The write has set the file's times, and then waits for its buffer, which maps a file of a stopped `bindfs`.
#[test]
fn write_that_is_in_progress_during_a_sync_is_copied() {
    let grid = start_grid();
    let script = "truncate -s 16M image; mkfs.ext4 -q image; mount -o loop image disk";
    let Some(_disk) = Disk::mount(&grid, script) else { return };
    write_file(&grid, "disk/file", "draft");
    write_file(&grid, "tree/input", "final");
    fs::create_dir(grid.get_path("export")).unwrap();
    let mut command = Command::new("bindfs");
    command.args(["-f", "tree", "export"]).current_dir(grid.get_directory());
    let (mut bindfs, export) = (command.spawn().unwrap(), Disk(grid.get_path("export")));
    wait_until("bindfs has mounted", || export.0.join("input").exists());
    #[expect(unsafe_code, reason = "a mapping has no safe constructor")]
    // SAFETY: no process writes the file.
    let mapping =
        unsafe { memmap2::Mmap::map(&fs::File::open(export.0.join("input")).unwrap()) }.unwrap();
    let file = open_file(&grid, "disk/file");
    file.set_modified(UNIX_EPOCH).unwrap();
    let line = ["sync", "disk/file", "main:"];
    std::thread::scope(|scope| {
        // The scope joins the writer after a panic too, so the guard must be dropped inside it.
        let pause = PauseGuard::stop_process(bindfs.id());
        scope.spawn(|| file.write_all_at(&mapping, 0).unwrap());
        wait_until("the write has begun", || file.metadata().unwrap().mtime() != 0);
        let mut child = grid.build_command(&line).spawn().unwrap();
        // A correct sync waits for the write, so this timeout ends the pause.
        let deadline = Instant::now() + Duration::from_secs(5);
        wait_until("the sync has ended", || {
            child.try_wait().unwrap().is_some() || Instant::now() > deadline
        });
        drop(pause);
        Outcome::wait_for_child(child).expect_text();
    });
    drop((mapping, export));
    bindfs.kill().and_then(|()| bindfs.wait()).unwrap();
    grid.run(&line).expect_text();
    grid.assert_contents("main:file", b"final");
}

#[test]
fn later_store_to_a_mapped_page_of_an_overlay_is_synced() {
    let grid = start_grid();
    let script = "truncate -s 16M image; mkfs.ext4 -q image; mkdir layers; mount -o loop image layers
        mkdir layers/lower layers/upper layers/work
        mount -t overlay overlay -o lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work disk";
    let _layers = Disk(grid.get_path("layers"));
    let Some(disk) = Disk::mount(&grid, script) else { return };
    assert_mapped_stores_are_synced(&grid, &disk.0);
}

#[test]
fn later_store_to_a_mapped_page_of_an_overlay_on_tmpfs_is_synced() {
    let grid = start_grid();
    let script = "mkdir layers; mount -t tmpfs tmpfs layers; mkdir layers/lower layers/upper layers/work
        mount -t overlay overlay -o lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work disk";
    let _layers = Disk(grid.get_path("layers"));
    let Some(disk) = Disk::mount(&grid, script) else { return };
    assert_mapped_stores_are_synced(&grid, &disk.0);
}

/// Stores a counter to the first and then the last page of a file in `directory` throughout a sync.
fn assert_copy_is_not_torn(grid: &Grid, directory: &Path) {
    const FILE_SIZE: usize = 8 << 20;
    let path = directory.join("file");
    fs::write(&path, vec![1; FILE_SIZE]).unwrap();
    let file = fs::File::options().read(true).write(true).open(&path).unwrap();
    #[expect(unsafe_code, reason = "a mapping has no safe constructor")]
    // SAFETY: no other process writes the file.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    // One byte is read atomically, and the counter never returns to an earlier value.
    let mut store_counter = |counter| {
        for offset in [0, FILE_SIZE - 1] {
            *std::hint::black_box(&mut mapping[offset]) = counter;
        }
    };
    store_counter(0);
    let mut child = grid.build_command(&["sync", path.to_str().unwrap(), "main:"]).spawn().unwrap();
    let (mut counter, mut previous_byte_count) = (0u8, 0);
    while child.try_wait().unwrap().is_none() {
        let byte_count = count_read_bytes(child.id());
        if byte_count >= previous_byte_count + (256 << 10) {
            (counter, previous_byte_count) = (counter.saturating_add(1), byte_count);
            store_counter(counter);
        }
        std::thread::yield_now();
    }
    let outcome = Outcome::wait_for_child(child);
    if outcome.exit_code != Some(0) {
        outcome.expect_failure(1, "changed while it was read");
        return;
    }
    run_lines(grid, &["get main:file copy"]);
    let data = fs::read(grid.get_path("copy")).unwrap();
    let (first, last) = (data[0], data[FILE_SIZE - 1]);
    assert!(matches!(first.checked_sub(last), Some(0 | 1)), "the copy is torn: {first}, {last}");
}

/// Returns how many bytes the process `process_id` has read, or 0 once it has exited.
fn count_read_bytes(process_id: u32) -> u64 {
    let counters = fs::read_to_string(format!("/proc/{process_id}/io")).unwrap_or_default();
    counters.split_whitespace().nth(1).map_or(0, |count| count.parse().unwrap())
}

#[test]
fn mapped_stores_during_a_sync_from_tmpfs_tear_no_copy() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    assert_copy_is_not_torn(&start_grid(), directory.path());
}

#[test]
fn mapped_stores_during_a_sync_from_an_overlay_tear_no_copy() {
    let grid = start_grid();
    let script = "truncate -s 32M image; mkfs.ext4 -q image; mkdir layers; mount -o loop image layers
        mkdir layers/lower layers/upper layers/work
        mount -t overlay overlay -o lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work disk";
    let _layers = Disk(grid.get_path("layers"));
    let Some(disk) = Disk::mount(&grid, script) else { return };
    assert_copy_is_not_torn(&grid, &disk.0);
}

#[test]
fn file_that_shrinks_while_it_is_hashed_gets_another_attempt() {
    let (grid, directory) = (start_grid(), tempfile::tempdir_in("/dev/shm").unwrap());
    let path = directory.path().join("file");
    fs::write(&path, vec![1; 64 << 20]).unwrap();
    let line = ["sync", path.to_str().unwrap(), "main:"];
    let mut child = grid.build_command(&line).spawn().unwrap();
    while child.try_wait().unwrap().is_none() && count_read_bytes(child.id()) < 2 << 20 {
        std::thread::yield_now();
    }
    fs::File::options().write(true).open(&path).unwrap().set_len(1).unwrap();
    Outcome::wait_for_child(child).expect_text();
    grid.run(&line).expect_text();
    grid.assert_contents("main:file", &[1]);
}
