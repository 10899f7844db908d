//! `snapshot restore` trashes no file that it needs, and acts only on the files that it has checked.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::SystemTime;

use truckee_client::{Capability, Edit, File};
use truckee_directory::{Attributes, Directories, FileKind, Precondition};

use crate::common::{Grid, Outcome, wait_until};
use crate::harness::*;

/// Runs `line`, and `action` while the command is blocked in printing its first change, after which
/// `condition` holds.
pub fn run_with_pause(
    grid: &Grid,
    line: &str,
    condition: impl FnMut() -> bool,
    action: impl FnOnce(),
) -> Outcome {
    let (mut writer, mut reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let arguments = Vec::from_iter(line.split(' '));
    let child = grid.build_command(&arguments).stdout(OwnedFd::from(writer)).spawn().unwrap();
    wait_until("the first change is applied", condition);
    action();
    io::copy(&mut reader, &mut io::sink()).unwrap();
    Outcome::wait_for_child(child)
}

#[test]
fn owner_of_a_restored_link_stays() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:library", "mkdir main:show"]);
    let names = ["moved", "nested", "replacing"];
    for name in names {
        run_lines(
            &grid,
            &[&format!("put - main:library/{name}"), &format!("ln main:library/{name} main:show")],
        );
    }
    run_lines(
        &grid,
        &[
            "snapshot create first",
            "mv main:library/replacing main:show/replacing",
            "mv main:library/moved main:show/new",
            "mkdir main:show/directory",
            "mv main:library/nested main:show/directory",
        ],
    );
    for target in ["main:show/replacing", "main:show"] {
        run_line(&grid, &format!("snapshot restore first {target}")).expect_failure(0, "stays");
    }
    run_lines(&grid, &["trash purge --all main:"]);
    names.iter().for_each(|name| grid.assert_contents(&format!("main:show/{name}"), b"input"));
}

#[test]
fn files_are_moved_back_from_trashed_and_displaced_directories() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir -p main:show/assets", "mkdir -p main:show/work/old"]);
    run_lines(&grid, &["put - main:show/assets/tree", "ln main:show/assets/tree main:link"]);
    run_lines(&grid, &["snapshot create first"]);
    for changes in [
        &["mv main:show/assets main:show/work/old", "rm -r main:show/work"][..],
        &["mv main:show main:old", "mkdir main:show", "mv main:old main:show"],
        &[
            "mkdir main:new",
            "mv main:show/assets main:new",
            "rm -r main:show",
            "mv main:new main:show",
        ],
    ] {
        run_lines(&grid, changes);
        run_line(&grid, "snapshot restore first main:show").expect_failure(0, "copied: 0 B");
        run_lines(&grid, &["trash purge --all main:"]);
        assert_eq!(list_names(&grid, "main:"), "link show");
        assert_eq!(list_names(&grid, "main:show"), "assets work");
        grid.assert_contents("main:link", b"input");
    }
}

#[test]
fn new_file_that_cannot_be_read_is_not_trashed() {
    let grid = Grid::start_with_options(&["--repair-delay", "1h"]);
    run_lines(&grid, &["alias create main", "snapshot create first"]);
    run_lines(&grid, &["put - main:unknown -k 1 -n 4 -f 0"]);
    grid.kill_servers(&grid.list_share_servers("main:unknown")[..3]);
    run_line(&grid, "snapshot restore first main: --timeout 3s").expect_failure(1, "'./unknown'");
    assert_eq!(list_names(&grid, "main:"), "unknown");
}

#[test]
fn file_that_takes_a_scanned_name_is_not_moved_back() {
    let grid = start_grid();
    write_file(&grid, "work", "work");
    run_lines(&grid, &["mkdir main:directory", "put - main:scene", "snapshot create first"]);
    run_lines(&grid, &["mv main:directory main:moved", "mv main:scene main:renamed"]);
    let is_moved_back = || list_names(&grid, "main:").contains("directory");
    let save_by_rename = || run_lines(&grid, &["cp work main:renamed"]);
    run_with_pause(&grid, "snapshot restore first main:", is_moved_back, save_by_rename)
        .expect_failure(1, "failed entries: 1");
    grid.assert_contents("main:renamed", b"work");
    run_lines(&grid, &["snapshot restore first main:"]);
    grid.assert_contents("main:scene", b"input");
}

#[test]
fn replaced_name_never_lacks_a_file() {
    let grid = start_grid();
    write_file(&grid, "later", "later");
    run_lines(&grid, &["put - main:scene", "snapshot create first"]);
    for purges_original in [false, true] {
        run_lines(&grid, &["cp later main:scene"]);
        if purges_original {
            run_lines(&grid, &["trash purge --all main:"]);
        }
        let read_scene = || run_line(&grid, "get main:scene -").expect_text();
        let has_changed = || read_scene() == "input" || list_names(&grid, "main:") != "scene";
        run_with_pause(&grid, "snapshot restore first main:", has_changed, || drop(read_scene()))
            .expect_text();
        assert_eq!(read_scene(), "input");
    }
}

#[test]
fn private_directory_gets_its_mode_before_its_files() {
    use std::os::unix::fs::PermissionsExt;
    let grid = start_grid();
    let sync_with_mode = |mode| {
        std::fs::set_permissions(grid.get_path("tree"), PermissionsExt::from_mode(mode)).unwrap();
        run_lines(&grid, &["sync tree main:private"]);
    };
    write_file(&grid, "tree/offer", "confidential");
    sync_with_mode(0o700);
    run_lines(&grid, &["snapshot create first"]);
    sync_with_mode(0o755);
    run_lines(&grid, &["rm main:private/offer"]);
    let is_private = || run_line(&grid, "ls -l main:").expect_text().contains("rwx------");
    let has_changed = || !list_names(&grid, "main:private").is_empty() || is_private();
    run_with_pause(&grid, "snapshot restore first main:private", has_changed, || {
        assert!(is_private())
    })
    .expect_text();
}

#[test]
fn lost_files_are_named_and_prevent_no_removal() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:show", "put - main:show/lost", "create main:rig --size 2MiB"]);
    run_lines(&grid, &["ln main:rig main:show/kept", "ln main:rig main:show/removed"]);
    run_lines(&grid, &["snapshot create first", "put - main:show/new", "rm main:show/removed"]);
    let capability = run_line(&grid, "cap main:show/lost --verify").expect_text();
    run_lines(
        &grid,
        &[&format!("admin tombstone {capability} --force"), "recode main:rig --profile archive"],
    );
    let errors =
        run_line(&grid, "snapshot restore first main:show").expect_failure(1, "omitted entries: 2");
    assert!(errors.contains("'show/lost'") && errors.contains("'show/removed'"), "{errors}");
    assert_eq!(list_names(&grid, "main:show"), "kept lost");
    run_lines(&grid, &["put - main:rig"]);
    grid.assert_contents("main:show/kept", b"input");

    run_lines(&grid, &["snapshot create second", "delete main:rig"]);
    run_line(&grid, "snapshot restore second main:show/kept").expect_failure(1, "file is deleted");
}

#[test]
fn new_directories_stay_with_keep_new() {
    let grid = start_grid();
    run_lines(&grid, &["put - main:file", "ln main:file main:link", "snapshot create first"]);
    run_lines(&grid, &["rm main:link main:file", "mkdir main:file", "mkdir main:link"]);
    for target in ["main:file", "main:"] {
        run_lines(&grid, &[&format!("snapshot restore first {target} --keep-new")]);
    }
    grid.assert_contents("main:link", b"input");
    assert_eq!(list_names(&grid, "main:").matches(".displaced-").count(), 2);
}

#[test]
fn scratch_directory_is_moved_back_out_of_another() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir --scratch main:cache", "mkdir --scratch main:tmp"]);
    run_lines(&grid, &["snapshot create first", "mv main:cache main:tmp"]);
    run_lines(&grid, &["snapshot restore first main:"]);
    assert_eq!(list_names(&grid, "main:"), "cache tmp");
}

#[test]
fn link_outlasts_a_restore_after_many_conversions() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:show", "create main:show/rig --size 1MiB"]);
    run_lines(&grid, &["ln main:show/rig main:link", "snapshot create first"]);
    for profile in ["archive", "default"].repeat(4) {
        run_lines(&grid, &[&format!("recode main:show/rig --profile {profile}")]);
    }
    run_lines(&grid, &["snapshot restore first main:show", "trash purge --all main:"]);
    grid.assert_contents("main:link", &[0; 1 << 20]);
}

#[test]
#[ignore = "it commits 16,384 versions"]
fn link_outlasts_a_restore_after_the_servers_forget_the_first_version_of_a_copy() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:show", "create main:show/rig --size 1MiB"]);
    run_lines(&grid, &["ln main:show/rig main:link", "snapshot create first"]);
    run_lines(
        &grid,
        &["recode main:show/rig --profile archive", "mv main:show/rig main:show/moved"],
    );
    let capability = run_line(&grid, "cap main:link --write").expect_text();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = grid.connect_client();
        let file = client.open_file(&capability.parse().unwrap()).await.unwrap();
        for _ in 0..truckee_format::HISTORY_LENGTH {
            file.fence_writes().await.unwrap();
        }
        assert!(file.get_status().await.unwrap().version.0 > truckee_format::HISTORY_LENGTH);
    });
    run_lines(&grid, &["snapshot restore first main:show", "trash purge --all main:"]);
    grid.assert_contents("main:link", &[0; 1 << 20]);
}

#[test]
fn link_to_a_recoded_file_in_the_trash_is_named() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir -p main:show/library", "mkdir main:show/shots"]);
    run_lines(&grid, &["create main:show/library/tree --size 1MiB"]);
    run_lines(&grid, &["ln main:show/library/tree main:show/shots/tree", "snapshot create first"]);
    run_lines(&grid, &["recode -r main:show --profile archive"]);
    run_lines(&grid, &["rm -r main:show/library main:show/shots"]);
    run_line(&grid, "snapshot restore first main:show/shots")
        .expect_failure(1, "for 'show/library'");
}

#[test]
fn link_to_a_file_in_the_trash_is_named_until_that_is_restored() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir -p main:show/library", "mkdir main:show/shots", "put - main:show/library/tree"],
    );
    run_lines(&grid, &["ln main:show/library/tree main:show/shots/tree", "snapshot create first"]);
    run_lines(&grid, &["rm -r main:show/library main:show/shots"]);
    for _ in 0..2 {
        run_line(&grid, "snapshot restore first main:show/shots")
            .expect_failure(1, "for 'show/library'");
    }
    run_lines(
        &grid,
        &["trash restore main:show/library", "snapshot restore first main:show/shots"],
    );
    run_lines(&grid, &["trash purge --all main:"]);
    grid.assert_contents("main:show/shots/tree", b"input");
}

#[test]
fn original_and_its_recoded_copy_both_get_their_paths_back() {
    let grid = start_grid();
    run_lines(&grid, &["create main:copy --size 1MiB", "recode main:copy --profile archive"]);
    run_lines(
        &grid,
        &["trash restore main:copy --as original", "put - main:copy", "snapshot create first"],
    );
    run_lines(
        &grid,
        &["mv main:copy main:a", "mv main:original main:b", "snapshot restore first main:"],
    );
    grid.assert_contents("main:copy", b"input");
    grid.assert_contents("main:original", &[0; 1 << 20]);
}

#[test]
fn link_follows_an_original_whose_recoded_copy_has_left_the_target() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:show", "create main:show/rig --size 1MiB"]);
    run_lines(&grid, &["ln main:show/rig main:show/link", "snapshot create first"]);
    run_lines(&grid, &["recode main:show/rig --profile archive", "put - main:show/rig"]);
    run_lines(&grid, &["mv main:show/rig main:evidence", "snapshot restore first main:show"]);
    grid.assert_contents("main:show/link", &[0; 1 << 20]);
}

#[test]
fn restore_refuses_a_removed_target_and_a_parent_that_has_become_a_link() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir -p main:show/shots", "mkdir -p main:other/shots", "put - main:other/shots/scene"],
    );
    run_lines(
        &grid,
        &["alias add shots main:show/shots", "snapshot create first", "rm -r main:show"],
    );
    run_line(&grid, "snapshot restore first shots:").expect_failure(1, "has been removed");
    run_lines(&grid, &["ln main:other main:show"]);
    run_line(&grid, "snapshot restore first main:show/shots").expect_failure(1, "now a link");
    grid.assert_contents("main:other/shots/scene", b"input");
}

#[test]
fn restore_replaces_no_file_in_a_directory_that_has_left_the_target() {
    let grid = start_grid();
    write_file(&grid, "later", "later");
    run_lines(
        &grid,
        &["mkdir -p main:show/shots", "mkdir main:show/shots/empty", "put - main:show/shots/scene"],
    );
    run_lines(
        &grid,
        &["snapshot create first", "cp later main:show/shots/scene", "rm -r main:show/shots/empty"],
    );
    let has_changed = || list_names(&grid, "main:show/shots").contains("empty");
    let move_directory = || run_lines(&grid, &["mv main:show/shots main:rescued"]);
    let outcome = run_with_pause(
        &grid,
        "snapshot restore first main:show/shots",
        has_changed,
        move_directory,
    );
    assert_ne!(outcome.exit_code, Some(0));
    grid.assert_contents("main:rescued/scene", b"later");
}

/// Bug 288. The deep path keeps the walk from reaching the directory before the pause.
#[test]
fn backup_keeps_a_directory_that_is_moved_during_the_sync() {
    let grid = start_grid();
    let path = "work/".repeat(150) + "final";
    write_file(&grid, &format!("show/{path}/reel"), "reel");
    run_lines(
        &grid,
        &["sync show main:show", "sync main:show main:backup", "mkdir main:show/marker"],
    );
    let has_changed = || list_names(&grid, "main:backup").contains("marker");
    let move_directory = || run_lines(&grid, &[&format!("mv main:show/{path} main:show/final")]);
    let _ = run_with_pause(
        &grid,
        "sync -v --delete main:show main:backup",
        has_changed,
        move_directory,
    );
    let has_copy = |path: &str| {
        run_line(&grid, &format!("get main:backup/{path}/reel -")).exit_code == Some(0)
    };
    assert!(has_copy(&path) || has_copy("final"), "the backup lacks the moved directory");
}

/// The copy of `scene` descends from both files of the snapshot.
#[test]
fn original_and_its_successor_both_keep_their_recoded_copies() {
    let grid = start_grid();
    run_lines(&grid, &["create main:scene --size 1MiB", "recode main:scene --profile archive"]);
    run_lines(&grid, &["trash restore main:scene --as draft", "snapshot create first"]);
    run_lines(&grid, &["recode main:scene --profile default", "recode -r main: --profile archive"]);
    let get_file_id = |name| get_status(&grid, &format!("main:{name}"))["file_id"].clone();
    let expected_ids = ["draft", "scene"].map(|name| (name, get_file_id(name)));
    run_lines(&grid, &["snapshot restore first main:"]);
    for (name, expected_id) in expected_ids {
        let file_id = get_file_id(name);
        assert_eq!(file_id, expected_id, "the restore has replaced the recoded copy of '{name}'");
    }
}

/// The restore pauses in its pass over directories, which follows the scan and precedes all files.
#[test]
fn restore_takes_no_file_from_a_directory_that_has_left_the_target() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir -p main:show/empty", "put - main:show/scene", "snapshot create first"],
    );
    run_lines(&grid, &["mkdir main:show/work", "mv main:show/scene main:show/work"]);
    run_lines(&grid, &["rm -r main:show/empty"]);
    let has_changed = || list_names(&grid, "main:show").contains("empty");
    let _ = run_with_pause(&grid, "snapshot restore first main:show", has_changed, || {
        run_lines(&grid, &["mv main:show/work main:moved"]);
        grid.assert_contents("main:moved/scene", b"input");
    });
    let names = list_names(&grid, "main:moved");
    assert_eq!(names, "scene", "the restore has taken a file from outside its target");
}

#[test]
fn restore_takes_no_trash_entry_of_a_directory_that_has_left_the_target() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir -p main:show/empty", "put - main:show/scene", "snapshot create first"],
    );
    run_lines(&grid, &["mkdir -p main:show/work/inner", "mv main:show/scene main:show/work/inner"]);
    run_lines(&grid, &["rm main:show/work/inner/scene", "rm -r main:show/empty"]);
    let has_changed = || list_names(&grid, "main:show").contains("empty");
    let line = "snapshot restore first main:show";
    let outcome = run_with_pause(&grid, line, has_changed, || {
        run_lines(&grid, &["mv main:show/work main:moved"]);
    });
    outcome.expect_failure(1, "run it again");
    run_lines(&grid, &[line, "trash restore main:moved/inner/scene"]);
    assert_eq!(list_names(&grid, "main:moved/inner"), "scene");
    grid.assert_contents("main:show/scene", b"input");
}

#[test]
fn restore_by_the_alias_of_a_removed_file_fails_until_it_has_left_the_trash() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir -p main:images/old", "put - main:images/old/disk"]);
    run_lines(&grid, &["alias add disk main:images/old/disk", "snapshot create first"]);
    let line = "snapshot restore first disk:";
    for path in ["main:images/old/disk", "main:images/old", "main:images"] {
        run_lines(&grid, &[&format!("rm -r {path}")]);
        run_line(&grid, line).expect_failure(1, "in the trash");
        run_lines(&grid, &[&format!("trash restore {path}"), line]);
    }
}

/// No alias leads to the trash that has the file.
#[test]
fn restore_by_the_alias_of_a_removed_file_fails_or_outlasts_a_purge() {
    let grid = start_grid();
    run_lines(&grid, &["put - main:disk", "alias add disk main:disk", "snapshot create first"]);
    let root = run_line(&grid, "cap main: --write").expect_text();
    run_lines(&grid, &["rm main:disk", "alias remove main"]);
    let is_restored = run_line(&grid, "snapshot restore first disk:").exit_code == Some(0);
    run_lines(&grid, &["get disk: -", &format!("trash purge --all {root}")]);
    let is_readable = run_line(&grid, "get disk: -").exit_code == Some(0);
    assert!(!is_restored || is_readable, "the restore has succeeded in the trash");
}

/// No alias leads to the directory that owns the file, so a live file and a removed one look the same.
#[test]
fn restore_by_the_capability_of_a_file_outside_all_aliases_needs_force() {
    let grid = start_grid();
    run_lines(&grid, &["put - main:disk", "alias add disk main:disk", "snapshot create first"]);
    run_lines(&grid, &["alias create other", "ln main:disk other:link", "truncate --size 1 disk:"]);
    run_lines(&grid, &["rm main:disk", "alias remove main"]);
    run_line(&grid, "snapshot restore first disk:").expect_failure(1, "may be in a trash");
    grid.assert_contents("disk:", b"i");
    run_lines(&grid, &["snapshot restore --force first disk:"]);
    grid.assert_contents("disk:", b"input");
}

/// Creates `name` in `target` with the predecessor list of a copy of the file `original`.
fn create_false_copy(grid: &Grid, (target, name): (&str, &str), original: &str) {
    let [parent, original] = [target, original].map(|it| {
        run_line(grid, &format!("cap {it} --write")).expect_text().parse::<Capability>().unwrap()
    });
    let attributes =
        Attributes { rewrite_time: Some(SystemTime::now()), ..Attributes::new(FileKind::File) };
    let metadata =
        [&attributes.to_metadata(), &b"p"[..], &original.get_file_id().0.0[..8]].concat();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let directories = Directories::new(grid.connect_client(), Default::default());
        let write_versions = async |file: &File| {
            directories.commit_edit(file, Edit::new().set_metadata(metadata)).await?;
            let edit = Edit::new().set_metadata(attributes.to_metadata()).write(0, "other");
            directories.commit_edit(file, edit).await
        };
        let parent = directories.open_root(&parent).await.unwrap();
        let creation = parent.store_file(
            name.as_bytes(),
            FileKind::File,
            Precondition::Absent,
            write_versions,
        );
        creation.await.unwrap();
    });
}

#[test]
fn false_predecessor_list_redirects_no_file() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir -p main:show/inbox", "put - main:show/scene", "snapshot create first"],
    );
    let expected_id = get_status(&grid, "main:show/scene")["file_id"].clone();
    create_false_copy(&grid, ("main:show/inbox", "copy"), "main:show/scene");
    run_lines(&grid, &["rm main:show/scene", "snapshot restore first main:show"]);
    assert_eq!(get_status(&grid, "main:show/scene")["file_id"], expected_id);
}

#[test]
fn false_predecessor_list_redirects_no_link() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:show", "put - main:plate", "ln main:plate main:show"]);
    create_false_copy(&grid, ("main:", "copy"), "main:plate");
    run_lines(
        &grid,
        &["snapshot create first", "rm main:show/plate", "ln main:copy main:show/plate"],
    );
    run_lines(&grid, &["snapshot restore first main:show"]);
    grid.assert_contents("main:show/plate", b"input");
}

/// Redirects a link to another file, runs `line` on its own file, and restores the link. If `is_false_copy`, the
/// other file lists that one as its predecessor.
fn assert_restore_keeps_no_redirected_link(line: &str, is_false_copy: bool) {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir main:show", "create main:plate --size 1MiB", "ln main:plate main:show"],
    );
    let predecessor = if is_false_copy { "main:plate" } else { "main:show" };
    create_false_copy(&grid, ("main:", "copy"), predecessor);
    run_lines(
        &grid,
        &["snapshot create first", "rm main:show/plate", "ln main:copy main:show/plate", line],
    );
    let outcome = run_line(&grid, "snapshot restore first main:show");
    if outcome.exit_code == Some(0) {
        let [link_id, copy_id] =
            ["main:show/plate", "main:copy"].map(|it| get_status(&grid, it)["file_id"].clone());
        assert_ne!(link_id, copy_id, "the restore has kept the redirected link");
    } else {
        outcome.expect_failure(1, "the link's file");
    }
}

#[test]
fn false_predecessor_list_redirects_no_link_to_a_recoded_file() {
    assert_restore_keeps_no_redirected_link("recode main:plate --profile archive", true);
}

#[test]
fn false_predecessor_list_redirects_no_link_to_a_deleted_file() {
    assert_restore_keeps_no_redirected_link("delete main:plate", true);
}

/// A read-only link has no write secret that could prove the copy's origin.
#[test]
fn read_only_link_to_a_copy_by_recode_stays_and_is_reported_once_its_bytes_differ() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:show", "create main:plate --size 1MiB"]);
    run_lines(&grid, &["ln --read-only main:plate main:show", "snapshot create first"]);
    let line = "snapshot restore first main:show";
    run_lines(&grid, &["recode main:plate --profile archive", line, "put - main:plate"]);
    run_line(&grid, line).expect_failure(1, "the link's file");
    grid.assert_contents("main:show/plate", b"input");
}

/// The control, in which the other file lists an unrelated predecessor.
#[test]
fn restore_reports_a_redirected_link_whose_file_is_recoded_or_deleted() {
    for line in ["recode main:plate --profile archive", "delete main:plate"] {
        assert_restore_keeps_no_redirected_link(line, false);
    }
}

/// A copy by release 0.3.0 has no family, like the one of [`create_false_copy`].
#[test]
fn unverified_copy_in_another_directory_stays_for_its_links() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir -p main:show/final", "put - main:show/scene", "snapshot create first"],
    );
    create_false_copy(&grid, ("main:show/final", "copy"), "main:show/scene");
    run_lines(&grid, &["ln main:show/final/copy main:link", "rm main:show/scene"]);
    for _ in 0..2 {
        run_line(&grid, "snapshot restore first main:show").expect_failure(0, "stays");
    }
    run_lines(&grid, &["trash purge --all main:show/final"]);
    grid.assert_contents("main:link", b"other");
    grid.assert_contents("main:show/scene", b"input");
}

#[test]
fn recoded_copy_replaces_its_restored_original() {
    let grid = start_grid();
    run_lines(&grid, &["create main:scene --size 1MiB", "recode main:scene --profile archive"]);
    let expected_id = get_status(&grid, "main:scene")["file_id"].clone();
    run_lines(&grid, &["snapshot create first", "trash restore main:scene --as original"]);
    run_lines(&grid, &["mv main:original main:scene", "put - main:scene", "put - main:new"]);
    run_lines(&grid, &["snapshot restore first main:"]);
    assert_eq!(list_names(&grid, "main:"), "scene");
    assert_eq!(get_status(&grid, "main:scene")["file_id"], expected_id);
    grid.assert_contents("main:scene", &vec![0; 1 << 20]);
}
