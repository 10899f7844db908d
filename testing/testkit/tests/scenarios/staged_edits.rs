//! Steps that are added to the edit of a staged upload.

use truckee_client::{Edit, Error, StreamPosition};
use truckee_testkit::run_simulation;

use crate::support::{MIB, assert_contents, create_filled_file, start_grid};

const STAGED_BYTES: usize = 5 << 20;

#[test]
fn step_that_cannot_follow_a_staging_is_refused() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, old_data) = create_filled_file(&grid, MIB).await;
        let data = grid.fork_generator().generate_bytes(STAGED_BYTES);
        let edit =
            file.stage_stream(StreamPosition::Replace, &data[..], Edit::new()).await.unwrap();
        let add_steps: [fn(Edit) -> Edit; 6] = [
            |edit| edit.zero(2 * MIB, MIB),
            |edit| edit.set_size(2 * MIB),
            |edit| edit.write(0, "header"),
            |edit| edit.write(STAGED_BYTES as u64 - 1, "ab"),
            |edit| edit.set_size(0).append("ab"),
            |edit| edit.append(vec![9; 9 << 20]),
        ];
        for (index, add_step) in add_steps.into_iter().enumerate() {
            let result = file.commit(add_step(edit.clone())).await;
            let is_refused = matches!(result, Err(Error::Rejected { .. } | Error::TooLarge { .. }));
            assert!(is_refused, "index={index}: {result:?}");
        }
        assert_contents(&file, &old_data).await;

        let end = STAGED_BYTES as u64;
        file.commit(edit.append(vec![9; 1 << 20]).zero(end, 1).set_size(end + 3)).await.unwrap();
        assert_contents(&file, &[&data[..], &[0, 9, 9]].concat()).await;
    });
}

#[test]
fn staging_of_the_settings_is_ignored() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, _) = create_filled_file(&grid, MIB).await;
        let data = vec![1; STAGED_BYTES];
        let edit =
            file.stage_stream(StreamPosition::Replace, &data[..], Edit::new()).await.unwrap();
        file.write_stream(StreamPosition::Replace, &b"small"[..], edit).await.unwrap();
        assert_contents(&file, b"small").await;
    });
}
