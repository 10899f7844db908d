//! A writable export and the other clients of its file.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, Error, LeaseMode};
use truckee_directory::Attributes;
use truckee_testkit::run_simulation;

use crate::fixture::*;

/// Longer than a lease lasts without a renewal.
const PAUSE: Duration = Duration::from_secs(20);

#[test]
fn other_writers_are_refused_with_the_holder_and_the_export_carries_on() {
    run_simulation(async {
        let mut fixture = Fixture::start(8192).await;
        let mut client = fixture.connect_client(true).await;
        client.write_range(0, b"one").await.unwrap();
        sleep(PAUSE).await;
        let (capability, holders) =
            (fixture.file.get_capability().clone(), fixture.file.list_leases().await.unwrap());
        for result in [
            open_export(&fixture.grid, &capability).await.map(drop),
            fixture.file.write(0, "lost").await.map(drop),
            fixture.file.acquire_lease(LeaseMode::Exclusive).await.map(drop),
        ] {
            assert!(matches!(result, Err(Error::Leased { holder }) if holder == holders[0]));
        }
        fixture.reopen_export(capability.to_read().unwrap()).await;
        assert_eq!(client.write_range(3, b"two").await, Ok(()));
        assert_eq!(fixture.connect_client(true).await.read_range(0, 6).await.unwrap(), b"onetwo");
    });
}

#[test]
fn change_of_mode_elsewhere_does_not_break_the_export() {
    run_simulation(async {
        let fixture = Fixture::start(8192).await;
        let mut client = fixture.connect_client(true).await;
        for mode in [0o600, 0o400] {
            let edit = Edit::new().retry_on_conflict();
            let edit = Attributes::update_in_edit(edit, move |attributes| attributes.mode = mode);
            assert!(matches!(fixture.file.commit(edit.clone()).await, Err(Error::Leased { .. })));
            assert_eq!(client.write_range(0, b"a").await, Ok(()));
            fixture.file.break_leases().await.unwrap();
            fixture.file.commit(edit).await.unwrap();
            assert_eq!(client.write_range(1, b"b").await, Ok(()));
            // A renewal reveals the loss, and the next write takes the lease back.
            sleep(PAUSE).await;
            assert_eq!(client.write_range(2, b"c").await, Ok(()));
            let status = fixture.file.get_status().await.unwrap();
            assert_eq!(Attributes::from_metadata(&status.metadata).mode, mode);
        }
    });
}

#[test]
fn export_that_was_cut_off_overwrites_nothing_and_keeps_no_lease() {
    run_simulation(async {
        let fixture = Fixture::start(8192).await;
        let (mut client, network) =
            (fixture.connect_client(true).await, fixture.grid.get_network());
        network.isolate_nodes(&[fixture.export_node]);
        client.send_write(0, &[1; 4096]).await;
        sleep(PAUSE).await;
        fixture.file.write(0, "rival").await.unwrap();
        network.heal_partitions();
        assert_eq!(client.receive_reply(0).await.1, Err(EIO));
        assert_eq!(client.write_range(0, b"again").await, Err(EIO));
        assert_eq!(client.read_range(0, 6).await.unwrap(), b"rival\0");
        assert_eq!(fixture.file.list_leases().await.unwrap(), []);
    });
}

#[test]
fn export_takes_its_lease_back_from_a_client_that_changed_nothing() {
    run_simulation(async {
        let fixture = Fixture::start(8192).await;
        let (mut client, network) =
            (fixture.connect_client(true).await, fixture.grid.get_network());
        network.isolate_nodes(&[fixture.export_node]);
        let lease = fixture.file.wait_for_lease(LeaseMode::Exclusive, None).await.unwrap();
        network.heal_partitions();
        assert_eq!(client.write_range(0, b"early").await, Err(EIO));
        lease.release().await;
        assert_eq!(client.write_range(0, b"late").await, Ok(()));
        assert!(matches!(fixture.file.write(0, "lost").await, Err(Error::Leased { .. })));
        assert_eq!(client.read_range(0, 5).await.unwrap(), b"late\0");
    });
}

#[test]
fn export_outlasts_a_dead_holders_lease_that_restarted_servers_extend() {
    for restart_count in [4, 10] {
        run_simulation(async move {
            let fixture = Fixture::start(8192).await;
            let grid = &fixture.grid;
            grid.get_network().set_paused(fixture.export_node, true);
            let restart_servers = async {
                sleep(Duration::from_secs(6)).await;
                for server in &grid.list_holders(&fixture.file)[..restart_count] {
                    grid.start_server(*server);
                }
            };
            tokio::join!(open_export(grid, fixture.file.get_capability()), restart_servers)
                .0
                .unwrap();
        });
    }
}
