//! Compares random trees with a local model through `sync`, `recode` and `snapshot restore`, beside saves,
//! renames, locks, kills and lost servers. Each check follows a purge of the trash.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::common::Grid;
use crate::harness::*;
use crate::leases::SharedLock;

const NAMES: [&str; 3] = ["a", "b", "c"];

struct Scenario {
    grid: Grid,
    generator: ChaCha8Rng,
}

/// Returns the paths of the regular files below `root`, relative to it and sorted.
fn list_files(root: &Path) -> Vec<String> {
    let (mut files, mut pending_paths) = (Vec::new(), vec![PathBuf::from(root)]);
    while let Some(path) = pending_paths.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => pending_paths.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) => files.push(path.strip_prefix(root).unwrap().to_str().unwrap().into()),
        }
    }
    files.sort();
    files
}

impl Scenario {
    fn generate_path(&mut self) -> String {
        let depth = self.generator.random_range(1..=3);
        Vec::from_iter((0..depth).map(|_| *NAMES.choose(&mut self.generator).unwrap())).join("/")
    }

    fn choose_file(&mut self) -> String {
        list_files(&self.grid.get_path("tree")).choose(&mut self.generator).unwrap().clone()
    }

    /// Changes the model, which is the local source. A change that its entries prevent is skipped.
    fn change_model(&mut self) {
        let root = self.grid.get_path("tree");
        for _ in 0..12 {
            let (path, other_path) =
                (root.join(self.generate_path()), root.join(self.generate_path()));
            let (file, value) = (root.join(self.choose_file()), self.generator.random::<u64>());
            _ = fs::create_dir_all(path.parent().unwrap());
            _ = match self.generator.random_range(0..6) {
                0 => fs::write(path, value.to_string()),
                // Only a file of this size is recoded.
                1 => fs::write(&path, value.to_string())
                    .and_then(|()| fs::File::options().write(true).open(path)?.set_len(1 << 20)),
                2 => fs::hard_link(file, path),
                3 => fs::write(file, value.to_string()),
                4 => fs::rename(other_path, path),
                _ => fs::remove_file(&other_path).or_else(|_| fs::remove_dir_all(other_path)),
            };
        }
    }

    /// Kills the command `line` after its first changes.
    fn run_and_kill(&mut self, line: &str) {
        let mut child = self.grid.build_command(&Vec::from_iter(line.split(' '))).spawn().unwrap();
        let line_count = self.generator.random_range(1..4);
        BufReader::new(child.stdout.as_mut().unwrap()).lines().take(line_count).for_each(drop);
        child.kill().and_then(|()| child.wait()).unwrap();
    }

    /// Purges the trash, downloads the tree to `output`, and returns the download's exit code.
    fn purge_and_download(&self) -> Option<i32> {
        run_lines(&self.grid, &["trash purge --all main:"]);
        _ = fs::remove_dir_all(self.grid.get_path("output"));
        run_line(&self.grid, "sync main:show output").exit_code
    }

    #[track_caller]
    fn assert_model(&self) {
        assert_eq!(self.purge_and_download(), Some(0));
        assert_equal_trees(&self.grid, "tree", "output");
    }

    /// Returns whether any file has `contents` after a purge of the trash.
    fn has_file_after_purge(&self, contents: &str) -> bool {
        self.purge_and_download();
        let output = self.grid.get_path("output");
        let is_match = |path: &String| fs::read(output.join(path)).unwrap() == contents.as_bytes();
        list_files(&output).iter().any(is_match)
    }

    /// Returns a random file of the model, and its directory on the grid with a final slash.
    fn choose_file_and_directory(&mut self) -> (String, String) {
        let file = self.choose_file();
        let directory = format!("main:show/{}", &file[..file.rfind('/').map_or(0, |it| it + 1)]);
        (file, directory)
    }

    /// No sync without `--force` destroys a tree that another sync has written and a colleague has moved in.
    fn check_moved_directory(&mut self) {
        let work = format!("delivery {}", self.generator.random::<u64>());
        let (path, (_, directory)) = (self.generate_path(), self.choose_file_and_directory());
        _ = fs::remove_dir_all(self.grid.get_path("delivery"));
        write_file(&self.grid, &format!("delivery/{path}"), &work);
        let move_line = format!("mv main:delivery {directory}delivery");
        run_lines(&self.grid, &["sync delivery main:delivery", &move_line]);
        self.change_model();
        self.run_and_kill("sync -v --delete tree main:show");
        assert_ne!(run_line(&self.grid, "sync --delete tree main:show").exit_code, Some(0));
        assert!(self.has_file_after_purge(&work), "'{work}' is lost");
        run_lines(&self.grid, &["sync --delete --force tree main:show"]);
        self.assert_model();
    }

    /// A sync of one file changes no other name in its directory.
    fn check_single_file(&mut self) {
        let (file, directory) = self.choose_file_and_directory();
        let old_contents = fs::read(self.grid.get_path("tree").join(&file)).unwrap();
        let new_contents = self.generator.random::<u64>().to_string();
        write_file(&self.grid, &format!("tree/{file}"), &new_contents);
        let link_line = format!("ln main:show/{file} {directory}link");
        run_lines(&self.grid, &[&link_line, &format!("sync --force tree/{file} {directory}")]);
        self.grid.assert_contents(&format!("main:show/{file}"), new_contents.as_bytes());
        self.grid.assert_contents(&format!("{directory}link"), &old_contents);
        run_lines(&self.grid, &["sync --delete --force tree main:show"]);
        self.assert_model();
    }

    /// No sync without `--force` destroys a colleague's save, and one with it makes an exact copy.
    fn check_sync(&mut self, is_save_concurrent: bool) {
        let work = format!("work {}", self.generator.random::<u64>());
        write_file(&self.grid, "work", &work);
        if !is_save_concurrent {
            let line = format!("put work main:show/{}", self.choose_file());
            run_lines(&self.grid, &[&line]);
        }
        self.change_model();
        write_file(&self.grid, "tree/saved", format!("before {work}"));
        self.run_and_kill("sync -v --delete tree main:show");
        write_file(&self.grid, "tree/saved", format!("beside {work}"));
        let is_saved = std::thread::scope(|scope| {
            scope.spawn(|| run_line(&self.grid, "sync --delete tree main:show").exit_code);
            !is_save_concurrent
                || run_line(&self.grid, "cp work main:show/saved").exit_code == Some(0)
        });
        let has_work = self.has_file_after_purge(&work);
        assert!(!is_saved || has_work, "'{work}' is lost");
        run_lines(&self.grid, &["sync --delete --force tree main:show"]);
        self.assert_model();
    }

    /// A restore undoes any damage, and every file keeps its links from outside.
    fn check_restore(&mut self, snapshot: &str, has_lock: bool) {
        let linked_path = self.choose_file();
        let link_line = format!("ln main:show/{linked_path} main:{snapshot}");
        run_lines(&self.grid, &[&link_line, &format!("snapshot create {snapshot}")]);
        let profile = ["archive", "default"].choose(&mut self.generator).unwrap();
        self.run_and_kill(&format!("recode -r main:show --profile {profile}"));
        for _ in 0..6 {
            let (file, path) = (self.choose_file(), self.generate_path());
            let line = match self.generator.random_range(0..5) {
                0 => format!("put work main:show/{file}"),
                1 => format!("cp work main:show/{file}"),
                2 => format!("mv main:show/{file} main:show/{path}"),
                3 => format!("mv main:show/{path} main:show/{}", self.generate_path()),
                _ => format!("rm -r main:show/{path}"),
            };
            println!("{line}: {:?}", run_line(&self.grid, &line).exit_code);
        }
        let line = format!("snapshot restore {snapshot} main:show");
        if has_lock {
            run_lines(&self.grid, &["put work main:show/locked"]);
            let lock = SharedLock::acquire(&self.grid, "main:show/locked");
            run_line(&self.grid, &line).expect_failure(1, "locked");
            self.grid.assert_contents(
                "main:show/locked",
                &fs::read(self.grid.get_path("work")).unwrap(),
            );
            lock.release();
        }
        self.run_and_kill(&line);
        // The first run may meet a change that the killed one has left undecided.
        if run_line(&self.grid, &line).exit_code != Some(0) {
            run_lines(&self.grid, &[&line]);
        }
        self.assert_model();
        let expected = fs::read(self.grid.get_path("tree").join(linked_path)).unwrap();
        self.grid.assert_contents(&format!("main:{snapshot}"), &expected);
        run_lines(&self.grid, &["sync --force tree main:show"]);
    }
}

#[test]
fn random_trees_match_their_model() {
    let seed = std::env::var("TRUCKEE_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let grid = Grid::start_with_options(&["--repair-delay", "1h"]);
    let mut scenario = Scenario { grid, generator: ChaCha8Rng::seed_from_u64(seed) };
    write_file(&scenario.grid, "tree/first", "first");
    scenario.change_model();
    run_lines(&scenario.grid, &["alias create main", "sync tree main:show"]);
    for round in 0..3 {
        scenario.check_sync(round == 1);
        scenario.check_restore(&format!("round{round}"), round == 1);
        if round == 1 {
            scenario.grid.kill_servers(&scenario.grid.list_servers()[..2]);
        }
    }
    for _ in 0..2 {
        scenario.check_moved_directory();
        scenario.check_single_file();
    }
}
