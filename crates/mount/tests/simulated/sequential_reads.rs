//! A sequential read of a whole file, while another client changes it.

use std::time::Duration;

use fuser::{Errno, Whence};
use libc::{O_CREAT, O_RDONLY, O_TRUNC, O_WRONLY};
use tokio::time::sleep;

use crate::process::{Process, run_on_two_mounts};

const MIB: u64 = 1 << 20;

#[test]
fn pass_keeps_its_version_after_a_rewrite() {
    run_on_two_mounts(async |local, remote| {
        // The longer pause exceeds the servers' retention of a replaced version.
        for (pause_seconds, first_length) in [(0, 2), (300, 2), (0, 4), (0, 100)] {
            remote.write_file("f", "aaaa").await.unwrap();
            let file = local.open_file("f", O_RDONLY).await.unwrap();
            let mut copy = Vec::from(file.read_bytes(0, first_length).await.unwrap());
            remote.write_file("f", "bbbbbbbb").await.unwrap();
            sleep(Duration::from_secs(pause_seconds)).await;
            while let [byte] = file.read_bytes(copy.len() as u64, 1).await.unwrap()[..] {
                copy.push(byte);
            }
            assert_eq!(copy, b"aaaa", "{pause_seconds} s, {first_length} bytes");
            // A buffered reader confirms the end once more.
            assert_eq!(file.read_bytes(4, 100).await.unwrap(), "");
            assert_eq!(file.read_bytes(4, 100).await.unwrap(), "bbbb");
        }
    });
}

#[test]
fn pass_sees_edits_appends_and_local_rewrites() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "aaaa").await.unwrap();
        let file = local.open_file("f", O_RDONLY).await.unwrap();
        assert_eq!(file.read_bytes(0, 1).await.unwrap(), "a");
        remote.write_at("f", O_WRONLY, 0, "bbbb").await.unwrap();
        assert_eq!(file.read_bytes(1, 1).await.unwrap(), "b");
        local.read_file("f").await;
        local.write_file("f", "cccc").await.unwrap();
        assert_eq!(file.read_bytes(2, 100).await.unwrap(), "cc");
        remote.read_file("f").await;
        remote.write_at("f", O_WRONLY, 4, "d").await.unwrap();
        assert_eq!(file.read_bytes(4, 100).await.unwrap(), "d");

        // A rewrite that keeps the returned bytes, and a lock.
        assert_eq!(file.read_bytes(0, 100).await.unwrap(), "ccccd");
        remote.write_file("f", "ccccde").await.unwrap();
        assert_eq!(file.read_bytes(5, 100).await.unwrap(), "e");
        assert_eq!(file.read_bytes(0, 1).await.unwrap(), "c");
        remote.write_file("f", "ff").await.unwrap();
        file.lock_file().await;
        assert_eq!(file.read_bytes(1, 1).await.unwrap(), "f");
    });
}

#[test]
fn lock_or_write_through_another_descriptor_ends_a_pass() {
    run_on_two_mounts(async |local, remote| {
        for (name, expected) in [("lock", "b"), ("write", "c")] {
            remote.write_file(name, "aa").await.unwrap();
            let file = local.open_file(name, O_RDONLY).await.unwrap();
            file.read_bytes(0, 1).await.unwrap();
            remote.write_file(name, "bb").await.unwrap();
            let other = local.open_file(name, libc::O_RDWR).await.unwrap();
            if name == "lock" {
                other.lock_file().await;
            } else {
                other.read_bytes(1, 1).await.unwrap();
                other.write_bytes(1, "c").await.unwrap();
            }
            assert_eq!(file.read_bytes(1, 1).await.unwrap(), expected);
        }
    });
}

/// Rewrites `f` with `data` at each of the MiB with `indexes`, and holes between them.
async fn write_sparse_file(writer: Process<'_>, indexes: [u64; 2], data: &'static str) {
    let file = writer.open_file("f", O_WRONLY | O_TRUNC).await.unwrap();
    for index in indexes {
        file.write_bytes(index * MIB, data).await.unwrap();
    }
    file.close_file().await.unwrap();
}

#[test]
fn pass_that_skips_holes_keeps_its_version_after_a_rewrite() {
    for first_index in [0, 1] {
        run_on_two_mounts(async |local, remote| {
            remote.write_file("f", "old").await.unwrap();
            write_sparse_file(remote, [first_index, 3], "a").await;
            let file = local.open_file("f", O_RDONLY).await.unwrap();
            let seek_extent = async |offset, whence| {
                let result = local.volume.seek_extent(file.handle, offset, whence).await;
                result.map_err(|failure| failure.0)
            };
            let mut end = 0;
            for index in [first_index, 3] {
                let start = seek_extent(end, Whence::Data).await.unwrap();
                assert_eq!(start, index * MIB);
                end = seek_extent(start, Whence::Hole).await.unwrap();
                assert_eq!(file.read_bytes(start, (end - start) as u32).await.unwrap()[0], b'a');
                write_sparse_file(remote, [2, 4], "b").await;
            }
            assert_eq!(seek_extent(end, Whence::Data).await, Err(Errno::ENXIO));
            assert_eq!(seek_extent(0, Whence::Data).await, Ok(2 * MIB));
        });
    }
}

#[test]
fn pass_that_skips_holes_has_the_size_from_its_fstat() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "old").await.unwrap();
        write_sparse_file(remote, [0, 3], "a").await;
        let file = local.open_file("f", O_RDONLY).await.unwrap();
        // The first request stands for the permission check of the `open`.
        for _ in 0..2 {
            local.volume.get_attributes(file.number, None, local.caller).await.unwrap();
        }
        write_sparse_file(remote, [0, 1], "b").await;
        assert_eq!(local.volume.seek_extent(file.handle, 0, Whence::Data).await.unwrap(), 0);
        assert_eq!(file.read_bytes(0, 1).await.unwrap(), "a");
    });
}

#[test]
fn passes_pin_only_the_newest_64_versions_of_a_file() {
    run_on_two_mounts(async |local, remote| {
        let mut files = Vec::new();
        for index in 0..66 {
            remote.write_file("f", ["aa", "bb", "cc"][index % 3]).await.unwrap();
            files.push(local.open_file("f", O_RDONLY).await.unwrap());
            files[index].read_bytes(0, 1).await.unwrap();
        }
        remote.write_file("f", "dd").await.unwrap();
        assert_eq!(files[1].read_bytes(1, 1).await, Err(Errno::ESTALE));
        assert_eq!(files[2].read_bytes(1, 1).await.unwrap(), "c");
    });
}

/// Rewrites `f` with a block of `letter` at each of `offsets`, and returns its contents.
async fn write_blocks(process: Process<'_>, letter: &str, offsets: [usize; 2]) -> Vec<u8> {
    let (block, mut contents) = (letter.repeat(4096), Vec::new());
    let file = process.open_file("f", O_WRONLY | O_CREAT | O_TRUNC).await.unwrap();
    for offset in offsets {
        file.write_bytes(offset as u64, &block).await.unwrap();
        contents.resize(offset, 0);
        contents.extend(block.bytes());
    }
    file.close_file().await.map(|()| contents).unwrap()
}

/// It makes the calls of `cp`, and the rewrite precedes each of them in turn.
#[test]
fn copy_that_skips_holes_gets_one_version() {
    run_on_two_mounts(async |local, remote| {
        let layouts = [[0, 1 << 20], [8192, 16384], [1 << 20, 2 << 20], [4096, 3 << 20]];
        for (index, rewrite_step) in (0..4).flat_map(|index| (0..7).map(move |step| (index, step)))
        {
            let mut versions = vec![write_blocks(remote, "a", layouts[index]).await];
            let file = local.open_file("f", O_RDONLY).await.unwrap();
            let (mut copy, mut extent_end) = (Vec::new(), 0);
            for step in 0.. {
                if step == rewrite_step {
                    versions.push(write_blocks(remote, "b", layouts[(index + 1) % 4]).await);
                }
                let offset = copy.len() as u64;
                let seek_extent =
                    |whence| Box::pin(local.volume.seek_extent(file.handle, offset, whence));
                match step % 3 {
                    0 => match seek_extent(Whence::Data).await {
                        Ok(start) => copy.resize(start as usize, 0),
                        Err(_) => break,
                    },
                    1 => extent_end = seek_extent(Whence::Hole).await.unwrap(),
                    _ => copy.extend(
                        file.read_bytes(offset, (extent_end - offset) as u32).await.unwrap(),
                    ),
                }
            }
            assert!(versions.contains(&copy), "layout {index}, rewrite before step {rewrite_step}");
            file.close_file().await.unwrap();
        }
    });
}

/// It makes the calls of `tar --sparse`, and the rewrite precedes each of them in turn.
#[test]
fn copy_that_lists_all_extents_first_gets_one_version() {
    run_on_two_mounts(async |local, remote| {
        let layouts = [[0, 3 << 20], [1 << 20, 3 << 20], [2 << 20, 3 << 20], [8192, 16384]];
        for (index, rewrite_step) in (0..4).flat_map(|index| (0..7).map(move |step| (index, step)))
        {
            let mut versions = vec![write_blocks(remote, "a", layouts[index]).await];
            let (file, mut steps) = (local.open_file("f", O_RDONLY).await.unwrap(), 0..);
            let mut begin_step = async || {
                if steps.next() == Some(rewrite_step) {
                    versions.push(write_blocks(remote, "b", layouts[(index + 1) % 4]).await);
                    sleep(Duration::from_secs(10)).await;
                }
            };
            let (mut bounds, mut copy) = (vec![0], Vec::new());
            for whence in [Whence::Data, Whence::Hole].into_iter().cycle() {
                begin_step().await;
                let seek = local.volume.seek_extent(file.handle, bounds[bounds.len() - 1], whence);
                let Ok(offset) = Box::pin(seek).await else { break };
                bounds.push(offset);
            }
            for [start, end] in bounds[1..].as_chunks().0 {
                begin_step().await;
                copy.resize(*start as usize, 0);
                copy.extend(file.read_bytes(*start, (end - start) as u32).await.unwrap());
            }
            assert!(versions.contains(&copy), "layout {index}, rewrite at step {rewrite_step}");
            // A read that does not follow the list gets the latest version.
            let offset = layouts[(index + 1) % 4][0];
            assert_eq!(file.read_bytes(offset as u64, 1).await.unwrap(), "b");
        }
    });
}

/// It makes the calls of `nbdcopy`, and the rewrite precedes each of its blocks in turn.
#[test]
fn copy_that_lists_the_extents_of_each_block_gets_one_version() {
    const BLOCK_BYTES: u64 = 256 << 10;
    run_on_two_mounts(async |local, remote| {
        for rewrite_index in 1..8 {
            let mut expected = write_blocks(remote, "a", [0, (1 << 20) + (128 << 10)]).await;
            let writer = remote.open_file("f", O_WRONLY).await.unwrap();
            writer.set_size(2 * MIB).await.unwrap();
            writer.close_file().await.unwrap();
            expected.resize(2 << 20, 0);
            let (file, mut copy) = (local.open_file("f", O_RDONLY).await.unwrap(), Vec::new());
            let seek_extent =
                |offset, whence| Box::pin(local.volume.seek_extent(file.handle, offset, whence));
            seek_extent(0, Whence::Hole).await.unwrap();
            for index in 0..8 {
                if index == rewrite_index {
                    remote.write_file("f", &"b".repeat(2 << 20)).await.unwrap();
                }
                let (mut offset, block_end) = (index * BLOCK_BYTES, (index + 1) * BLOCK_BYTES);
                let mut extents = Vec::new();
                while offset < block_end
                    && let Ok(start) = seek_extent(offset, Whence::Data).await
                    && start < block_end
                {
                    offset = seek_extent(start, Whence::Hole).await.unwrap().min(block_end);
                    extents.push((start, (offset - start) as u32));
                }
                for (start, length) in extents {
                    copy.resize(start as usize, 0);
                    copy.extend(file.read_bytes(start, length).await.unwrap());
                }
                copy.resize(block_end as usize, 0);
            }
            assert!(copy == expected, "the rewrite before block {rewrite_index} changed the copy");
            // A repeated seek gets the latest version.
            assert_eq!(seek_extent(7 * BLOCK_BYTES, Whence::Data).await.unwrap(), 7 * BLOCK_BYTES);
            file.close_file().await.unwrap();
        }
    });
}

#[test]
fn pass_does_not_start_at_an_fstat_that_a_later_call_has_outdated() {
    run_on_two_mounts(async |local, remote| {
        for later_call in ["fstat", "read", "write"] {
            write_blocks(remote, "a", [0, 3 << 20]).await;
            let file = local.open_file("f", O_RDONLY).await.unwrap();
            let get_attributes = || local.volume.get_attributes(file.number, None, local.caller);
            file.read_bytes(1, 1).await.unwrap();
            for _ in 0..2 {
                get_attributes().await.unwrap();
            }
            remote.write_file("f", "bb").await.unwrap();
            match later_call {
                "fstat" => assert_eq!(get_attributes().await.unwrap().size, 2),
                "read" => assert_eq!(file.read_bytes(1, 1).await.unwrap(), "b"),
                _ => Process::new(local.volume, 77).write_at("f", O_WRONLY, 1, "c").await.unwrap(),
            }
            local.volume.seek_extent(file.handle, 0, Whence::Data).await.unwrap();
            assert_eq!(file.read_bytes(0, 1).await.unwrap(), "b", "after {later_call}");
            file.close_file().await.unwrap();
        }
    });
}

#[test]
fn repeated_seek_from_a_hole_sees_a_rewrite() {
    run_on_two_mounts(async |local, remote| {
        write_blocks(remote, "a", [0, 1 << 20]).await;
        let file = local.open_file("f", O_RDONLY).await.unwrap();
        let seek_extent =
            |offset, whence| Box::pin(local.volume.seek_extent(file.handle, offset, whence));
        let hole_start = seek_extent(0, Whence::Hole).await.unwrap();
        assert_eq!(seek_extent(hole_start, Whence::Data).await.unwrap(), MIB);
        remote.write_file("f", &"b".repeat(2 << 20)).await.unwrap();
        assert_eq!(seek_extent(hole_start, Whence::Data).await.unwrap(), hole_start);
    });
}

#[test]
fn aligned_read_that_starts_in_a_skipped_hole_continues_the_pass() {
    run_on_two_mounts(async |local, remote| {
        write_blocks(remote, "a", [3 << 19, 3 << 20]).await;
        let file = local.open_file("f", O_RDONLY).await.unwrap();
        assert_eq!(local.volume.seek_extent(file.handle, 0, Whence::Data).await.unwrap(), 3 << 19);
        assert!(file.read_bytes(MIB, 1 << 20).await.unwrap().contains(&b'a'));
        remote.write_file("f", &"b".repeat(4 << 20)).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let seek = local.volume.seek_extent(file.handle, 2 * MIB, Whence::Data);
        assert_eq!(Box::pin(seek).await.unwrap(), 3 * MIB);
        assert_eq!(file.read_bytes(3 * MIB, 1).await.unwrap(), "a");
    });
}

#[test]
fn aligned_read_of_a_leading_hole_keeps_the_listed_extents() {
    run_on_two_mounts(async |local, remote| {
        write_blocks(remote, "a", [1 << 19, 3 << 20]).await;
        let (file, mut offset) = (local.open_file("f", O_RDONLY).await.unwrap(), 0);
        for whence in [Whence::Data, Whence::Hole, Whence::Data] {
            offset = Box::pin(local.volume.seek_extent(file.handle, offset, whence)).await.unwrap();
        }
        assert!(file.read_bytes(0, 1 << 20).await.unwrap().contains(&b'a'));
        remote.write_file("f", &"b".repeat(4 << 20)).await.unwrap();
        assert_eq!(file.read_bytes(offset, 1).await.unwrap(), "a");
    });
}

#[test]
fn page_reads_and_the_seeks_that_guide_them_have_one_version() {
    for has_read_page in [false, true] {
        run_on_two_mounts(async |local, remote| {
            write_blocks(remote, "a", [0, 3 << 20]).await;
            let file = local.open_file("f", O_RDONLY).await.unwrap();
            let hole_start = file.seek_extent(0, Whence::Hole).await.unwrap();
            if has_read_page {
                file.read_pages(0, 4096).await.unwrap();
            }
            write_blocks(remote, "b", [1 << 20, 3 << 20]).await;
            match has_read_page {
                true => assert_eq!(file.seek_extent(hole_start, Whence::Data).await, Ok(3 * MIB)),
                false => assert_eq!(file.read_pages(0, 1).await, Err(Errno::ESTALE)),
            }
        });
    }
}
