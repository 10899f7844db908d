//! Tests the files that a package generates from the argument definitions.

mod common;

use std::fs;

use common::{build_command, run_command};
use tempfile::TempDir;

#[test]
fn completions_cover_nested_commands() {
    for shell in ["bash", "zsh", "fish"] {
        let script = run_command(&mut build_command(&["completions", shell]), &[]).expect_text();
        assert!(script.contains("mark-lost") && script.contains("if-version"), "{shell}");
    }
}

#[test]
fn each_command_has_a_man_page() {
    let directory = TempDir::new().unwrap();
    run_command(build_command(&["man-pages", "man1"]).current_dir(&directory), &[]).expect_text();
    for (name, expected) in [("truckee.1", "Indeterminate"), ("truckee-admin-init.1", "CSV")] {
        let page = fs::read_to_string(directory.path().join("man1").join(name)).unwrap();
        assert!(page.contains(expected), "{name}");
    }
}
