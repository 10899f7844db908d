//! The shares' count of the leases that have protected a change and were never released.

use std::sync::Arc;

use tokio::time::sleep;
use truckee_client::LeaseMode::{Exclusive, Shared};
use truckee_client::{Edit, Error, Expiry, File, Lease, Result, WriteReceipt};
use truckee_format::Encoding;
use truckee_protocol::FileRequest;
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};

use super::{Fixture, SECOND, TABLE_LOSSES};
use crate::support::{RawManager, drop_requests, wait_until_current};

impl Fixture {
    /// Returns the holder's lease, and another file that it may protect.
    async fn lock_for_other_file(&self) -> (Arc<Lease>, File) {
        let file = self.client.create_file(Default::default(), 0).await.unwrap();
        wait_until_current(&file).await;
        (Arc::new(self.holder.acquire_lease(Exclusive).await.unwrap()), file)
    }

    /// Returns the number of versions that a new holder of the lock adds to `file` by reading it.
    async fn count_fences(&self, file: &File) -> u64 {
        let client = self.grid.create_client();
        let lock = client.open_file(self.rival.get_capability()).await.unwrap();
        let file = client.open_file(file.get_capability()).await.unwrap();
        let lease = lock.wait_for_lease(Exclusive, None).await.unwrap();
        let version = file.get_status().await.unwrap().version;
        lease.protect_reads();
        file.get_status().await.unwrap().version.0 - version.0
    }
}

async fn commit_under_lease(file: &File, lease: &Arc<Lease>) -> Result<WriteReceipt> {
    file.commit(Edit::new().append("x").set_expiry(Expiry::from_leases([lease].into_iter()))).await
}

#[test]
fn count_outlasts_restarts_moves_and_time() {
    for (loss, is_released) in TABLE_LOSSES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        run_simulation(async {
            let fixture = Fixture::start(1).await;
            let (lease, file) = fixture.lock_for_other_file().await;
            commit_under_lease(&file, &lease).await.unwrap();
            match is_released {
                true => Arc::into_inner(lease).unwrap().release().await,
                false => fixture.client.process.kill_process(),
            }
            sleep(15 * SECOND).await;
            fixture.lose_tables(loss).await;
            assert_eq!(fixture.count_fences(&file).await, u64::from(!is_released), "{loss:?}");
        });
    }
}

#[test]
fn lease_with_an_undecided_change_is_not_released() {
    run_simulation(async {
        let fixture = Fixture::start(2).await;
        let (lease, file) = fixture.lock_for_other_file().await;
        let servers = &fixture.grid.list_holders(&file)[1..];
        drop_requests(&fixture.grid, servers, |it| matches!(it, FileRequest::Propose { .. }));
        let result = commit_under_lease(&file, &lease).await;
        assert!(matches!(result, Err(Error::Indeterminate { .. })), "{result:?}");
        drop_requests(&fixture.grid, servers, |_| false);
        Arc::into_inner(lease).unwrap().release().await;
        assert_eq!(fixture.count_fences(&file).await, 1);
    });
}

#[test]
fn shares_store_no_count_at_feature_level_0() {
    run_simulation(async {
        let options = GridOptions { seed: 4, feature_level: 0, ..GridOptions::from_rack_count(20) };
        let fixture =
            Fixture::from_grid(SimulatedGrid::start(options), Encoding::THREE_OF_TEN).await;
        let (lease, file) = fixture.lock_for_other_file().await;
        commit_under_lease(&file, &lease).await.unwrap();
        fixture.client.process.kill_process();
        sleep(15 * SECOND).await;
        let manager = RawManager::create(&fixture.grid, &fixture.rival);
        for server in &fixture.servers {
            assert_eq!(manager.inspect_share(&fixture.grid, *server).await.leases.leases, []);
        }
        assert_eq!(fixture.count_fences(&file).await, 0);
    });
}

#[test]
fn lease_that_another_client_has_held_during_a_stop_of_the_clock_is_lost() {
    run_simulation(async {
        let fixture = Fixture::start(3).await;
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        let (network, node) = (fixture.grid.get_network(), fixture.client.process.get_node());
        // The shares forget an expired lease after a day, or at a restart.
        network.stop_boot_clock(node, 48 * 3600 * SECOND);
        fixture.rival.acquire_lease(Exclusive).await.unwrap().release().await;
        let is_held = lease.verify_with_renewal().await.unwrap();
        assert!(!is_held, "the lease has continued after another client held it");
    });
}

#[test]
fn shared_lease_is_lost_after_a_write_under_an_earlier_ballot_during_a_stop_of_the_clock() {
    run_simulation(async {
        let fixture = Fixture::start(3).await;
        let lease = fixture.holder.acquire_lease(Shared).await.unwrap();
        let (network, node) = (fixture.grid.get_network(), fixture.client.process.get_node());
        fixture.set_holder_paused(true);
        let start_time = fixture.client.get_pool().get_boot_time();
        sleep(24 * SECOND).await;
        fixture.rival.write(0, "next").await.unwrap();
        fixture.lose_tables(super::TableLoss::Restart).await;
        network.rewind_boot_clock(
            node,
            fixture.client.get_pool().get_boot_time().get_duration_since(start_time),
        );
        fixture.set_holder_paused(false);
        assert!(!lease.verify_with_renewal().await.unwrap());
    });
}

#[test]
fn lease_with_an_uncommitted_root_is_not_released() {
    run_simulation(async {
        let fixture = Fixture::start_with_racks(5, 2).await;
        let (lease, file) = fixture.lock_for_other_file().await;
        // Readers would wait for a three-round proposal.
        file.force_classic_proposals(true);
        let servers = &fixture.grid.list_holders(&file);
        drop_requests(&fixture.grid, servers, |it| {
            matches!(it, FileRequest::Commit { .. } | FileRequest::PublishRoot { .. })
        });
        let result = commit_under_lease(&file, &lease).await;
        assert!(matches!(result, Err(Error::Indeterminate { .. })), "{result:?}");
        Arc::into_inner(lease).unwrap().release().await;
        fixture.client.process.kill_process();
        drop_requests(&fixture.grid, servers, |_| false);
        // The fence finishes the write, and then commits its own version.
        assert_eq!(fixture.count_fences(&file).await, 2);
    });
}

/// The threads of a Python client pass a lock in this way.
#[test]
fn failed_change_does_not_apply_under_the_next_claim_on_its_lease() {
    for has_lock in [false, true] {
        run_simulation(async {
            let fixture = Fixture::start_with_racks(5, 2).await;
            let (lease, file) = fixture.lock_for_other_file().await;
            let servers = fixture.grid.list_holders(&file);
            let is_proposal = |request: &_| matches!(request, &FileRequest::Propose { .. });
            drop_requests(&fixture.grid, &servers[6..], is_proposal);
            let result = commit_under_lease(&file, &lease).await;
            assert!(matches!(result, Err(Error::Indeterminate { .. })), "{result:?}");
            drop_requests(&fixture.grid, &servers[6..], |_| false);
            let next_lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
            Arc::into_inner(lease).unwrap().release().await;
            if has_lock {
                next_lease.protect_reads();
            }
            let size = file.get_status().await.unwrap().size;
            // The reports of all ten servers would exclude the unfinished write.
            drop_requests(&fixture.grid, &servers[8..], |_| true);
            let is_late = file.append("!").await.unwrap().size != size + 1;
            assert_eq!(is_late, !has_lock, "has_lock = {has_lock}");
        });
    }
}

#[test]
fn downgrade_waits_until_a_failed_change_is_decided() {
    for next_step in ["heal", "unlock", "upgrade"] {
        run_simulation(async {
            let fixture = Fixture::start_with_racks(5, 2).await;
            let (lease, file) = fixture.lock_for_other_file().await;
            let servers = &fixture.grid.list_holders(&file)[6..];
            drop_requests(&fixture.grid, servers, |it| matches!(it, FileRequest::Propose { .. }));
            let version = file.get_status().await.unwrap().version;
            let result = commit_under_lease(&file, &lease).await;
            assert!(matches!(result, Err(Error::Indeterminate { .. })), "{result:?}");
            let shared_lease = fixture.holder.acquire_lease(Shared).await.unwrap();
            Arc::into_inner(lease).unwrap().release().await;
            sleep(30 * SECOND).await;
            let result = fixture.rival.acquire_lease(Shared).await.map(drop);
            assert!(matches!(result, Err(Error::Leased { .. })), "{result:?}");
            if next_step == "unlock" {
                shared_lease.release().await;
                sleep(15 * SECOND).await;
                assert_eq!(fixture.rival.list_leases().await.unwrap(), []);
                return;
            }
            let exclusive_lease = match next_step {
                "upgrade" => Some(fixture.holder.acquire_lease(Exclusive).await.unwrap()),
                _ => None,
            };
            drop_requests(&fixture.grid, servers, |_| false);
            sleep(30 * SECOND).await;
            let is_granted = fixture.rival.acquire_lease(Shared).await.is_ok();
            assert_eq!(is_granted, exclusive_lease.is_none());
            drop(exclusive_lease);
            sleep(SECOND).await;
            fixture.rival.acquire_lease(Shared).await.unwrap();
            assert_eq!(file.get_status().await.unwrap().version, version.get_next());
            assert!(shared_lease.verify_with_renewal().await.unwrap());
        });
    }
}
