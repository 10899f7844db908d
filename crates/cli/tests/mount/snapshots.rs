//! The unlisted directory `.snapshots`, and `mount --snapshot`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::Signal;

use crate::common::Grid;
use crate::harness::{Mount, start_grid};
use crate::shell::{build_script, run_script};

const NO_RETENTION: [&str; 2] = ["--trash-retention", "0s"];
const CREATE_TREE: &str = "mkdir -p shot/cache; seq 200000 > shot/scene; echo 1 > shot/cache/frame; ln -s scene shot/link";
const DESCRIBE_TREE: &str = "find . -mindepth 1 -printf '%p %y %m %l\\n' | sort
    find . -type f -printf '%p %s %T@\\n' -exec cksum {} + | sort; test ! -e absent";

fn create_snapshot(grid: &Grid, name: &str) {
    grid.run(&["snapshot", "create", name]).expect_text();
}

fn assert_read_only(directory: &Path) {
    for command in [
        "echo x >> shot/scene",
        "truncate -s 0 shot/scene",
        "chmod 600 shot/scene",
        "touch shot/scene",
        "rm shot/scene",
        "mv shot/scene shot/other",
        "ln -s scene shot/new",
        "touch shot/new",
        "mkdir shot/new",
        "rm -r shot/cache",
    ] {
        let output = build_script("sh", directory, command).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(message.contains("Read-only file system"), "{command}: {message}");
    }
}

#[test]
fn each_directory_shows_its_snapshots_after_a_rename_and_a_purge() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &NO_RETENTION);
    let directory = mount.get_path("");
    create_snapshot(&grid, "empty");
    run_script(&directory, CREATE_TREE);
    let expected = run_script(&mount.get_path("shot"), DESCRIBE_TREE);
    create_snapshot(&grid, "first");
    run_script(&directory, "mv shot moved; echo 2 > moved/scene; rm -r moved/cache moved/link");
    create_snapshot(&grid, "second");

    let script = "ls -A; ls .snapshots .snapshots/empty moved/.snapshots | xargs";
    assert_eq!(
        run_script(&directory, script),
        "moved\n.snapshots: empty first second .snapshots/empty: moved/.snapshots: first second"
    );
    assert_read_only(&mount.get_path(".snapshots/first"));
    for path in [".snapshots/first/shot", "moved/.snapshots/first"] {
        assert_eq!(run_script(&mount.get_path(path), DESCRIBE_TREE), expected, "{path}");
    }
    run_script(&mount.get_path("moved"), "cp -a .snapshots/first/. .");
    assert_eq!(run_script(&mount.get_path("moved"), DESCRIBE_TREE), expected);

    grid.run(&["snapshot", "delete", "first"]).expect_text();
    let script = "ls .snapshots; test ! -e .snapshots/first; cat .snapshots/second/scene";
    assert_eq!(run_script(&mount.get_path("moved"), script), "second\n2");
}

#[test]
fn current_mode_restricts_a_snapshot() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &NO_RETENTION);
    let directory = mount.get_path("");
    run_script(
        &directory,
        "mkdir d; touch f g purged; chmod 755 d; chmod 644 f purged; chmod 600 g",
    );
    create_snapshot(&grid, "first");
    run_script(&directory, "chmod 700 d; chmod 640 f purged; chmod 666 g; rm purged");
    for (name, expected) in [("d", 0o700), ("f", 0o640), ("g", 0o600), ("purged", 0o640)] {
        let mode = fs::metadata(mount.get_path(".snapshots/first").join(name)).unwrap().mode();
        assert_eq!(mode & 0o7777, expected, "{name}");
    }
}

#[test]
fn mount_of_a_snapshot_repeats_reads_without_a_request() {
    let (grid, root) = start_grid();
    let writer = Mount::start(&grid, &root, &NO_RETENTION);
    run_script(&writer.get_path(""), CREATE_TREE);
    let expected = run_script(&writer.get_path(""), DESCRIBE_TREE);
    create_snapshot(&grid, "first");
    let mount = Mount::start(&grid, &root, &["--snapshot", "first"]);
    let scene = fs::File::open(mount.get_path("shot/scene")).unwrap();
    scene.lock().unwrap();
    run_script(&writer.get_path(""), "flock -n shot/scene truncate -s 1 shot/scene; rm -r shot");
    assert_read_only(&mount.get_path(""));
    assert_eq!(run_script(&mount.get_path(""), DESCRIBE_TREE), expected);

    // A stopped mount answers no request.
    let directory = mount.get_path("");
    let read_cached = move || {
        let length = fs::metadata(directory.join("shot/link")).unwrap().len();
        assert!(!directory.join("absent").exists());
        crate::harness::read_range(&scene, length - 7, 100).unwrap()
    };
    assert_eq!(read_cached(), b"200000\n");
    mount.signal_process(Signal::STOP);
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(read_cached()));
    let result = receiver.recv_timeout(std::time::Duration::from_secs(30));
    mount.signal_process(Signal::CONT);
    assert_eq!(result.unwrap(), b"200000\n");

    grid.kill_servers(&grid.list_servers());
    assert_eq!(run_script(&mount.get_path(""), DESCRIBE_TREE), expected);
}

#[test]
fn snapshot_omits_only_the_files_that_were_created_in_a_scratch_directory() {
    let (grid, root) = start_grid();
    grid.run(&["alias", "add", "main", &root]).expect_text();
    let run_line = |line: &str| grid.run(&line.split(' ').collect::<Vec<_>>());
    run_line("mkdir --scratch main:tmp").expect_text();
    let mount = Mount::start(&grid, &root, &NO_RETENTION);
    let directory = mount.get_path("");
    run_script(&directory, "chmod 750 tmp; mkdir tmp/d; echo 1 | tee kept tmp/d/cache tmp/frame");
    grid.run_with_input(&["put", "-", "main:tmp/put"], b"1").expect_text();
    run_line("mv main:tmp/frame main:frame").expect_failure(1, "copy it instead");
    run_script(&directory, "mv kept tmp/put tmp/d; mv tmp/frame .");
    create_snapshot(&grid, "first");
    run_script(&directory, "echo 2 | tee frame tmp/d/*");

    for (options, expected) in [("", 3), (" --snapshot first", 1)] {
        let listing = run_line(&format!("ls -l main:tmp/d{options}")).expect_text();
        let marks: Vec<_> = listing.lines().map(|line| line.contains("scratch")).collect();
        assert_eq!((marks, listing.matches("-rw").count()), (vec![true, false, true], expected));
    }
    run_line("get main:tmp/d/cache - --snapshot first").expect_failure(1, "scratch file");
    run_line("cp -r main: copy --snapshot first").expect_text();
    for path in [grid.get_path("copy"), mount.get_path(".snapshots/first")] {
        assert_eq!(run_script(&path, "grep -r . frame tmp"), "frame:1\ntmp/d/kept:1");
    }
    run_line("snapshot restore first main:").expect_text();
    assert_eq!(run_script(&directory, "cat frame tmp/d/*; mv tmp/d/kept ."), "1\n2\n1\n2");
    assert!(run_line("ls -l main:").expect_text().ends_with("tmp  (scratch)"));
}
