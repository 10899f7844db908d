//! A program that reads as many bytes as its `fstat` has shown gets one version, or an error.

use fuser::{Errno, LockOwner};
use libc::{O_APPEND, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};

use crate::process::{File, Process, run_on_two_mounts};
use crate::support::THREAD_ID_OFFSET;

const MIB: u64 = 1 << 20;
const STRANGER: u32 = 7;

/// Opens `f` and calls `fstat`.
async fn open_with_status(process: Process<'_>) -> File<'_> {
    let file = process.open_file("f", O_RDONLY).await.unwrap();
    // The first request stands for the permission check of the `open`.
    file.get_size().await.and(file.get_size().await).unwrap();
    file
}

#[test]
fn read_that_would_cut_a_rewrite_at_the_shown_size_fails_until_the_next_fstat() {
    for (is_local, first_length) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        run_on_two_mounts(async |local, remote| {
            let saver = if is_local { Process::new(local.volume, STRANGER) } else { remote };
            saver.write_file("f", "aaaa").await.unwrap();
            let file = open_with_status(local).await;
            saver.write_file("f", "bbbbbb").await.unwrap();
            if first_length > 0 {
                file.read_bytes(0, first_length).await.unwrap();
            }
            for _ in 0..2 {
                let result = file.read_bytes(first_length.into(), 4 - first_length).await;
                assert_eq!(result, Err(Errno::ESTALE), "is_local={is_local}");
            }
            // Node asks from any thread of its pool.
            assert_eq!(file.to_inherited(1 + THREAD_ID_OFFSET).get_size().await, Ok(6));
            assert_eq!(file.read_bytes(0, 4).await.unwrap(), "bbbb");
        });
    }
}

#[test]
fn shown_size_does_not_fail_a_follower_a_reload_or_a_read_to_the_end() {
    for case in ["append", "same size", "larger request", "reload", "lock", "own save"] {
        run_on_two_mounts(async |local, remote| {
            remote.write_file("f", "aaaa").await.unwrap();
            let file = open_with_status(local).await;
            if case == "reload" {
                file.read_bytes(0, 4).await.unwrap();
            }
            let (result, expected) = match case {
                "append" => (remote.write_at("f", O_WRONLY | O_APPEND, 4, "bb").await, "aaaa"),
                "same size" => (remote.write_file("f", "bbbb").await, "bbbb"),
                "own save" => (local.write_file("f", "bbbbbb").await, "bbbb"),
                "larger request" => (remote.write_file("f", "bbbbbb").await, "bbbbb"),
                _ => (remote.write_file("f", "bbbbbb").await, "bbbb"),
            };
            result.unwrap();
            if case == "lock" {
                file.lock_file().await;
            }
            let data = file.read_bytes(0, expected.len() as u32).await;
            assert_eq!(data, Ok(expected.into()), "{case}");
        });
    }
}

/// `cat` and `cp` have a request that ends at a multiple of 1 MiB, like a program that stops there.
#[test]
fn large_read_that_ends_at_the_shown_size_returns_no_replaced_version() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", &"a".repeat(1 << 20)).await.unwrap();
        let file = open_with_status(local).await;
        remote.write_file("f", &"b".repeat(3 << 19)).await.unwrap();
        assert_eq!(file.read_bytes(0, MIB as u32).await.err(), Some(Errno::ESTALE));
        assert_eq!(file.get_size().await, Ok(3 << 19));
        assert_eq!(file.read_bytes(0, MIB as u32).await.unwrap()[0], b'b');
    });
}

#[test]
fn rewrite_by_another_local_process_fails_an_unfinished_pass() {
    run_on_two_mounts(async |local, _| {
        let saver = Process::new(local.volume, STRANGER);
        saver.write_file("f", "aaaa").await.unwrap();
        let [download, follower, locker] = [
            open_with_status(local).await,
            open_with_status(local).await,
            open_with_status(Process::new(local.volume, 3)).await,
        ];
        for (file, length) in [(&download, 2), (&follower, 4), (&locker, 2)] {
            file.read_bytes(0, length).await.unwrap();
        }
        saver.write_file("f", "bbbbbb").await.unwrap();
        locker.lock_file().await;
        assert_eq!(download.read_bytes(2, 1).await, Err(Errno::ESTALE));
        assert_eq!(download.read_bytes(0, 100).await.unwrap(), "bbbbbb");
        for expected in ["", "", "bb"] {
            assert_eq!(follower.read_bytes(4, 100).await.unwrap(), expected);
        }
        assert_eq!(locker.read_bytes(2, 2).await.unwrap(), "bb");
    });
}

#[test]
fn pass_at_its_end_continues_only_in_a_local_rewrite_that_keeps_its_bytes() {
    for (contents, expected) in [("bbbbcc", ""), ("aaaacc", "cc")] {
        for has_read_during_rewrite in [false, true] {
            run_on_two_mounts(async |local, _| {
                let saver = Process::new(local.volume, STRANGER);
                saver.write_file("f", "aaaa").await.unwrap();
                let file = open_with_status(local).await;
                assert_eq!(file.read_bytes(0, 100).await.unwrap(), "aaaa");
                let output = saver.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
                if has_read_during_rewrite {
                    assert_eq!(file.read_bytes(4, 100).await.unwrap(), "");
                }
                output.write_bytes(0, contents).await.and(output.close_file().await).unwrap();
                assert_eq!(file.read_bytes(4, 100).await.unwrap(), expected, "{contents}");
            });
        }
    }
}

#[test]
fn refused_write_of_another_process_leaves_a_pass_in_its_version() {
    for is_superseded in [false, true] {
        run_on_two_mounts(async |local, remote| {
            remote.write_file("f", "aaaa").await.unwrap();
            let editor = Process::new(local.volume, STRANGER).open_file("f", O_RDWR).await.unwrap();
            editor.read_bytes(0, 4).await.unwrap();
            let file = open_with_status(local).await;
            file.read_bytes(0, 1).await.and(file.read_bytes(1, 1).await).unwrap();
            remote.write_file("f", "bbbb").await.unwrap();
            let offset = 2 + u64::from(is_superseded);
            if is_superseded {
                assert_eq!(file.read_bytes(2, 1).await.unwrap(), "a");
            }
            assert_eq!(editor.write_bytes(0, "e").await, Err(Errno::ESTALE));
            assert_eq!(file.read_bytes(offset, 1).await, Ok("a".into()));
        });
    }
}

#[test]
fn append_of_another_process_moves_no_pass_into_a_remote_rewrite() {
    for (length, expected) in [(2, Err(Errno::ESTALE)), (4, Ok("".into()))] {
        run_on_two_mounts(async |local, remote| {
            remote.write_file("f", "aaaa").await.unwrap();
            let file = open_with_status(local).await;
            file.read_bytes(0, length).await.unwrap();
            remote.write_file("f", "bbbb").await.unwrap();
            let appender = Process::new(local.volume, STRANGER);
            appender.write_at("f", O_WRONLY | O_APPEND, 4, "c").await.unwrap();
            assert_eq!(file.read_bytes(length.into(), 100).await, expected);
            assert_eq!(file.read_bytes(0, 100).await.unwrap(), "bbbbc");
        });
    }
}

/// Linux replaces the error of a call's later request with a short count.
#[test]
fn local_rewrite_during_a_split_call_fails_the_next_call_too() {
    run_on_two_mounts(async |local, _| {
        let saver = Process::new(local.volume, STRANGER);
        saver.write_file("f", &"a".repeat(2 << 20)).await.unwrap();
        let file = open_with_status(local).await;
        file.read_bytes(0, MIB as u32).await.unwrap();
        saver.write_file("f", &"b".repeat(2 << 20)).await.unwrap();
        for errno in [Errno::EINTR, Errno::ESTALE] {
            assert_eq!(file.read_bytes(MIB, MIB as u32).await.err(), Some(errno));
        }
    });
}

#[test]
fn lock_on_another_file_fails_a_download_instead_of_mixing_it() {
    for is_local in [false, true] {
        run_on_two_mounts(async |local, remote| {
            let saver = if is_local { Process::new(local.volume, STRANGER) } else { remote };
            saver.write_file("document", "").await.unwrap();
            saver.write_file("f", "aaaa").await.unwrap();
            let file = open_with_status(local).await;
            file.read_bytes(0, 2).await.unwrap();
            saver.write_file("f", "bbbb").await.unwrap();
            local.open_file("document", O_RDWR).await.unwrap().lock_file().await;
            assert_eq!(file.read_bytes(2, 2).await, Err(Errno::ESTALE), "is_local={is_local}");
            assert_eq!(file.read_bytes(0, 4).await.unwrap(), "bbbb");
        });
    }
}

/// A known bug: a program that reads a header of the latest version sends the same request.
#[test]
#[should_panic(expected = "the new contents are cut at the old size")]
fn buffered_read_of_the_shown_size_has_one_version() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "aaaa").await.unwrap();
        let file = open_with_status(local).await;
        remote.write_file("f", "bbbbbb").await.unwrap();
        let result = file.read_bytes(0, 4096).await;
        let is_cut = result.is_ok_and(|data| data.starts_with(b"bbbb"));
        assert!(!is_cut, "the new contents are cut at the old size");
    });
}

/// Linux replaces the error of a call's last request with a short count.
#[test]
fn close_reports_the_hidden_error_of_a_split_read_unless_the_file_is_read_again() {
    for is_read_again in [false, true] {
        run_on_two_mounts(async |local, remote| {
            remote.write_file("f", &"a".repeat((1 << 20) + 5)).await.unwrap();
            let file = open_with_status(local).await;
            remote.write_file("f", &"b".repeat(2 << 20)).await.unwrap();
            file.read_bytes(0, MIB as u32).await.unwrap();
            assert_eq!(file.read_bytes(MIB, 5).await, Err(Errno::ESTALE));
            if is_read_again {
                file.read_bytes(MIB, MIB as u32).await.unwrap();
            }
            let expected = if is_read_again { Ok(()) } else { Err(Errno::ESTALE) };
            assert_eq!(file.close_file().await, expected);
        });
    }
}

#[test]
fn hidden_error_fails_only_one_close_of_a_read_only_descriptor() {
    for case in ["read outside a pass", "writable", "duplicate"] {
        run_on_two_mounts(async |local, remote| {
            remote.write_file("f", &"a".repeat((1 << 20) + 5)).await.unwrap();
            let flags = if case == "writable" { O_RDWR } else { O_RDONLY };
            let file = local.open_file("f", flags).await.unwrap();
            file.get_size().await.and(file.get_size().await).unwrap();
            remote.write_file("f", &"b".repeat(2 << 20)).await.unwrap();
            file.read_bytes(0, MIB as u32).await.unwrap();
            assert_eq!(file.read_bytes(MIB, 5).await, Err(Errno::ESTALE), "{case}");
            if case == "read outside a pass" {
                assert_eq!(file.read_bytes(7, 1).await.unwrap(), "b");
            } else if case == "duplicate" {
                let flush = local.volume.flush_handle(file.handle, LockOwner(1), local.caller);
                assert_eq!(Box::pin(flush).await.map_err(|it| it.0), Err(Errno::ESTALE));
            }
            assert_eq!(file.close_file().await, Ok(()), "{case}");
        });
    }
}

/// Bug 339: Linux replaces the error of a call's last request with a short count.
#[test]
#[should_panic(expected = "the call returns a part of the new contents")]
fn split_read_of_the_shown_size_returns_no_part_of_a_larger_version() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", &"a".repeat((1 << 20) + 5)).await.unwrap();
        let file = open_with_status(local).await;
        remote.write_file("f", &"b".repeat(2 << 20)).await.unwrap();
        let is_cut = file.read_bytes(0, MIB as u32).await.is_ok_and(|data| data[0] == b'b');
        assert!(!is_cut, "the call returns a part of the new contents");
    });
}

/// Bug 354: `curl` takes a failed read for the end of the file.
#[test]
#[should_panic(expected = "the read has failed")]
fn read_of_the_shown_size_succeeds_after_a_larger_save() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "aaaa").await.unwrap();
        let file = open_with_status(local).await;
        remote.write_file("f", "bbbbbb").await.unwrap();
        assert_eq!(file.read_bytes(0, 4).await, Ok("aaaa".into()), "the read has failed");
    });
}

/// One `smbd` serves all handles of a connection.
#[test]
fn rewrite_by_its_own_process_does_not_mix_a_download() {
    run_on_two_mounts(async |local, _| {
        local.write_file("f", "aaaa").await.unwrap();
        let file = open_with_status(local).await;
        file.read_bytes(0, 2).await.unwrap();
        local.write_file("f", "bbbb").await.unwrap();
        assert_eq!(file.read_bytes(2, 2).await, Err(Errno::ESTALE));
        assert_eq!(file.read_bytes(0, 4).await.unwrap(), "bbbb");
    });
}

#[test]
fn pass_continues_in_a_rewrite_through_its_own_descriptor() {
    run_on_two_mounts(async |local, _| {
        local.write_file("f", "aaaa").await.unwrap();
        let file = local.open_file("f", O_RDWR).await.unwrap();
        file.get_size().await.and(file.get_size().await).unwrap();
        file.read_bytes(0, 2).await.unwrap();
        file.set_size(0).await.and(file.write_bytes(0, "bbbb").await).unwrap();
        assert_eq!(file.read_bytes(2, 2).await.unwrap(), "bb");
    });
}

/// Bug 345: after an `open` by path, `tail` sends the same requests for the log of a running program.
#[test]
#[should_panic(expected = "the download is a part of an unfinished rewrite")]
fn download_that_opens_during_a_local_rewrite_gets_a_complete_version() {
    run_on_two_mounts(async |local, _| {
        let saver = Process::new(local.volume, STRANGER);
        saver.write_file("f", "aaaa").await.unwrap();
        let output = saver.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
        output.write_bytes(0, "bb").await.unwrap();
        let file = open_with_status(local).await;
        let size = file.get_size().await.unwrap();
        let result = file.read_bytes(0, size as u32).await;
        output.write_bytes(2, "bb").await.and(output.close_file().await).unwrap();
        assert_ne!(result, Ok("bb".into()), "the download is a part of an unfinished rewrite");
        assert!(result == Ok("aaaa".into()) || result == Err(Errno::ESTALE), "{result:?}");
    });
}
