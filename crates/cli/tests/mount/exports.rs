//! `truckee sync` between the grid and a mount, or another file system that shows one.

use std::path::PathBuf;
use std::process::{Child, Command};

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use truckee_directory::Attributes;

use crate::common::wait_until;
use crate::profiles::Fixture;

#[test]
fn sync_refuses_an_overlap_through_an_export() {
    let fixture = Fixture::start();
    fixture
        .run_script("mkdir -p show/shots; echo scene > show/shots/scene; echo notes > show/notes");
    // Like Samba, an overlay of two file systems numbers its directories itself.
    let run_in_overlay = |arguments: &str| {
        let sync = fixture.grid.build_command(&["sync"]);
        let script = format!(
            "mkdir -p empty export; mount -t overlay overlay -o ro,xino=off,lowerdir={}:empty export || exit 77
            exec \"$@\" {arguments}",
            fixture.mount.get_path("show").display()
        );
        let mut command = Command::new("unshare");
        command
            .args(["--mount", "sh", "-c", &script, "sh"])
            .arg(sync.get_program())
            .args(sync.get_args());
        command.envs(sync.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.current_dir(fixture.grid.get_directory()).output().unwrap()
    };
    let output = run_in_overlay("export main:copy");
    if output.status.code() == Some(77) || output.stderr.starts_with(b"unshare") {
        eprintln!("skipped: this user or kernel cannot mount an overlay");
        return;
    }
    assert!(output.status.success(), "{output:?}");
    for (arguments, message) in [
        ("--delete --force export/shots main:show", "the destination contains the source"),
        ("export main:show/backup", "the source contains its copy"),
        ("export main:show/shots", "the source contains its copy"),
    ] {
        let output = run_in_overlay(arguments);
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(message),
            "{arguments}: {output:?}"
        );
        let names = fixture.run_script("find show | sort | xargs");
        assert_eq!(names.trim(), "show show/notes show/shots show/shots/scene");
    }
}

fn run_sync(fixture: &Fixture, arguments: &str) -> crate::common::Outcome {
    let mount_point = fixture.mount.get_path("");
    fixture
        .run_line(&format!("sync {}", arguments.replace("MOUNT/", mount_point.to_str().unwrap())))
}

#[test]
fn sync_from_a_mount_changes_nothing_that_its_source_links_to() {
    let fixture = Fixture::start();
    fixture.run_script(
        "mkdir -p show/shots files directories; echo scene > show/scene; echo other > files/scene",
    );
    fixture.run_lines(&[
        "ln main:show/scene main:files/link",
        "ln main:show/shots main:directories/link",
    ]);
    for source in ["files", "directories"] {
        run_sync(&fixture, &format!("--delete --force MOUNT/{source} main:show"))
            .expect_failure(1, "contains the source");
    }
    assert_eq!(fixture.run_script("ls -d show/shots; cat show/scene").trim(), "show/shots\nscene");
}

#[test]
fn sync_from_a_mount_names_its_placeholders() {
    let fixture = Fixture::start();
    fixture.run_lines(&[
        "mkdir main:show",
        "mkdir main:library",
        "ln main:library main:show/library",
    ]);
    run_sync(&fixture, "MOUNT/show main:backup").expect_failure(1, "placeholder");
    assert_eq!(fixture.run_line("ls main:backup").expect_text(), "");
}

#[test]
fn sync_to_a_mount_removes_no_locked_file() {
    let fixture = Fixture::start();
    fixture.run_lines(&[
        "mkdir main:source",
        "put small main:source/replaced",
        "put small main:source/removed",
    ]);
    run_sync(&fixture, "main:source MOUNT/copy").expect_text();
    fixture.run_lines(&["put large main:source/replaced", "rm main:source/removed"]);
    for name in ["replaced", "removed"] {
        let file = std::fs::File::open(fixture.mount.get_path(&format!("copy/{name}"))).unwrap();
        file.lock_shared().unwrap();
        run_sync(&fixture, "--delete main:source MOUNT/copy").expect_failure(1, "has locked");
        fixture.grid.assert_contents(&format!("main:copy/{name}"), b"small");
    }
    run_sync(&fixture, "--delete main:source MOUNT/copy").expect_text();
}

#[test]
fn sync_to_a_mount_changes_nothing_that_its_source_links_to() {
    let fixture = Fixture::start();
    fixture.run_script(
        "mkdir -p show/shots files directories; echo scene > show/scene; echo other > files/scene",
    );
    fixture.run_lines(&[
        "ln main:show/scene main:files/link",
        "ln main:show/shots main:directories/link",
    ]);
    for source in ["files", "directories"] {
        run_sync(&fixture, &format!("--delete --force main:{source} MOUNT/show"))
            .expect_failure(1, "contains the source");
    }
    assert_eq!(fixture.run_script("ls -d show/shots; cat show/scene").trim(), "show/shots\nscene");
}

#[test]
fn sync_to_a_mount_keeps_a_database_with_a_record_lock_and_its_neighbors() {
    let fixture = Fixture::start();
    fixture.run_script("mkdir -p source/data; cd source/data; touch db db-wal notes");
    run_sync(&fixture, "main:source MOUNT/copy").expect_text();
    let database = std::fs::File::open(fixture.mount.get_path("copy/data/db")).unwrap();
    let (l_type, l_whence) = (libc::F_RDLCK as _, libc::SEEK_SET as _);
    let lock = libc::flock { l_type, l_whence, l_start: 1 << 30, l_len: 1, l_pid: 0 };
    fcntl(&database, FcntlArg::F_OFD_SETLK(&lock)).unwrap();
    for line in [
        "rm main:source/data/notes",
        "put small main:source/data/db-wal",
        "put small main:source/data/db-journal",
        "put small main:source/data/db",
        "rm -r main:source/data",
    ] {
        fixture.run_lines(&[line]);
        run_sync(&fixture, "--delete main:source MOUNT/copy").expect_failure(1, "has locked");
        let listing = fixture.run_script("cd copy/data; cat *; ls -A | xargs");
        assert_eq!(listing.trim(), "db db-wal notes", "{line}");
    }
    drop(database);
    run_sync(&fixture, "--delete main:source MOUNT/copy").expect_text();
}

#[test]
fn sync_to_a_mount_changes_no_property_of_a_linked_file() {
    let fixture = Fixture::start();
    fixture.run_script(
        "mkdir source copy private; cd source; echo same | tee linked adopted > own; chmod 600 *
        cp -p linked adopted ../private; chmod 666 linked",
    );
    fixture.run_lines(&["ln main:private/linked main:copy", "ln main:private/adopted main:copy"]);
    run_sync(&fixture, "main:source MOUNT/copy").expect_failure(1, "conflict");
    let inode_number = fixture.run_script("chmod 666 source/*; stat -c %i copy/own");
    run_sync(&fixture, "--force main:source MOUNT/copy").expect_text();
    let modes = fixture.run_script("stat -c %a private/* copy/* | xargs");
    assert_eq!(modes.trim(), "600 600 666 666 666");
    assert_eq!(fixture.run_script("stat -c %i copy/own"), inode_number);
    assert_eq!(run_sync(&fixture, "-v main:source MOUNT/copy").expect_text(), "");
}

/// Syncs a file to `destination`, runs `lines`, which replace the copy with a link to `private/file`, and syncs
/// another mode.
fn assert_replacing_link_keeps_its_mode(destination: &str, lines: &[&str]) {
    let fixture = Fixture::start();
    fixture.run_script(
        "mkdir source private; echo same > source/file; chmod 600 source/file; cp -p source/file private",
    );
    let (_export, arguments) = (start_export(&fixture), format!("main:source {destination}"));
    run_sync(&fixture, &arguments).expect_text();
    fixture.run_lines(lines);
    assert_eq!(fetch_stored_mode(&fixture, "main:private/file"), 0o600);
    fixture.run_script("chmod 666 source/file");
    run_sync(&fixture, &arguments).expect_text();
    assert_eq!(fetch_stored_mode(&fixture, "main:copy/file"), 0o666);
    let mode = fetch_stored_mode(&fixture, "main:private/file");
    assert_eq!(mode, 0o600, "the file outside the destination has another mode");
}

#[test]
fn sync_to_a_mount_changes_no_link_that_has_replaced_its_copy() {
    for destination in ["MOUNT/copy", "export/copy"] {
        let lines = ["rm main:copy/file", "ln main:private/file main:copy"];
        assert_replacing_link_keeps_its_mode(destination, &lines);
    }
}

const MOVE_AND_LINK_LINES: [&str; 2] =
    ["mv main:copy/file main:private/file", "ln main:private/file main:copy"];

/// Bug 367. The export does not pass on the query for a link.
#[test]
#[should_panic(expected = "the file outside the destination has another mode")]
fn sync_to_an_export_changes_no_link_to_its_moved_copy() {
    assert_replacing_link_keeps_its_mode("export/copy", &MOVE_AND_LINK_LINES);
}

/// The link has the inode number of the copy.
#[test]
fn sync_to_a_mount_changes_no_link_to_its_moved_copy() {
    assert_replacing_link_keeps_its_mode("MOUNT/copy", &MOVE_AND_LINK_LINES);
}

/// A `bindfs` process that exports a mount. Dropping it unmounts the export.
struct Export {
    process: Child,
    mount_point: PathBuf,
}

impl Drop for Export {
    fn drop(&mut self) {
        _ = Command::new("fusermount3").arg("-uz").arg(&self.mount_point).status();
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// Exports the mount, which has the directory `source`, as `export`, without extended attributes.
fn start_export(fixture: &Fixture) -> Export {
    let mount_point = fixture.grid.get_path("export");
    std::fs::create_dir(&mount_point).unwrap();
    let mut command = Command::new("bindfs");
    command
        .args(["-f", "--no-allow-other", "--xattr-none", "-o", "attr_timeout=0,entry_timeout=0"])
        .arg(fixture.mount.get_path(""))
        .arg(&mount_point);
    let export = Export { process: command.spawn().unwrap(), mount_point };
    wait_until("bindfs has mounted", || export.mount_point.join("source").exists());
    export
}

/// Returns the mode of `target` on the servers, which no mount has cached.
fn fetch_stored_mode(fixture: &Fixture, target: &str) -> u16 {
    let capability = fixture.run_line(&format!("cap {target} --read")).expect_text();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = fixture.grid.connect_client();
        let file = client.open_file(&capability.parse().unwrap()).await.unwrap();
        Attributes::from_metadata(&file.get_status().await.unwrap().metadata).mode
    })
}

/// As with SMB and NFS, the export's file system type does not identify the grid, and it has no extended attributes.
#[test]
fn sync_to_an_export_of_a_mount_changes_no_property_of_a_linked_file() {
    assert_link_keeps_its_mode_in_directory("export/copy");
}

/// The control, which differs only in the destination's path.
#[test]
fn sync_to_an_exported_mount_changes_no_property_of_a_linked_file() {
    assert_link_keeps_its_mode_in_directory("MOUNT/copy");
}

/// Exports the mount as `export`, and syncs another mode to `destination`, which has a link to `private/file`.
fn assert_link_keeps_its_mode_in_directory(destination: &str) {
    let fixture = Fixture::start();
    fixture.run_script(
        "mkdir source copy private; echo same > source/file; chmod 600 source/file
        cp -p source/file private; chmod 666 source/file",
    );
    fixture.run_lines(&["ln main:private/file main:copy"]);
    let _export = start_export(&fixture);
    assert_eq!(fetch_stored_mode(&fixture, "main:private/file"), 0o600);
    run_sync(&fixture, &format!("--force main:source {destination}")).expect_text();
    assert_eq!(fetch_stored_mode(&fixture, "main:copy/file"), 0o666);
    let mode = fetch_stored_mode(&fixture, "main:private/file");
    assert_eq!(mode, 0o600, "the file outside the destination has another mode");
}
