//! Modes and owners that another machine changes.

use fuser::{Errno, FileAttr, INodeNo, Mode, SetAttr, TimeOrNow};
use libc::{O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use rustix::process::{getegid, geteuid};
use truckee_directory::{Attributes, Directory};
use truckee_mount::{ThreadId, Volume};
use truckee_testkit::run_simulation;

use crate::process::Process;
use crate::snapshot_access::start_shared_volume;
use crate::support::Fixture;

const CALLER: ThreadId = ThreadId(1);
const ROOT_ID: u32 = 0;
const OWNER_ID: u32 = 70_001;
const OTHER_ID: u32 = 70_002;

fn build_request(mode: Option<u16>, user_id: Option<u32>, group_id: Option<u32>) -> SetAttr {
    let mut request = SetAttr::default();
    (request.mode, request.uid, request.gid) =
        (mode.map(Mode::from_bits_truncate), user_id, group_id);
    request
}

async fn change_inode(
    volume: &Volume,
    number: INodeNo,
    user_id: u32,
    request: SetAttr,
) -> Result<FileAttr, Errno> {
    let change = volume.set_attributes_as_user(number, request, None, (CALLER, user_id));
    Box::pin(change).await.map_err(|failure| failure.0)
}

/// Changes `file` as root, through a new mount.
async fn change_remotely(fixture: &Fixture, request: SetAttr) {
    let volume = fixture.start_volume().await;
    let number = Box::pin(volume.look_up_entry(INodeNo::ROOT, b"file", CALLER)).await.unwrap().ino;
    change_inode(&volume, number, ROOT_ID, request).await.unwrap();
}

async fn read_stored_attributes(root: &Directory) -> Attributes {
    let file = root.open_file(&root.get_entry(b"file").await.unwrap()).await.unwrap();
    Attributes::from_metadata(&file.get_status().await.unwrap().metadata)
}

/// Runs `test` on a mount with other users, on which [`OWNER_ID`] has a `file` of `mode`.
fn run_with_file(
    mode: u16,
    is_pinned: bool,
    test: impl AsyncFnOnce(&Fixture, &Volume, &Directory),
) {
    run_simulation(async {
        let fixture = Fixture::start().await;
        Process::new(&fixture.start_volume().await, 1).write_file("file", "old").await.unwrap();
        change_remotely(&fixture, build_request(Some(mode), Some(OWNER_ID), Some(OWNER_ID))).await;
        let (volume, root) = start_shared_volume(&fixture, is_pinned).await;
        Box::pin(test(&fixture, &volume, &root)).await;
    });
}

#[test]
fn former_owner_changes_no_attribute_through_a_descriptor() {
    for flags in [O_RDONLY, O_RDWR] {
        run_with_file(0o644, false, async |fixture, volume, root| {
            let number = Process::new(volume, 1).open_file("file", flags).await.unwrap().number;
            let chmod = || build_request(Some(0o666), None, None);
            change_inode(volume, number, OWNER_ID, chmod()).await.unwrap();
            change_remotely(fixture, build_request(Some(0o600), Some(OTHER_ID), None)).await;
            let mut utimens = SetAttr::default();
            utimens.mtime = Some(TimeOrNow::SpecificTime(std::time::UNIX_EPOCH));
            for request in [chmod(), chmod(), build_request(None, None, Some(1)), utimens] {
                let result = change_inode(volume, number, OWNER_ID, request).await;
                assert_eq!(result.err(), Some(Errno::EPERM));
            }
            assert_eq!(read_stored_attributes(root).await.mode, 0o600);
            // Linux can have permitted this only for a capability.
            change_inode(volume, number, OTHER_ID + 1, chmod()).await.unwrap();
        });
    }
}

#[test]
fn close_does_not_undo_a_later_chmod_of_another_machine() {
    for initial_mode in [0o640, 0o600] {
        run_with_file(initial_mode, false, async |fixture, volume, root| {
            let file = Process::new(volume, 1).open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            let chmod = build_request(Some(0o644), None, None);
            change_inode(volume, file.number, OWNER_ID, chmod).await.unwrap();
            file.write_bytes(0, "confidential").await.unwrap();
            change_remotely(fixture, build_request(Some(0o600), None, None)).await;
            file.close_file().await.unwrap();
            assert_eq!(read_stored_attributes(root).await.mode, 0o600);
        });
    }
}

#[test]
fn group_of_the_mount_is_stored_for_another_users_file() {
    run_with_file(0o640, false, async |fixture, _, root| {
        let (own_user_id, own_group_id) = (Some(geteuid().as_raw()), Some(getegid().as_raw()));
        for (user_id, group_id, expected) in [
            (None, own_group_id, own_group_id),
            (own_user_id, own_group_id, None),
            (Some(OTHER_ID), None, own_group_id),
        ] {
            change_remotely(fixture, build_request(None, user_id, group_id)).await;
            assert_eq!(read_stored_attributes(root).await.group_id, expected);
        }
    });
}

#[test]
fn pinned_inode_permits_no_change_that_the_current_mode_may_deny() {
    run_with_file(0o666, true, async |fixture, volume, _| {
        let number = Process::new(volume, 1).open_file("file", O_RDONLY).await.unwrap().number;
        volume.check_write_permission(number, OTHER_ID).await.unwrap();
        change_remotely(fixture, build_request(Some(0o600), None, None)).await;
        let result = volume.check_write_permission(number, OTHER_ID).await;
        assert_eq!(result.unwrap_err().0, Errno::EACCES);
        let mut touch = SetAttr::default();
        touch.mtime = Some(TimeOrNow::Now);
        assert_eq!(change_inode(volume, number, OTHER_ID, touch).await.err(), Some(Errno::EACCES));
    });
}

#[test]
fn truncating_open_clears_the_set_id_bits_unless_it_is_by_root() {
    for (user_id, expected) in [(OTHER_ID, 0o777), (ROOT_ID, 0o6777)] {
        run_with_file(0o6777, false, async |_, volume, root| {
            let file = Process::new(volume, 1).open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            volume.drop_privileges(file.handle, (CALLER, user_id)).await;
            file.close_file().await.unwrap();
            assert_eq!(read_stored_attributes(root).await.mode, expected);
        });
    }
}

#[test]
fn resize_clears_set_id_bits_that_another_machine_has_set_after_the_open() {
    for (user_id, expected) in [(OTHER_ID, 0o777), (ROOT_ID, 0o6777)] {
        for is_allocation in [false, true] {
            run_with_file(0o777, false, async |fixture, volume, root| {
                let file = Process::new(volume, 1).open_file("file", O_WRONLY).await.unwrap();
                change_remotely(fixture, build_request(Some(0o6777), None, None)).await;
                let (handle, user, mut request) =
                    (file.handle, (CALLER, user_id), SetAttr::default());
                request.size = Some(10);
                if is_allocation {
                    let mode = fuser::FallocateFlags::empty();
                    Box::pin(volume.allocate_range(handle, 0, 10, mode, CALLER)).await.unwrap();
                    volume.finish_allocation(handle, user).await.unwrap();
                } else {
                    let change =
                        volume.set_attributes_as_user(file.number, request, Some(handle), user);
                    Box::pin(change).await.unwrap();
                }
                file.close_file().await.unwrap();
                assert_eq!(read_stored_attributes(root).await.mode, expected, "{is_allocation}");
            });
        }
    }
}

/// Bug 229: a mapped file keeps its inode, and Linux can keep the old mode of an inode whose size changes.
#[test]
#[should_panic(expected = "ThreadId(3) is checked on the inode with the old mode")]
fn remote_chmod_of_a_mapped_file_is_checked_on_a_new_inode() {
    for caller in [ThreadId(3), ThreadId::UNMAPPED] {
        run_simulation(async {
            let fixture = Fixture::start().await;
            let kernel = std::sync::Arc::new(crate::support::EmptyKernel);
            let volume =
                fixture.start_configured_volume(kernel, |it| it.allows_other_users = true).await;
            let owner = Process::new(&volume, 1);
            owner.write_file("file", "secret").await.unwrap();
            let mapped_file = owner.open_file("file", O_RDWR).await.unwrap();
            mapped_file.read_pages(0, 4096).await.unwrap();
            change_remotely(&fixture, build_request(Some(0o600), None, None)).await;
            let entry = Box::pin(volume.look_up_entry(INodeNo::ROOT, b"file", caller)).await;
            assert_ne!(
                entry.unwrap().ino,
                mapped_file.number,
                "{caller:?} is checked on the inode with the old mode"
            );
        });
    }
}
