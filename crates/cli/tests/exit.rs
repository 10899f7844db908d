//! A writer that exits right after its write still delivers the root, so servers need not recover it.

mod common;

use std::time::Duration;

use common::Grid;
use tokio::runtime::Builder;
use tokio::time::Instant;
use truckee_client::{Capability, Version};
use truckee_quorum::RemoteFile;

/// Runs `future` and shuts the runtime down, as `#[tokio::main]` does.
fn run_program(mut builder: Builder, future: impl Future<Output = ()>) {
    builder.enable_all().build().unwrap().block_on(future);
}

fn assert_writer_signed(grid: &Grid, capability: &Capability, expected_version: Version) {
    run_program(Builder::new_current_thread(), async {
        let (client, deadline) = (grid.connect_client(), Instant::now() + Duration::from_secs(30));
        let (pool, entropy) = (client.get_pool(), client.get_entropy());
        let remote = RemoteFile::locate(pool, entropy, capability.get_file_id(), deadline).await;
        let root = remote.unwrap().read_latest(None, deadline).await.unwrap().root.unwrap();
        assert_eq!((root.version, root.is_certified()), (expected_version, false));
    });
}

#[test]
fn command_and_library_program_leave_a_signed_root() {
    let grid = Grid::start();
    let target = grid.put_data(b"first");
    let capability: Capability = target.parse().unwrap();
    assert_writer_signed(&grid, &capability, Version(1));
    grid.run_with_input(&["write", &target, "--offset", "0"], b"second").expect_text();
    assert_writer_signed(&grid, &capability, Version(2));
    for (version, builder) in [(3, Builder::new_current_thread()), (4, Builder::new_multi_thread())]
    {
        run_program(builder, async {
            let file = grid.connect_client().open_file(&capability).await.unwrap();
            file.write(0, "library").await.unwrap();
        });
        assert_writer_signed(&grid, &capability, Version(version));
    }
}
