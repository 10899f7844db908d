//! Which commits retain the version that they replace.

use std::sync::Arc;

use fuser::{FallocateFlags, OpenFlags, WriteFlags};
use libc::{O_APPEND, O_RDWR, O_SYNC, O_TRUNC, O_WRONLY};
use tokio::time::sleep;
use truckee_client::Edit;
use truckee_directory::{Attributes, FileKind, Precondition};
use truckee_mount::ThreadId;

use crate::history::{open_root, read_versions};
use crate::killed_writers::{KillingKernel, SURVIVOR_PID};
use crate::page_cache::{SECOND, run_with_page_cache, run_with_short_version_lists};
use crate::process::Process;

#[test]
fn only_the_first_overwrite_of_a_save_retains_for_any_caller() {
    for pid in [1, ThreadId::UNMAPPED.0] {
        run_with_page_cache(async |mounts| {
            let editor = Process::new(&mounts.local, pid);
            editor.write_file("f", "abc").await.unwrap();
            let file = editor.open_file("f", O_RDWR | O_SYNC).await.unwrap();
            file.write_bytes(3, "d").await.unwrap();
            let file = editor.open_file("f", O_RDWR).await.unwrap();
            for (offset, data) in [(0, "X"), (1, "Y")] {
                file.write_bytes(offset, data).await.unwrap();
                sleep(3 * SECOND).await;
            }
            assert_eq!(read_versions(mounts, "f").await, ["abcd"]);
            editor.write_at("f", O_WRONLY, 2, "Z").await.unwrap();
            assert_eq!(read_versions(mounts, "f").await, ["XYcd", "abcd"]);
        });
    }
}

#[test]
fn overwrite_of_buffered_bytes_is_not_the_first_overwrite() {
    run_with_page_cache(async |mounts| {
        let editor = Process::new(&mounts.local, 1);
        editor.write_file("f", "abc").await.unwrap();
        let file = editor.open_file("f", O_RDWR).await.unwrap();
        file.write_bytes(3, "d").await.and(file.write_bytes(3, "D").await).unwrap();
        mounts.local.sync_file(file.handle).await.unwrap();
        file.write_bytes(0, "X").await.and(file.close_file().await).unwrap();
        assert_eq!(read_versions(mounts, "f").await, ["abcD"]);
    });
}

#[test]
fn shrink_hole_and_mapped_store_retain_their_parents() {
    run_with_page_cache(async |mounts| {
        let (volume, editor) = (&mounts.local, Process::new(&mounts.local, 1));
        editor.write_file("f", "abcd").await.unwrap();
        let file = editor.open_file("f", O_RDWR).await.unwrap();
        for size in [3, 2] {
            file.set_size(size).await.and(file.flush_file().await).unwrap();
        }
        volume.read_pages(file.handle, 0, 2, editor.caller).await.unwrap();
        let flags = (OpenFlags(0), WriteFlags::FUSE_WRITE_CACHE);
        volume.write_file(file.handle, 0, "XY".into(), flags, ThreadId::UNMAPPED).await.unwrap();
        file.close_file().await.unwrap();
        let (file, mode) =
            (editor.open_file("f", O_RDWR).await.unwrap(), FallocateFlags::FALLOC_FL_ZERO_RANGE);
        volume.allocate_range(file.handle, 0, 1, mode, editor.caller).await.unwrap();
        file.close_file().await.unwrap();
        assert_eq!(read_versions(mounts, "f").await, ["XY", "ab", "abc", "abcd"]);
    });
}

#[test]
fn save_through_an_appending_descriptor_retains_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 1);
        let file = saver.open_file("file", O_WRONLY | O_APPEND).await.unwrap();
        file.set_size(0).await.and(file.write_bytes(0, "new").await).unwrap();
        file.close_file().await.unwrap();
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn killed_saves_that_are_larger_never_evict_the_last_complete_version() {
    run_with_short_version_lists(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        for contents in ["1", "2", "3", "complete"] {
            Process::new(&volume, SURVIVOR_PID).write_file("f", contents).await.unwrap();
        }
        for pid in 1..20 {
            let (saver, prefix) = (Process::new(&volume, pid), format!("long prefix {pid}"));
            saver.write_at("f", O_WRONLY | O_TRUNC | O_SYNC, 0, &prefix).await.unwrap();
            let versions = read_versions(mounts, "f").await;
            assert!(versions.contains(&"complete".into()), "pid {pid}: {versions:?}");
        }
    });
}

#[test]
fn killed_saves_past_the_limit_never_evict_the_last_complete_version() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        for contents in ["1", "2", "3", "complete"] {
            Process::new(&volume, SURVIVOR_PID).write_file("f", contents).await.unwrap();
        }
        for index in 0..truckee_client::MAX_WHOLE_REPLACEMENTS + 20 {
            let (saver, prefix) = (Process::new(&volume, 1), format!("long prefix {index}"));
            saver.write_at("f", O_WRONLY | O_TRUNC | O_SYNC, 0, &prefix).await.unwrap();
        }
        assert!(read_versions(mounts, "f").await.contains(&"complete".into()));
    });
}

#[test]
fn killed_saves_that_write_everything_twice_never_evict_the_last_complete_version() {
    run_with_short_version_lists(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        for contents in ["1", "2", "3", "complete"] {
            Process::new(&volume, SURVIVOR_PID).write_file("f", contents).await.unwrap();
        }
        for pid in 1..8 {
            let saver = Process::new(&volume, pid);
            let file = saver.open_file("f", O_WRONLY | O_TRUNC | O_SYNC).await.unwrap();
            for pass in 1..=2 {
                file.write_bytes(0, &format!("pass {pass} of {pid}")).await.unwrap();
            }
            file.close_file().await.unwrap();
            let versions = read_versions(mounts, "f").await;
            assert!(versions.contains(&"complete".into()), "pid {pid}: {versions:?}");
        }
    });
}

#[test]
fn killed_saves_through_two_descriptors_never_evict_the_last_complete_version() {
    run_with_short_version_lists(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        for contents in ["1", "2", "3", "complete"] {
            Process::new(&volume, SURVIVOR_PID).write_file("f", contents).await.unwrap();
        }
        for pid in 1..8 {
            let (saver, mut files) = (Process::new(&volume, pid), Vec::new());
            for pass in 1..=2 {
                let file = saver.open_file("f", O_WRONLY | O_TRUNC | O_SYNC).await.unwrap();
                file.write_bytes(0, &format!("pass {pass} of {pid}")).await.unwrap();
                files.push(file);
            }
            for file in files {
                file.close_file().await.unwrap();
            }
        }
        assert!(read_versions(mounts, "f").await.contains(&"complete".into()));
    });
}

/// A file server closes the descriptor normally after its client has disconnected.
#[test]
fn interrupted_saves_that_set_the_size_first_never_evict_the_last_complete_version() {
    for (has_colleague, written_bytes) in [(false, 4), (true, 4), (false, 9 << 20)] {
        run_with_short_version_lists(async |mounts| {
            let gateway = Process::new(&mounts.local, 1);
            let author = if has_colleague { Process::new(&mounts.remote, 2) } else { gateway };
            for contents in ["a larger version", "2", "3"] {
                author.write_file("f", contents).await.unwrap();
            }
            gateway.write_file("f", "complete").await.unwrap();
            for letter in ["a", "b", "c", "d", "e", "f"] {
                let file = gateway.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
                file.set_size(2 * written_bytes as u64).await.unwrap();
                let chunk = letter.repeat(written_bytes.min(1 << 19));
                for offset in (0..written_bytes).step_by(chunk.len()) {
                    file.write_bytes(offset as u64, &chunk).await.unwrap();
                }
                file.close_file().await.unwrap();
            }
            let is_retained = read_versions(mounts, "f").await.contains(&"complete".into());
            assert!(is_retained, "has_colleague {has_colleague}, written_bytes {written_bytes}");
        });
    }
}

#[test]
fn file_that_another_client_has_moved_retains_its_old_version() {
    run_with_page_cache(async |mounts| {
        let file = Process::new(&mounts.local, 1).open_file("file", O_RDWR).await.unwrap();
        let root = open_root(mounts).await;
        let (_, other) =
            root.create_directory(b"other", Attributes::new(FileKind::Directory)).await.unwrap();
        root.rename_entry(b"file", &other, b"moved", Precondition::Absent).await.unwrap();
        file.set_size(0).await.and(file.write_bytes(0, "new").await).unwrap();
        file.close_file().await.unwrap();
        other.rename_entry(b"moved", &root, b"moved", Precondition::Absent).await.unwrap();
        assert_eq!(read_versions(mounts, "moved").await, ["old"]);
    });
}

#[test]
fn small_save_sends_bytes_in_proportion_to_its_payload() {
    run_with_page_cache(async |mounts| {
        let (editor, network) = (Process::new(&mounts.local, 1), mounts.fixture.grid.get_network());
        let (stored, payload) = (mounts.open_with_library("file").await, "n".repeat(5000));
        editor.read_file("file").await;
        for flags in [O_RDWR, O_WRONLY | O_TRUNC] {
            stored
                .commit(Edit::new().write(0, vec![b'r'; 2 << 20]).retry_on_conflict())
                .await
                .unwrap();
            editor.read_file("file").await;
            let reader = editor.open_file("file", O_RDWR).await.unwrap();
            reader.read_bytes(0, 2 << 20).await.and(reader.close_file().await).unwrap();
            sleep(SECOND).await;
            let start_bytes = network.count_sent_bytes();
            editor.write_at("file", flags, 0, &payload).await.unwrap();
            sleep(SECOND).await;
            let sent_bytes = network.count_sent_bytes() - start_bytes;
            assert!(
                sent_bytes <= 5 * payload.len() as u64 + (256 << 10),
                "sent_bytes is {sent_bytes}"
            );
            assert!(read_versions(mounts, "file").await[0] == "r".repeat(4096));
        }
    });
}
