//! Expected failures for the open cases of bug 61: undetected stale saves, and a false `ESTALE`.

use fuser::Errno;

use crate::process::{Process, run_on_two_mounts};

/// A known bug: the read for the copy counts as a reload, and renews the process's base version.
#[test]
#[should_panic(expected = "the save after a backup copy has overwritten the remote version")]
fn stale_save_after_a_backup_copy_is_refused() {
    run_on_two_mounts(async |local, remote| {
        remote.write_file("f", "base").await.unwrap();
        assert_eq!(local.read_file("f").await, "base");
        assert_eq!(remote.read_file("f").await, "base");
        remote.write_file("f", "remote").await.unwrap();

        let contents = local.read_file("f").await;
        local.write_file("f.bak", str::from_utf8(&contents).unwrap()).await.unwrap();
        let result = local.write_file("f", "stale").await;
        assert!(
            remote.read_file("f").await != "stale",
            "the save after a backup copy has overwritten the remote version, with {result:?}"
        );
        assert_eq!(result, Err(Errno::ESTALE));
    });
}

/// A known bug: contents from a blind write refuse no process that has not read the file either.
#[test]
#[should_panic(expected = "the creator's save has overwritten the remote version")]
fn stale_save_by_the_creator_after_a_blind_write_is_refused() {
    run_on_two_mounts(async |local, remote| {
        local.write_file("f", "base").await.unwrap();
        remote.write_file("f", "remote").await.unwrap();

        let result = local.write_file("f", "stale").await;
        assert!(
            remote.read_file("f").await != "stale",
            "the creator's save has overwritten the remote version, with {result:?}"
        );
        assert_eq!(result, Err(Errno::ESTALE));
    });
}

/// A known bug: a read by any process makes the next save of its mount count as an edit.
#[test]
#[should_panic(expected = "an unrelated read has caused ESTALE for an exporter")]
fn export_succeeds_after_an_unrelated_read() {
    run_on_two_mounts(async |local, remote| {
        for exporter in [local, remote, local, remote] {
            exporter.write_file("status", "before").await.unwrap();
        }
        Process::new(local.volume, 3).read_file("status").await;
        local.write_file("status", "local").await.unwrap();

        let result = remote.write_file("status", "remote").await;
        assert_ne!(
            result,
            Err(Errno::ESTALE),
            "an unrelated read has caused ESTALE for an exporter"
        );
        result.unwrap();
    });
}
