//! The fence of a lock's holder that commits nothing.

use super::*;

impl Fixture {
    /// Returns a reader's handle of the file, and its lease on a lock file whose last holder has died.
    async fn lock_after_dead_holder(&self, holder_count: usize) -> (File, Lease) {
        let lock = self.client.create_file(Default::default(), 0).await.unwrap();
        let lease = Arc::new(lock.acquire_lease(Exclusive).await.unwrap());
        let expiry = truckee_client::Expiry::from_leases([&lease].into_iter());
        self.holder.commit(Edit::new().set_expiry(expiry)).await.unwrap();
        self.client.process.kill_process();
        sleep(15 * SECOND).await;
        if holder_count > 0 {
            self.run_dying_writer(Edit::new().write(0, vec![1; 4096]), holder_count).await;
        }
        let reader = self.grid.create_client();
        let open_read_only =
            async |file: &File| reader.open_file(&file.get_capability().to_read().unwrap()).await;
        let lease = open_read_only(&lock).await.unwrap().acquire_lease(Shared).await.unwrap();
        lease.protect_reads();
        (open_read_only(&self.rival).await.unwrap(), lease)
    }
}

#[test]
fn takeover_applies_no_unfinished_write_after_a_readers_read() {
    for (rack_count, holder_count) in
        [20, 5].into_iter().flat_map(|it| (1..=10).map(move |count| (it, count)))
    {
        run_simulation(async {
            let fixture = Fixture::start_with_racks(rack_count, 50).await;
            let (file, lease) = fixture.lock_after_dead_holder(holder_count).await;
            let first_id = file.get_status().await.unwrap().content_id;
            sleep(40 * SECOND).await;
            kill_servers(&fixture.grid, &fixture.servers[8..]);
            // It fails if it cannot exclude the write.
            _ = fixture.rival.fence_writes().await;
            start_servers(&fixture.grid, &fixture.servers[8..]);
            sleep(5 * SECOND).await;
            let case = format!("rack_count = {rack_count}, holder_count = {holder_count}");
            assert_eq!(file.get_status().await.unwrap().content_id, first_id, "{case}");
            lease.release().await;
            sleep(2 * LEASE_LIFETIME).await;
            fixture
                .rival
                .commit(Edit::new().append("next").retry_on_conflict())
                .await
                .expect(&case);
        });
    }
}

#[test]
fn version_fence_refuses_no_lease_and_no_conditional_write() {
    for (rack_count, is_leased) in [(20, false), (20, true), (5, false), (5, true)] {
        run_simulation(async {
            let fixture = Fixture::start_with_racks(rack_count, 51).await;
            let (file, _lease) = fixture.lock_after_dead_holder(0).await;
            let writer = fixture.open_file(true).await;
            let version = file.get_status().await.unwrap().version;
            assert_eq!(writer.list_leases().await.unwrap(), []);
            let _writer_lease = match is_leased {
                true => Some(writer.acquire_lease(Exclusive).await.unwrap()),
                false => None,
            };
            let receipt = writer.commit(Edit::new().set_size(1).if_version(version)).await.unwrap();
            assert_eq!(receipt.version.0, version.0 + 3);
            assert_eq!(file.get_status().await.unwrap().size, 1);
        });
    }
}

#[test]
fn version_fence_ends_once_no_member_holds_a_proposal() {
    for is_server_down in [false, true] {
        run_simulation(async {
            let fixture = Fixture::start(52).await;
            let (file, _lease) = fixture.lock_after_dead_holder(0).await;
            kill_servers(&fixture.grid, &fixture.servers[..usize::from(is_server_down)]);
            file.get_status().await.unwrap();
            sleep(3 * LEASE_LIFETIME).await;
            let version = file.get_status().await.unwrap().version;
            let receipt = fixture.open_file(true).await.append("next").await.unwrap();
            assert_eq!(receipt.version.0 - version.0, if is_server_down { 3 } else { 1 });
        });
    }
}
