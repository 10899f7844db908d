//! A sync transfers only what has changed.

use std::fs;

use crate::common::generate_data;
use crate::harness::*;

#[test]
fn backup_of_an_edit_compares_one_subtree() {
    let (grid, mut data) = (start_grid(), generate_data(20 << 20));
    let _other = start_other_grid(&grid, &[]);
    grid.run_with_input(&["put", "-", "main:scene"], &data).expect_text();
    let source = run_line(&grid, "cap main: --read").expect_text();
    let line = format!("sync {source} backup: --destination-config other/client.toml");
    let get_backup = |option| {
        run_line(&grid, &format!("get backup:scene - --config other/client.toml{option}"))
            .expect_bytes()
    };
    run_lines(&grid, &[&line, "sync main: output"]);
    let original_data = data.clone();
    for (offset, compared) in [(5_000_000, "128.0 KiB"), (77, "128.0 KiB"), (9 << 20, "20.0 MiB")] {
        if offset == 9 << 20 {
            for entry in fs::read_dir(grid.get_path("user-cache/truckee-sync")).unwrap() {
                overwrite_range(&grid, entry.unwrap().path().to_str().unwrap(), 100, b"damage");
            }
        }
        run_line(&grid, &format!("write main:scene --offset {offset}")).expect_text();
        data[offset..][..5].copy_from_slice(b"input");
        run_line(&grid, &line).expect_failure(0, &format!("compared: {compared}, copied: 4.0 KiB"));
        assert!(get_backup("") == data);
        let summary = run_line(&grid, "sync main: output").expect_failure(0, "");
        assert_eq!(summary.contains("compared: 128.0 KiB"), offset != 9 << 20, "{summary}");
        assert!(fs::read(grid.get_path("output/scene")).unwrap() == data);
    }
    assert!(get_backup(" --at-version 1") == original_data);
}

#[test]
fn upload_sends_only_differing_segments() {
    let grid = start_grid();
    write_file(&grid, "tree/scene", generate_data(20 << 20));
    run_line(&grid, "sync tree main:").expect_failure(0, "copied: 20.0 MiB");
    overwrite_range(&grid, "tree/scene", 5_000_000, b"first");
    overwrite_range(&grid, "tree/scene", 15_000_000, b"second");
    run_line(&grid, "sync tree main:").expect_failure(0, "copied: 8.0 KiB");
    grid.assert_contents("main:scene", &fs::read(grid.get_path("tree/scene")).unwrap());
    run_line(&grid, "sync tree main:").expect_failure(0, "compared: 0 B, copied: 0 B");
}

#[test]
fn every_kind_of_edit_reaches_every_destination() {
    let grid = start_grid();
    let route = ["sync tree main:first", "sync main:first main:second", "sync main:second output"];
    write_file(&grid, "tree/scene", generate_data(30 << 20));
    // The second copy has larger segments than its source.
    run_lines(&grid, &["mkdir main:second", "put - main:second/scene --segment-size 64KiB"]);
    run_lines(&grid, &[route[0], &format!("{} --force", route[1]), route[2]]);
    let write_range =
        |offset, length| overwrite_range(&grid, "tree/scene", offset, &generate_data(length));
    let set_size = |size| open_file(&grid, "tree/scene").set_len(size).unwrap();
    let edits: [&dyn Fn(); _] = [
        // These are more ranges than one proposal can have.
        &|| (0..3000).for_each(|index| write_range(index * 9000, 8)),
        &|| write_range((30 << 20) - 10, 5_000_001),
        &|| set_size(20_000_001),
        &|| set_size(25_000_000),
        &|| {
            set_size(1_000_001);
            write_range(24_000_000, 10);
        },
        &|| set_size(100),
        &|| write_range(8_000_000, 5_000_000),
        &|| set_size(0),
    ];
    for apply_edit in edits {
        apply_edit();
        run_lines(&grid, &route);
        assert_equal_trees(&grid, "tree", "output");
    }
}
