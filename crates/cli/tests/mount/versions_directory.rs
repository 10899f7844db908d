//! The unlisted directory `.versions`, as programs see it.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;

use crate::harness::{Mount, start_grid};
use crate::shell::{build_script, run_script};

#[test]
fn saves_in_place_and_by_rename_are_read_and_restored_with_cp() {
    let (grid, root) = start_grid();
    let (saver, reader) = (Mount::start(&grid, &root, &[]), Mount::start(&grid, &root, &[]));
    let saves = "mkdir shot; cd shot; echo 1 > f.txt; echo 2 > new; mv new f.txt; echo 3 > f.txt";
    run_script(&saver.get_path(""), saves);
    let script = "ls -A; ls .versions; cat .versions/f.txt/*_replaced-by-*.txt
        old=$(ls .versions/f.txt/*_v[0-9]*.txt); stat -c %s $old; flock -s $old sync $old
        cp $old f.txt; cat f.txt; sort .versions/f.txt/*";
    assert_eq!(run_script(&reader.get_path("shot"), script), "f.txt\nf.txt\n1\n2\n2\n1\n2\n3");
    run_script(&reader.get_path(""), "rm -r shot");
}

#[test]
fn no_call_changes_a_version() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let directory = mount.get_path("");
    run_script(&directory, "echo 1 > f; echo 2 > f");
    for command in [
        "echo x >> $(ls .versions/f/*)",
        "truncate -s 0 .versions/f/*",
        "chmod 666 .versions/f/*",
        "rm .versions/f/*",
        "mv .versions/f/* g",
        "mv f .versions/f/",
        "touch .versions/f/new",
        "mkdir .versions/new",
        "rmdir .versions/f",
        "rmdir .versions",
    ] {
        assert!(
            !build_script("sh", &directory, command).output().unwrap().status.success(),
            "{command}"
        );
    }
    assert_eq!(run_script(&directory, "ls -A; cat .versions/f/* f"), "f\n1\n2");
}

#[test]
fn current_mode_restricts_each_version_and_a_replaced_file_keeps_its_own() {
    let (grid, root) = start_grid();
    let is_root = rustix::process::geteuid().is_root();
    let mount = Mount::start(&grid, &root, if is_root { &["--allow-other"] } else { &[] });
    let directory = mount.get_path("");
    run_script(&directory, "echo private > f; chmod 0 f; echo 1 > new; mv -f new f; echo 2 > f");
    let read_versions = || {
        // Another user may be unable to search the directories above the mount point.
        let mut command = build_script("sh", "/".as_ref(), "cat /proc/self/fd/0/.versions/f/*");
        command.stdin(fs::File::open(&directory).unwrap());
        if is_root {
            command.uid(65534).gid(65534);
        }
        String::from_utf8(command.output().unwrap().stdout).unwrap()
    };
    for (mode, expected_mode, expected) in [(0o644, 0o555, "1\n"), (0o240, 0o050, "")] {
        fs::set_permissions(mount.get_path("f"), fs::Permissions::from_mode(mode)).unwrap();
        assert_eq!(
            fs::metadata(mount.get_path(".versions/f")).unwrap().mode() & 0o7777,
            expected_mode
        );
        assert_eq!(read_versions(), expected, "mode {mode:#o}");
    }
}

#[test]
fn hide_versions_lets_programs_create_that_name() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &["--hide-versions"]);
    fs::write(mount.get_path(".versions"), "stored").unwrap();
    let mount = Mount::start(&grid, &root, &[]);
    assert_eq!(
        run_script(&mount.get_path(""), "echo edited > .versions; cat .versions; rm .versions"),
        "edited"
    );
}
