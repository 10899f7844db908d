//! `truckee sync` between the grid and another file system that shows a mount under other inode numbers.

use std::process::Command;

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
