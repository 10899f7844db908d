//! Builds and compares local trees.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::common::{Grid, Outcome};

/// Starts a grid with the alias `main`.
pub fn start_grid() -> Grid {
    let grid = Grid::start();
    grid.run(&["alias", "create", "main"]).expect_text();
    grid
}

/// Starts a second grid with `options`. Commands of `grid` find it as `other/client.toml`, with the alias `backup`.
pub fn start_other_grid(grid: &Grid, options: &[&str]) -> Grid {
    let other = Grid::start_with_options(options);
    std::os::unix::fs::symlink(other.get_directory(), grid.get_path("other")).unwrap();
    run_line(grid, "alias create backup --config other/client.toml").expect_text();
    other
}

/// Runs the arguments in `line`, with `input` on standard input.
pub fn run_line(grid: &Grid, line: &str) -> Outcome {
    grid.run_with_input(&Vec::from_iter(line.split(' ')), b"input")
}

#[track_caller]
pub fn run_lines(grid: &Grid, lines: &[&str]) {
    for line in lines {
        run_line(grid, line).expect_text();
    }
}

/// Runs `sync` with `arguments` as a dry run, then for real, and then again. Asserts that the first two
/// print the sorted `expected_changes`, and that the last changes nothing.
#[track_caller]
pub fn assert_changes(grid: &Grid, arguments: &str, expected_changes: &[&str]) {
    for (option, expected) in [("-n", expected_changes), ("-v", expected_changes), ("-v", &[])] {
        let output = run_line(grid, &format!("sync {option} {arguments}")).expect_text();
        // Every new or removed entry changes its directory's modification time.
        let is_implied = |line: &str| line.starts_with("attributes") && line.ends_with('/');
        let mut changes =
            Vec::from_iter(output.lines().filter(|line| expected.is_empty() || !is_implied(line)));
        changes.sort();
        assert_eq!(changes, expected, "sync {option} {arguments}");
    }
}

pub fn write_file(grid: &Grid, name: &str, data: impl AsRef<[u8]>) {
    let path = grid.get_path(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, data).unwrap();
}

pub fn open_file(grid: &Grid, name: &str) -> fs::File {
    fs::File::options().write(true).open(grid.get_path(name)).unwrap()
}

/// Overwrites a range of the local file `name`, and restores its modification time.
pub fn overwrite_range(grid: &Grid, name: &str, offset: u64, data: &[u8]) {
    let file = open_file(grid, name);
    let modification_time = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(data, offset).unwrap();
    file.set_modified(modification_time).unwrap();
}

pub fn get_status(grid: &Grid, target: &str) -> Value {
    run_line(grid, &format!("stat --json {target}")).expect_json()
}

fn describe_tree(root: &Path) -> BTreeMap<PathBuf, String> {
    let (mut descriptions, mut pending_paths) = (BTreeMap::new(), vec![root.to_path_buf()]);
    while let Some(path) = pending_paths.pop() {
        let metadata = path.symlink_metadata().unwrap();
        let contents = if metadata.is_dir() {
            pending_paths.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
            String::new()
        } else if metadata.is_symlink() {
            format!("{:?}", fs::read_link(&path).unwrap())
        } else {
            format!("{} {}", metadata.nlink(), blake3::hash(&fs::read(&path).unwrap()))
        };
        let names = xattr::list(&path).unwrap();
        let attributes =
            BTreeMap::from_iter(names.map(|name| (name.clone(), xattr::get(&path, name).unwrap())));
        let status =
            (metadata.mode(), metadata.uid(), metadata.gid(), metadata.modified().unwrap());
        let description = format!("{status:?} {attributes:?} {contents}");
        descriptions.insert(path.strip_prefix(root).unwrap().into(), description);
    }
    descriptions
}

/// Asserts that two local trees have equal contents, modes, owners, times, link counts and extended attributes.
#[track_caller]
pub fn assert_equal_trees(grid: &Grid, expected: &str, actual: &str) {
    let [expected, actual] = [expected, actual].map(|name| describe_tree(&grid.get_path(name)));
    assert_eq!(Vec::from_iter(actual.keys()), Vec::from_iter(expected.keys()));
    for (path, description) in expected {
        assert_eq!(actual[&path], description, "{path:?}");
    }
}

/// Returns the names in the grid's directory `target`, separated by spaces.
#[track_caller]
pub fn list_names(grid: &Grid, target: &str) -> String {
    let output = run_line(grid, &format!("ls {target}")).expect_text();
    Vec::from_iter(output.lines().map(|name| name.trim_end_matches('/'))).join(" ")
}
