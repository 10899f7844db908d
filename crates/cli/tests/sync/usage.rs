//! Tests `du`.

use serde_json::{Value, json};

use crate::harness::*;

/// The ten records of one segment in the default encoding.
const STORED_SEGMENT_BYTES: u64 = 15_040;

#[test]
fn usage_counts_owned_files_without_their_holes() {
    let grid = start_grid();
    run_lines(
        &grid,
        &[
            "mkdir -p main:a/b",
            "put - main:a/b/file",
            "put - main:file",
            "put - main:removed",
            "rm main:removed",
            "create main:a/sparse --size 1000000000",
            "ln main:a main:a/b/cycle",
            "ln main:file main:a/link",
        ],
    );
    let list_rows = |arguments: &str| {
        let output: Value = run_line(&grid, &format!("du --json {arguments}")).expect_json();
        let get_fields =
            |row: &Value| json!([row["path"], row["size"], row["stored_bytes"], row["file_count"]]);
        Value::from_iter(output["entries"].as_array().unwrap().iter().map(get_fields))
    };
    let total = json!([".", 1_000_000_010, 2 * STORED_SEGMENT_BYTES, 3]);
    assert_eq!(list_rows("main:"), json!([total, ["./a", 1_000_000_005, STORED_SEGMENT_BYTES, 2]]));
    assert_eq!(list_rows("main: --depth 0"), json!([total]));
    assert_eq!(list_rows("main:file"), json!([[".", 5, STORED_SEGMENT_BYTES, 1]]));
    assert!(run_line(&grid, "du main: -d 2").expect_text().ends_with("14.7 KiB  1      ./a/b"));
    run_line(&grid, "du .").expect_failure(2, "local path");
    run_line(&grid, "du main:missing").expect_failure(1, "no such file");
}
