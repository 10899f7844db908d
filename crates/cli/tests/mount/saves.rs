//! Which saves conflict: those of a process that has read a version that another client replaced.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::fs::{Mode, OFlags, openat};
use rustix::io::Errno;

use crate::common::Outcome;
use crate::harness::{Mount, assert_errno, close_file, open_read_write, read_range, start_grid};
use crate::shell::{build_script, run_script};

type Save = fn(&Path, &str) -> io::Result<()>;

const SAVES: [Save; 6] = [
    save_by_rename,
    save_with_backup,
    save_by_open_flag,
    save_by_ftruncate,
    save_by_truncate,
    save_by_overwrite,
];

fn save_by_rename(path: &Path, contents: &str) -> io::Result<()> {
    fs::write(path.with_extension("tmp"), contents)?;
    fs::rename(path.with_extension("tmp"), path)
}

fn save_with_backup(path: &Path, contents: &str) -> io::Result<()> {
    fs::rename(path, path.with_extension("backup"))?;
    save_by_rename(path, contents)
}

fn save_by_open_flag(path: &Path, contents: &str) -> io::Result<()> {
    fs::write(path, contents)
}

fn save_by_ftruncate(path: &Path, contents: &str) -> io::Result<()> {
    let mut file = open_read_write(path);
    file.set_len(0)?;
    file.write_all(contents.as_bytes())?;
    close_file(file)
}

fn save_by_truncate(path: &Path, contents: &str) -> io::Result<()> {
    nix::unistd::truncate(path, 0)?;
    save_by_overwrite(path, contents)
}

fn save_by_overwrite(path: &Path, contents: &str) -> io::Result<()> {
    let mut file = open_read_write(path);
    file.write_all(contents.as_bytes())?;
    file.set_len(contents.len() as u64)?;
    close_file(file)
}

/// Reads `path` in a child process whose output this process receives.
fn run_cat(path: &Path) -> Vec<u8> {
    Command::new("cat").arg(path).output().unwrap().stdout
}

#[test]
fn second_save_of_one_version_conflicts_until_the_saver_reads_again() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let [winner, loser] = [&first, &second].map(|mount| mount.get_path("scene"));
    fs::write(&winner, "base").unwrap();
    for (save_first, save_second) in SAVES.iter().flat_map(|save| SAVES.map(|other| (save, other)))
    {
        assert_eq!(fs::read(&winner).unwrap(), fs::read(&loser).unwrap());
        save_first(&winner, "first").unwrap();
        assert_eq!(run_cat(&loser), b"first");
        for _ in 0..2 {
            let result =
                std::thread::scope(|scope| scope.spawn(|| save_second(&loser, "second")).join());
            assert!(fs::exists(&loser).unwrap(), "the stale save has left only the backup");
            assert_errno(result.unwrap(), Errno::STALE);
        }
        assert_eq!(fs::read(&loser).unwrap(), b"first");
        save_second(&loser, "merged").unwrap();
    }
}

#[test]
fn saves_by_a_process_that_never_read_the_file_all_succeed() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(first.get_path("layer"), "base").unwrap();
    for save in SAVES {
        for (index, mount) in [&first, &second, &first, &first].into_iter().enumerate() {
            let result = save(&mount.get_path("layer"), &index.to_string());
            let errno = result.as_ref().err().and_then(Errno::from_io_error);
            assert!(errno != Some(Errno::STALE), "a process that never read the file is refused");
            result.unwrap();
            assert_eq!(run_script(&mount.get_path(""), "cat layer"), index.to_string());
        }
    }
}

#[test]
fn base_follows_attribute_changes_and_changes_on_the_same_mount() {
    let (grid, root) = start_grid();
    let [local, remote] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let path = local.get_path("f");
    fs::write(&path, "base").unwrap();
    for save in SAVES {
        fs::read(&path).unwrap();
        let local_changes = "echo 1 > f; echo 2 >> f; sed -i s/1/3/ f; rm f; echo 4 > f";
        run_script(&local.get_path(""), local_changes);
        fs::set_permissions(remote.get_path("f"), Permissions::from_mode(0o600)).unwrap();
        save(&path, "own 1").unwrap();
        save(&path, "own 2").unwrap();

        // Local changes on top of another client's change do not hide it.
        run_script(&remote.get_path(""), "echo remote >> f");
        run_script(&local.get_path(""), local_changes);
        assert_errno(save(&path, "own 3"), Errno::STALE);
    }
    fs::remove_file(remote.get_path("f")).unwrap();
    SAVES.iter().for_each(|save| save(&path, "recreated").unwrap());
}

#[test]
fn save_conflicts_after_only_another_client_replaces_a_directory_on_its_path() {
    let (grid, root) = start_grid();
    let [local, remote] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let path = local.get_path("film/shot/f");
    let replace_directory = |mount: &Mount| {
        run_script(&mount.get_path(""), "rm -rf film; mkdir -p film/shot; printf new > film/shot/f")
    };
    replace_directory(&remote);
    for save in SAVES {
        fs::read(&path).unwrap();
        replace_directory(&remote);
        assert_errno(save(&path, "stale"), Errno::STALE);
        assert_eq!(fs::read(&path).unwrap(), b"new");
        replace_directory(&local);
        save(&path, "own").unwrap();
    }
}

#[test]
fn only_a_read_from_the_start_renews_the_base_of_a_descriptor() {
    let (grid, root) = start_grid();
    let [local, remote] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(remote.get_path("f"), "old old").unwrap();
    let (file, path) = (File::open(local.get_path("f")).unwrap(), local.get_path("f"));
    read_range(&file, 0, 3).unwrap();
    fs::write(remote.get_path("f"), "new new").unwrap();
    read_range(&file, 4, 3).unwrap();
    assert_errno(save_by_rename(&path, "old new"), Errno::STALE);
    read_range(&file, 0, 7).unwrap();
    save_by_rename(&path, "merged").unwrap();
}

#[test]
fn read_of_a_header_does_not_renew_the_base_of_a_loaded_file() {
    let (grid, root) = start_grid();
    let [local, remote] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let path = local.get_path("f");
    let read_header = || read_range(&File::open(&path).unwrap(), 0, 2).unwrap();
    let load_in_parts = || {
        let file = File::open(&path).unwrap();
        [0, 3, 6].map(|offset| read_range(&file, offset, 3).unwrap()).concat()
    };
    for save in SAVES {
        run_script(&remote.get_path(""), "printf 'v1 base' > f");
        assert_eq!(load_in_parts(), b"v1 base");
        assert_eq!(read_header(), b"v1");
        save(&path, "v1 own").unwrap();
        run_script(&remote.get_path(""), "printf 'v1 other' > f");
        assert_eq!(read_header(), b"v1");
        assert_errno(save(&path, "v1 stale"), Errno::STALE);
        assert_eq!(load_in_parts(), b"v1 other");
    }
}

#[test]
fn save_by_rename_that_races_appends_loses_and_exposes_nothing() {
    let (grid, root) = start_grid();
    let mounts = [(); 3].map(|()| Mount::start(&grid, &root, &[]));
    let is_acknowledged = |result: io::Result<()>| {
        let errno = result.as_ref().err().and_then(Errno::from_io_error);
        assert!(matches!(errno, None | Some(Errno::STALE | Errno::BUSY)), "{errno:?}");
        result.is_ok()
    };
    for index in 0..40 {
        let [saver, appender, reader] =
            mounts.each_ref().map(|mount| mount.get_path(&index.to_string()));
        fs::write(&saver, "base\n").unwrap();
        fs::write(saver.with_extension("tmp"), fs::read_to_string(&saver).unwrap() + "saved\n")
            .unwrap();
        let append_line = |line: &str| {
            let mut file = File::options().append(true).open(&appender)?;
            file.write_all(line.as_bytes())?;
            file.sync_all()
        };
        let mut observed = String::new();
        let (is_saved, appended_lines) = std::thread::scope(|scope| {
            let save =
                scope.spawn(|| is_acknowledged(fs::rename(saver.with_extension("tmp"), &saver)));
            let appends = scope.spawn(|| {
                // Each `stat` delays the appends by one round trip.
                (0..index % 20).for_each(|_| assert!(appender.exists()));
                let lines = ["first\n", "second\n"].into_iter();
                lines.filter(|line| is_acknowledged(append_line(line))).collect::<Vec<_>>()
            });
            while !save.is_finished() {
                observed += &fs::read_to_string(&reader).unwrap();
            }
            (save.join().unwrap(), appends.join().unwrap())
        });
        let contents = fs::read_to_string(&reader).unwrap();
        assert!(appended_lines.iter().all(|line| contents.contains(line)), "{contents}");
        assert_eq!(contents.contains("saved"), is_saved);
        assert!(is_saved || (!observed.contains("saved") && !appended_lines.is_empty()));
    }
}

#[test]
fn local_appends_during_a_save_by_rename_are_no_conflict() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let path = mount.get_path("log");
    fs::write(&path, "base").unwrap();
    for _ in 0..10 {
        fs::read(&path).unwrap();
        let mut file = File::options().append(true).open(&path).unwrap();
        std::thread::scope(|scope| {
            let save = scope.spawn(|| save_by_rename(&path, "saved").unwrap());
            while !save.is_finished() {
                file.write_all(b"x").unwrap();
                file.sync_all().unwrap();
            }
        });
        assert_eq!(run_cat(&path), b"saved");
    }
}

#[test]
fn save_by_rename_succeeds_while_another_client_changes_attributes() {
    let (grid, root) = start_grid();
    let [local, remote] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let path = local.get_path("f");
    fs::write(&path, "0").unwrap();
    for index in 0..10 {
        assert_eq!(fs::read_to_string(&path).unwrap(), index.to_string());
        std::thread::scope(|scope| {
            let save = scope.spawn(|| save_by_rename(&path, &(index + 1).to_string()).unwrap());
            while !save.is_finished() {
                fs::set_permissions(remote.get_path("f"), Permissions::from_mode(0o600)).unwrap();
            }
        });
    }
}

#[test]
fn moving_a_saved_file_back_is_no_repetition_of_its_save() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    for save in ["sed -i s/base/edited/ f", "read x < f; echo edited > f"] {
        let (outcome, contents) =
            run_around_remote_change(&mounts, "sh", &format!("{save}; mv f old"), "mv old f");
        outcome.expect_text();
        assert_eq!(contents, "edited");
    }
}

/// Runs `first_part` and `second_part` in one `shell` on `local`. Between them, `remote` appends to
/// the file `f` and an unrelated process reads it. Returns the outcome and the final contents.
fn run_around_remote_change(
    [local, remote]: &[Mount; 2],
    shell: &str,
    first_part: &str,
    second_part: &str,
) -> (Outcome, String) {
    run_script(&remote.get_path(""), "echo base > f");
    let script = format!("{first_part}; echo; read line; {second_part}");
    let mut child =
        build_script(shell, &local.get_path(""), &script).stdin(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    run_script(&remote.get_path(""), "echo remote >> f");
    run_cat(&local.get_path("f"));
    child.stdin.take().unwrap().write_all(b"\n").unwrap();
    (Outcome::wait_for_child(child), run_script(&remote.get_path(""), "cat f"))
}

#[test]
fn script_is_refused_only_if_the_saving_process_itself_has_read_the_file() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    for (load, save, expected) in [
        ("x=$(cat f)", "echo new > f", "new"),
        ("sed s/base/new/ f > t", "mv t f", "new"),
        ("x=$(wc -l f)", "mv f f.1; echo new > f", "new"),
        ("read x < f", "! echo new > f", "base\nremote"),
    ] {
        let (outcome, contents) = run_around_remote_change(&mounts, "bash", load, save);
        outcome.expect_text();
        assert_eq!(contents, expected, "{load}; {save}");
    }
}

#[test]
fn read_in_a_renamed_directory_is_no_base_for_its_old_path() {
    let (grid, root) = start_grid();
    let [local, remote] = [(); 2].map(|()| Mount::start_in_shared_namespace(&grid, &root));
    run_script(&remote.get_path(""), "mkdir shot; printf old > shot/f");
    let directory = File::open(local.get_path("shot")).unwrap();
    run_script(&remote.get_path(""), "mv shot old; mkdir shot; printf template > shot/f");
    let file = File::from(openat(&directory, "f", OFlags::RDONLY, Mode::empty()).unwrap());
    let result = fs::write(local.get_path("shot/f"), read_range(&file, 0, 100).unwrap());
    result.expect("a file that was never read is refused");
}

#[test]
fn creation_and_rename_in_a_renamed_directory_are_no_base_for_its_old_path() {
    let (grid, root) = start_grid();
    let [local, remote] = [(); 2].map(|()| Mount::start_in_shared_namespace(&grid, &root));
    fs::create_dir(remote.get_path("shot")).unwrap();
    let directory = File::open(local.get_path("shot")).unwrap();
    let script = "mv shot old; mkdir shot; printf template >> shot/f; printf template >> shot/g";
    run_script(&remote.get_path(""), script);
    for name in ["f", "temporary"] {
        let file = openat(&directory, name, OFlags::WRONLY | OFlags::CREATE, Mode::RWXU).unwrap();
        rustix::io::write(&file, b"data").unwrap();
    }
    rustix::fs::renameat(&directory, "temporary", &directory, "g").unwrap();
    for name in ["f", "g"] {
        assert_eq!(fs::read(remote.get_path(&format!("old/{name}"))).unwrap(), b"data");
        let result = fs::write(local.get_path(&format!("shot/{name}")), "new");
        result.expect("a file that was never read is refused");
    }
}
