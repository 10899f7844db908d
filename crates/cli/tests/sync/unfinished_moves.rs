//! The time that a command gives a directory outlasts the intents of a client that died after its decision.

use std::pin::pin;
use std::task::Poll;

use futures::future::poll_fn;
use truckee_client::Capability;
use truckee_directory::{Attributes, Directories, Directory, Precondition};

use crate::common::Grid;
use crate::harness::*;

async fn open_directory(grid: &Grid, capability: &Capability) -> Directory {
    Directories::new(grid.connect_client(), Default::default()).open_root(capability).await.unwrap()
}

fn get_capability(grid: &Grid, target: &str) -> Capability {
    run_line(grid, &format!("cap {target} --write")).expect_text().parse().unwrap()
}

/// Moves a new file out of `main:show`, and drops that rename between its decision and its last step.
async fn abandon_committed_move(grid: &Grid) {
    let capability = get_capability(grid, "main:show");
    let parent = open_directory(grid, &capability).await;
    let destination =
        parent.get_directories().open_root(&get_capability(grid, "main:")).await.unwrap();
    // A reader applies no intent.
    let observer = open_directory(grid, &capability.to_read().unwrap()).await;
    // A decision that arrives during the observation lets the rename finish, so that attempt is repeated.
    while !observer.has_intents(b"", 9).await.unwrap() {
        parent.create_file(b"moved", Attributes::default(), "").await.unwrap();
        let mut rename =
            pin!(parent.rename_entry(b"moved", &destination, b"moved", Precondition::Any));
        while observer.find_entry(b"moved").await.unwrap().is_some() {
            let state = poll_fn(|context| Poll::Ready(rename.as_mut().poll(context))).await;
            _ = state.map(Result::unwrap);
        }
    }
}

#[test]
fn directory_keeps_its_time_when_an_earlier_intent_is_applied() {
    let (grid, runtime) = (start_grid(), tokio::runtime::Runtime::new().unwrap());
    write_file(&grid, "tree/scene", "scene");
    run_lines(&grid, &["sync tree main:show", "snapshot create first"]);
    for line in ["sync tree main:show", "snapshot restore first main:show"] {
        runtime.block_on(abandon_committed_move(&grid));
        run_lines(&grid, &[line]);
        runtime.block_on(async {
            let directory = open_directory(&grid, &get_capability(&grid, "main:show")).await;
            directory.find_settled_entry(b"moved").await.unwrap();
        });
        assert_eq!(run_line(&grid, "sync -n tree main:show").expect_text(), "", "{line}");
    }
}
