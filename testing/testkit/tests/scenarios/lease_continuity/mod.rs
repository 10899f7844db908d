//! Leases whose servers lose their records, and proposals that are older than a lease.

mod dead_holders;
mod fences;
mod liars;
mod records;
mod unreleased;
mod version_fences;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::LeaseMode::{Exclusive, Shared};
use truckee_client::{Edit, Encoding, Error, File, LEASE_LIFETIME, Lease, Version};
use truckee_format::ShareIndex;
use truckee_protocol::{
    FileRequest, HeadRequest, Member, Placement, PlacementCertificate, Refusal, Reply, Request,
};
use truckee_testkit::{SimulatedClient, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Lane, Outcome};

use crate::old_disks::{kill_servers, start_servers};
use crate::support::{
    KIB, RawManager, assert_contents, drop_requests, map_response, reopen_file, start_grid,
    wait_until_current,
};

const SECOND: Duration = Duration::from_secs(1);

struct Fixture {
    grid: SimulatedGrid,
    contents: Vec<u8>,
    servers: Vec<usize>,
    /// The handle of the file's creator, which has a ballot.
    rival: File,
    client: SimulatedClient,
    holder: File,
}

/// How the servers lose their lease tables.
#[derive(Clone, Copy, Debug)]
enum TableLoss {
    Restart,
    Move,
    Retention,
}

const TABLE_LOSSES: [TableLoss; 3] = [TableLoss::Restart, TableLoss::Move, TableLoss::Retention];

impl Fixture {
    async fn start(seed: u64) -> Self {
        Self::start_with_racks(20, seed).await
    }

    async fn open_file(&self, has_key: bool) -> File {
        let capability = self.rival.get_capability();
        let capability = if has_key { capability.clone() } else { capability.to_read().unwrap() };
        self.grid.create_client().open_file(&capability).await.unwrap()
    }

    async fn start_with_racks(rack_count: usize, seed: u64) -> Self {
        Self::start_with_encoding(Encoding::THREE_OF_TEN, rack_count, seed).await
    }

    async fn start_with_encoding(encoding: Encoding, rack_count: usize, seed: u64) -> Self {
        Self::from_grid(start_grid(rack_count, seed), encoding).await
    }

    async fn from_grid(grid: SimulatedGrid, encoding: Encoding) -> Self {
        let contents = grid.fork_generator().generate_bytes(12 * KIB as usize);
        let rival = grid.create_client().allocate_file(encoding).await.unwrap();
        rival.write(0, contents.clone()).await.unwrap();
        wait_until_current(&rival).await;
        let (client, servers) = (grid.create_client(), grid.list_holders(&rival));
        let holder = client.open_file(rival.get_capability()).await.unwrap();
        Self { grid, contents, servers, rival, client, holder }
    }

    fn set_holder_paused(&self, is_paused: bool) {
        self.grid.get_network().set_paused(self.client.process.get_node(), is_paused);
    }

    fn partition_holder(&self, servers: &[usize]) {
        let nodes: Vec<_> = servers.iter().map(|server| self.grid.get_node(*server)).collect();
        self.grid.get_network().block_direction(&[self.client.process.get_node()], &nodes);
    }

    /// Copies every share to another server, and returns a future that installs that placement.
    async fn prepare_full_move(&self) -> impl Future<Output = ()> {
        let (grid, manager) = (&self.grid, RawManager::create(&self.grid, &self.rival));
        let previous = manager.inspect_share(grid, self.servers[0]).await.placement;
        let (roster, mut members) = (grid.get_roster(), Vec::new());
        for server in grid.list_servers().into_iter().filter(|it| !self.servers.contains(it)) {
            let index = ShareIndex(members.len() as u8);
            let report = manager.prepare_target(grid, server, &previous, index).await;
            members.push(Member::new(&roster.servers[server], report.incarnation));
        }
        sleep(10 * SECOND).await;
        let (file_id, epoch) = (previous.file_id, previous.epoch.get_next());
        let placement = Placement::new(file_id, epoch, previous.encoding, roster.serial, members);
        let placement = Arc::new(manager.client.key.sign_record(PlacementCertificate {
            placement: placement.unwrap(),
            manager: Some(manager.client.credential.clone()),
        }));
        async move {
            let request = FileRequest::InstallPlacement { placement, previous: Some(previous) };
            let install = |server| manager.request_report(grid, server, request.clone());
            join_all(grid.list_servers().into_iter().map(install)).await;
        }
    }

    async fn lose_tables(&self, loss: TableLoss) {
        match loss {
            TableLoss::Restart => start_servers(&self.grid, &self.servers),
            TableLoss::Move => self.prepare_full_move().await.await,
            TableLoss::Retention => self.grid.get_network().suspend_machines(48 * 3600 * SECOND),
        }
        sleep(5 * SECOND).await;
    }

    /// Runs a writer that dies after its proposal has reached the first `holder_count` shares.
    async fn run_dying_writer(&self, edit: Edit, holder_count: usize) {
        let (writer, unreached) = (self.grid.create_client(), &self.servers[holder_count..]);
        let file = writer.open_file(self.rival.get_capability()).await.unwrap();
        drop_requests(&self.grid, unreached, |it| matches!(it, FileRequest::Propose { .. }));
        writer.process.spawn_task(async move { file.commit(edit).await });
        sleep(SECOND / 10).await;
        writer.process.kill_process();
        sleep(SECOND / 10).await;
        drop_requests(&self.grid, unreached, |_| false);
    }

    async fn force_recovery(&self) {
        self.force_version(Version(2)).await
    }

    /// Acts as a reader that waits for `version` at the first share.
    async fn force_version(&self, version: Version) {
        let request = HeadRequest { awaited_version: Some(version), ..HeadRequest::default() };
        let file_id = self.rival.get_capability().get_file_id();
        let request = Request::File(file_id, FileRequest::ReadHead(request));
        let (reader, server) =
            (self.grid.create_client(), self.grid.get_server_id(self.servers[0]));
        reader.get_pool().send(server, Lane::Interactive, request, None).await.unwrap().unwrap();
        sleep(5 * SECOND).await;
    }
}

#[test]
fn lease_that_another_client_has_taken_stays_lost() {
    for (loss, mode) in TABLE_LOSSES.into_iter().flat_map(|it| [(it, Exclusive), (it, Shared)]) {
        run_simulation(async {
            let fixture = Fixture::start(1).await;
            let lease = fixture.holder.acquire_lease(mode).await.unwrap();
            fixture.set_holder_paused(true);
            fixture.rival.wait_for_lease(Exclusive, None).await.unwrap().release().await;
            fixture.lose_tables(loss).await;
            fixture.set_holder_paused(false);
            assert!(!lease.verify_held().await.unwrap(), "{loss:?}, {mode}");
        });
    }
}

#[test]
fn holders_own_ballot_does_not_hide_a_rivals_lease() {
    run_simulation(async {
        let fixture = Fixture::start(2).await;
        let (grid, servers) = (&fixture.grid, &fixture.servers);
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        drop_requests(grid, servers, |it| matches!(it, FileRequest::Lease { .. }));
        sleep(LEASE_LIFETIME).await;
        fixture.rival.acquire_lease(Exclusive).await.unwrap().release().await;
        // The servers have dropped that release too.
        sleep(LEASE_LIFETIME + 2 * SECOND).await;
        fixture.lose_tables(TableLoss::Restart).await;
        fixture.holder.append("late").await.unwrap();
        drop_requests(grid, servers, |_| false);
        assert!(!lease.verify_held().await.unwrap());
    });
}

#[test]
fn write_under_an_earlier_ballot_ends_an_expired_shared_lease() {
    run_simulation(async {
        let fixture = Fixture::start(3).await;
        let lease = fixture.holder.acquire_lease(Shared).await.unwrap();
        fixture.set_holder_paused(true);
        sleep(2 * LEASE_LIFETIME).await;
        fixture.rival.write(0, "next").await.unwrap();
        fixture.lose_tables(TableLoss::Restart).await;
        fixture.set_holder_paused(false);
        assert!(!lease.verify_held().await.unwrap());
    });
}

#[test]
fn broken_lease_stays_lost_after_a_restart() {
    run_simulation(async {
        let fixture = Fixture::start(4).await;
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        fixture.set_holder_paused(true);
        fixture.rival.break_leases().await.unwrap();
        sleep(2 * SECOND).await;
        fixture.lose_tables(TableLoss::Restart).await;
        fixture.set_holder_paused(false);
        assert!(!lease.verify_held().await.unwrap());
    });
}

#[test]
fn unused_lease_continues_despite_earlier_refusals_and_attribute_changes() {
    for (loss, mode) in TABLE_LOSSES.into_iter().flat_map(|it| [(it, Exclusive), (it, Shared)]) {
        run_simulation(async {
            let fixture = Fixture::start(5).await;
            let lease = fixture.holder.acquire_lease(mode).await.unwrap();
            fixture.holder.append("own").await.unwrap();
            assert!(matches!(fixture.rival.write(0, "lost").await, Err(Error::Leased { .. })));
            sleep(3 * SECOND).await;
            fixture.set_holder_paused(true);
            fixture.rival.commit(Edit::new().set_metadata([1]).ignore_leases()).await.unwrap();
            sleep(2 * LEASE_LIFETIME).await;
            fixture.lose_tables(loss).await;
            fixture.set_holder_paused(false);
            assert!(lease.verify_held().await.unwrap(), "{loss:?}, {mode}");
        });
    }
}

#[test]
fn joining_shares_grant_no_lease_before_the_holder_renews() {
    run_simulation(async {
        let fixture = Fixture::start(6).await;
        let installation = fixture.prepare_full_move().await;
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        installation.await;
        let deadline = Instant::now() + LEASE_LIFETIME;
        let result = fixture.rival.wait_for_lease(Exclusive, Some(deadline)).await.map(drop);
        assert!(matches!(result, Err(Error::Leased { .. })), "{result:?}");
        assert!(lease.verify_held().await.unwrap());
    });
}

#[test]
fn write_outlasts_the_grace_period_of_a_move_late_in_its_timeout() {
    run_simulation(async {
        let fixture = Fixture::start(14).await;
        let (grid, installation) = (&fixture.grid, fixture.prepare_full_move().await);
        let delay_proposals = |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(_, FileRequest::Propose { .. }) => Outcome::Ready(Err(Refusal::Syncing)),
            request => handler.handle_request(caller, request),
        };
        for server in &fixture.servers {
            grid.set_interceptor(*server, Some(Arc::new(delay_proposals)));
        }
        let move_file = async {
            sleep(5 * SECOND).await;
            installation.await;
            fixture.servers.iter().for_each(|server| grid.set_interceptor(*server, None));
        };
        let start_time = Instant::now();
        tokio::join!(fixture.rival.write(0, "next"), move_file).0.unwrap();
        assert!(start_time.elapsed() > truckee_client::ClientOptions::default().timeout);
    });
}

#[test]
fn restarted_servers_admit_no_write_before_the_holder_renews() {
    run_simulation(async {
        let fixture = Fixture::start(7).await;
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        sleep(SECOND).await;
        fixture.set_holder_paused(true);
        start_servers(&fixture.grid, &fixture.servers);
        let resume_holder = async {
            sleep(Duration::from_millis(2700)).await;
            fixture.set_holder_paused(false);
        };
        let (result, ()) = tokio::join!(fixture.rival.write(0, "lost"), resume_holder);
        assert!(matches!(result, Err(Error::Leased { .. })), "{result:?}");
        assert!(lease.verify_held().await.unwrap());
    });
}

#[test]
fn refused_writes_do_not_revoke_a_lease_that_a_quorum_renews() {
    run_simulation(async {
        let fixture = Fixture::start(8).await;
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        for servers in fixture.servers.chunks(2) {
            fixture.partition_holder(servers);
            sleep(2 * LEASE_LIFETIME).await;
            assert!(matches!(fixture.rival.write(0, "lost").await, Err(Error::Leased { .. })));
            fixture.grid.get_network().heal_partitions();
            sleep(LEASE_LIFETIME).await;
            assert!(lease.verify_held().await.unwrap());
        }
    });
}

#[test]
fn dead_truncation_on_unreachable_servers_does_not_apply_under_a_lease() {
    for mode in [Exclusive, Shared] {
        run_simulation(async {
            let fixture = Fixture::start(9).await;
            fixture.run_dying_writer(Edit::new().set_size(0), 2).await;
            kill_servers(&fixture.grid, &fixture.servers[..2]);
            let _lease = fixture.holder.acquire_lease(mode).await.unwrap();
            start_servers(&fixture.grid, &fixture.servers[..2]);
            sleep(5 * SECOND).await;
            fixture.force_recovery().await;
            assert_contents(&fixture.holder, &fixture.contents).await;
        });
    }
}

#[test]
fn dead_writers_proposal_does_not_apply_under_a_shared_lease() {
    for (has_key, holder_count) in [true, false].into_iter().flat_map(|it| [(it, 3), (it, 5)]) {
        run_simulation(async {
            let fixture = Fixture::start(10).await;
            fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), holder_count).await;
            sleep(4 * SECOND).await;
            let capability = fixture.rival.get_capability();
            let capability =
                if has_key { capability.clone() } else { capability.to_read().unwrap() };
            let file = fixture.grid.create_client().open_file(&capability).await.unwrap();
            let _lease = file.acquire_lease(Shared).await.unwrap();
            let contents = file.read(0, 12 * KIB).await.unwrap().data;
            kill_servers(&fixture.grid, &fixture.servers[8..]);
            fixture.force_recovery().await;
            assert_contents(&reopen_file(&fixture.grid, &file).await, &contents).await;
        });
    }
}

#[test]
fn shared_lease_that_three_servers_lack_refuses_writes() {
    for seed in 0..20 {
        run_simulation(async {
            let fixture = Fixture::start(seed).await;
            fixture.partition_holder(&fixture.servers[..3]);
            let capability = fixture.rival.get_capability().to_read().unwrap();
            let file = fixture.client.open_file(&capability).await.unwrap();
            let _lease = file.acquire_lease(Shared).await.unwrap();
            let result = fixture.rival.write(0, vec![1; 4096]).await;
            assert!(matches!(result, Err(Error::Leased { .. })), "seed {seed}: {result:?}");
        });
    }
}

#[test]
fn racing_write_does_not_apply_under_a_shared_lease() {
    for (seed, has_key) in (0..120).map(|seed| (seed, seed % 2 == 0)) {
        run_simulation(async {
            let fixture = Fixture::start(seed).await;
            let capability = fixture.rival.get_capability();
            let capability =
                if has_key { capability.clone() } else { capability.to_read().unwrap() };
            let file = fixture.grid.create_client().open_file(&capability).await.unwrap();
            file.check().await.unwrap();
            let acquire_and_read = async {
                let lease = file.acquire_lease(Shared).await.unwrap();
                (lease, file.read(0, 12 * KIB).await.unwrap().data)
            };
            let write = fixture.rival.write(0, vec![1; 4096]);
            let ((_lease, contents), _) = tokio::join!(acquire_and_read, write);
            sleep(5 * SECOND).await;
            assert!(file.read(0, 12 * KIB).await.unwrap().data == contents, "seed {seed}");
        });
    }
}

/// Answers like a liar that shows its proposal only to other servers.
fn hide_proposal(handler: &dyn Handler, caller: &Caller, request: Request) -> Outcome {
    map_response(handler.handle_request(caller, request), |mut response| {
        match &mut response {
            Ok(Reply::Promised { report, .. }) => {
                (report.accepted, report.fast_votes) = Default::default()
            }
            Ok(Reply::LeaseUpdated { open_proposal, .. }) => *open_proposal = None,
            _ => {}
        }
        response
    })
}

/// With k = f = 2, the liars have enough blocks for the restarted shares to adopt the proposal.
#[test]
fn proposal_that_liars_supply_to_a_sync_does_not_apply_under_an_exclusive_lease() {
    run_simulation(async {
        let encoding = Encoding::new(2, 10, 2, 4096).unwrap();
        let fixture = Fixture::start_with_encoding(encoding, 20, 52).await;
        fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), 2).await;
        for server in &fixture.servers[..2] {
            fixture.grid.set_interceptor(*server, Some(Arc::new(hide_proposal)));
        }
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        start_servers(&fixture.grid, &fixture.servers[2..]);
        sleep(5 * SECOND).await;
        fixture.force_recovery().await;
        assert!(lease.verify_held().await.unwrap());
        assert_contents(&fixture.holder, &fixture.contents).await;
    });
}

#[test]
fn proposal_that_only_liars_hold_does_not_apply_under_a_lease() {
    for (mode, is_partitioned) in
        [(Exclusive, false), (Shared, false), (Shared, true), (Exclusive, true)]
    {
        run_simulation(async {
            let fixture = Fixture::start(11).await;
            fixture.run_dying_writer(Edit::new().set_size(0), 2).await;
            for server in &fixture.servers[..2] {
                fixture.grid.set_interceptor(*server, Some(Arc::new(hide_proposal)));
            }
            let lease = fixture.holder.acquire_lease(mode).await.unwrap();
            assert_eq!(lease.get_status().version, Version(1));
            sleep(2 * SECOND).await;
            if is_partitioned {
                // The lease expires on one honest share, which could then become the third holder.
                fixture.partition_holder(&fixture.servers[2..3]);
                sleep(LEASE_LIFETIME + 2 * SECOND).await;
                fixture.force_recovery().await;
            }
            fixture.force_recovery().await;
            assert_contents(&fixture.holder, &fixture.contents).await;
        });
    }
}

#[test]
fn proposal_on_three_unreachable_servers_does_not_apply_under_a_readers_lease() {
    run_simulation(async {
        let fixture = Fixture::start(12).await;
        fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), 3).await;
        fixture.partition_holder(&fixture.servers[..3]);
        let capability = fixture.rival.get_capability().to_read().unwrap();
        let file = fixture.client.open_file(&capability).await.unwrap();
        let _lease = file.acquire_lease(Shared).await.unwrap();
        sleep(2 * SECOND).await;
        fixture.force_recovery().await;
        assert_contents(&file, &fixture.contents).await;
    });
}

#[test]
fn exclusive_lease_stays_lost_after_a_rivals_shared_lease_and_a_restart() {
    run_simulation(async {
        let fixture = Fixture::start(13).await;
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        fixture.set_holder_paused(true);
        fixture.rival.wait_for_lease(Shared, None).await.unwrap().release().await;
        fixture.lose_tables(TableLoss::Restart).await;
        fixture.set_holder_paused(false);
        assert!(!lease.verify_held().await.unwrap(), "the exclusive lease continues");
    });
}

#[test]
fn own_append_and_a_late_renewal_keep_a_shared_lease() {
    run_simulation(async {
        let fixture = Fixture::start(15).await;
        let lease = fixture.holder.acquire_lease(Shared).await.unwrap();
        fixture.holder.append("own").await.unwrap();
        fixture.set_holder_paused(true);
        sleep(7 * SECOND).await;
        fixture.set_holder_paused(false);
        assert!(lease.verify_held().await.unwrap());
    });
}

#[test]
fn ballot_that_four_restarted_servers_promised_does_not_end_a_lease() {
    run_simulation(async {
        let fixture = Fixture::start(16).await;
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        fixture.set_holder_paused(true);
        start_servers(&fixture.grid, &fixture.servers[..4]);
        sleep(7 * SECOND).await;
        assert!(matches!(fixture.rival.write(0, "lost").await, Err(Error::Leased { .. })));
        fixture.set_holder_paused(false);
        assert!(lease.verify_held().await.unwrap());
    });
}

#[test]
fn shared_lease_is_granted_at_once_with_two_racks_down() {
    for (rack_count, has_key, holder_count) in [(20, true, 0), (20, false, 1), (5, true, 1)] {
        run_simulation(async {
            let fixture = Fixture::start_with_racks(rack_count, 17).await;
            fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), holder_count).await;
            kill_servers(&fixture.grid, &fixture.servers[if rack_count == 5 { 6 } else { 8 }..]);
            let (file, start_time) = (fixture.open_file(has_key).await, Instant::now());
            assert_eq!(file.acquire_lease(Shared).await.unwrap().get_status().version, Version(1));
            assert!(start_time.elapsed() < SECOND);
        });
    }
}

#[test]
fn racing_classic_write_does_not_apply_under_a_readers_lease() {
    for seed in 0..30 {
        run_simulation(async {
            let fixture = Fixture::start_with_racks(5, seed).await;
            let file = fixture.open_file(false).await;
            file.check().await.unwrap();
            let acquire_lease = async {
                sleep(Duration::from_millis(seed % 3)).await;
                file.acquire_lease(Shared).await.unwrap()
            };
            let (lease, _) = tokio::join!(acquire_lease, fixture.rival.write(0, vec![1; 4096]));
            sleep(5 * SECOND).await;
            let content_id = file.get_status().await.unwrap().content_id;
            assert_eq!(content_id, lease.get_status().content_id, "seed {seed}");
        });
    }
}

#[test]
fn past_leases_do_not_delay_an_idle_writer() {
    run_simulation(async {
        let fixture = Fixture::start(18).await;
        for _ in 0..50 {
            fixture.holder.acquire_lease(Exclusive).await.unwrap().release().await;
        }
        sleep(SECOND).await;
        let start_time = Instant::now();
        fixture.rival.write(0, vec![1; 4096]).await.unwrap();
        assert!(start_time.elapsed() < SECOND / 2);
    });
}

/// Checks that an unexpired lease survives a write that only `restart_count` restarted servers promised.
fn assert_lease_survives_refused_write(restart_count: usize) {
    run_simulation(async {
        let fixture = Fixture::start(16).await;
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        let start_time = Instant::now();
        fixture.set_holder_paused(true);
        start_servers(&fixture.grid, &fixture.servers[..restart_count]);
        sleep(7 * SECOND).await;
        assert!(matches!(fixture.rival.write(0, "lost").await, Err(Error::Leased { .. })));
        fixture.set_holder_paused(false);
        assert!(start_time.elapsed() < LEASE_LIFETIME);
        assert!(lease.verify_held().await.unwrap(), "the refused write ended the lease");
    });
}

#[test]
fn ballot_that_five_restarted_servers_promised_does_not_end_a_lease() {
    assert_lease_survives_refused_write(5);
}

#[test]
fn ballot_that_six_restarted_servers_promised_does_not_end_a_lease() {
    assert_lease_survives_refused_write(6);
}

/// Leaves a dead writer's proposal on one server, and returns two shared leases. The first uses a read
/// capability, so it commits no version, and it expires before the second is acquired.
async fn acquire_second_shared_lease(fixture: &Fixture) -> [Lease; 2] {
    fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), 1).await;
    let capability = fixture.rival.get_capability().to_read().unwrap();
    let file = fixture.client.open_file(&capability).await.unwrap();
    let first_lease = file.acquire_lease(Shared).await.unwrap();
    fixture.set_holder_paused(true);
    sleep(2 * LEASE_LIFETIME).await;
    assert_eq!(fixture.rival.get_status().await.unwrap().version, Version(1));
    let second_lease = fixture.rival.acquire_lease(Shared).await.unwrap();
    fixture.set_holder_paused(false);
    [first_lease, second_lease]
}

#[test]
fn shared_lease_after_a_dead_writer_keeps_the_version() {
    run_simulation(async {
        let fixture = Fixture::start(19).await;
        let _leases = acquire_second_shared_lease(&fixture).await;
        let version = fixture.rival.get_status().await.unwrap().version;
        assert_eq!(version, Version(1), "the shared lease changed the version");
    });
}

#[test]
fn shared_lease_after_a_dead_writer_keeps_an_expired_shared_lease() {
    run_simulation(async {
        let fixture = Fixture::start(19).await;
        let [lease, _second_lease] = acquire_second_shared_lease(&fixture).await;
        assert!(lease.verify_held().await.unwrap(), "the second shared lease revoked the first");
    });
}

#[test]
fn shared_lease_with_three_silent_servers_keeps_an_expired_shared_lease() {
    run_simulation(async {
        let fixture = Fixture::start(20).await;
        let lease = fixture.holder.acquire_lease(Shared).await.unwrap();
        fixture.set_holder_paused(true);
        sleep(2 * LEASE_LIFETIME).await;
        let (grid, silent_servers) = (&fixture.grid, &fixture.servers[..3]);
        drop_requests(grid, silent_servers, |it| matches!(it, FileRequest::Lease { .. }));
        let second_lease = fixture.rival.acquire_lease(Shared).await.unwrap();
        drop_requests(grid, silent_servers, |_| false);
        second_lease.release().await;
        fixture.set_holder_paused(false);
        assert!(lease.verify_held().await.unwrap(), "the second shared lease revoked the first");
    });
}
