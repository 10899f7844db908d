//! Which calls acknowledge writes.

use std::time::Duration;

use fuser::{Errno, INodeNo, LockType, RenameFlags};
use libc::{O_APPEND, O_RDONLY, O_RDWR, O_SYNC, O_TRUNC, O_WRONLY};
use truckee_mount::ThreadId;
use truckee_testkit::run_simulation;

use crate::support::{Descriptor, Fixture};

#[test]
fn append_is_committed_unless_its_own_process_holds_an_exclusive_lock() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        let writer = Descriptor::create_file(&local, "log", O_RDWR).await;
        let reader = Descriptor::open_file(&remote, "log", O_RDONLY).await;
        writer.write_bytes(0, "old").await.unwrap();
        let appender = Descriptor::open_file(&local, "log", O_WRONLY | O_TRUNC | O_APPEND).await;
        for (lock_type, pid, expected) in [
            (LockType::Unlock, 1, "x"),
            (LockType::Read, 1, "xx"),
            (LockType::Write, 2, "xxx"),
            (LockType::Write, 1, "xxx"),
        ] {
            writer.set_lock(1, lock_type).await.unwrap();
            appender.to_inherited(pid).write_bytes(0, "x").await.unwrap();
            assert_eq!(reader.read_bytes(0, 9).await, expected);
        }
        writer.set_lock(1, LockType::Unlock).await.unwrap();
        assert_eq!(reader.read_bytes(0, 9).await, "xxxx");
    });
}

#[test]
fn unlock_commits_although_another_lock_remains() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        let writer = Descriptor::create_file(&local, "file", O_RDWR).await;
        let reader = Descriptor::open_file(&remote, "file", O_RDONLY).await;
        writer.set_lock(1, LockType::Read).await.unwrap();
        writer.set_lock(2, LockType::Read).await.unwrap();
        writer.write_bytes(0, "new").await.unwrap();
        writer.set_lock(1, LockType::Unlock).await.unwrap();
        assert_eq!(reader.read_bytes(0, 9).await, "new");
    });
}

#[test]
fn rewrite_is_published_only_by_the_close_of_its_opener_or_writer() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        for (name, closer_pid) in [("opener", 1), ("writer", 2)] {
            let creator = Descriptor::create_file(&local, name, O_WRONLY | O_SYNC).await;
            creator.write_bytes(0, "old").await.unwrap();
            let reader = Descriptor::open_file(&remote, name, O_RDONLY).await;
            let file = Descriptor::open_file(&local, name, O_WRONLY | O_TRUNC).await;
            file.to_inherited(2).write_bytes(0, "new").await.unwrap();
            file.to_inherited(3).close_file().await;
            creator.close_file().await;
            local.sync_volume().await.unwrap();
            assert_eq!(reader.read_bytes(0, 9).await, "old");
            file.to_inherited(closer_pid).close_file().await;
            assert_eq!(reader.read_bytes(0, 9).await, "new");
        }
    });
}

#[test]
fn rename_publishes_a_rewrite_only_if_its_process_takes_part_in_it() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        let creator = Descriptor::create_file(&local, "a", O_WRONLY | O_SYNC).await;
        creator.write_bytes(0, "old").await.unwrap();
        let reader = Descriptor::open_file(&remote, "a", O_RDONLY).await;
        let file = Descriptor::open_file(&local, "a", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "new").await.unwrap();
        for (names, pid, expected) in [(["a", "b"], 2, "old"), (["b", "c"], 1, "new")] {
            let [source, target] = names.map(|name| (INodeNo::ROOT, name.as_bytes()));
            local.rename_entry(source, target, RenameFlags::empty(), ThreadId(pid)).await.unwrap();
            assert_eq!(reader.read_bytes(0, 9).await, expected);
        }
    });
}

#[test]
fn holder_whose_lock_expired_in_a_suspend_overwrites_nothing() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (laptop, desktop) = (fixture.start_volume().await, fixture.start_volume().await);
        Descriptor::create_file(&laptop, "data", O_RDWR).await.release_file().await;
        let expired_lock = Descriptor::create_file(&laptop, "lock", O_RDWR).await;
        expired_lock.set_lock(1, LockType::Write).await.unwrap();
        fixture.grid.get_network().suspend_machines(Duration::from_secs(60));
        let current_lock = Descriptor::open_file(&desktop, "lock", O_RDWR).await;
        current_lock.set_lock(1, LockType::Write).await.unwrap();
        let current_data = Descriptor::open_file(&desktop, "data", O_RDWR | O_SYNC).await;
        current_data.write_bytes(0, "current").await.unwrap();
        current_data.release_file().await;

        let expired_data = Descriptor::open_file(&laptop, "data", O_RDWR).await;
        assert_eq!(expired_data.write_bytes(0, "expired").await, Err(Errno::ESTALE));
        assert_eq!(expired_lock.set_lock(1, LockType::Write).await, Err(Errno::ENOLCK));
        assert_eq!(expired_data.read_bytes(0, 9).await, "current");
    });
}
