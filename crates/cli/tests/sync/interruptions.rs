//! A sync that is killed, or that loses servers, leaves whole files and resumes.

use std::fs;
use std::io::{BufRead, BufReader};

use crate::common::{Grid, generate_data};
use crate::harness::*;

const FILE_COUNT: usize = 120;

/// Kills `sync` with `arguments` once it has printed `change_count` changes, or has ended.
fn kill_sync(grid: &Grid, arguments: &str, change_count: usize) {
    let line = format!("sync -v {arguments}");
    let mut child = grid.build_command(&Vec::from_iter(line.split(' '))).spawn().unwrap();
    BufReader::new(child.stdout.as_mut().unwrap()).lines().take(change_count).for_each(drop);
    child.kill().unwrap();
    let errors = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    assert!(!errors.contains("error"), "{errors}");
}

#[test]
fn killed_syncs_leave_whole_files_and_cause_no_conflict() {
    let grid = start_grid();
    let get_name = |index: usize| format!("{}/{index}", index % 5);
    let route = ["tree main:first", "main:first main:second", "main:second output"];
    for generation in 1..=5u8 {
        for index in 0..FILE_COUNT {
            let size = if index % 50 == 0 { 5 << 20 } else { 10_000 };
            write_file(&grid, &format!("tree/{}", get_name(index)), vec![generation; size]);
        }
        // The source changes again before any of these syncs has ended.
        for (arguments, change_count) in route.into_iter().zip([90, 40, 10]) {
            kill_sync(&grid, arguments, change_count);
        }
        for data in (0..FILE_COUNT)
            .flat_map(|index| fs::read(grid.get_path("output").join(get_name(index))))
        {
            assert!(
                data.len() >= 10_000 && data[0] != 0 && data.iter().all(|byte| *byte == data[0])
            );
        }
    }
    for arguments in route {
        run_line(&grid, &format!("sync {arguments}")).expect_text();
    }
    assert_equal_trees(&grid, "tree", "output");
    assert_eq!(run_line(&grid, "trash list main:").expect_text().lines().count(), 1);
}

#[test]
fn unreadable_file_fails_alone_and_an_outage_stops_the_sync() {
    let grid = Grid::start_with_options(&["--repair-delay", "1h"]);
    run_lines(&grid, &["alias create main", "put - main:durable"]);
    let arguments = ["put", "-", "main:fragile", "-k", "1", "-n", "4", "-f", "0"];
    grid.run_with_input(&arguments, &generate_data(1000)).expect_text();
    let servers = grid.list_share_servers("main:fragile");
    grid.kill_servers(&servers[..3]);
    let errors = run_line(&grid, "sync main: output --timeout 3s")
        .expect_failure(1, "'fragile': unavailable");
    assert_eq!(fs::read(grid.get_path("output/durable")).unwrap(), b"input", "{errors}");
    let running_servers = grid.list_servers().into_iter().filter(|server| server.pid.is_some());
    grid.kill_servers(&Vec::from_iter(running_servers));
    run_line(&grid, "sync main: output --delete --timeout 1s").expect_failure(4, "unavailable");
    assert!(grid.get_path("output/durable").exists());
}

#[test]
fn temporary_file_of_a_killed_download_is_removed_with_its_directory() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir -p main:old/shots", "put - main:old/shots/scene", "sync main: output"],
    );
    write_file(&grid, "output/old/shots/.truckee-partial-abc123", "partial");
    run_lines(&grid, &["rm -r main:old", "sync --delete main: output"]);
    assert!(!grid.get_path("output/old").exists());
}
