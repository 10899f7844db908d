//! Moves of shares, driven step by step with a manager's raw requests.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, File, StreamPosition};
use truckee_format::ShareIndex;
use truckee_manager::{Manager, ManagerOptions};
use truckee_protocol::{
    FileRequest, Member, MembershipState, Placement, PlacementCertificate, Refusal, Reply, Request,
    ServerState, SignedPlacement,
};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Lane};

use crate::old_disks::{
    ACKNOWLEDGED, fetch_sync_status, hide_write, kill_servers, restore_snapshots, start_servers,
    take_snapshots,
};
use crate::raw_writer::RawWriter;
use crate::support::{
    KIB, RawManager, assert_contents, assert_shares_sound, create_filled_file, drop_requests,
    map_response, reopen_file, start_grid, wait_until_current, write_random_bytes,
};

const FILE_BYTES: u64 = 64 * KIB;
/// Longer than a handover and a release, even if each waits for a silent peer.
const QUIESCENCE_TIME: Duration = Duration::from_secs(10);

/// Copies the first `moved_count` shares, and returns their targets and the placement that names them.
async fn copy_shares(
    grid: &SimulatedGrid,
    manager: &RawManager,
    previous: &Arc<SignedPlacement>,
    holders: &[usize],
    moved_count: usize,
) -> (Vec<usize>, Arc<SignedPlacement>) {
    let others = grid.list_servers().into_iter().filter(|server| !holders.contains(server));
    let targets: Vec<_> = others.take(moved_count).collect();
    let (roster, mut members) = (grid.get_roster(), previous.members.clone());
    for (index, target) in targets.iter().enumerate() {
        let report = manager.prepare_target(grid, *target, previous, ShareIndex(index as u8));
        members[index] = Member::new(&roster.servers[*target], report.await.incarnation);
    }
    sleep(QUIESCENCE_TIME).await;
    let (file_id, epoch) = (previous.file_id, previous.epoch.get_next());
    let placement = Placement::new(file_id, epoch, previous.encoding, roster.serial, members);
    let next = Arc::new(manager.client.key.sign_record(PlacementCertificate {
        placement: placement.unwrap(),
        manager: Some(manager.client.credential.clone()),
    }));
    (targets, next)
}

/// A file whose first shares have been copied to targets, and the placement that names the copies.
struct Fixture {
    grid: SimulatedGrid,
    manager: RawManager,
    file: File,
    model: Vec<u8>,
    holders: Vec<usize>,
    targets: Vec<usize>,
    previous: Arc<SignedPlacement>,
    next: Arc<SignedPlacement>,
}

impl Fixture {
    async fn prepare_move(moved_count: usize) -> Self {
        let grid = start_grid(40, 0);
        let (file, model) = create_filled_file(&grid, FILE_BYTES).await;
        wait_until_current(&file).await;
        let (manager, holders) = (RawManager::create(&grid, &file), grid.list_holders(&file));
        let previous = manager.inspect_share(&grid, holders[0]).await.placement;
        let (targets, next) = copy_shares(&grid, &manager, &previous, &holders, moved_count).await;
        Self { grid, manager, file, model, holders, targets, previous, next }
    }

    async fn install_placement(&self, servers: &[usize]) {
        let (placement, previous) = (self.next.clone(), Some(self.previous.clone()));
        let request = FileRequest::InstallPlacement { placement, previous };
        let installations = servers
            .iter()
            .map(|server| self.manager.request_report(&self.grid, *server, request.clone()));
        futures::future::join_all(installations).await;
        sleep(QUIESCENCE_TIME).await;
    }

    async fn overwrite_file(&mut self) {
        write_random_bytes(&self.grid, &self.file, &mut self.model, 0, FILE_BYTES).await;
    }

    async fn get_membership_state(&self, server: usize) -> MembershipState {
        self.manager.inspect_share(&self.grid, server).await.membership_state
    }
}

/// The new placement had two holders of an acknowledged version, and never asked the five others.
#[test]
fn members_catch_up_from_former_members() {
    run_simulation(async {
        let mut fixture = Fixture::prepare_move(5).await;
        drop_requests(&fixture.grid, &fixture.holders[7..], |request| {
            matches!(
                request,
                FileRequest::Propose { .. }
                    | FileRequest::Commit { .. }
                    | FileRequest::PublishRoot { .. }
            )
        });
        fixture.overwrite_file().await;
        fixture.install_placement(&[&fixture.holders[..], &fixture.targets].concat()).await;

        let file = reopen_file(&fixture.grid, &fixture.file).await;
        assert_contents(&file, &fixture.model).await;
        assert_shares_sound(&file).await;
        assert_eq!(fixture.grid.list_holders(&file)[..5], fixture.targets);
    });
}

/// The former member compared its successor with its applied version, and so freed the blocks of an
/// acknowledged version that it held as its accepted proposal.
#[test]
fn former_member_keeps_an_accepted_version_until_its_successor_has_it() {
    run_simulation(async {
        let mut fixture = Fixture::prepare_move(1).await;
        let former = fixture.holders[0];
        // A share asks its peers for the root of a fast proposal, so the write must be classic.
        fixture.file.force_classic_proposals(true);
        assert_shares_sound(&fixture.file).await;
        drop_requests(&fixture.grid, &[former], |request| {
            matches!(request, FileRequest::Commit { .. } | FileRequest::PublishRoot { .. })
        });
        fixture.overwrite_file().await;
        let (grid, holders) = (&fixture.grid, &fixture.holders);
        sleep(QUIESCENCE_TIME).await;
        // The successor joins, but cannot catch up.
        drop_requests(grid, holders, |request| matches!(request, FileRequest::ReadRange { .. }));
        drop_requests(grid, &[former], |_| true);
        fixture.install_placement(&[&holders[1..], &fixture.targets].concat()).await;
        assert_eq!(fixture.get_membership_state(fixture.targets[0]).await, MembershipState::Voting);

        drop_requests(grid, &[former], |request| {
            !matches!(request, FileRequest::InstallPlacement { .. } | FileRequest::Inspect)
        });
        let acceptor = fixture.manager.inspect_share(grid, former).await.acceptor;
        assert_eq!((acceptor.applied_version.0, acceptor.accepted.is_some()), (1, true));
        fixture.install_placement(&[former]).await;
        assert_eq!(fixture.get_membership_state(former).await, MembershipState::Retired);

        holders.iter().for_each(|server| grid.set_interceptor(*server, None));
        assert_shares_sound(&reopen_file(grid, &fixture.file).await).await;
        sleep(6 * QUIESCENCE_TIME).await;
        assert_eq!(fixture.get_membership_state(former).await, MembershipState::Released);
    });
}

#[test]
fn former_member_becomes_a_target_only_once_a_write_quorum_has_its_version() {
    run_simulation(async {
        let fixture = Fixture::prepare_move(1).await;
        let (grid, holders, former) = (&fixture.grid, &fixture.holders, fixture.holders[0]);
        grid.kill_server(fixture.targets[0]);
        fixture.install_placement(holders).await;
        holders[1..4].iter().for_each(|server| grid.kill_server(*server));
        let (placement, share_index) = (fixture.next.clone(), ShareIndex(0));
        let request =
            Request::File(placement.file_id, FileRequest::PrepareTarget { placement, share_index });
        let pool = fixture.manager.client.get_pool();
        let response =
            pool.send(grid.get_server_id(former), Lane::Interactive, request, None).await;
        assert_eq!(response, Ok(Err(Refusal::Syncing)));
        assert_eq!(fixture.get_membership_state(former).await, MembershipState::Retired);

        grid.start_server(holders[1]);
        sleep(QUIESCENCE_TIME).await;
        let report = fixture.manager.prepare_target(grid, former, &fixture.next, share_index).await;
        assert_eq!(report.membership_state, MembershipState::Target);
    });
}

/// Each placement had W - 1 live voters, so the member could not join, and the file had no write
/// quorum until an administrator marked a healthy server lost.
#[test]
fn late_member_joins_after_a_release_and_three_losses() {
    run_simulation(async {
        let mut fixture = Fixture::prepare_move(1).await;
        let (former, late_member) = (fixture.holders[0], fixture.holders[1]);
        fixture.grid.kill_server(late_member);
        fixture.install_placement(&fixture.targets).await;
        assert_eq!(fixture.get_membership_state(former).await, MembershipState::Released);
        fixture.overwrite_file().await;

        let (grid, lost_servers) = (&fixture.grid, &fixture.holders[7..]);
        lost_servers.iter().for_each(|server| grid.kill_server(*server));
        grid.update_roster(|roster| {
            lost_servers.iter().for_each(|server| roster.servers[*server].state = ServerState::Lost)
        });
        grid.start_server(late_member);
        sleep(QUIESCENCE_TIME).await;
        assert_eq!(fixture.get_membership_state(late_member).await, MembershipState::Voting);
        let file = reopen_file(grid, &fixture.file).await;
        write_random_bytes(grid, &file, &mut fixture.model, 0, KIB).await;
        assert_contents(&file, &fixture.model).await;
    });
}

/// Only five members of epoch 1 had voted in it, so no member of epoch 2 could finish its handover.
#[test]
fn members_that_missed_an_epoch_count_toward_its_handover() {
    run_simulation(async {
        let mut fixture = Fixture::prepare_move(0).await;
        let holders = fixture.holders.clone();
        kill_servers(&fixture.grid, &holders[7..]);
        fixture.install_placement(&holders[..7]).await;
        fixture.overwrite_file().await;

        let mut certificate = fixture.next.content.clone();
        certificate.placement.epoch = certificate.placement.epoch.get_next();
        let next = Arc::new(fixture.manager.client.key.sign_record(certificate));
        fixture.previous = std::mem::replace(&mut fixture.next, next);
        kill_servers(&fixture.grid, &holders[..2]);
        fixture.install_placement(&holders[2..7]).await;
        start_servers(&fixture.grid, &holders[7..]);
        sleep(QUIESCENCE_TIME).await;
        for holder in &holders[2..] {
            assert_eq!(fixture.get_membership_state(*holder).await, MembershipState::Voting);
        }
        let file = reopen_file(&fixture.grid, &fixture.file).await;
        write_random_bytes(&fixture.grid, &file, &mut fixture.model, 0, KIB).await;
        assert_contents(&file, &fixture.model).await;
    });
}

/// The four new members had no staging, so the writer proposed in vain until its timeout.
#[test]
fn staged_write_survives_a_move_after_its_upload() {
    run_simulation(async {
        let fixture = Fixture::prepare_move(4).await;
        let (grid, data) = (&fixture.grid, fixture.grid.fork_generator().generate_bytes(5 << 20));
        drop_requests(grid, &fixture.holders, |request| {
            matches!(request, FileRequest::Promise { .. })
        });
        let file = reopen_file(grid, &fixture.file).await;
        let move_shares = async {
            sleep(Duration::from_millis(500)).await;
            fixture.install_placement(&fixture.targets).await;
        };
        let resume_writer = async {
            sleep(Duration::from_secs(1)).await;
            for server in &fixture.holders {
                grid.set_interceptor(*server, None);
                grid.get_network().reset_connections(grid.get_node(*server), 100);
            }
        };
        let write = file.write_stream(StreamPosition::Replace, &data[..], Edit::new());
        futures::future::join3(write, move_shares, resume_writer).await.0.unwrap();
        assert_contents(&file, &data).await;
        assert_shares_sound(&file).await;
    });
}

#[test]
fn handover_does_not_trust_members_on_old_disks() {
    run_simulation(async {
        let fixture = Fixture::prepare_move(7).await;
        let (grid, holders) = (&fixture.grid, &fixture.holders);
        hide_write(grid, &fixture.file, &holders[..3], &holders[3..7]).await;
        start_servers(grid, &fixture.targets);
        sleep(QUIESCENCE_TIME).await;
        fixture.install_placement(&fixture.targets).await;
        for target in &fixture.targets {
            assert_eq!(fixture.manager.inspect_share(grid, *target).await.voted_epoch, None);
        }
        grid.start_stopped_servers();
        let file = reopen_file(grid, &fixture.file).await;
        assert_eq!(file.read(0, 8).await.unwrap().data, ACKNOWLEDGED);
    });
}

#[test]
fn disks_from_before_a_move_do_not_revive_the_old_placement() {
    run_simulation(async {
        let mut fixture = Fixture::prepare_move(7).await;
        let former = fixture.holders[..7].to_vec();
        let snapshots = take_snapshots(&fixture.grid, &former);
        let stale_handle = reopen_file(&fixture.grid, &fixture.file).await;
        fixture.install_placement(&fixture.targets).await;
        fixture.overwrite_file().await;
        let grid = &fixture.grid;
        kill_servers(grid, &grid.list_servers());
        restore_snapshots(grid, &snapshots);
        start_servers(grid, &former);
        assert!(stale_handle.read(0, 8).await.is_err());

        grid.start_stopped_servers();
        assert_contents(&stale_handle, &fixture.model).await;
    });
}

/// A catch-up asks only two placements, so a second move left the version with the first one's members.
#[test]
fn rack_update_waits_until_the_members_have_caught_up() {
    run_simulation(async {
        let mut fixture = Fixture::prepare_move(8).await;
        fixture.overwrite_file().await;
        wait_until_current(&fixture.file).await;
        let (grid, holders, client) = (&fixture.grid, &fixture.holders, &fixture.manager.client);
        drop_requests(grid, holders, |request| matches!(request, FileRequest::ReadRange { .. }));
        fixture.install_placement(&fixture.targets).await;
        let roster = grid.update_roster(|roster| roster.servers[holders[9]].rack = "new".into());
        client.get_pool().get_roster_cell().offer_roster(roster).unwrap();
        let options =
            ManagerOptions { audit_interval: Duration::from_secs(3600), ..Default::default() };
        let (pool, entropy) = (client.get_pool().clone(), client.get_entropy().clone());
        let manager =
            Manager::new(pool, client.key.clone(), client.credential.clone(), entropy, options);
        client.process.spawn_task(async move { manager.unwrap().run().await });
        let get_epoch =
            async || fixture.manager.inspect_share(grid, holders[9]).await.placement.epoch;
        sleep(2 * QUIESCENCE_TIME).await;
        assert_eq!(get_epoch().await.0, 1);

        holders.iter().for_each(|server| grid.set_interceptor(*server, None));
        sleep(9 * QUIESCENCE_TIME).await;
        assert_eq!(get_epoch().await.0, 2);
        assert_contents(&reopen_file(grid, &fixture.file).await, &fixture.model).await;
    });
}

#[test]
fn new_members_wait_for_the_cache_leases_of_former_members() {
    run_simulation(async {
        let fixture = Fixture::prepare_move(5).await;
        let (grid, client) = (&fixture.grid, fixture.grid.create_client());
        let cached = client.open_file(fixture.file.get_capability()).await.unwrap().to_cached();
        drop_requests(grid, &fixture.holders[6..], |request| {
            matches!(request, FileRequest::ReadHead(_))
        });
        cached.get_status().await.unwrap();
        assert!(cached.get_cached_view().is_some());
        grid.get_network().isolate_nodes(&[client.process.get_node()]);
        let write_after_move = async {
            sleep(Duration::from_millis(100)).await;
            fixture.file.write(0, vec![1; 4096]).await.unwrap();
            assert!(cached.get_cached_view().is_none());
        };
        let servers = [&fixture.holders[..], &fixture.targets].concat();
        tokio::join!(fixture.install_placement(&servers), write_after_move);
    });
}

/// Two liars complete F acceptances of the withdrawn proposal. One shows the withdrawal only in the handover.
#[test]
fn liars_cannot_report_a_withdrawal_as_a_fork_after_a_move() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (grid, edit, mut withdrawal) =
            (&writer.grid, writer.build_edit(1), writer.build_edit(2));
        withdrawal.body.withdrawn_digest = Some(edit.body.compute_digest());
        withdrawal.body.changes.clear();
        let withdrawal = writer.sign_proposal(&withdrawal, 2);
        let (targets, placement) =
            copy_shares(grid, &writer.manager, &writer.placement, &writer.holders, 6).await;
        drop_requests(grid, &grid.list_servers(), |it| matches!(it, FileRequest::Recover(_)));
        writer.propose_edit(2..10, &edit, 1).await;
        for index in 0..10 {
            writer.send_promise(index, 2).await.unwrap();
        }
        let show_withdrawal = move |handler: &dyn Handler, caller: &Caller, request| {
            let withdrawal = withdrawal.clone();
            let is_handover =
                matches!(request, Request::File(_, FileRequest::InstallPlacement { .. }));
            map_response(handler.handle_request(caller, request), move |mut response| {
                if is_handover && let Ok(Reply::PeerShare { report, .. }) = &mut response {
                    report.acceptor.accepted = Some(withdrawal);
                    report.acceptor.fast_votes = Default::default();
                }
                response
            })
        };
        grid.set_interceptor(writer.holders[9], Some(Arc::new(show_withdrawal)));
        // The former members keep their votes until the targets report that they have the data.
        drop_requests(grid, &targets, |it| matches!(it, FileRequest::Inspect));
        let request =
            FileRequest::InstallPlacement { placement, previous: Some(writer.placement.clone()) };
        let servers = writer.holders.iter().chain(&targets);
        futures::future::join_all(
            servers.map(|it| writer.manager.request_report(grid, *it, request.clone())),
        )
        .await;
        sleep(Duration::from_secs(1)).await;
        reopen_file(grid, &writer.file)
            .await
            .commit(Edit::new().append("next").retry_on_conflict())
            .await
            .unwrap();
        sleep(Duration::from_secs(60)).await;
        for server in &writer.holders {
            assert_eq!(
                fetch_sync_status(grid, *server, None).await.forks.len(),
                0,
                "false fork alarm"
            );
        }
        let file = reopen_file(grid, &writer.file).await;
        assert_eq!(file.read(12 * KIB, KIB).await.unwrap().data, &b"next"[..]);
    });
}
