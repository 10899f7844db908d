//! Leases that a dead client has left on a few servers.

use super::*;

/// Returns the rival's lease, while three restarted servers still record the dead holder's and a fourth is down.
async fn succeed_dead_holder(fixture: &Fixture) -> Lease {
    let _dead_lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
    fixture.client.process.kill_process();
    sleep(10 * SECOND).await;
    for server in &fixture.servers[..3] {
        fixture.grid.start_server(*server);
        sleep(SECOND / 2).await;
    }
    sleep(SECOND).await;
    let lease = fixture.rival.acquire_lease(Exclusive).await.unwrap();
    kill_servers(&fixture.grid, &fixture.servers[3..4]);
    lease
}

#[test]
fn restored_lease_of_a_dead_holder_does_not_delay_its_successors_renewal() {
    run_simulation(async {
        let fixture = Fixture::start(60).await;
        let (lease, start_time) = (succeed_dead_holder(&fixture).await, Instant::now());
        assert!(lease.verify_with_renewal().await.unwrap());
        assert!(start_time.elapsed() < SECOND, "{:?}", start_time.elapsed());
        fixture.rival.write(0, "next").await.unwrap();
    });
}

#[test]
fn late_renewal_waits_for_the_restored_lease_of_a_dead_holder() {
    run_simulation(async {
        let fixture = Fixture::start(61).await;
        let lease = succeed_dead_holder(&fixture).await;
        fixture.grid.get_network().suspend_machines(7 * SECOND);
        assert!(lease.verify_held().await.unwrap());
    });
}

#[test]
fn read_waits_for_a_released_lease_that_fences_an_unfinished_write() {
    run_simulation(async {
        let fixture = Fixture::start(62).await;
        let lease = fixture.holder.acquire_lease(Shared).await.unwrap();
        sleep(SECOND / 10).await;
        fixture.partition_holder(&fixture.servers[..2]);
        lease.release().await;
        fixture.client.process.kill_process();
        fixture.rival.write(0, "old").await.unwrap();
        kill_servers(&fixture.grid, &fixture.servers[2..4]);
        let reader = fixture.open_file(false).await;
        let read_data = async {
            sleep(SECOND / 3).await;
            reader.read(0, 3).await
        };
        let (written, read) = tokio::join!(fixture.rival.write(0, "new"), read_data);
        written.unwrap();
        assert_eq!(read.unwrap().data, "new");
    });
}
