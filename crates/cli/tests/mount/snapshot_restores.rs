//! `truckee snapshot restore` of trees that programs have changed.

use std::io::{BufRead, BufReader};

use crate::common::{Grid, Outcome};
use crate::harness::{Mount, start_grid};
use crate::shell::run_script;

const CREATE_TREE: &str =
    "mkdir -p show/a/b show/c; cd show; seq 300000 > a/b/large; ln -s a/1 link
    for name in a/1 a/2 a/b/3 c/4 c/5 6 7; do echo $name > $name; done; chmod 750 a; chmod 440 7";
const DESCRIBE_TREE: &str = "find show -printf '%p %y %m %l\\n' | sort
    find show -type f -printf '%p %T@\\n' -exec cksum {} + | sort";

/// A mounted tree `show` with the snapshot `first`.
struct Fixture {
    mount: Mount,
    grid: Grid,
    expected: String,
}

impl Fixture {
    fn start(create_tree: impl FnOnce(&Self)) -> Self {
        let (grid, root) = start_grid();
        grid.run(&["alias", "add", "main", &root]).expect_text();
        let mut fixture =
            Self { mount: Mount::start(&grid, &root, &[]), grid, expected: "".into() };
        create_tree(&fixture);
        fixture.expected = fixture.run_script(DESCRIBE_TREE);
        fixture.run_line("snapshot create first").expect_text();
        fixture
    }

    #[track_caller]
    fn run_script(&self, script: &str) -> String {
        run_script(&self.mount.get_path(""), script)
    }

    /// Runs a command whose arguments contain no space.
    fn run_line(&self, line: &str) -> Outcome {
        self.grid.run(&line.split(' ').collect::<Vec<_>>())
    }

    /// Restores `target`, and asserts that the tree is as expected and that a second run changes nothing.
    #[track_caller]
    fn assert_restore(&self, target: &str, expected_summary: &str) {
        let line = format!("snapshot restore first {target}");
        self.run_line(&line).expect_failure(0, expected_summary);
        assert_eq!(self.run_script(DESCRIBE_TREE), self.expected);
        assert_eq!(self.run_line(&line).expect_text(), "");
    }
}

#[test]
fn restore_copies_no_file_that_still_exists() {
    let fixture = Fixture::start(|fixture| _ = fixture.run_script(CREATE_TREE));
    for change in [
        "chmod 600 7; for name in $(find . -type f); do echo x > $name; mv $name $name.locked; done",
        "rm -rf a c link; echo note > ransom",
        "mv a/1 x; mv a/2 a/1; mv c/4 a/2; mv x c/4",
        "mv a x; mv c a; mv x c",
        "mv a/b b; mv a b/b; mv b a",
        "mv a old; mkdir a; mv old/* a; rmdir old",
        "mv a/b/large c/x; rm c/x; mv c/4 a; rm -r a; touch a; rm 6; mkdir 6; mv c/5 6",
        "echo new > x; mv x 6; chmod 777 a; touch 7; ln -sf 6 link",
        "rm -rf ../show; mkdir ../show",
    ] {
        println!("{change}");
        fixture.run_script(&format!("cd show; {change}"));
        fixture.assert_restore("main:show", "copied: 0 B");
    }
    fixture.run_line("rm -r main:show").expect_text();
    fixture.assert_restore("main:", "copied: 0 B");
}

#[test]
fn restore_copies_purged_files_with_their_links_and_extended_attributes() {
    let fixture = Fixture::start(|fixture| {
        fixture.run_script(CREATE_TREE);
        for path in ["show/a", "show/a/1", "show/c", "show/c/4", "show/c/5"] {
            xattr::set(fixture.mount.get_path(path), "user.tag", b"old").unwrap();
        }
        fixture.run_line("ln main:show/a/1 main:show/c/shared").expect_text();
    });
    for path in ["show/c", "show/c/4", "show/c/5"] {
        xattr::remove(fixture.mount.get_path(path), "user.tag").unwrap();
    }
    fixture.run_script("echo x > show/c/5");
    fixture.run_line("delete main:show/6").expect_text();
    fixture.run_line("rm -r main:show/a --trash-retention 0s").expect_text();
    assert_eq!(fixture.run_line("snapshot restore first main:show/a/b/3").expect_text(), "copy 3");
    assert_eq!(fixture.run_script("stat -c %a show/a; find show/a -type f"), "750\nshow/a/b/3");
    // It has the size of the purged file.
    fixture.run_script("echo xyz > show/a/2");
    fixture.assert_restore("main:show", "copied: 1.9 MiB");
    for path in ["show/a", "show/a/1", "show/c", "show/c/4", "show/c/5"] {
        assert_eq!(xattr::get(fixture.mount.get_path(path), "user.tag").unwrap().unwrap(), b"old");
    }
    assert_eq!(fixture.run_script("echo new > show/a/1; cat show/c/shared"), "new");
}

#[test]
fn restore_keeps_what_it_replaces_and_changes_nothing_outside_its_target() {
    let fixture = Fixture::start(|fixture| _ = fixture.run_script(CREATE_TREE));
    fixture.run_script(
        "cd show; echo edited > a/1; echo new > a/new; mv a/2 moved; echo moved > moved; mv 6 renamed",
    );
    let reader = fixture.run_line("cap main:show --read").expect_text();
    for (arguments, message) in [
        ("second main:show", "does not exist"),
        ("first main:show/a/new", "new"),
        (&format!("first {reader}"), "write capability"),
    ] {
        fixture.run_line(&format!("snapshot restore {arguments}")).expect_failure(1, message);
    }
    fixture.run_line("snapshot restore first main:show/a --keep-new").expect_text();
    fixture.run_line("snapshot restore first main:show/6").expect_text();
    let script = "cd show; cat a/1 a/2 a/new moved 6 renamed; cat a/.versions/1/* | grep edited";
    assert_eq!(fixture.run_script(script), "a/1\na/2\nnew\nmoved\n6\n6\nedited");
    let changes = fixture.run_line("snapshot restore first main:show/a").expect_text();
    assert!(changes.starts_with("delete a/new"), "{changes}");
    fixture.run_line("trash restore main:show/a/new").expect_text();
    assert_eq!(fixture.run_script("cat show/a/new"), "new");
}

#[test]
fn restore_skips_a_locked_file_and_then_removes_nothing() {
    let fixture = Fixture::start(|fixture| _ = fixture.run_script(CREATE_TREE));
    fixture.run_script("cd show; echo x > a/1; mkdir new; mv 6 new");
    let file = fixture.mount.open_or_create("show/new/6");
    file.lock().unwrap();
    fixture.run_line("snapshot restore first main:show").expect_failure(1, "failed entries: 1");
    assert_eq!(fixture.run_script("cat show/a/1 show/new/6"), "a/1\n6");
    drop(file);
    fixture.assert_restore("main:show", "copied: 0 B");
}

#[test]
fn killed_restore_resumes() {
    let create_tree = "for name in moved purged shifted; do
        mkdir -p show/$name; for index in $(seq 70); do echo $name $index > show/$name/$index; done & done; wait";
    let fixture = Fixture::start(|fixture| _ = fixture.run_script(create_tree));
    fixture.run_line("rm -r main:show/purged --trash-retention 0s").expect_text();
    fixture.run_script(
        "cd show; mv moved/* . & cd shifted
        for index in $(seq 70); do mv $index $((index - 1)); done; wait",
    );
    for line_count in [1, 20, 40] {
        let mut command =
            fixture.grid.build_command(&["snapshot", "restore", "first", "main:show"]);
        let mut process = command.spawn().unwrap();
        BufReader::new(process.stdout.take().unwrap()).lines().take(line_count).for_each(drop);
        process.kill().and_then(|()| process.wait()).unwrap();
    }
    fixture.assert_restore("main:show", "copied");
}

#[test]
fn recreated_entries_are_in_later_snapshots_despite_a_scratch_directory() {
    let fixture = Fixture::start(|fixture| {
        fixture.run_script(CREATE_TREE);
        fixture.run_line("mkdir --scratch main:show/tmp").expect_text();
        fixture.run_script("cd show; mv 6 a tmp");
    });
    for line in [
        "rm -r main:show/tmp/6 main:show/tmp/a main:show/c --trash-retention 0s",
        "mkdir --scratch main:show/c",
    ] {
        fixture.run_line(line).expect_text();
    }
    // This scratch file has the bytes of the purged one.
    fixture.run_script("echo 6 > show/tmp/6");
    fixture.run_line("snapshot restore first main:show/c/4").expect_text();
    assert!(!fixture.run_line("ls -l main:show/c").expect_text().contains("scratch"));
    fixture.assert_restore("main:show", "copied");
    fixture.run_script("echo new | tee show/c/new show/tmp/a/new");
    fixture.run_line("snapshot create second").expect_text();
    let script = "cd .snapshots/second/show; cat tmp/6 tmp/a/1 tmp/a/new c/4 c/new";
    assert_eq!(fixture.run_script(script), "6\na/1\nnew\nc/4\nnew");
}

#[test]
fn neither_sync_nor_restore_of_a_snapshot_removes_scratch_data() {
    let fixture = Fixture::start(|fixture| {
        fixture.run_line("mkdir --scratch main:show").expect_text();
        fixture.run_script("echo old > show/old");
    });
    fixture.run_line("sync main:show output").expect_text();
    fixture.run_line("sync --snapshot first --delete main:show output").expect_text();
    assert!(fixture.grid.get_path("output/old").exists());
    fixture.run_script("mkdir show/d; echo new | tee show/new show/d/new");
    for line in ["sync --snapshot first --delete --force main:show", "snapshot restore first"] {
        fixture.run_script("echo moved > moved; mv moved show");
        fixture.run_line(&format!("{line} main:show")).expect_text();
        assert_eq!(fixture.run_script("cd show; echo * d/*"), "d new old d/new", "{line}");
    }
}

#[test]
fn sync_from_a_mounted_snapshot_removes_no_scratch_data_and_no_copy_of_it() {
    let fixture = Fixture::start(|fixture| {
        fixture.run_script("mkdir show");
        fixture.run_line("mkdir --scratch main:show/tmp").expect_text();
        fixture.run_script("mkdir show/tmp/d; echo old | tee show/tmp/old show/tmp/d/old");
    });
    fixture.run_line("sync main:show main:backup").expect_text();
    let snapshot_mount = Mount::start(&fixture.grid, "main:", &["--snapshot", "first"]);
    let sources =
        [fixture.mount.get_path(".snapshots/first/show"), snapshot_mount.get_path("show")];
    for (source, name) in sources.iter().flat_map(|it| [(it, "show"), (it, "backup")]) {
        fixture.run_script(&format!("touch {name}/extra"));
        fixture
            .run_line(&format!("sync --delete --force {} main:{name}", source.display()))
            .expect_text();
        let paths = fixture.run_script(&format!("cd {name}; echo * tmp/* tmp/d/*"));
        assert_eq!(paths, "tmp tmp/d tmp/old tmp/d/old");
    }
    fixture.run_script("rm show/tmp/old");
    let line = format!("sync --delete {} main:backup", fixture.mount.get_path("show").display());
    fixture.run_line(&line).expect_text();
    assert_eq!(fixture.run_script("ls backup/tmp"), "d");
}

#[test]
fn restore_puts_attributes_without_a_version_in_the_trash() {
    let fixture = Fixture::start(|fixture| _ = fixture.run_script("mkdir show; touch show/empty"));
    for path in ["show", "show/empty"] {
        xattr::set(fixture.mount.get_path(path), "user.status", path.as_bytes()).unwrap();
    }
    fixture.assert_restore("main:show", "copied");
    for (name, path) in [("directory", "show"), ("empty", "show/empty")] {
        let get_value =
            |path: &str| xattr::get(fixture.mount.get_path(path), "user.status").unwrap();
        assert_eq!(get_value(path), None);
        let trashed_path = format!("show/{name}.displaced-attributes");
        fixture.run_line(&format!("trash restore main:{trashed_path}")).expect_text();
        assert_eq!(get_value(&trashed_path).unwrap(), path.as_bytes());
    }
}

#[test]
fn sync_reverts_no_change_of_a_directory_on_the_grid() {
    let fixture = Fixture::start(|fixture| _ = fixture.run_script("mkdir -p show/shots"));
    let (line, path) = ("sync main:show main:copy", fixture.mount.get_path("copy/shots"));
    fixture.run_line(line).expect_text();
    xattr::set(&path, "user.status", b"approved").unwrap();
    fixture.run_line(line).expect_failure(3, "conflict");
    xattr::remove(&path, "user.status").unwrap();
    fixture.run_script("chmod 700 copy/shots");
    fixture.run_line(line).expect_failure(3, "conflict");
    fixture.run_line(&format!("{line} --force")).expect_text();
    for mode in ["705", "750", "755"] {
        fixture.run_script(&format!("chmod {mode} show/shots"));
        fixture.run_line(line).expect_text();
        assert_eq!(fixture.run_script("stat -c %a copy/shots").trim(), mode);
    }
}
