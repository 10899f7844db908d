//! An `open` below a directory that another client has renamed since its lookup.

use fuser::{Errno, INodeNo, OpenFlags, Owner, RenameFlags};
use libc::{O_CREAT, O_RDONLY, O_TRUNC, O_WRONLY};
use truckee_mount::Creation;

use crate::process::{Process, Result, run_on_two_mounts};

/// Creates the directory `shot` with the empty file `f`.
pub async fn create_shot(Process { volume, caller }: Process<'_>) {
    let owner = Owner { uid: 0, gid: 0, supplementary_gid: None };
    let build_creation =
        |parent, name: &str| Creation { parent, name: name.into(), mode: 0o755, owner, caller };
    let shot = volume.create_directory(&build_creation(INodeNo::ROOT, "shot")).await.unwrap();
    let (creation, flags) = (build_creation(shot.ino, "f"), OpenFlags(O_WRONLY | O_CREAT));
    volume.release_file(volume.create_open_file(&creation, flags).await.unwrap().1).await;
}

pub async fn replace_shot(process: Process<'_>, old_name: &str) {
    let [source, target] = ["shot", old_name].map(|name| (INodeNo::ROOT, name.as_bytes()));
    process
        .volume
        .rename_entry(source, target, RenameFlags::empty(), process.caller)
        .await
        .unwrap();
    create_shot(process).await;
}

pub async fn look_up_shot(Process { volume, caller }: Process<'_>) -> INodeNo {
    volume.look_up_entry(INodeNo::ROOT, b"shot", caller).await.unwrap().ino
}

/// Makes one attempt to open `f` in `parent`. Opening an empty file to read it sets a base.
pub async fn open_file(
    Process { volume, caller }: Process<'_>,
    parent: INodeNo,
    flags: i32,
) -> Result {
    let number = volume.look_up_entry(parent, b"f", caller).await.unwrap().ino;
    let handle = volume.open_file(number, OpenFlags(flags), caller).await.map_err(|it| it.0)?;
    volume.release_file(handle).await;
    Ok(())
}

#[test]
fn only_a_walk_through_the_old_name_sets_a_base_for_that_path() {
    for (is_relative, expected) in [(true, Ok(())), (false, Err(Errno::ESTALE))] {
        run_on_two_mounts(async |local, remote| {
            create_shot(remote).await;
            let mut parent = look_up_shot(local).await;
            replace_shot(remote, "first").await;
            assert_eq!(open_file(local, parent, O_RDONLY).await, Err(Errno::ESTALE));
            if !is_relative {
                parent = look_up_shot(local).await;
            }
            open_file(local, parent, O_RDONLY).await.unwrap();
            replace_shot(remote, "second").await;
            let result = open_file(local, look_up_shot(local).await, O_WRONLY | O_TRUNC).await;
            assert_eq!(result, expected);
        });
    }
}

/// Makes one attempt to create `name` in `parent`, and writes it.
async fn save_file(
    Process { volume, caller }: Process<'_>,
    parent: INodeNo,
    name: &str,
    flags: i32,
) -> Result {
    let owner = Owner { uid: 0, gid: 0, supplementary_gid: None };
    volume.look_up_entry(parent, name.as_bytes(), caller).await.unwrap_err();
    let creation = Creation { parent, name: name.into(), mode: 0o644, owner, caller };
    let flags = (OpenFlags(flags | O_WRONLY | O_CREAT), fuser::WriteFlags::empty());
    let (attributes, mut handle) =
        volume.create_open_file(&creation, flags.0).await.map_err(|it| it.0)?;
    // A write through a second descriptor is no blind write.
    if flags.0.0 & libc::O_APPEND != 0 {
        volume.release_file(handle).await;
        handle = volume.open_file(attributes.ino, flags.0, caller).await.unwrap();
    }
    volume.write_file(handle, 0, "data".into(), flags, caller).await.unwrap();
    volume.sync_file(handle).await.unwrap();
    volume.release_file(handle).await;
    Ok(())
}

#[test]
fn only_a_creation_or_rename_through_the_old_name_sets_a_base_for_that_path() {
    for (is_rename, is_relative) in [(false, true), (true, true), (false, false), (true, false)] {
        run_on_two_mounts(async |local, remote| {
            let Process { volume, caller } = local;
            let try_save = async |parent| match is_rename {
                true => {
                    volume.look_up_entry(parent, b"g", caller).await.unwrap_err();
                    let (source, flags) =
                        ((INodeNo::ROOT, &b"temporary"[..]), RenameFlags::empty());
                    volume
                        .rename_entry(source, (parent, b"g"), flags, caller)
                        .await
                        .map_err(|it| it.0)
                }
                false => save_file(local, parent, "g", 0).await,
            };
            create_shot(remote).await;
            local.write_file("temporary", "data").await.unwrap();
            let parent = look_up_shot(local).await;
            replace_shot(remote, "first").await;
            // Linux repeats the walk once after `ESTALE`.
            match try_save(parent).await {
                Err(Errno::ESTALE) if is_relative => try_save(parent).await.unwrap(),
                Err(Errno::ESTALE) => try_save(look_up_shot(local).await).await.unwrap(),
                result => result.unwrap(),
            }
            replace_shot(remote, "second").await;
            save_file(remote, look_up_shot(remote).await, "g", libc::O_APPEND).await.unwrap();
            let entry =
                volume.look_up_entry(look_up_shot(local).await, b"g", caller).await.unwrap();
            let result = volume.open_file(entry.ino, OpenFlags(O_WRONLY | O_TRUNC), caller).await;
            let expected = if is_relative { Ok(()) } else { Err(Errno::ESTALE) };
            assert_eq!(result.map(drop).map_err(|it| it.0), expected, "is_rename {is_rename}");
        });
    }
}
