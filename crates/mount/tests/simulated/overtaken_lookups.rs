//! A lookup that runs at the same time as a rename of its name.

use std::time::Duration;

use fuser::{Errno, INodeNo, OpenFlags, RenameFlags, WriteFlags};
use libc::{O_APPEND, O_WRONLY};
use tokio::join;
use tokio::time::{sleep, timeout};
use truckee_mount::Failure;
use truckee_testkit::run_simulation;

use crate::process::{Process, run_on_two_mounts};
use crate::support::{Fixture, ROUND_TRIP};

/// Suspends a lookup after `delay` for the duration of a rename, and then appends through its result.
/// Returns `false` if the lookup ended before `delay`.
async fn append_after_overtaken_lookup(delay: Duration) -> bool {
    let fixture = Fixture::start().await;
    let (creator, volume) = (fixture.start_volume().await, fixture.start_volume().await);
    Process::new(&creator, 1).write_file("log", "old").await.unwrap();
    let (appender, renamer) = (Process::new(&volume, 2), Process::new(&volume, 3));
    let mut lookup = Box::pin(volume.look_up_entry(INodeNo::ROOT, b"log", appender.caller));
    if timeout(delay, &mut lookup).await.is_ok() {
        return false;
    }
    let renamed = volume.look_up_entry(INodeNo::ROOT, b"log", renamer.caller).await.unwrap();
    renamer.read_file("log").await;
    renamer.rename_file("log", "log~").await.unwrap();
    volume.forget_lookups(renamed.ino, 3);
    match lookup.await {
        Err(Failure(errno)) => assert_eq!(errno, Errno::ENOENT),
        Ok(attributes) => {
            let flags = OpenFlags(O_WRONLY | O_APPEND);
            let handle = volume.open_file(attributes.ino, flags, appender.caller).await.unwrap();
            let flags = (flags, WriteFlags::empty());
            volume.write_file(handle, 3, "new".into(), flags, appender.caller).await.unwrap();
            volume.sync_file(handle).await.unwrap();
            assert_eq!(Process::new(&creator, 4).read_file("log~").await, "oldnew");
        }
    }
    true
}

#[test]
fn lookup_that_a_local_backup_rename_overtakes_causes_no_conflict() {
    let is_overtaken =
        |step: &u32| run_simulation(append_after_overtaken_lookup(ROUND_TRIP / 2 * *step));
    assert!((0..).take_while(is_overtaken).count() > 2);
}

/// The rename's two lookups can find the file under both names, before and after the other mount's rename.
#[test]
fn backup_rename_that_an_equal_remote_one_overtakes_keeps_the_remote_save() {
    run_on_two_mounts(async |local, remote| {
        let mut refusal_count = 0;
        for step in 0..240 {
            let [start_delay, suspension_delay] =
                [step / 8, step % 8].map(|it| ROUND_TRIP / 2 * it);
            let (name, backup_name) = (&format!("{step}.txt"), &format!("{step}.txt~"));
            remote.write_file(name, "old").await.unwrap();
            for process in [local, remote] {
                process.read_file(name).await;
            }
            let [source, target] = [name, backup_name].map(|it| (INodeNo::ROOT, it.as_bytes()));
            let rename =
                local.volume.rename_entry(source, target, RenameFlags::empty(), local.caller);
            let mut rename = Box::pin(rename);
            let start_rename = async {
                sleep(start_delay).await;
                timeout(suspension_delay, &mut rename).await
            };
            let (remote_result, early_result) =
                join!(biased; remote.rename_file(name, backup_name), start_rename);
            if remote_result.is_ok() && early_result.is_err() {
                remote.write_file(name, "new").await.unwrap();
                let result = rename.await.map_err(|Failure(errno)| errno);
                // The name was missing for a part of the call.
                assert!(
                    matches!(result, Err(Errno::ESTALE | Errno::ENOENT)),
                    "step {step}: {result:?}"
                );
                assert_eq!(remote.read_file(name).await, "new");
                refusal_count += 1;
            }
        }
        assert!(refusal_count > 20, "only {refusal_count} renames were overtaken");
    });
}

#[test]
fn open_of_a_file_that_this_mount_has_replaced_since_the_lookup_gives_no_false_conflict() {
    crate::process::run_on_two_mounts(async |saver, _| {
        let Process { volume, caller } = Process::new(saver.volume, 7);
        for name in ["f", "new"] {
            saver.write_file(name, name).await.unwrap();
        }
        let number = volume.look_up_entry(fuser::INodeNo::ROOT, b"f", caller).await.unwrap().ino;
        saver.rename_file("new", "f").await.unwrap();
        let flags = (fuser::OpenFlags(libc::O_WRONLY | libc::O_APPEND), fuser::WriteFlags::empty());
        let handle = volume.open_file(number, flags.0, caller).await.unwrap();
        let result = volume.write_file(handle, 1, "x".into(), flags, caller).await;
        assert_eq!(result.map_err(|failure| failure.0), Ok(()), "the append has a false conflict");
    });
}

#[test]
fn read_of_a_file_that_this_mount_has_replaced_since_the_lookup_refuses_only_a_stale_save() {
    for has_remote_save in [false, true] {
        crate::process::run_on_two_mounts(async |saver, remote| {
            let reader @ Process { volume, caller } = Process::new(saver.volume, 7);
            for name in ["f", "second", "third", "fourth"] {
                saver.write_file(name, name).await.unwrap();
            }
            let number = volume.look_up_entry(INodeNo::ROOT, b"f", caller).await.unwrap().ino;
            for name in ["second", "third"] {
                saver.rename_file(name, "f").await.unwrap();
            }
            let flags = fuser::OpenFlags(libc::O_RDONLY);
            let handle = volume.open_file(number, flags, caller).await.unwrap();
            assert_eq!(volume.read_file(handle, 0, 4096, caller).await.unwrap(), "f");
            if has_remote_save {
                remote.write_file("f", "remote").await.unwrap();
            }
            let expected = if has_remote_save { Err(fuser::Errno::ESTALE) } else { Ok(()) };
            assert_eq!(reader.rename_file("fourth", "f").await, expected);
        });
    }
}

/// Linux may ignore every later reply for an inode, but always takes the mode from the first.
#[test]
fn remote_chmod_gives_other_users_a_new_inode() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let kernel = std::sync::Arc::new(crate::support::EmptyKernel);
        let shared =
            fixture.start_configured_volume(kernel, |it| it.allows_other_users = true).await;
        let (remote, caller) = (fixture.start_volume().await, truckee_mount::ThreadId(1));
        Process::new(&remote, 2).write_file("f", "secret").await.unwrap();
        let look_up_file = async |volume: &truckee_mount::Volume| {
            volume.look_up_entry(INodeNo::ROOT, b"f", caller).await.unwrap().ino
        };
        let old_number = look_up_file(&shared).await;
        for (volume, mode, keeps_inode) in [(&shared, 0o664, true), (&remote, 0o600, false)] {
            let mut request = fuser::SetAttr::default();
            request.mode = Some(fuser::Mode::from_bits_truncate(mode));
            volume.set_attributes(look_up_file(volume).await, request, None, caller).await.unwrap();
            shared.get_attributes(old_number, None, caller).await.unwrap();
            assert_eq!(look_up_file(&shared).await == old_number, keeps_inode, "mode={mode:o}");
        }
    });
}

/// Bug 402: `truncate`, `O_PATH` and bind mounts use the inode of the lookup, and another one has other pages.
#[test]
fn mapped_file_keeps_its_inode_after_a_remote_chmod() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let kernel = std::sync::Arc::new(crate::support::EmptyKernel);
        let shared =
            fixture.start_configured_volume(kernel, |it| it.allows_other_users = true).await;
        let (remote, other_user) = (fixture.start_volume().await, Process::new(&shared, 3));
        let caller = other_user.caller;
        Process::new(&remote, 2).write_file("f", "secret").await.unwrap();
        let mapped_file = Process::new(&shared, 1).open_file("f", libc::O_RDWR).await.unwrap();
        mapped_file.read_pages(0, 4096).await.unwrap();
        let look_up_file = async |volume: &truckee_mount::Volume| {
            volume.look_up_entry(INodeNo::ROOT, b"f", caller).await.unwrap().ino
        };
        let mut request = fuser::SetAttr::default();
        request.mode = Some(fuser::Mode::from_bits_truncate(0o600));
        remote.set_attributes(look_up_file(&remote).await, request, None, caller).await.unwrap();
        for _ in 0..2 {
            assert_eq!(look_up_file(&shared).await, mapped_file.number);
            let file = other_user.open_file("f", libc::O_RDWR).await.unwrap();
            assert_eq!(file.number, mapped_file.number);
        }
    });
}

/// Linux revalidates the cached target of a rename without the directory's lock, and forgets a reply with another inode.
#[test]
fn lookup_that_overtakes_a_local_rename_causes_no_conflict() {
    run_on_two_mounts(async |saver, _| {
        let reader @ Process { volume, caller } = Process::new(saver.volume, 7);
        let mut overtaking_count = 0;
        for step in 0..40 {
            let [name, first, second] = ["f", "first", "second"].map(|it| format!("{it}{step}"));
            for name in [&name, &first, &second] {
                saver.write_file(name, name).await.unwrap();
            }
            reader.read_file(&name).await;
            let look_up_file =
                || Box::pin(volume.look_up_entry(INodeNo::ROOT, name.as_bytes(), caller));
            let old_number = look_up_file().await.unwrap().ino;
            let mut rename = Box::pin(saver.rename_file(&first, &name));
            if timeout(ROUND_TRIP / 2 * step, &mut rename).await.is_ok() {
                break;
            }
            let revalidate_entry = async {
                let number = look_up_file().await.unwrap().ino;
                if number != old_number {
                    overtaking_count += 1;
                    volume.forget_lookups(number, 1);
                }
            };
            let resume_rename = async {
                sleep(10 * ROUND_TRIP).await;
                rename.await.unwrap();
            };
            join!(revalidate_entry, resume_rename);
            assert_eq!(reader.rename_file(&second, &name).await, Ok(()), "step={step}");
        }
        assert!(overtaking_count > 0);
    });
}
