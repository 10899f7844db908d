//! One library client that several runtimes and tasks share.

mod common;

use std::time::Duration;

use common::Grid;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;
use truckee_client::{Edit, Encoding, Error};

const HANG_TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn writes_continue_after_a_callers_runtime_stops_or_its_function_panics() {
    let (grid, runtime) = (Grid::start(), Runtime::new().unwrap());
    let file =
        runtime.block_on(async { grid.connect_client().create_file(Encoding::default(), 0).await });
    let file = file.unwrap();
    let commit_edit = |edit| {
        runtime
            .block_on(async { timeout(HANG_TIMEOUT, file.commit(edit)).await })
            .expect("the write hangs")
    };
    for _ in 0..3 {
        // The writer's task ends once it has delivered its last root.
        grid.wait_until_current(&file.get_capability().expose_text());
        let idle_runtime = Builder::new_current_thread().enable_all().build().unwrap();
        idle_runtime.block_on(file.write(0, "first")).unwrap();
        commit_edit(Edit::new().write(0, "later")).unwrap();
    }
    let result = commit_edit(Edit::new().update_metadata(|old| Ok(vec![old[0]])));
    assert!(matches!(result, Err(Error::Rejected { .. })), "{result:?}");
    commit_edit(Edit::new().write(0, "final")).unwrap();
}
