//! Two clients that write one file in place, without locks.

use std::fs::{self, File, FileTimes, Permissions};
use std::io::{IoSlice, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::time::{Duration, UNIX_EPOCH};

use rustix::io::Errno;

use crate::common::Outcome;
use crate::harness::{
    Mount, assert_errno, close_file, open_read_write, read_range, retry_on_errno, start_grid,
};
use crate::shell::build_script;

#[test]
fn write_on_a_stale_base_fails_until_the_file_is_read_again() {
    let (grid, root) = start_grid();
    let [loser, winner] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(loser.get_path("scene"), "original").unwrap();
    let file = open_read_write(&loser.get_path("scene"));
    assert_eq!(read_range(&file, 0, 4).unwrap(), b"orig");
    fs::write(winner.get_path("scene"), "the winner's version").unwrap();

    // The program may still rely on its first read.
    assert_eq!(read_range(&file, 0, 100).unwrap(), b"the winner's version");
    assert_errno(file.write_all_at(b"lost", 2), Errno::STALE);
    assert_errno(file.sync_all(), Errno::STALE);
    assert_errno(file.set_len(1), Errno::STALE);
    assert_errno(file.set_permissions(Permissions::from_mode(0o777)), Errno::STALE);
    assert_errno(file.set_modified(UNIX_EPOCH), Errno::STALE);
    assert_ne!(winner.get_path("scene").metadata().unwrap().mode() & 0o777, 0o777);

    assert_eq!(read_range(&file, 0, 100).unwrap(), b"the winner's version");
    file.write_all_at(b"our", 0).unwrap();
    close_file(file).unwrap();
    assert_eq!(fs::read(winner.get_path("scene")).unwrap(), b"our winner's version");
}

#[test]
fn writer_excludes_other_mounts_until_it_closes() {
    let (grid, root) = start_grid();
    let mounts = [(); 3].map(|()| Mount::start(&grid, &root, &["--busy-timeout", "1s"]));
    let paths = mounts.each_ref().map(|mount| mount.get_path("scene"));
    let mut holder = File::create(&paths[0]).unwrap();
    holder.write_all(b"first").unwrap();
    holder.sync_all().unwrap();
    let mut appender = File::options().append(true).open(&paths[2]).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| assert_errno(open_read_write(&paths[1]).write_all(b"x"), Errno::BUSY));
        scope.spawn(|| assert_errno(File::create(&paths[1]), Errno::BUSY));
        assert_errno(appender.write_all(b" refused"), Errno::BUSY);
    });
    assert!(mounts[1..].iter().all(|mount| mount.read_log().contains("locked by credential")));
    holder.write_all(b" half").unwrap();
    close_file(holder).unwrap();
    retry_on_errno(Errno::BUSY, || appender.write_all(b" appended")).unwrap();
    assert_eq!(fs::read(&paths[1]).unwrap(), b"first half appended");
}

#[test]
fn writer_whose_lease_is_broken_is_told_and_keeps_its_data() {
    let (grid, root) = start_grid();
    let [loser, winner] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(loser.get_path("scene"), "original").unwrap();
    let file = File::create(loser.get_path("scene")).unwrap();
    file.write_all_at(b"loser", 0).unwrap();
    grid.run(&["lock", "break", &format!("{root}/scene")]).expect_text();
    fs::write(winner.get_path("scene"), "winner").unwrap();

    assert_errno(file.sync_all(), Errno::STALE);
    assert_eq!(fs::read(loser.get_path("scene")).unwrap(), b"winner");
    assert_errno(file.write_all_at(b"more", 5), Errno::STALE);
    let unsaved = loser.find_unsaved_path();
    assert_eq!(fs::read(unsaved.join("data")).unwrap(), b"loser");
    assert!(fs::read_to_string(unsaved.join("changes")).unwrap().contains("\nwrite 0 5\n"));
    for path in [unsaved.join("data"), unsaved.join("changes"), unsaved] {
        assert_eq!(path.metadata().unwrap().mode() & 0o077, 0);
    }
    // A new descriptor starts from the winner's version, and the old one stays failed.
    fs::write(loser.get_path("scene"), "merged").unwrap();
    assert_errno(close_file(file), Errno::STALE);
    assert_eq!(fs::read(winner.get_path("scene")).unwrap(), b"merged");
}

#[test]
fn appends_from_two_mounts_arrive_once_and_whole() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    // Each `echo` of the first loop opens the file. The line of `dd` nearly fills a request.
    let shells = [0, 1].map(|index| {
        let script = format!(
            "for n in $(seq 1 30); do echo {index}-$n >> log; done
            for n in $(seq 31 500); do echo {index}-$n; done >> log
            printf '{index}-%1000000d\\n' 501 | dd bs=4M iflag=fullblock status=none >> log"
        );
        build_script("sh", &mounts[index].get_path(""), &script).spawn().unwrap()
    });
    shells.into_iter().for_each(|shell| _ = Outcome::wait_for_child(shell).expect_text());
    let log = fs::read_to_string(mounts[0].get_path("log")).unwrap();
    assert_eq!(log.lines().count(), 1002);
    for prefix in ["0-", "1-"] {
        let numbers = log.lines().filter_map(|line| line.strip_prefix(prefix));
        assert!(numbers.map(|number| number.trim().parse::<u32>().unwrap()).eq(1..=501));
    }
}

#[test]
fn attribute_changes_during_a_save_apply_together_with_it() {
    let (grid, root) = start_grid();
    let [saver, other] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let (path, time) = (other.get_path("frame"), UNIX_EPOCH + Duration::from_secs(1_000_000));
    fs::write(saver.get_path("frame"), "old").unwrap();
    let mut file = File::create(saver.get_path("frame")).unwrap();
    file.write_all(b"first").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
    file.sync_all().unwrap();
    file.write_all(b" second").unwrap();
    let times = FileTimes::new().set_accessed(time).set_modified(time);
    open_read_write(&path).set_times(times).unwrap();
    close_file(file).unwrap();

    let metadata = path.metadata().unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"first second");
    assert_eq!(metadata.mode() & 0o777, 0o600);
    assert_eq!([metadata.accessed().unwrap(), metadata.modified().unwrap()], [time; 2]);
}

#[test]
fn append_to_a_replaced_file_fails_in_its_call() {
    let (grid, root) = start_grid();
    let [appender, saver] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let mut file =
        File::options().create(true).append(true).open(appender.get_path("log")).unwrap();
    file.write_all(b"one ").unwrap();
    file.write_all(b"two").unwrap();
    fs::write(saver.get_path("log.tmp"), fs::read(saver.get_path("log")).unwrap()).unwrap();
    fs::rename(saver.get_path("log.tmp"), saver.get_path("log")).unwrap();
    assert_errno(file.write_all(b" three"), Errno::STALE);
    assert_eq!(fs::read(appender.get_path("log")).unwrap(), b"one two");
}

#[test]
fn vectored_appends_stay_whole() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let buffer_count = 256;
    std::thread::scope(|scope| {
        for (value, mount) in (1..).zip(&mounts) {
            let mut file =
                File::options().create(true).append(true).open(mount.get_path("log")).unwrap();
            scope.spawn(move || {
                // Linux counts a buffer that crosses a page boundary twice.
                let memory = [value; 256];
                let buffer = &memory[memory.as_ptr().align_offset(128)..][..100];
                let buffers = vec![IoSlice::new(buffer); buffer_count];
                (0..10).for_each(|_| {
                    assert_eq!(file.write_vectored(&buffers).unwrap(), 100 * buffer_count)
                });
            });
        }
    });
    let log = fs::read(mounts[0].get_path("log")).unwrap();
    let is_whole = |record: &&[u8]| record.iter().all(|byte| *byte == record[0]);
    assert_eq!(log.chunks(100 * buffer_count).filter(is_whole).count(), 20);
}

#[test]
fn reader_of_a_read_only_link_does_not_block_a_change_of_mode() {
    use std::os::unix::fs::PermissionsExt;
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    grid.run_with_input(&["put", "-", &format!("{root}/file")], b"data").expect_text();
    let capability = grid.run(&["cap", &format!("{root}/file"), "--read"]).expect_text();
    grid.run(&["ln", &capability, &format!("{root}/link")]).expect_text();
    let _reader = File::open(mount.get_path("link")).unwrap();
    fs::set_permissions(mount.get_path("file"), fs::Permissions::from_mode(0o600)).unwrap();
}
