//! Which saves of a process are refused because of another client's change, and which are not.

use std::collections::BTreeSet;
use std::pin::pin;

use fuser::Errno;
use futures::FutureExt;
use libc::{O_APPEND, O_CREAT, O_EXCL, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use tokio::time::{sleep, timeout};

use crate::process::{Process, Result, run_on_two_mounts};
use crate::support::ROUND_TRIP;

const STALE: Result = Err(Errno::ESTALE);

#[derive(Clone, Copy, Debug)]
enum Method {
    Truncation,
    Rename,
    Backup,
}

const METHODS: [Method; 3] = [Method::Truncation, Method::Rename, Method::Backup];

async fn save_file(saver: Process<'_>, method: Method, name: &str, data: &str) -> Result {
    match method {
        Method::Truncation => saver.write_file(name, data).await,
        Method::Rename => {
            saver.write_file("temporary", data).await?;
            saver.rename_file("temporary", name).await
        }
        Method::Backup => match saver.rename_file(name, &format!("{name}~")).await {
            Ok(()) | Err(Errno::ENOENT) => saver.write_file(name, data).await,
            error => error,
        },
    }
}

/// Loads `name`, and saves `data` in place.
async fn edit_file(editor: Process<'_>, name: &str, data: &str) {
    editor.read_file(name).await;
    editor.write_file(name, data).await.unwrap();
}

#[test]
fn own_save_is_the_base_of_the_next_save() {
    run_on_two_mounts(async |local, remote| {
        for (own, other) in METHODS.iter().flat_map(|own| METHODS.map(|other| (*own, other))) {
            let name = format!("{own:?}-{other:?}");
            save_file(local, own, &name, "first").await.unwrap();
            save_file(local, own, &name, "second").await.unwrap();
            remote.read_file(&name).await;
            save_file(remote, other, &name, "edited").await.unwrap();
            Process::new(local.volume, 3).read_file(&name).await;
            for _ in 0..2 {
                assert_eq!(save_file(local, own, &name, "third").await, STALE, "{name}");
            }
            assert_eq!(local.read_file(&name).await, "edited");
            save_file(local, own, &name, "merged").await.unwrap();
        }
    });
}

#[test]
fn own_save_protects_an_edit_that_one_process_has_read_and_another_has_saved() {
    run_on_two_mounts(async |local, remote| {
        for (name, method) in [("a", Method::Truncation), ("b", Method::Rename)] {
            local.write_file(name, "first").await.unwrap();
            Process::new(remote.volume, 3).read_file(name).await;
            save_file(remote, method, name, "edited").await.unwrap();
            assert_eq!(local.write_file(name, "second").await, STALE);
        }
    });
}

#[test]
fn redirection_and_pid_file_leave_no_base() {
    run_on_two_mounts(async |local, remote| {
        for name in ["redirection", "pid"] {
            let file = local.open_file(name, O_WRONLY | O_CREAT | O_TRUNC).await.unwrap();
            match name {
                "pid" => file.lock_file().await,
                _ => file.flush_file().await.unwrap(),
            }
            file.write_bytes(0, "1").await.and(file.close_file().await).unwrap();
            edit_file(remote, name, "2").await;
            assert_eq!(local.write_file(name, "1").await, Ok(()));
        }
    });
}

#[test]
fn first_positional_write_on_a_stale_base_is_refused() {
    run_on_two_mounts(async |local, remote| {
        for (name, has_read) in [("read", true), ("saved", false)] {
            local.write_file(name, "0123456789").await.unwrap();
            if has_read {
                local.read_file(name).await;
            }
            edit_file(remote, name, "0123456789 edited").await;
            for _ in 0..2 {
                assert_eq!(local.write_at(name, O_RDWR, 8, "stale").await, STALE);
            }
            assert_eq!(local.read_file(name).await, "0123456789 edited");
            local.write_at(name, O_RDWR, 8, "merged").await.unwrap();
        }
    });
}

#[test]
fn edits_of_records_are_no_stale_saves() {
    run_on_two_mounts(async |local, remote| {
        local.write_file("table", "....").await.unwrap();
        remote.write_at("table", O_WRONLY, 0, "r").await.unwrap();
        // The creator of a preallocated file, and then a process that has only edited its start.
        assert_eq!(local.write_at("table", O_WRONLY, 1, "l").await, Ok(()));
        assert_eq!(remote.write_at("table", O_WRONLY, 0, "R").await, Ok(()));

        local.read_file("table").await;
        remote.write_at("table", O_WRONLY, 2, "r").await.unwrap();
        assert_eq!(local.write_at("table", O_WRONLY, 4, "+").await, Ok(()));
        let file = local.open_file("table", O_WRONLY).await.unwrap();
        file.lock_file().await;
        assert_eq!(file.write_bytes(1, "L").await.and(file.close_file().await), Ok(()));

        let reader = local.open_file("table", O_RDONLY).await.unwrap();
        reader.read_bytes(3, 1).await.unwrap();
        assert_eq!(local.write_at("table", O_WRONLY, 3, "l").await, Ok(()));
        assert_eq!(remote.read_file("table").await, "RLrl+");
    });
}

#[test]
fn stale_save_does_not_resize_the_file() {
    run_on_two_mounts(async |local, remote| {
        for (size, header_length) in [(6, 0), (6, 2), (20, 0)] {
            let name = format!("{size}-{header_length}");
            remote.write_file(&name, "base").await.unwrap();
            local.read_file(&name).await;
            edit_file(remote, &name, "0123456789").await;
            let file = local.open_file(&name, O_RDWR).await.unwrap();
            if header_length > 0 {
                file.read_bytes(0, header_length).await.unwrap();
            }
            assert_eq!(file.set_size(size).await, STALE, "{name}");
            file.close_file().await.unwrap();
            assert_eq!(remote.read_file(&name).await, "0123456789");
        }
    });
}

#[test]
fn copy_to_the_refused_backup_name_does_not_renew_the_base() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "base").await.unwrap();
        local.read_file("f").await;
        edit_file(remote, "f", "edited").await;
        for (reads_first, unlinks) in [(false, true), (true, true), (false, false), (true, false)] {
            assert_eq!(local.rename_file("f", "f.bak").await, STALE);
            if reads_first {
                local.read_file("f").await;
            }
            local.write_file("f.bak", "edited").await.unwrap();
            if !reads_first {
                local.read_file("f").await;
            }
            if unlinks {
                assert_eq!(local.remove_file("f").await, STALE);
            }
            assert_eq!(local.write_file("f", "stale").await, STALE);
        }
        assert_eq!(local.read_file("f").await, "edited");
        save_file(local, Method::Backup, "f", "merged").await.unwrap();
    });
}

#[test]
fn missing_name_is_not_saved_after_a_newer_backup_of_any_name() {
    run_on_two_mounts(async |local, remote| {
        for (name, first_saver) in [("own", local), ("other", Process::new(remote.volume, 3))] {
            remote.write_file(name, "base").await.unwrap();
            local.read_file(name).await;
            first_saver.read_file(name).await;
            first_saver.rename_file(name, &format!("{name}~")).await.unwrap();
            remote.write_file(name, "newer").await.unwrap();
            remote.read_file(name).await;
            remote.rename_file(name, &format!("{name}.1")).await.unwrap();
            for method in [Method::Truncation, Method::Rename] {
                assert_eq!(save_file(local, method, name, "stale").await, STALE, "{name}");
            }
        }
    });
}

#[test]
fn older_backups_and_those_of_longer_names_refuse_no_save() {
    run_on_two_mounts(async |local, remote| {
        for name in ["f", "f2"] {
            remote.write_file(name, "first").await.unwrap();
            remote.read_file(name).await;
        }
        save_file(remote, Method::Backup, "f", "second").await.unwrap();
        local.read_file("f").await;
        edit_file(remote, "f", "third").await;
        remote.remove_file("f").await.unwrap();
        save_file(remote, Method::Backup, "f2", "second").await.unwrap();
        assert_eq!(local.write_file("f", "new").await, Ok(()));
    });
}

#[test]
fn creation_of_a_missing_name_is_conditional_on_its_backups() {
    for method in [Method::Truncation, Method::Rename] {
        run_on_two_mounts(async |local, remote| {
            let mut outcomes = BTreeSet::new();
            for index in 0..32 {
                let (name, backup_name) = (&format!("{index:02}"), &format!("{index:02}~"));
                remote.write_file(name, "base").await.unwrap();
                local.read_file(name).await;
                local.write_file("temporary", "stale").await.unwrap();
                local.rename_file(name, backup_name).await.unwrap();
                let mut save = pin!(async {
                    match method {
                        Method::Rename => local.rename_file("temporary", name).await,
                        _ => local.write_file(name, "stale").await,
                    }
                });
                // The save is suspended at a later step in each iteration.
                if let Ok(result) = timeout(ROUND_TRIP / 2 * index, &mut save).await {
                    outcomes.insert(result.is_ok());
                } else if let Ok(file) = remote.create_file(name, O_WRONLY | O_EXCL).await {
                    file.write_bytes(0, "newer").await.and(file.close_file().await).unwrap();
                    remote.read_file(name).await;
                    remote.rename_file(name, backup_name).await.unwrap();
                    assert_eq!(save.await, STALE, "{method:?} at index {index}");
                    outcomes.insert(false);
                } else {
                    save.await.unwrap();
                }
            }
            assert_eq!(outcomes.len(), 2);
        });
    }
}

#[test]
fn reading_the_backup_allows_the_creation_of_the_missing_name() {
    run_on_two_mounts(async |local, remote| {
        for (name, has_read) in [("job", true), ("task", false)] {
            let backup_name = format!("{name}.done");
            local.write_file(name, "frame 1").await.unwrap();
            if has_read {
                local.read_file(name).await;
            }
            edit_file(remote, name, "finished").await;
            remote.rename_file(name, &backup_name).await.unwrap();
            if has_read {
                assert_eq!(local.write_file(name, "frame 2").await, STALE);
                local.read_file(&backup_name).await;
            }
            assert_eq!(local.write_file(name, "frame 2").await, Ok(()));
        }
    });
}

#[test]
fn journal_of_a_locked_database_has_no_stale_save() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("db-journal", "old").await.unwrap();
        local.read_file("db-journal").await;
        edit_file(remote, "db-journal", "").await;
        assert_eq!(local.write_at("db-journal", O_RDWR, 0, "new").await, STALE);
        let database = local.open_file("db", O_RDWR | O_CREAT).await.unwrap();
        database.lock_file().await;
        assert_eq!(local.write_at("db-journal", O_RDWR, 0, "new").await, Ok(()));
    });
}

#[test]
fn descriptor_whose_name_this_mount_has_reassigned_causes_no_conflict() {
    run_on_two_mounts(async |local, remote| {
        let other = Process::new(local.volume, 3);
        other.write_file("f", "base").await.unwrap();
        let file = local.open_file("f", O_RDWR).await.unwrap();
        save_file(other, Method::Backup, "f", "local").await.unwrap();
        for _ in 0..2 {
            assert_eq!(file.read_bytes(0, 100).await.unwrap(), "base");
            assert_eq!(save_file(local, Method::Rename, "f", "saved").await, Ok(()));
        }
        assert_eq!(file.set_size(0).await, Ok(()));
        edit_file(remote, "f", "edited").await;
        assert_eq!(local.write_file("f", "stale").await, STALE);
    });
}

#[test]
fn appends_follow_a_rotation_by_a_reader_but_no_backup() {
    run_on_two_mounts(async |local, remote| {
        for (name, new_name, expected) in [
            ("a", "a.1", Ok(())),
            ("b", "b-2027-01-08", Ok(())),
            ("c", "c~", STALE),
            ("d", "d.4711", STALE),
        ] {
            let log = local.open_file(name, O_WRONLY | O_CREAT | O_APPEND).await.unwrap();
            log.write_bytes(0, "first ").await.unwrap();
            remote.read_file(name).await;
            remote.rename_file(name, new_name).await.unwrap();
            assert_eq!(log.write_bytes(0, "second").await, expected, "{new_name}");
            assert_eq!(remote.read_file(new_name).await == "first second", expected.is_ok());
        }
    });
}

#[test]
fn appends_fail_once_the_rotated_file_is_removed() {
    run_on_two_mounts(async |local, remote| {
        let log = local.open_file("f", O_WRONLY | O_CREAT | O_APPEND).await.unwrap();
        remote.read_file("f").await;
        remote.rename_file("f", "f.1").await.unwrap();
        log.write_bytes(0, "first").await.unwrap();
        Process::new(remote.volume, 3).remove_file("f.1").await.unwrap();
        assert_eq!(log.write_bytes(0, "second").await, STALE);
    });
}

#[test]
fn undone_backup_does_not_refuse_appends_after_a_later_rename() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "first ").await.unwrap();
        let log = local.open_file("f", O_WRONLY | O_APPEND).await.unwrap();
        remote.read_file("f").await;
        for (name, new_name) in [("f", "f~"), ("f~", "f"), ("f", "moved")] {
            remote.rename_file(name, new_name).await.unwrap();
        }
        assert_eq!(log.write_bytes(0, "second").await, Ok(()));
    });
}

#[test]
fn creation_without_exclusive_flag_opens_the_file_of_a_faster_client() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "remote").await.unwrap();
        let file = local.create_file("f", O_RDWR | O_CREAT).await.unwrap();
        assert_eq!(file.read_bytes(0, 100).await.unwrap(), "remote");
        let result = local.create_file("f", O_RDWR | O_CREAT | O_EXCL).await;
        assert_eq!(result.map(drop), Err(Errno::EEXIST));
    });
}

#[test]
fn extension_does_not_cover_a_later_overwrite() {
    run_on_two_mounts(async |local, remote| {
        local.write_file("f", "base").await.unwrap();
        remote.read_file("f").await;
        remote.write_at("f", O_WRONLY, 0, "edit").await.unwrap();
        let file = local.open_file("f", O_WRONLY).await.unwrap();
        file.set_size(5).await.unwrap();
        assert_eq!(file.write_bytes(0, "stale").await, STALE);
    });
}

#[test]
fn truncation_is_not_refused_after_the_writes_of_its_descriptor() {
    run_on_two_mounts(async |local, remote| {
        local.write_file("f", "1a").await.unwrap();
        edit_file(remote, "f", "2ab").await;
        let file = local.open_file("f", O_RDWR).await.unwrap();
        file.read_bytes(0, 1).await.unwrap();
        file.write_bytes(0, "1").await.unwrap();
        assert_eq!(file.set_size(2).await, Ok(()));
    });
}

#[test]
fn unrelated_read_marks_only_the_next_export_as_an_edit() {
    run_on_two_mounts(async |local, remote| {
        local.write_file("status", "local").await.unwrap();
        Process::new(remote.volume, 3).read_file("status").await;
        for expected in [STALE, Ok(()), Ok(())] {
            remote.write_file("status", "remote").await.unwrap();
            assert_eq!(local.write_file("status", "local").await, expected);
        }
    });
}

#[test]
fn creator_with_a_write_lock_edits_its_first_record() {
    run_on_two_mounts(async |local, remote| {
        local.write_file("data", "a").await.unwrap();
        remote.write_at("data", O_WRONLY, 1, "b").await.unwrap();
        local.open_file("lock", O_RDWR | O_CREAT).await.unwrap().lock_file().await;
        assert_eq!(local.write_at("data", O_WRONLY, 0, "A").await, Ok(()));
    });
}

#[test]
fn append_does_not_follow_a_numbered_backup_into_the_trash() {
    run_on_two_mounts(async |local, remote| {
        for (name, backup_name) in [("f", "f.1"), ("g", "g-2027-01-08")] {
            let log = local.open_file(name, O_WRONLY | O_CREAT | O_APPEND).await.unwrap();
            remote.read_file(name).await;
            remote.rename_file(name, backup_name).await.unwrap();
            remote.write_file(name, "saved").await.unwrap();
            log.write_bytes(0, "record").await.unwrap();
            for _ in 0..2 {
                assert_eq!(remote.remove_file(backup_name).await, STALE);
                assert_eq!(remote.rename_file(name, backup_name).await, STALE);
            }
            assert_eq!(remote.read_file(backup_name).await, "record");
            remote.remove_file(backup_name).await.unwrap();
            assert_eq!(log.write_bytes(0, "late").await, STALE);
        }
    });
}

#[test]
fn append_that_races_the_removal_of_a_numbered_backup_is_kept_or_refused() {
    run_on_two_mounts(async |local, remote| {
        let mut outcomes = BTreeSet::new();
        for index in 0..24 {
            let (name, backup_name) = (&format!("{index:02}"), &format!("{index:02}.1"));
            let log = local.open_file(name, O_WRONLY | O_CREAT | O_APPEND).await.unwrap();
            remote.read_file(name).await;
            remote.rename_file(name, backup_name).await.unwrap();
            let (append, removal) = tokio::join!(
                sleep(ROUND_TRIP * 6).then(|()| log.write_bytes(0, "record")),
                sleep(ROUND_TRIP / 2 * index).then(|()| remote.remove_file(backup_name)),
            );
            assert_ne!(append.is_ok(), removal.is_ok(), "index {index}: {append:?}, {removal:?}");
            outcomes.insert(append.is_ok());
        }
        assert_eq!(outcomes.len(), 2);
    });
}

#[test]
fn rotator_discards_a_log_whose_end_it_has_read_or_by_its_next_rotation() {
    run_on_two_mounts(async |local, remote| {
        for is_removed in [false, false, true] {
            let log = local.open_file("f", O_WRONLY | O_CREAT | O_APPEND | O_EXCL).await;
            let (log, reader) = (log.unwrap(), remote.open_file("f", O_RDONLY).await.unwrap());
            reader.read_bytes(0, 100).await.unwrap();
            remote.rename_file("f", "f.1").await.unwrap();
            log.write_bytes(0, "record").await.unwrap();
            if is_removed {
                assert_eq!(reader.read_bytes(0, 3).await.unwrap(), "rec");
                assert_eq!(remote.remove_file("f.1").await, STALE);
                assert_eq!(reader.read_bytes(3, 100).await.unwrap(), "ord");
                let neighbor = Process::new(remote.volume, 3);
                neighbor.write_at("f.1", O_WRONLY | O_APPEND, 0, "local").await.unwrap();
                assert_eq!(remote.remove_file("f.1").await, Ok(()));
            }
        }
    });
}

#[test]
fn local_append_that_overtakes_a_read_causes_no_conflict() {
    run_on_two_mounts(async |local, _| {
        let appender = Process::new(local.volume, 3);
        appender.write_file("f", "base").await.unwrap();
        for index in 0..8 {
            let reader = local.open_file("f", O_RDONLY).await.unwrap();
            let mut read = pin!(reader.read_bytes(0, 100));
            // The read is suspended at a later step in each iteration.
            let is_pending = timeout(ROUND_TRIP / 4 * index, &mut read).await.is_err();
            appender.write_at("f", O_WRONLY | O_APPEND, 0, "+").await.unwrap();
            if is_pending {
                read.await.unwrap();
            }
            assert_eq!(local.write_file("f", "saved").await, Ok(()), "index {index}");
        }
    });
}

#[test]
fn append_that_races_a_local_rename_or_unlink_succeeds() {
    run_on_two_mounts(async |local, _| {
        for index in 0..48 {
            let [name, backup_name, new_name] =
                ["f", "f~", "g"].map(|it| format!("{index:02}{it}"));
            local.write_file(&name, "base").await.unwrap();
            local.read_file(&name).await;
            let appender = Process::new(local.volume, 3);
            let log = appender.open_file(&name, O_WRONLY | O_APPEND).await.unwrap();
            local.rename_file(&name, &backup_name).await.unwrap();
            local.write_file(&name, "saved").await.unwrap();
            let mut change = Box::pin(async {
                match index % 3 {
                    0 => local.rename_file(&backup_name, &new_name).await.unwrap(),
                    1 => local.rename_file(&name, &backup_name).await.unwrap(),
                    _ => local.remove_file(&backup_name).await.unwrap(),
                }
            });
            // The change is suspended at a later step in each iteration.
            if timeout(ROUND_TRIP / 6 * index, &mut change).await.is_err() {
                let resume_change = sleep(ROUND_TRIP * 20).then(|()| change);
                let result = tokio::join!(log.write_bytes(0, "record"), resume_change).0;
                assert_eq!(result, Ok(()), "index {index}");
            }
        }
    });
}

#[test]
fn rename_of_a_directory_is_no_save_of_a_removed_file() {
    for (name, new_name) in [("d", "b"), ("b", "b~")] {
        run_on_two_mounts(async |local, remote| {
            remote.write_file("b", "old").await.unwrap();
            local.read_file("b").await;
            local.remove_file("b").await.unwrap();
            local.create_directory("b").await.and(local.create_directory("d").await).unwrap();
            assert_eq!(local.rename_file(name, new_name).await, Ok(()), "{name} to {new_name}");
        });
    }
}

/// `smbd` follows a failed `ftruncate` with a write of the last byte.
#[test]
fn refused_save_is_not_continued_past_the_end() {
    for (new_size, has_read) in [(0, false), (2, false), (20, false), (20, true)] {
        run_on_two_mounts(async |local, remote| {
            remote.write_file("f", "old").await.unwrap();
            local.read_file("f").await;
            let file = local.open_file("f", libc::O_RDWR).await.unwrap();
            if has_read {
                file.read_bytes(0, 100).await.unwrap();
            }
            remote.write_file("f", "newer").await.unwrap();
            assert_eq!(file.set_size(new_size).await, Err(Errno::ESTALE));
            assert_eq!(file.get_size().await, Ok(5));
            assert_eq!(file.write_bytes(19, "\0").await, Err(Errno::ESTALE), "size {new_size}");
            assert_eq!(file.read_bytes(0, 100).await.unwrap(), "newer");
            file.write_bytes(5, "!").await.and(file.close_file().await).unwrap();
            assert_eq!(remote.read_file("f").await, "newer!");
        });
    }
}

#[test]
fn header_update_may_exceed_the_header_read() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "head: base").await.unwrap();
        local.read_file("f").await;
        remote.write_file("f", "head: remote").await.unwrap();
        let file = local.open_file("f", O_RDWR).await.unwrap();
        file.read_bytes(0, 2).await.unwrap();
        assert_eq!(file.write_bytes(0, "HEAD").await.and(file.close_file().await), Ok(()));
        assert_eq!(remote.read_file("f").await, "HEAD: remote");
    });
}

/// Bug 411. Another process of the mount closes its rewrite before the saver's read with `request_index`.
#[test]
#[should_panic(expected = "the save is refused with request_index=1")]
fn save_succeeds_after_a_read_that_spans_the_close_of_a_local_rewrite() {
    for request_index in [0, 1] {
        run_on_two_mounts(async |saver, remote| {
            remote.write_file("f", "first").await.unwrap();
            assert_eq!(saver.read_file("f").await, "first");
            remote.write_file("f", "second").await.unwrap();
            let neighbor = Process::new(saver.volume, 7);
            assert_eq!(neighbor.read_file("f").await, "second");
            let rewrite = neighbor.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
            rewrite.write_bytes(0, "3333").await.unwrap();
            let (file, mut rewrite) =
                (saver.open_file("f", O_RDONLY).await.unwrap(), Some(rewrite));
            for (index, length) in [(0, 2), (1, 4096)] {
                if let Some(rewrite) = rewrite.take_if(|_| index == request_index) {
                    rewrite.close_file().await.unwrap();
                }
                assert_eq!(file.read_bytes(2 * index, length).await.unwrap(), "33");
            }
            file.close_file().await.unwrap();
            let result = saver.write_file("f", "fourth").await;
            assert_ne!(result, STALE, "the save is refused with request_index={request_index}");
            result.unwrap();
        });
    }
}
