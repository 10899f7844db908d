//! A sequential read of a whole file, while another client changes it.

use std::time::Duration;

use libc::{O_RDONLY, O_WRONLY};
use tokio::time::sleep;

use crate::process::run_on_two_mounts;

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
