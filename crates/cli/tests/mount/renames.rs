//! Renames that race another mount's rename, save or lock.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::io::Errno;

use crate::harness::{
    Mount, assert_errno, close_file, open_read_write, read_range, retry_on_errno, start_grid,
};

/// Runs `operation` on all mounts, each `round * 100` µs after the previous, and returns the indexes
/// of those that succeed.
fn list_winners(
    mounts: &[Mount],
    round: usize,
    operation: impl Fn(usize, &Mount) -> io::Result<()> + Sync,
) -> Vec<usize> {
    thread::scope(|scope| {
        let spawn_thread = |index: usize| {
            let operation = &operation;
            scope.spawn(move || {
                thread::sleep(Duration::from_micros((100 * round * index) as u64));
                operation(index, &mounts[index]).is_ok().then_some(index)
            })
        };
        let threads: Vec<_> = (0..mounts.len()).map(spawn_thread).collect();
        threads.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
    })
}

fn move_to_backup(path: &Path) -> io::Result<()> {
    fs::rename(path, path.with_extension("1"))
}

#[test]
fn equal_renames_on_three_mounts_have_one_winner() {
    let (grid, root) = start_grid();
    let mounts = [(); 3].map(|()| Mount::start(&grid, &root, &[]));
    fs::create_dir(mounts[0].get_path("claimed")).unwrap();
    for round in 0..120 {
        let source = format!("job-{round}");
        match round % 2 {
            0 => fs::write(mounts[0].get_path(&source), "job").unwrap(),
            _ => fs::create_dir(mounts[0].get_path(&source)).unwrap(),
        }
        let target =
            if round % 4 < 2 { format!("{source}.claimed") } else { format!("claimed/{source}") };
        let claim_job =
            |_, mount: &Mount| fs::rename(mount.get_path(&source), mount.get_path(&target));
        assert_eq!(list_winners(&mounts, round / 4, claim_job).len(), 1, "{source} to {target}");
    }
}

#[test]
fn racing_backup_saves_of_one_version_have_at_most_one_winner() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let mut winner_count = 0;
    for round in 0..60 {
        let name = format!("scene-{round}");
        fs::write(mounts[0].get_path(&name), "base").unwrap();
        for mount in &mounts {
            assert_eq!(fs::read(mount.get_path(&name)).unwrap(), b"base");
        }
        let winners = list_winners(&mounts, 2 * round, |index, mount| {
            // In every other round the second mount saves in place.
            if index == 0 || round % 2 == 0 {
                move_to_backup(&mount.get_path(&name))?;
            }
            let mut file = File::create(mount.get_path(&name))?;
            file.write_all(&[index as u8])?;
            close_file(file)
        });
        for winner in winners {
            assert_eq!(fs::read(mounts[0].get_path(&name)).unwrap(), [winner as u8], "{name}");
            winner_count += 1;
        }
    }
    assert!(winner_count > 0);
}

#[test]
fn backup_rename_and_its_fallback_leave_a_file_that_another_mount_rewrites() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &["--busy-timeout", "1s"]));
    let [first_path, second_path] = mounts.each_ref().map(|mount| mount.get_path("scene"));
    fs::write(&first_path, "base").unwrap();
    assert_eq!(fs::read(&second_path).unwrap(), b"base");
    let mut file = File::create(&first_path).unwrap();
    file.write_all(b"first").unwrap();
    assert_errno(move_to_backup(&second_path), Errno::BUSY);
    assert_errno(fs::remove_file(&second_path), Errno::BUSY);

    close_file(file).unwrap();
    assert_errno(retry_on_errno(Errno::BUSY, || move_to_backup(&second_path)), Errno::STALE);
    assert!(fs::remove_file(&second_path).is_err());
    assert_eq!(fs::read(&second_path).unwrap(), b"first");
    retry_on_errno(Errno::BUSY, || move_to_backup(&second_path)).unwrap();
}

#[test]
fn save_through_a_descriptor_fails_after_another_mount_made_the_file_its_backup() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let [first_path, second_path] = mounts.each_ref().map(|mount| mount.get_path("scene"));
    fs::write(&first_path, "base").unwrap();
    assert_eq!(fs::read(&first_path).unwrap(), fs::read(&second_path).unwrap());
    let file = open_read_write(&first_path);
    move_to_backup(&second_path).unwrap();
    assert_errno(file.set_len(0), Errno::STALE);
    drop(file);
    fs::write(first_path.with_extension("1"), "the backup stays writable").unwrap();
}

#[test]
fn buffered_writes_go_to_recovery_after_a_lost_lease_and_a_backup_save() {
    let (grid, root) = start_grid();
    let saver = Mount::start(&grid, &root, &[]);
    for (name, truncates) in [("rewritten", true), ("edited", false)] {
        let writer = Mount::start(&grid, &root, &[]);
        let path = saver.get_path(name);
        fs::write(writer.get_path(name), "base").unwrap();
        let mut file =
            File::options().write(true).truncate(truncates).open(writer.get_path(name)).unwrap();
        file.write_all(b"first").unwrap();
        if !truncates {
            file.sync_all().unwrap();
        }
        grid.run(&["lock", "break", &format!("{root}/{name}")]).expect_text();
        let expected = fs::read(&path).unwrap();
        move_to_backup(&path).unwrap();
        fs::write(&path, "second").unwrap();
        if truncates {
            assert_errno(close_file(file), Errno::STALE);
            assert_eq!(fs::read(writer.find_unsaved_path().join("data")).unwrap(), b"first");
        } else {
            assert_errno(file.write_all(b"more").and_then(|()| file.sync_all()), Errno::STALE);
        }
        assert_eq!(fs::read(path.with_extension("1")).unwrap(), expected);
    }
}

#[test]
fn open_descriptors_follow_a_log_rotation_but_not_a_backup_save() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    for ((is_save, is_append), extension) in
        cases.into_iter().flat_map(|case| [(case, "1"), (case, "bak")])
    {
        let name = format!("log-{is_save}-{is_append}-{extension}");
        let [first_path, second_path] = mounts.each_ref().map(|mount| mount.get_path(&name));
        let open_file =
            |path: &Path| File::options().write(true).append(is_append).open(path).unwrap();
        let write_suffix = |file: File| file.write_all_at(b"+", 4).and_then(|()| close_file(file));
        fs::write(&first_path, "base").unwrap();
        let file = open_file(&first_path);
        if is_save {
            assert_eq!(fs::read(&second_path).unwrap(), b"base");
        }
        let backup_path = second_path.with_extension(extension);
        fs::rename(&second_path, &backup_path).unwrap();
        fs::write(&second_path, "new").unwrap();
        if is_save && is_append && extension == "1" {
            // The append follows what may be a rotation, so the saver cannot discard that backup.
            write_suffix(file).unwrap();
            assert_errno(fs::remove_file(&backup_path), Errno::STALE);
        } else if is_save {
            assert_errno(write_suffix(file), Errno::STALE);
            assert_eq!(fs::read(&backup_path).unwrap(), b"base");
            write_suffix(open_file(&first_path.with_extension(extension))).unwrap();
        } else {
            write_suffix(file).unwrap();
        }
        assert_eq!(fs::read(&backup_path).unwrap(), b"base+", "{name}");
        assert_eq!(fs::read(&first_path).unwrap(), b"new", "{name}");
    }
}

#[test]
fn open_descriptor_of_a_restored_backup_follows_a_plain_rename() {
    let (grid, root) = start_grid();
    let [editor, writer, rotator] = [(); 3].map(|()| Mount::start(&grid, &root, &[]));
    let path = editor.get_path("log");
    fs::write(&path, "base").unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"base");
    move_to_backup(&path).unwrap();
    fs::rename(path.with_extension("1"), &path).unwrap();
    let mut file = File::options().append(true).open(writer.get_path("log")).unwrap();
    move_to_backup(&rotator.get_path("log")).unwrap();
    file.write_all(b"+").unwrap();
    assert_eq!(fs::read(path.with_extension("1")).unwrap(), b"base+");
}

#[test]
fn delayed_backup_save_fails_between_the_renames_of_a_later_one() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let [first_path, second_path] = mounts.each_ref().map(|mount| mount.get_path("file"));
    fs::write(&first_path, "base").unwrap();
    assert_eq!(fs::read(&first_path).unwrap(), b"base");
    move_to_backup(&first_path).unwrap();

    fs::write(&second_path, "newer").unwrap();
    assert_eq!(fs::read(&second_path).unwrap(), b"newer");
    move_to_backup(&second_path).unwrap();
    assert_errno(fs::write(&first_path, "stale"), Errno::STALE);
    fs::write(&second_path, "newest").unwrap();
    assert_eq!(fs::read(&first_path).unwrap(), b"newest");
}

#[test]
fn only_a_stale_save_fails_between_the_renames_of_a_backup_save() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let save_by_rename: fn(&Path, &str) -> io::Result<()> = |path, data| {
        fs::write(path.with_file_name("temporary"), data).unwrap();
        fs::rename(path.with_file_name("temporary"), path)
    };
    for (method, save) in [("rename", save_by_rename), ("open", |path, data| fs::write(path, data))]
    {
        for state in ["unchanged", "rewritten", "replaced"] {
            let name = format!("{method}-{state}");
            let [first_path, second_path] = mounts.each_ref().map(|mount| mount.get_path(&name));
            fs::write(&first_path, "base").unwrap();
            assert_eq!(fs::read(&first_path).unwrap(), b"base");
            match state {
                "rewritten" => fs::write(&second_path, "newer").unwrap(),
                "replaced" => save_by_rename(&second_path, "newer").unwrap(),
                _ => {}
            }
            fs::read(&second_path).unwrap();
            move_to_backup(&second_path).unwrap();
            if state == "unchanged" {
                save(&first_path, "winner").unwrap();
                assert_errno(save(&second_path, "stale"), Errno::STALE);
            } else {
                assert_errno(save(&first_path, "stale"), Errno::STALE);
                save(&second_path, "winner").unwrap();
            }
            assert_eq!(fs::read(&first_path).unwrap(), b"winner", "{name}");

            // This equals the cleanup after a refused `open`.
            if (method, state) == ("open", "unchanged") {
                assert_errno(fs::remove_file(&second_path), Errno::BUSY);
            }
            // An old backup does not turn the removal of an unchanged file into a conflict.
            fs::remove_file(&second_path).unwrap();
            save(&first_path, "recreated").unwrap();
        }
    }
}

#[test]
fn renames_do_not_wait_for_a_reader_who_keeps_the_old_file() {
    let (grid, root) = start_grid();
    let publisher = Mount::start(&grid, &root, &[]);
    let reader = Mount::start(&grid, &root, &["--read-only"]);
    let [path, temporary_path] = ["cache", "temporary"].map(|name| publisher.get_path(name));
    for keeps_backup in [false, true] {
        fs::write(&path, "old").unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"old");
        let file = File::open(reader.get_path("cache")).unwrap();
        file.lock_shared().unwrap();
        fs::write(&temporary_path, "new").unwrap();
        if keeps_backup {
            move_to_backup(&path).unwrap();
        }
        fs::rename(&temporary_path, &path).unwrap();
        assert_eq!(read_range(&file, 0, 3).unwrap(), b"old");
        assert_eq!(fs::read(reader.get_path("cache")).unwrap(), b"new");
    }
}
