//! `--profile`, and the profiles of directories.

use std::fs;

use crate::common::{Grid, Outcome, generate_data};
use crate::harness::Mount;
use crate::shell::run_script;

pub const ARCHIVE_ENCODING: &str = "6-of-12, 65536";
pub const DEFAULT_ENCODING: &str = "3-of-10, 4096";

/// A grid of 12 racks with the alias `main`, its mount, and the local files `large` and `small`.
pub struct Fixture {
    pub mount: Mount,
    pub grid: Grid,
    /// The contents of `large`.
    pub data: Vec<u8>,
}

impl Fixture {
    pub fn start() -> Self {
        let (grid, data) = (Grid::start(), generate_data(2 << 20));
        grid.run(&["alias", "create", "main"]).expect_text();
        fs::write(grid.get_path("large"), &data).unwrap();
        fs::write(grid.get_path("small"), "small").unwrap();
        Self { mount: Mount::start(&grid, "main:", &[]), grid, data }
    }

    /// Runs a command whose arguments contain no space.
    pub fn run_line(&self, line: &str) -> Outcome {
        self.grid.run(&Vec::from_iter(line.split(' ')))
    }

    #[track_caller]
    pub fn run_lines(&self, lines: &[&str]) {
        lines.iter().for_each(|line| _ = self.run_line(line).expect_text());
    }

    #[track_caller]
    pub fn run_script(&self, script: &str) -> String {
        run_script(&self.mount.get_path(""), script)
    }

    #[track_caller]
    pub fn get_encoding(&self, target: &str) -> String {
        let status: serde_json::Value = self.grid.run(&["stat", "--json", target]).expect_json();
        let [needed, total, size] =
            ["needed_shares", "total_shares", "segment_size"].map(|name| &status[name]);
        format!("{needed}-of-{total}, {size}")
    }

    /// Asserts the encoding of each of the space-separated `paths` below `main:`.
    #[track_caller]
    pub fn assert_encodings(&self, paths: &str, expected: &str) {
        for path in paths.split(' ') {
            assert_eq!(self.get_encoding(&format!("main:{path}")), expected, "{path}");
        }
    }
}

#[test]
fn profile_option_applies_to_large_files_also_without_two_racks() {
    let fixture = Fixture::start();
    fixture.run_line("put large main:earlier --profile archive").expect_text();
    fixture.grid.kill_servers(&fixture.grid.list_share_servers("main:earlier")[..2]);
    for line in [
        "put large main:put",
        "put small main:small-put",
        "cp large main:copy",
        "cp small main:small-copy",
        "create main:empty",
        "create main:sparse --size 1GiB",
    ] {
        fixture.run_line(&format!("{line} --profile archive")).expect_text();
    }
    for (target, input) in [("main:pipe", &fixture.data[..]), ("main:small-pipe", b"small")] {
        let arguments = ["put", "-", target, "--profile", "archive"];
        fixture.grid.run_with_input(&arguments, input).expect_text();
        fixture.grid.assert_contents(target, input);
    }
    fixture.assert_encodings("earlier put copy empty sparse pipe", ARCHIVE_ENCODING);
    fixture.assert_encodings("small-put small-copy small-pipe", DEFAULT_ENCODING);
    let unnamed = fixture.run_line("put large --profile archive").expect_text();
    assert_eq!(fixture.get_encoding(&unnamed), ARCHIVE_ENCODING);
    fixture.run_script("cmp earlier put; echo end >> earlier");
    fixture.grid.assert_contents("main:earlier", &[&fixture.data[..], b"end\n"].concat());
}

#[test]
fn directory_passes_its_profile_to_new_files_and_subdirectories() {
    let fixture = Fixture::start();
    fixture.run_lines(&["mkdir main:a --profile archive", "put large main:source"]);
    fixture.run_script("chmod 750 a; touch a; mkdir a/b; cp source a/b/mounted; ln -s x a/symlink");
    fixture.run_lines(&[
        "mkdir main:a/edited --profile default",
        "mkdir -p main:a/c/d",
        "put large main:a/c/d/put",
        "put small main:a/small",
        "put large main:a/explicit --profile default",
        "put large main:a/edited/put",
        "cp main:source main:a/copy",
        "sync main:a/edited main:a/synced",
        "put large main:a/synced/later",
        "create main:a/sparse --size 1GiB",
    ]);
    let paths = "a/b/mounted a/c/d/put a/copy a/synced/put a/synced/later a/sparse";
    fixture.assert_encodings(paths, ARCHIVE_ENCODING);
    fixture.assert_encodings("a a/b a/symlink a/small a/explicit a/edited/put", DEFAULT_ENCODING);
    fixture.grid.assert_contents("main:a/b/mounted", &fixture.data);
    fixture.run_line("mkdir -p main:a/edited --profile archive").expect_text();
    fixture.run_script("cp source a/edited/later");
    fixture.assert_encodings("a/edited/later", ARCHIVE_ENCODING);
    let root = fixture.run_line("mkdir --profile archive").expect_text();
    fixture.run_line(&format!("put large {root}/file")).expect_text();
    assert_eq!(fixture.get_encoding(&format!("{root}/file")), ARCHIVE_ENCODING);
}

#[test]
fn invalid_use_of_a_profile_is_refused_and_a_costly_encoding_gets_a_warning() {
    let fixture = Fixture::start();
    assert!(!fixture.run_line("put small main:f").expect_failure(0, "").contains("warning"));
    for (line, exit_code, message) in [
        ("put large main:f --profile archive", 2, "existing target"),
        ("put large main:g --profile archive -k 4", 2, "cannot be used with"),
        ("create --profile cold", 2, "possible values"),
        ("cp main:f output --profile archive", 2, "destination on a grid"),
        ("create -k 2 -n 10", 0, "warning: 2-of-10"),
    ] {
        fixture.run_line(line).expect_failure(exit_code, message);
    }
    // The records are smaller than those of 3-of-10, but not the sectors that they fill.
    fixture.run_line("create -k 24 -n 32").expect_failure(1, "stores 4.00 bytes for each byte");
    let small_grid = Grid::start_with_options(&["--servers", "12", "--racks", "4"]);
    for command in ["create", "mkdir"] {
        small_grid.run(&[command, "--profile", "archive"]).expect_failure(1, "two of 4 racks");
    }
}
