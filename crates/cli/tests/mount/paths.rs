//! Paths through directories that another client replaces, renames, removes or links.

use std::fs::{self, File};
use std::io::{self};
use std::path::Path;

use rustix::fs::{Mode, OFlags, open, openat};

use crate::harness::{Mount, start_grid};
use crate::shell::run_script;

fn open_relative(directory: &File, name: &str, flags: OFlags) -> io::Result<File> {
    Ok(openat(directory, name, flags, Mode::from(0o644))?.into())
}

#[test]
fn every_call_finds_a_replaced_directory_at_once() {
    let (grid, root) = start_grid();
    let [publisher, user] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    type Call = fn(&Path);
    let calls: [(Call, &str); 8] = [
        (|path| assert_eq!(fs::read(path.join("file")).unwrap(), b"new"), "file"),
        (|path| assert_eq!(path.join("file").metadata().unwrap().len(), 3), "file"),
        (|path| assert_eq!(fs::read_dir(path).unwrap().count(), 1), "file"),
        (|path| fs::write(path.join("created"), "").unwrap(), "created file"),
        (|path| fs::create_dir(path.join("obsolete")).unwrap(), "file obsolete"),
        (|path| fs::rename(path.join("file"), path.join("renamed")).unwrap(), "renamed"),
        (|path| fs::remove_file(path.join("file")).unwrap(), "*"),
        // `cp FILE DIRECTORY` makes these two calls.
        (
            |path| {
                let directory = open(path, OFlags::PATH, Mode::empty()).unwrap().into();
                open_relative(&directory, "copy", OFlags::CREATE).unwrap();
            },
            "copy file",
        ),
    ];
    let (publisher, path) = (publisher.get_path(""), user.get_path("current/shots"));
    run_script(&publisher, "mkdir -p current/shots");
    for (index, (call, expected_names)) in calls.into_iter().enumerate() {
        run_script(&publisher, "mkdir -p next/shots; printf new > next/shots/file");
        run_script(&path, "printf outdated > file; mkdir -p obsolete");
        fs::rename(publisher.join("current"), publisher.join(format!("old-{index}"))).unwrap();
        fs::rename(publisher.join("next"), publisher.join("current")).unwrap();
        call(&path);
        assert_eq!(run_script(&publisher, "cd current/shots; echo *"), expected_names);
    }
}
