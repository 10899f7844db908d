//! W honest reports decide the takeover of a classic proposal, also where F exceeds W.

use truckee_client::{Encoding, Error};
use truckee_protocol::FileRequest;
use truckee_testkit::run_simulation;

use crate::old_disks::kill_servers;
use crate::open_bugs::run_dying_writer;
use crate::support::{assert_contents, drop_requests, reopen_file, start_grid, wait_until_current};

fn build_encoding() -> Encoding {
    Encoding::new(5, 10, 2, 4096).unwrap()
}

#[test]
fn classic_proposal_does_not_block_a_write_quorum() {
    for holder_count in 1..=8 {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let file = grid.create_client().allocate_file(build_encoding()).await.unwrap();
            file.write(0, vec![1; 4096]).await.unwrap();
            let servers = grid.list_holders(&file);
            run_dying_writer(&grid, &file, &servers[holder_count..], |it| {
                matches!(it, FileRequest::Propose { .. })
            })
            .await;
            kill_servers(&grid, &servers[8..]);
            reopen_file(&grid, &file).await.write(0, "next").await.unwrap();
        });
    }
}

/// The takeover's reports equal those of an undecided proposal, except for the confirmations.
#[test]
fn write_quorum_of_acceptances_signs_no_root_before_its_confirmations() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let file = grid.create_client().allocate_file(build_encoding()).await.unwrap();
        let version = file.write(0, "old").await.unwrap().version;
        wait_until_current(&file).await;
        let servers = grid.list_holders(&file);
        kill_servers(&grid, &servers[8..]);
        drop_requests(&grid, &servers, |it| matches!(it, FileRequest::Confirm(_)));
        let result = file.write(0, "new").await;
        let Err(Error::Indeterminate { pending, .. }) = result else { panic!("{result:?}") };
        assert_eq!(reopen_file(&grid, &file).await.get_status().await.unwrap().version, version);
        drop_requests(&grid, &servers, |_| false);
        assert!(file.resolve_write(pending).await.unwrap());
        assert_contents(&file, b"new").await;
    });
}

#[test]
fn classic_proposal_on_fewer_than_k_shares_does_not_block_a_readers_lease() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let file = grid.create_client().allocate_file(build_encoding()).await.unwrap();
        file.write(0, vec![1; 4096]).await.unwrap();
        let servers = grid.list_holders(&file);
        run_dying_writer(&grid, &file, &servers[4..], |it| {
            matches!(it, FileRequest::Propose { .. })
        })
        .await;
        kill_servers(&grid, &servers[8..]);
        let capability = file.get_capability().to_read().unwrap();
        let reader = grid.create_client().open_file(&capability).await.unwrap();
        reader.acquire_lease(truckee_client::LeaseMode::Shared).await.map(drop).unwrap();
    });
}
