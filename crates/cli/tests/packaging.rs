//! Tests the files that a package generates from the argument definitions.

mod common;

use std::fs;
use std::path::Path;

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

/// systemd applies `PREFIX-.service.d` to every unit with that prefix, whoever wrote it.
#[test]
fn drop_ins_apply_to_exactly_the_packaged_units() {
    let unit_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/systemd");
    for entry in fs::read_dir(unit_directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            assert!(path.with_extension("").is_file(), "{path:?} names no packaged unit");
        } else {
            let drop_in = path.with_extension("service.d").join("10-common.conf");
            assert!(fs::read_to_string(drop_in).unwrap().contains("\nUser=truckee\n"), "{path:?}");
        }
    }
}

/// `packaging/build-deb` fails on a link to a file that the package's documentation directory lacks.
#[test]
fn packaged_documents_link_only_to_each_other() {
    let (checkout, directory) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/../.."), TempDir::new().unwrap());
    let script =
        r#"cp -r README.md CHANGELOG.md LICENSE-* docs journal "$0" && scripts/check-links "$0""#;
    let mut command = std::process::Command::new("sh");
    let output =
        command.args(["-c", script]).arg(directory.path()).current_dir(checkout).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
