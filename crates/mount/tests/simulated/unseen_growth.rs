//! A change is refused if it overlaps another client's growth that its descriptor has not seen.

use fuser::{Errno, FallocateFlags};
use libc::{O_APPEND, O_EXCL, O_RDWR, O_TRUNC, O_WRONLY};

use crate::process::{File, Process, Result, run_on_two_mounts};

/// Opens a file of 4 bytes, to which `remote` then appends 4 more.
async fn open_before_append<'a>(local: Process<'a>, remote: Process<'_>) -> File<'a> {
    remote.write_file("f", "oooo").await.unwrap();
    let file = local.open_file("f", O_RDWR).await.unwrap();
    // This request stands for the permission check of the `open`.
    file.get_size().await.unwrap();
    remote.write_at("f", O_WRONLY | O_APPEND, 0, "FFFF").await.unwrap();
    file
}

async fn run_call(process: Process<'_>, file: &File<'_>, call: &str) -> Result {
    let Process { volume, caller } = process;
    let allocate_range = async |offset, mode| {
        Box::pin(volume.allocate_range(file.handle, offset, 2, mode, caller))
            .await
            .map_err(|it| it.0)
    };
    match call {
        "write 0" => file.write_bytes(0, "h").await,
        "write 1" => file.write_bytes(1, "h").await,
        "write 4" => file.write_bytes(4, "w").await,
        "write 20" => file.write_bytes(20, "t").await,
        "read header" => file.read_bytes(0, 2).await.map(drop),
        "read all" => file.read_bytes(0, 100).await.map(drop),
        "allocate" => allocate_range(0, FallocateFlags::empty()).await,
        "zero" => allocate_range(4, FallocateFlags::FALLOC_FL_ZERO_RANGE).await,
        "truncate" => file.set_size(4).await,
        "truncate 0" => file.set_size(0).await,
        "fstat" => file.get_size().await.map(drop),
        "seek" => volume
            .get_attributes(file.number, Some(file.handle), caller)
            .await
            .map(drop)
            .map_err(|it| it.0),
        "ls" => Process::new(volume, 9).open_file("f", 0).await?.get_size().await.map(drop),
        "lock" => {
            file.lock_file().await;
            Ok(())
        }
        _ => unreachable!("unknown call {call}"),
    }
}

/// Returns the sequences of `earlier_calls` and one overlapping change that lack the result `expected`.
fn list_unexpected_results(pid: u32, earlier_calls: &[&[&str]], expected: Result) -> Vec<String> {
    let mut cases = Vec::new();
    for calls in earlier_calls {
        for change in ["write 4", "truncate", "zero"] {
            run_on_two_mounts(async |local, remote| {
                let local = Process::new(local.volume, pid);
                let file = open_before_append(local, remote).await;
                for call in *calls {
                    run_call(local, &file, call).await.unwrap();
                }
                let result = run_call(local, &file, change).await;
                _ = file.close_file().await;
                let has_append = remote.read_file("f").await[4..].starts_with(b"FFFF");
                if result != expected || has_append != expected.is_err() {
                    cases.push(format!("{calls:?}, {change}: {result:?}"));
                }
            });
        }
    }
    cases
}

#[test]
fn unrelated_calls_do_not_allow_a_change_of_unseen_growth() {
    let calls: [&[&str]; 7] = [
        &[],
        &["write 0"],
        &["write 1"],
        &["write 20"],
        &["allocate"],
        &["allocate", "read header"],
        &["ls"],
    ];
    for pid in [0, 1] {
        assert_eq!(list_unexpected_results(pid, &calls, Err(Errno::ESTALE)), [""; 0], "PID {pid}");
    }
}

#[test]
fn growth_can_be_changed_once_a_call_has_shown_it() {
    let calls = ["read all", "fstat", "seek", "lock"].map(|call| ["write 1", call]);
    assert_eq!(list_unexpected_results(1, &calls.each_ref().map(|it| &it[..]), Ok(())), [""; 0]);
}

#[test]
fn writers_of_separate_records_fill_each_others_holes() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "oo").await.unwrap();
        let file = local.open_file("f", O_WRONLY).await.unwrap();
        remote.write_at("f", O_WRONLY, 6, "FF").await.unwrap();
        for (offset, data) in [(2, "aa"), (4, "bb"), (2, "cc")] {
            file.write_bytes(offset, data).await.and(file.flush_file().await).unwrap();
        }
        assert_eq!(file.write_bytes(5, "dd").await, Err(Errno::ESTALE));
        assert_eq!(remote.read_file("f").await, "ooccbbFF");
    });
}

#[test]
fn growth_after_an_fstat_of_a_shorter_version_is_unseen() {
    run_on_two_mounts(async |local, remote| {
        let file = open_before_append(local, remote).await;
        remote.write_file("f", "o").await.unwrap();
        let size = file.get_size().await.unwrap();
        remote.write_at("f", O_WRONLY | O_APPEND, 0, "F").await.unwrap();
        assert_eq!(file.write_bytes(size, "w").await, Err(Errno::ESTALE));
    });
}

/// Opens an empty file with `O_TRUNC`, to which `remote` then writes `data` at offset 2.
async fn truncate_before_growth<'a>(
    local: Process<'a>,
    remote: Process<'_>,
    data: &str,
) -> File<'a> {
    remote.create_file("f", O_WRONLY).await.unwrap().close_file().await.unwrap();
    let file = local.open_file("f", O_RDWR | O_TRUNC).await.unwrap();
    remote.write_at("f", O_WRONLY, 2, data).await.unwrap();
    file
}

#[test]
fn rewrite_of_an_empty_file_commits_nothing_after_unseen_growth() {
    for data in ["FFFF", "\0\0\0\0"] {
        for call in ["write 0", "write 20", "allocate"] {
            run_on_two_mounts(async |local, remote| {
                let file = truncate_before_growth(local, remote, data).await;
                assert_eq!(run_call(local, &file, call).await, Err(Errno::ESTALE), "{call}");
                assert_eq!(run_call(local, &file, "write 4").await, Err(Errno::ESTALE));
                assert_eq!(file.close_file().await, Err(Errno::ESTALE));
                assert_eq!(remote.read_file("f").await, format!("\0\0{data}"));
            });
        }
    }
}

#[test]
fn truncating_descriptor_can_write_once_a_call_has_shown_or_removed_the_growth() {
    for (call, expected) in [("read all", "h\0FF"), ("lock", "h\0FF"), ("truncate 0", "h")] {
        run_on_two_mounts(async |local, remote| {
            let file = truncate_before_growth(local, remote, "FF").await;
            run_call(local, &file, call).await.unwrap();
            run_call(local, &file, "write 0").await.and(file.close_file().await).unwrap();
            assert_eq!(remote.read_file("f").await, expected, "{call}");
        });
    }
}

#[test]
fn save_of_a_new_file_commits_nothing_after_unseen_growth() {
    for flag in [O_TRUNC, O_EXCL] {
        run_on_two_mounts(async |local, remote| {
            let file = local.create_file("f", O_WRONLY | flag).await.unwrap();
            remote.write_at("f", O_WRONLY, 4, "FF").await.unwrap();
            for call in ["write 0", "write 4"] {
                assert_eq!(run_call(local, &file, call).await, Err(Errno::ESTALE), "{call}");
            }
            assert_eq!(file.close_file().await, Err(Errno::ESTALE));
            assert_eq!(remote.read_file("f").await, "\0\0\0\0FF");
        });
    }
}

#[test]
fn creator_of_a_shared_file_can_write_its_own_record() {
    for (flag, is_synced) in [(0, false), (O_TRUNC, true), (O_EXCL, true)] {
        run_on_two_mounts(async |local, remote| {
            let file = local.create_file("f", O_WRONLY | flag).await.unwrap();
            if is_synced {
                local.volume.sync_file(file.handle).await.unwrap();
            }
            remote.write_at("f", O_WRONLY, 2, "FF").await.unwrap();
            file.write_bytes(0, "hh").await.and(file.close_file().await).unwrap();
            assert_eq!(remote.read_file("f").await, "hhFF", "flag {flag}");
        });
    }
}
