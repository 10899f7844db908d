//! What other clients see of a rewrite or a large write, and what survives the mount's death.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::thread::sleep;
use std::time::Duration;

use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::process::Signal;

use crate::common::{Grid, generate_data, wait_until};
use crate::harness::{Mount, close_file, read_range, start_grid};
use crate::shell::run_script;

/// It exceeds the data that one batch keeps in memory.
const LARGE_BYTES: usize = 52 << 20;
/// It exceeds the delay of a background commit.
const COMMIT_WAIT: Duration = Duration::from_millis(1500);

fn get_version(grid: &Grid, target: &str) -> u64 {
    grid.run(&["stat", "--json", target]).expect_json::<serde_json::Value>()["version"]
        .as_u64()
        .unwrap()
}

/// Asserts that one version after `old_version` has changed the contents. A descriptor's first overwrite
/// retains its parent, which may be the empty version of its lease's acquisition.
fn assert_one_overwrite(grid: &Grid, target: &str, old_version: u64, old_contents: &[u8]) {
    let list = grid.run(&["version", "list", "--json", target]).expect_json::<serde_json::Value>();
    let parent_version = list["versions"][0]["version"].as_u64().unwrap();
    assert!((old_version..=old_version + 1).contains(&parent_version), "{old_version}: {list}");
    assert_eq!(get_version(grid, target), parent_version + 1, "the overwrite is split");
    let arguments = ["get", "--at-version", &parent_version.to_string(), target, "-"];
    let parent_contents = grid.run(&arguments).expect_bytes();
    assert!(
        parent_contents == old_contents,
        "version {parent_version} has a part of the overwrite"
    );
}

#[test]
fn large_sparse_rewrite_becomes_one_version_at_its_close() {
    let (grid, root) = start_grid();
    let [mount, observer] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let (target, mut data) = (format!("{root}/image"), generate_data(LARGE_BYTES));
    fs::write(mount.get_path("image"), "old").unwrap();
    let (old_version, mut file) =
        (get_version(&grid, &target), File::create(mount.get_path("image")).unwrap());
    data.chunks(1 << 20).for_each(|chunk| file.write_all(chunk).unwrap());
    // These are more ranges than an ordinary version holds.
    let offsets = (10..3000).map(|index| index * 20_000_003);
    offsets.clone().for_each(|offset| file.write_all_at(b"extent", offset).unwrap());
    data[3..9].copy_from_slice(b"header");
    file.write_all_at(b"header", 3).unwrap();
    sleep(COMMIT_WAIT);
    grid.assert_contents(&target, b"old");

    let assert_contents = |mount: &Mount| {
        let reader = File::open(mount.get_path("image")).unwrap();
        assert!(read_range(&reader, 0, LARGE_BYTES).unwrap() == data);
        for offset in offsets.clone().step_by(97) {
            assert_eq!(read_range(&reader, offset - 1, 8).unwrap(), b"\0extent\0");
        }
    };
    assert_contents(&mount);
    close_file(file).unwrap();
    assert_one_overwrite(&grid, &target, old_version, b"old");
    assert_contents(&observer);
}

#[test]
fn one_large_write_becomes_one_version() {
    let (grid, root) = start_grid();
    let (mount, target) = (Mount::start(&grid, &root, &[]), format!("{root}/file"));
    fs::write(mount.get_path("file"), "old").unwrap();
    let mut contents = b"old".to_vec();
    // The second length ends with a maximal request, and must still be durable at once.
    let sync_cases = [(1020 << 10, libc::O_SYNC), (1 << 20, libc::O_SYNC)];
    for (length, flags) in sync_cases.into_iter().chain([(20 << 20, 0), (2 * LARGE_BYTES, 0)]) {
        let (old_version, data) = (get_version(&grid, &target), generate_data(length));
        let file =
            File::options().write(true).custom_flags(flags).open(mount.get_path("file")).unwrap();
        assert_eq!(file.write_at(&data, 1).unwrap(), length);
        let _open_file = (flags == libc::O_SYNC).then_some(file);
        if length != 1 << 20 {
            assert_one_overwrite(&grid, &target, old_version, &contents);
        }
        contents = [b"o", &data[..]].concat();
        grid.assert_contents(&target, &contents);
    }
}

#[test]
fn paused_server_adds_only_an_empty_version_before_a_large_write() {
    let (grid, root) = start_grid();
    let (mount, target) = (Mount::start(&grid, &root, &[]), format!("{root}/file"));
    grid.run_with_input(&["put", "-", &target], b"old").expect_text();
    let (old_version, data) = (get_version(&grid, &target), generate_data(20 << 20));
    let paused_servers = &grid.list_share_servers(&target)[..1];
    grid.signal_servers(paused_servers, Signal::STOP);
    let file = mount.open_or_create("file");
    assert_eq!(file.write_at(&data, 1).unwrap(), data.len());
    close_file(file).unwrap();
    grid.signal_servers(paused_servers, Signal::CONT);
    assert_eq!(get_version(&grid, &target), old_version + 2);
    assert_one_overwrite(&grid, &target, old_version, b"old");
}

#[test]
fn other_threads_commit_no_part_of_a_large_write() {
    let (grid, root) = start_grid();
    let [mount, observer] =
        [&[][..], &["--pin"]].map(|options| Mount::start(&grid, &root, options));
    let open_image = |flags| {
        File::options().write(true).custom_flags(flags).open(mount.get_path("image")).unwrap()
    };
    let size = 2 * LARGE_BYTES as u64;
    File::create(mount.get_path("image")).unwrap().set_len(2 * size).unwrap();
    // The other thread commits with its write, or with its `close`.
    for (value, flags) in [(1, libc::O_SYNC), (2, 0)] {
        let (file, data) = (open_image(0), vec![value; size as usize]);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| file.write_all_at(&data, 0).unwrap());
            while !writer.is_finished() {
                open_image(flags).write_all_at(b"other", size + 99_999).unwrap();
                let version = File::open(observer.get_path("image")).unwrap();
                let [first, last] = [0, size - 1].map(|it| read_range(&version, it, 1).unwrap());
                assert_eq!(first, last, "part of the call is committed with flags {flags:#o}");
            }
        });
    }
}

#[test]
fn write_with_rwf_sync_commits_no_part_of_a_large_write() {
    let (grid, root) = start_grid();
    let [mount, observer] =
        [&[][..], &["--pin"]].map(|options| Mount::start(&grid, &root, options));
    let (file, size) = (mount.open_or_create("image"), LARGE_BYTES as u64);
    file.set_len(2 * size).and_then(|()| file.sync_all()).unwrap();
    for (value, flags) in [(1, ReadWriteFlags::SYNC), (2, ReadWriteFlags::DSYNC)] {
        let data = vec![value; size as usize];
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| file.write_all_at(&data, 0).unwrap());
            // A read takes no lock of the inode, so it returns the first request's data during the call.
            while !writer.is_finished() && read_range(&file, 0, 1).unwrap() != [value] {}
            assert_eq!(pwritev2(&file, &[IoSlice::new(&[value])], size, flags), Ok(1));
            let version = File::open(observer.get_path("image")).unwrap();
            let bytes = [0, size - 1, size].map(|it| read_range(&version, it, 1).unwrap()[0]);
            assert_eq!(bytes, [value; 3], "part of the call is committed with {flags:?}");
        });
    }
}

/// The other descriptor writes first, because its write would wait for the end of the call.
#[test]
fn close_of_an_earlier_writer_commits_no_part_of_a_large_write() {
    let (grid, root) = start_grid();
    let [mount, observer] =
        [&[][..], &["--pin"]].map(|options| Mount::start(&grid, &root, options));
    let [file, other] = [(); 2].map(|()| mount.open_or_create("image"));
    let (data, size) = (vec![1; LARGE_BYTES], LARGE_BYTES as u64);
    other.write_all_at(&[1], size).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| file.write_all_at(&data, 0).unwrap());
        while !writer.is_finished() && read_range(&file, 0, 1).unwrap() != [1] {}
        close_file(other).unwrap();
        // An `open` on the observer pins the version that the `close` has acknowledged, or a later one.
        let version = File::open(observer.get_path("image")).unwrap();
        let bytes = [0, size - 1, size].map(|it| read_range(&version, it, 1).unwrap()[0]);
        assert_eq!(bytes, [1; 3], "part of the call is committed");
    });
}

#[test]
fn appends_from_page_aligned_buffers_do_not_interleave() {
    const RECORD_BYTES: usize = 3 << 20;
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(mounts[0].get_path("log"), "").unwrap();
    std::thread::scope(|scope| {
        for (value, mount) in (1..).zip(&mounts) {
            let mut log = File::options().append(true).open(mount.get_path("log")).unwrap();
            let mut record = memmap2::MmapMut::map_anon(RECORD_BYTES).unwrap();
            record.fill(value);
            scope.spawn(move || (0..4).for_each(|_| log.write_all(&record).unwrap()));
        }
    });
    let data = fs::read(mounts[0].get_path("log")).unwrap();
    assert_eq!(data.len(), 8 * RECORD_BYTES);
    assert!(data.chunk_by(u8::eq).all(|run| run.len() % RECORD_BYTES == 0));
}

#[test]
fn mount_that_ends_during_a_rewrite_leaves_the_old_contents() {
    let (grid, root) = start_grid();
    for (signal, exit_code) in [(Signal::KILL, None), (Signal::TERM, Some(1))] {
        let mut mount = Mount::start(&grid, &root, &[]);
        fs::write(mount.get_path("scene"), "old").unwrap();
        let mut file = File::create(mount.get_path("scene")).unwrap();
        file.write_all(b"half\n").unwrap();
        sleep(COMMIT_WAIT);
        assert_eq!(mount.stop_process(signal), exit_code);
        grid.assert_contents(&format!("{root}/scene"), b"old");
        if exit_code.is_some() {
            assert_eq!(fs::read(mount.find_unsaved_path().join("data")).unwrap(), b"half\n");
        }
        grid.run(&["lock", "break", &format!("{root}/scene")]).expect_text();
    }
}

#[test]
fn rewrite_of_an_empty_file_is_invisible_unless_an_early_close_acknowledged_it() {
    let (grid, root) = start_grid();
    let mut mount = Mount::start(&grid, &root, &[]);
    let reader = Mount::start(&grid, &root, &[]);
    let [mut scene, mut log] = ["scene", "log"].map(|name| {
        fs::write(mount.get_path(name), "").unwrap();
        File::create(mount.get_path(name)).unwrap()
    });
    // A shell's redirection duplicates the descriptor and closes the original.
    close_file(log.try_clone().unwrap()).unwrap();
    scene.write_all(b"half").unwrap();
    // The second background commit of `log` starts a full interval after that of `scene` would.
    for expected in ["a", "aa"] {
        log.write_all(b"a").unwrap();
        wait_until("the background commit is visible", || {
            fs::read(reader.get_path("log")).unwrap() == expected.as_bytes()
        });
    }
    mount.stop_process(Signal::KILL);
    grid.assert_contents(&format!("{root}/scene"), b"");
}

#[test]
fn truncation_without_a_write_is_durable_at_its_close() {
    let (grid, root) = start_grid();
    let mut mount = Mount::start(&grid, &root, &[]);
    fs::write(mount.get_path("log"), "old").unwrap();
    close_file(File::create(mount.get_path("log")).unwrap()).unwrap();
    mount.stop_process(Signal::KILL);
    grid.assert_contents(&format!("{root}/log"), b"");
}

#[test]
fn sync_command_does_not_publish_the_rewrite_of_another_file() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    fs::write(mount.get_path("scene"), "old").unwrap();
    let mut file = File::create(mount.get_path("scene")).unwrap();
    file.write_all(b"half").unwrap();
    run_script(&mount.get_path(""), "touch notes; sync notes; sync -f notes");
    grid.assert_contents(&format!("{root}/scene"), b"old");
}

#[test]
fn syncfs_is_durable_unless_the_mount_has_logged_that_the_kernel_withholds_it() {
    let (grid, root) = start_grid();
    let mut mount = Mount::start(&grid, &root, &[]);
    let mut file = File::create(mount.get_path("file")).unwrap();
    file.write_all(b"data").unwrap();
    match mount.read_log().contains("does not pass sync and syncfs") {
        true => file.sync_all().unwrap(),
        false => rustix::fs::syncfs(File::open(mount.get_path("")).unwrap()).unwrap(),
    }
    mount.stop_process(Signal::KILL);
    grid.assert_contents(&format!("{root}/file"), b"data");
}
