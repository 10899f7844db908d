//! A copy has the encoding of its source, of the file that it replaces, or of its profile.

use crate::common::{Grid, generate_data};
use crate::harness::*;

fn count_shares(grid: &Grid, target: &str) -> usize {
    get_status(grid, target)["shares"].as_array().unwrap().len()
}

#[test]
fn copies_keep_a_custom_encoding_or_say_that_they_cannot() {
    let grid = start_grid();
    let _other = start_other_grid(&grid, &["--servers", "10", "--racks", "10"]);
    write_file(&grid, "local", "data");
    run_lines(
        &grid,
        &[
            "mkdir main:show",
            "put - main:show/wide -k 5 -n 12",
            "cp -r main:show main:copied",
            "sync main:show main:synced",
            "cp local main:show/wide",
        ],
    );
    for directory in ["show", "copied", "synced"] {
        assert_eq!(count_shares(&grid, &format!("main:{directory}/wide")), 12, "{directory}");
    }
    run_line(&grid, "sync main:show backup: --destination-config other/client.toml")
        .expect_failure(1, "to keep the encoding: 'wide'");
    assert_eq!(count_shares(&grid, "backup:wide --config other/client.toml"), 10);
}

#[test]
fn profile_recodes_large_files_and_later_syncs_keep_it() {
    let (grid, data) = (start_grid(), generate_data(2 << 20));
    write_file(&grid, "tree/large", &data);
    write_file(&grid, "tree/small", "data");
    run_line(&grid, "sync tree main:").expect_text();
    assert_changes(&grid, "tree main: --profile archive", &["update large"]);
    grid.assert_contents("main:large", &data);
    overwrite_range(&grid, "tree/large", 0, b"edit");
    assert_changes(&grid, "tree main:", &["update large"]);
    assert_eq!([count_shares(&grid, "main:large"), count_shares(&grid, "main:small")], [12, 10]);
    assert_changes(&grid, "tree main: --profile default", &["update large"]);
    assert_eq!(count_shares(&grid, "main:large"), 10);
}

#[test]
fn copy_of_a_weak_file_gets_the_default_encoding() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:show", "put - main:show/weak"]);
    for index in 1..=6 {
        run_lines(&grid, &[&format!("admin set server-{:02} --rack rack-{index:02}", index + 6)]);
    }
    run_line(&grid, "cp -r main:show main:copy").expect_failure(0, "to keep the encoding");
    run_lines(&grid, &["put - main:new"]);
    for field in ["needed_shares", "total_shares"] {
        assert_eq!(
            get_status(&grid, "main:copy/weak")[field],
            get_status(&grid, "main:new")[field]
        );
    }
}

#[test]
fn recode_names_the_directories_and_symbolic_links_that_stay_weak() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:show", "put - main:show/weak", "ln -s weak main:show/latest"]);
    for index in 1..=6 {
        run_lines(&grid, &[&format!("admin set server-{:02} --rack rack-{index:02}", index + 6)]);
    }
    let errors = run_line(&grid, "recode -r main:show --profile default")
        .expect_failure(1, "weak entries: 2");
    assert!(errors.contains("'main:show/latest' stays weak"), "{errors}");
    run_lines(&grid, &["cp -r main:show main:copy"]);
    run_line(&grid, "recode -r main:copy --profile default").expect_failure(0, "recoded files: 0");
}
