//! Commands apply only what their arguments ask for, and their exit codes say what they applied.

mod common;

use std::fs;
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, chown};
use std::process::Stdio;

use common::{Grid, Outcome, build_command, generate_data, run_command, send_signal, wait_until};
use rustix::fs::{XattrFlags, setxattr};
use rustix::process::Signal;
use serde_json::Value;
use truckee_client::LeaseMode;

fn start_grid() -> Grid {
    let grid = Grid::start();
    grid.run(&["alias", "create", "main"]).expect_text();
    grid
}

fn run_line(grid: &Grid, line: &str) -> Outcome {
    grid.run_with_input(&line.split(' ').collect::<Vec<_>>(), b"input")
}

#[test]
fn condition_on_a_path_names_the_file() {
    let grid = start_grid();
    let get_tag = || {
        let status: Value = run_line(&grid, "stat main:scene --json").expect_json();
        status["tag"].as_str().unwrap_or("1").to_string()
    };
    run_line(&grid, "put - main:scene --if-version 0").expect_text();
    let old_tag = get_tag();
    fs::write(grid.get_path("scene"), "saved").unwrap();
    run_line(&grid, "cp scene main:").expect_text();
    run_line(&grid, "alias add latest main:scene").expect_text();
    for command in ["put -", "write --offset 0", "truncate --size 1"] {
        for target in ["main:scene", "latest:"] {
            let line = format!("{command} {target} --if-version");
            run_line(&grid, &format!("{line} {old_tag}")).expect_failure(3, "another file");
            run_line(&grid, &format!("{line} 1")).expect_failure(2, "truckee stat");
        }
    }
    run_line(&grid, &format!("put - main:new --if-version {old_tag}"))
        .expect_failure(3, "conflict");
    grid.assert_contents("main:scene", b"saved");
    let line = format!("put - main:scene --if-version {}", get_tag());
    run_line(&grid, &line).expect_text();
    run_line(&grid, &line).expect_failure(3, "version 2");
}

fn is_stopped(pid: u32) -> bool {
    fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().all(|task| {
        fs::read_to_string(task.path().join("stat")).is_ok_and(|text| text.contains(") T "))
    })
}

#[test]
fn input_that_ends_with_a_signal_commits_nothing() {
    let (grid, prefix) = (Grid::start(), generate_data(100_000));
    let capability = &grid.put_data(b"old contents");
    let commands = [&["put", "-", capability][..], &["write", capability, "--offset=0"]];
    let signals = [Signal::INT, Signal::TERM, Signal::TERM];
    for (arguments, signal) in commands.iter().cycle().zip(signals.iter().cycle()).take(120) {
        let mut child = grid.build_command(arguments).spawn().unwrap();
        // The data exceeds the pipe's capacity, so the command is reading when this returns.
        child.stdin.as_mut().unwrap().write_all(&prefix).unwrap();
        send_signal(child.id(), Signal::STOP);
        wait_until("the command has stopped", || is_stopped(child.id()));
        drop(child.stdin.take());
        send_signal(child.id(), *signal);
        send_signal(child.id(), Signal::CONT);
        let outcome = Outcome::wait_for_child(child);
        grid.assert_contents(capability, b"old contents");
        outcome.expect_failure(128 + signal.as_raw(), "interrupted");
    }
}

#[test]
fn refusal_after_an_applied_step_is_indeterminate() {
    let (grid, runtime) = (start_grid(), tokio::runtime::Runtime::new().unwrap());
    fs::create_dir(grid.get_path("tree")).unwrap();
    for name in ["tree/free", "tree/leased"] {
        fs::write(grid.get_path(name), name).unwrap();
    }
    run_line(&grid, "cp -r tree main:").expect_text();
    run_line(&grid, "alias add leased main:tree/leased").expect_text();
    let capability = run_line(&grid, "alias show leased").expect_text().parse().unwrap();
    let _lease = runtime.block_on(async {
        let file = grid.connect_client().open_file(&capability).await.unwrap();
        file.acquire_lease(LeaseMode::Exclusive).await.unwrap()
    });
    run_line(&grid, "cp tree/leased main:tree").expect_failure(3, "locked");
    run_line(&grid, "cp -r tree main:").expect_failure(5, "only a part");
    run_line(&grid, "rm main:tree/leased").expect_text();
    run_line(&grid, "trash purge --all main:").expect_failure(5, "only a part");
    run_line(&grid, "trash purge --all main:").expect_failure(3, "locked");

    // Nothing answers for a directory that the grid never held.
    let key = truckee_format::WriteKey::generate(&truckee_format::Entropy::from_system());
    let unavailable = format!("{}/name", truckee_client::Capability::Write(key).expose_text());
    run_line(&grid, &format!("rm {unavailable} main:tree/free")).expect_failure(4, "unavailable");
    run_line(&grid, &format!("rm main:tree/free {unavailable}")).expect_failure(5, "only a part");
}

#[test]
fn recursive_restore_accepts_a_directory_whose_name_is_also_in_the_trash() {
    let grid = start_grid();
    for line in [
        "mkdir main:shots",
        "rm main:shots",
        "mkdir main:shots",
        "put - main:shots/scene",
        "rm main:shots/scene",
        "trash restore -r main:shots",
    ] {
        run_line(&grid, line).expect_text();
    }
    grid.assert_contents("main:shots/scene", b"input");
    run_line(&grid, "trash restore -r main:shots").expect_failure(1, "restore it with --as");
}

#[test]
fn extreme_option_values_are_usage_errors() {
    for line in ["nbd x --listen x --threads", "bench --threads", "bench --cache-size"] {
        let line = format!("{line} {}", u64::MAX);
        let mut command = build_command(&line.split(' ').collect::<Vec<_>>());
        run_command(&mut command, &[]).expect_failure(2, "up to");
    }
}

#[test]
fn tombstone_fails_no_command_on_its_parent() {
    let grid = start_grid();
    for line in ["mkdir main:lost", "put - main:forked", "put - main:removed", "rm main:removed"] {
        run_line(&grid, line).expect_text();
    }
    for target in ["main:lost", "main:forked"] {
        let capability = run_line(&grid, &format!("cap {target} --verify")).expect_text();
        run_line(&grid, &format!("admin tombstone {capability} --force")).expect_text();
    }
    assert_eq!(run_line(&grid, "ls -l main:").expect_text().matches("deleted").count(), 2);
    assert!(run_line(&grid, "trash list main:").expect_text().contains("removed"));
    run_line(&grid, "trash purge --all main:").expect_failure(0, "purged 1 of 1");
}

#[test]
fn copy_replaces_neither_its_source_nor_the_files_behind_a_link() {
    let grid = start_grid();
    fs::create_dir_all(grid.get_path("film/assets")).unwrap();
    fs::write(grid.get_path("film/assets/model"), "old").unwrap();
    for line in [
        "mkdir main:film",
        "mkdir main:assets",
        "put - main:assets/model",
        "ln main:assets main:film",
    ] {
        run_line(&grid, line).expect_text();
    }
    run_line(&grid, "cp -r film main:").expect_failure(1, "link to a directory");
    run_line(&grid, "cp main:assets/model main:assets").expect_failure(1, "same file");
    grid.assert_contents("main:assets/model", b"input");
    run_line(&grid, "cp film/assets/model main:film/assets").expect_text();
}

#[test]
fn trailing_slash_never_names_a_file() {
    let grid = start_grid();
    grid.run_with_input(&["put", "-", "main:file"], b"saved").expect_text();
    run_line(&grid, "alias add file main:file").expect_text();
    let capability = run_line(&grid, "alias show file").expect_text();
    for line in [
        "delete file:/",
        "delete file:.",
        &format!("delete {capability}/"),
        &format!("put - {capability}/"),
        &format!("truncate --size 0 {capability}/"),
        "rm main:file/.",
        "rm -r main:file/",
        "delete main:file/",
        "put - main:file/",
        "truncate --size 0 main:file/",
        "mv main:file/ main:new",
    ] {
        run_line(&grid, line).expect_failure(1, "not a directory");
    }
    run_line(&grid, "create main:new/").expect_failure(1, "trailing slash");
    grid.assert_contents("main:file", b"saved");
    for line in [
        "stat main:/",
        "ls main:.",
        "mkdir main:new/",
        "ls main:new/.",
        "ls main:new/",
        "mv main:new/ main:old",
        "rm main:old/",
    ] {
        run_line(&grid, line).expect_text();
    }
    assert_eq!(run_line(&grid, "ls main:").expect_text(), "file");
}

/// Runs `line`, which may have redirections, as the arguments of the binary in a shell.
fn run_in_shell(grid: &Grid, line: &str) -> Outcome {
    let template = grid.build_command(&[]);
    let mut command = std::process::Command::new("sh");
    command.args(["-c", &format!("exec \"$0\" {line}")]).arg(template.get_program());
    command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    run_command(&mut command, b"")
}

#[test]
fn closed_standard_input_commits_nothing() {
    let grid = start_grid();
    run_line(&grid, "put - main:scene").expect_text();
    for (line, message) in [
        ("put - main:scene <&-", "standard input is closed"),
        ("write main:scene --offset 9 <&-", "standard input is closed"),
        (&format!("admin init - --grid {:?} <&-", grid.get_path("new")), "input is closed"),
        ("put /dev/stdin main:scene <&-", "cannot read /dev/stdin"),
        ("put /dev/stdout main:scene >&-", "cannot read /dev/stdout"),
        ("put /proc/self/fd/1 main:scene <&- >&-", "cannot read /proc/self/fd/1"),
        ("put /dev/stderr main:scene 2>&-", ""),
    ] {
        let outcome = run_in_shell(&grid, line);
        grid.assert_contents("main:scene", b"input");
        outcome.expect_failure(1, message);
    }
    run_in_shell(&grid, "put /dev/null main:scene <&- >&-").expect_text();
    grid.assert_contents("main:scene", b"");
    run_in_shell(&grid, "put - main:empty <>/dev/null").expect_text();
    grid.assert_contents("main:empty", b"");
}

#[test]
fn closed_standard_output_fails_a_command_whose_result_it_would_discard() {
    let grid = start_grid();
    run_line(&grid, "put - main:scene").expect_text();
    for line in [
        "get main:scene -",
        "get main:scene /dev/stdout",
        "get main:scene /dev/fd/1",
        "get main:scene /proc/thread-self/fd/1",
        "cp main:scene /dev/stdout",
        "salvage main:scene /dev/stdout",
        "read main:scene --offset 0 --length 1",
        "put -",
        "alias remove main",
        "alias show main",
        "cap main:scene --read",
        "ls main:",
        "stat main:scene --json",
    ] {
        run_in_shell(&grid, &format!("{line} >&-")).expect_failure(1, "standard output is closed");
    }
    grid.assert_contents("main:scene", b"input");
}

#[test]
fn download_fails_only_if_its_own_descriptor_is_closed() {
    let grid = start_grid();
    run_line(&grid, "put - main:scene").expect_text();
    run_in_shell(&grid, "get main:scene /dev/stderr 2>&-").expect_failure(1, "");
    run_in_shell(&grid, "get main:scene /dev/null >&-").expect_text();
    assert_eq!(run_in_shell(&grid, "get main:scene /dev/stdout 2>&-").expect_text(), "input");
    assert_eq!(run_in_shell(&grid, "get main:scene /dev/fd/3 3>&1 >&-").expect_text(), "input");
}

#[test]
fn command_without_a_change_still_requires_a_live_directory() {
    let grid = start_grid();
    fs::create_dir(grid.get_path("empty")).unwrap();
    let (file, deleted_root) = (grid.put_data(b"data"), run_line(&grid, "mkdir").expect_text());
    let empty_file = run_line(&grid, "create").expect_text();
    run_line(&grid, &format!("alias add file {file}")).expect_text();
    run_line(&grid, &format!("ln {deleted_root} main:link")).expect_text();
    run_line(&grid, &format!("delete {deleted_root}")).expect_text();
    for command in ["mkdir -p", "cp -r empty/."] {
        for target in [&file, &format!("{file}/"), &empty_file, "file:", "file:/"] {
            run_line(&grid, &format!("{command} {target}")).expect_failure(1, "directory");
        }
        for target in [&deleted_root, "main:link"] {
            run_line(&grid, &format!("{command} {target}")).expect_failure(1, "");
        }
        run_line(&grid, &format!("{command} main:")).expect_text();
    }
    grid.assert_contents(&file, b"data");
}

#[test]
fn copy_warns_of_each_property_that_it_drops() {
    let grid = start_grid();
    fs::create_dir(grid.get_path("tree")).unwrap();
    let get_path = |name: &str| grid.get_path("tree").join(name);
    for name in ["acl", "first", "owned", "program", "tagged"] {
        fs::write(get_path(name), name).unwrap();
    }
    assert_eq!(run_line(&grid, "cp -r tree main:plain").expect_failure(0, ""), "");

    // Each entry has a tag, permissions and an identifier: the owner, user 7, the group, the mask, others.
    let entries = [1, 2, 4, 0x10, 0x20].map(|tag| [tag, 0, 6, 0, 7, 0, 0, 0]);
    let acl = [&[2, 0, 0, 0], entries.as_flattened()].concat();
    setxattr(get_path("acl"), "system.posix_acl_access", &acl, XattrFlags::empty()).unwrap();
    setxattr(get_path("program"), "user.color", b"red", XattrFlags::empty()).unwrap();
    fs::hard_link(get_path("first"), get_path("second")).unwrap();
    fs::set_permissions(get_path("program"), fs::Permissions::from_mode(0o4755)).unwrap();
    // These two need privileges.
    let has_other_owner = chown(get_path("owned"), Some(7), None).is_ok();
    let is_tagged = setxattr(get_path("tagged"), "trusted.tag", b"1", XattrFlags::empty()).is_ok();
    let expected = [
        has_other_owner.then_some("warning: the owner or group was not copied: 'tree/owned'"),
        Some("warning: ACLs were not copied: 'tree/acl'"),
        is_tagged.then_some(
            "warning: extended attributes other than user.* were not copied: 'tree/tagged'",
        ),
        Some("warning: hard links became separate copies: 'tree/first' and 1 more"),
    ];
    let warnings = run_line(&grid, "cp -r tree main:").expect_failure(0, "");
    assert_eq!(Vec::from_iter(warnings.lines()), Vec::from_iter(expected.into_iter().flatten()));

    run_line(&grid, "ln main:plain/first main:tree/link").expect_text();
    let expected = [
        "warning: links became separate copies: 'link'",
        "warning: set-ID bits were not copied: 'download/program'",
    ];
    let warnings = run_line(&grid, "cp -r main:tree download").expect_failure(0, "");
    assert_eq!(Vec::from_iter(warnings.lines()), expected);
}
