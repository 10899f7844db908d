//! Moves carry retained versions, and an unrecoverable one blocks none.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::{Edit, Error, Retention, Version};
use truckee_format::{Hash, ProposalBody, ShareIndex, View, WriteId};
use truckee_manager::{Manager, ManagerOptions};
use truckee_protocol::{
    FileRequest, Member, MembershipState, Placement, PlacementCertificate, Refusal, Request, Role,
    ServerState,
};
use truckee_testkit::{DiskSnapshot, Lie, run_simulation};
use truckee_transport::{Caller, Handler, Lane, Outcome};

use super::fixture::{FILE_BYTES, Fixture, SETTLING_TIME, SWEEP_TIME};
use crate::support::{KIB, reopen_file, start_grid};

impl Fixture {
    fn start_manager(&self) {
        let client = self.grid.create_client_with_role(Role::Manager);
        let (pool, entropy) = (client.get_pool().clone(), client.get_entropy().clone());
        let options = ManagerOptions { repair_delay: Duration::from_secs(4), ..Default::default() };
        let manager =
            Manager::new(pool, client.key.clone(), client.credential.clone(), entropy, options)
                .unwrap();
        client.process.spawn_task(async move { manager.run().await });
    }

    async fn drain_holders(&self) {
        self.grid.update_roster(|roster| {
            self.holders.iter().for_each(|it| roster.servers[*it].state = ServerState::Draining)
        });
        self.start_manager();
        sleep(SWEEP_TIME).await;
    }

    fn list_other_servers(&self) -> Vec<usize> {
        self.grid.list_servers().into_iter().filter(|it| !self.holders.contains(it)).collect()
    }

    /// Moves the shares `indexes` to the other servers, without waiting for any retained version.
    async fn move_shares(&self, indexes: Range<usize>) {
        let (Self { grid, manager, holders, .. }, targets) = (self, self.list_other_servers());
        let previous = manager.inspect_share(grid, holders[indexes.start]).await.placement;
        let (roster, mut members) = (grid.get_roster(), previous.members.clone());
        for index in indexes.clone() {
            let report =
                manager.prepare_target(grid, targets[index], &previous, ShareIndex(index as u8));
            members[index] = Member::new(&roster.servers[targets[index]], report.await.incarnation);
        }
        sleep(SETTLING_TIME).await;
        let (file_id, epoch) = (previous.file_id, previous.epoch.get_next());
        let placement = Placement::new(file_id, epoch, previous.encoding, roster.serial, members);
        let placement = Arc::new(manager.client.key.sign_record(PlacementCertificate {
            placement: placement.unwrap(),
            manager: Some(manager.client.credential.clone()),
        }));
        let request = FileRequest::InstallPlacement { placement, previous: Some(previous) };
        let servers = holders[indexes.start..].iter().chain(&targets[..indexes.end]);
        join_all(servers.map(|it| manager.request_report(grid, *it, request.clone()))).await;
        sleep(SETTLING_TIME).await;
    }

    /// Signs a deletion that keeps the retained list. The library's deletions empty it.
    async fn delete_file_with_versions(&self) {
        sleep(SETTLING_TIME).await;
        let report = self.manager.inspect_share(&self.grid, self.holders[0]).await;
        let parent = report.acceptor.latest_root.unwrap();
        let body =
            ProposalBody::from_parent(parent.file_id, Some(&parent), WriteId(1), parent.kind);
        let root =
            ProposalBody { deleted: true, size: 0, ..body }.build_root(parent.encoding, Hash::HOLE);
        let key = self.file.get_capability().get_write_key().unwrap().get_signing_key();
        let commit = FileRequest::Commit {
            epoch: report.placement.epoch,
            root: Arc::new(key.sign_root(root)),
        };
        for server in &self.holders {
            let (id, request) =
                (self.grid.get_server_id(*server), Request::File(parent.file_id, commit.clone()));
            self.manager
                .client
                .get_pool()
                .send(id, Lane::Interactive, request, None)
                .await
                .unwrap()
                .unwrap();
        }
    }

    async fn assert_membership_state(&self, servers: &[usize], expected: MembershipState) {
        for server in servers {
            let report = self.manager.inspect_share(&self.grid, *server).await;
            assert_eq!(report.membership_state, expected, "server {server}");
        }
    }

    fn block_retained_reads(&self) {
        let refuse_reads = |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(_, FileRequest::ReadRange { view: View::Retained(_), .. }) => {
                Outcome::Ready(Err(Refusal::StorageFailed("injected".into())))
            }
            request => handler.handle_request(caller, request),
        };
        self.holders
            .iter()
            .for_each(|it| self.grid.set_interceptor(*it, Some(Arc::new(refuse_reads))));
    }

    fn remove_interceptors(&self) {
        self.holders.iter().for_each(|server| self.grid.set_interceptor(*server, None));
    }
}

#[test]
fn versions_keep_their_sharing_when_all_ten_servers_are_drained() {
    run_simulation(async {
        let mut fixture = Fixture::start(20).await;
        fixture.build_history().await;
        let expected_bytes = fixture.measure_record_bytes(fixture.holders[0]).await;
        fixture.drain_holders().await;
        fixture.assert_membership_state(&fixture.holders, MembershipState::Released).await;
        fixture.holders.iter().for_each(|server| fixture.grid.kill_server(*server));
        fixture.assert_versions_sound().await;
        for server in fixture.list_other_servers() {
            fixture.assert_sharing(server, expected_bytes).await;
        }
    });
}

#[test]
fn wiped_servers_get_the_versions_back() {
    run_simulation(async {
        let mut fixture = Fixture::start(10).await;
        fixture.build_history().await;
        for server in &fixture.holders[..2] {
            fixture.grid.kill_server(*server);
            fixture.grid.get_disk(*server).restore_snapshot(&DiskSnapshot::default());
        }
        fixture.grid.start_stopped_servers();
        fixture.start_manager();
        sleep(SWEEP_TIME).await;
        fixture.assert_versions_sound().await;
    });
}

#[test]
fn members_vote_first_and_later_find_the_versions_on_members_of_any_earlier_epoch() {
    run_simulation(async {
        let mut fixture = Fixture::start(20).await;
        fixture.build_history().await;
        fixture.block_retained_reads();
        for start in (0..10).step_by(2) {
            fixture.move_shares(start..start + 2).await;
        }
        fixture.save_range(0, 4 * KIB).await;
        sleep(SWEEP_TIME).await;
        fixture.assert_membership_state(&fixture.holders, MembershipState::Retired).await;
        fixture.remove_interceptors();
        sleep(2 * SWEEP_TIME).await;
        fixture.assert_membership_state(&fixture.holders, MembershipState::Released).await;
        fixture.assert_versions_sound().await;
    });
}

#[test]
fn former_members_keep_the_versions_of_a_deleted_file_despite_liars() {
    run_simulation(async {
        let mut fixture = Fixture::start(20).await;
        fixture.build_history().await;
        fixture.delete_file_with_versions().await;
        fixture.block_retained_reads();
        fixture.install_liars(&fixture.list_other_servers()[..2], Lie::AcknowledgeWithoutStoring);
        fixture.move_shares(0..6).await;
        sleep(SWEEP_TIME).await;
        fixture.assert_membership_state(&fixture.holders[..6], MembershipState::Retired).await;
        fixture.remove_interceptors();
        sleep(2 * SWEEP_TIME).await;
        fixture.assert_membership_state(&fixture.holders[..6], MembershipState::Released).await;
        for server in &fixture.list_other_servers()[2..6] {
            assert_eq!(fixture.inspect_retention(*server).await.stored_versions.len(), 8);
        }
    });
}

#[test]
fn unrecoverable_version_raises_an_alarm_and_blocks_no_drain() {
    run_simulation(async {
        let fixture = Fixture::start(20).await;
        let edit = Edit::new().set_size(0).retain_parent(Retention::Always);
        fixture.file.commit(edit).await.unwrap();
        sleep(SETTLING_TIME).await;
        fixture.holders[..8].iter().for_each(|server| fixture.rot_records(*server));
        sleep(SWEEP_TIME).await;
        fixture.file.write(0, "latest").await.unwrap();
        fixture.drain_holders().await;
        sleep(SWEEP_TIME).await;
        fixture.assert_membership_state(&fixture.holders, MembershipState::Released).await;

        let file = reopen_file(&fixture.grid, &fixture.file).await;
        assert_eq!(file.read(0, 100).await.unwrap().data, "latest");
        let result = async { file.open_version(Version(1)).await?.read(0, 1 << 20).await }.await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{:?}", result.map(drop));
        let server = fixture.list_other_servers()[0];
        let problem = fixture.fetch_health(server).await.describe_problem().unwrap();
        assert!(problem.contains("unrecoverable, such as version 1 of file"), "{problem}");
        file.delete_version(Version(1)).await.unwrap();
        sleep(SETTLING_TIME).await;
        assert_eq!(fixture.fetch_health(server).await.describe_problem(), None);
    });
}

#[test]
fn drain_keeps_the_intact_ranges_of_an_unrecoverable_version() {
    const GROUP_BYTES: u64 = 64 * KIB;
    run_simulation(async {
        let fixture = Fixture::start(20).await;
        let edit = Edit::new().set_size(0).retain_parent(Retention::Always);
        fixture.file.commit(edit).await.unwrap();
        sleep(SETTLING_TIME).await;
        for &server in &fixture.holders[..8] {
            fixture.grid.kill_server(server);
            let (disk, offsets) =
                (fixture.grid.get_disk(server), (100..64 << 20).step_by(16 << 10));
            assert_eq!(
                offsets.filter(|it| disk.corrupt_byte("records.0", *it)).take(16).count(),
                16
            );
            fixture.grid.start_server(server);
        }
        sleep(SETTLING_TIME).await;
        let list_readable_offsets = async || {
            let file = reopen_file(&fixture.grid, &fixture.file).await;
            let (reader, mut offsets) = (file.open_version(Version(1)).await.unwrap(), Vec::new());
            for offset in (0..FILE_BYTES / GROUP_BYTES).rev().map(|index| index * GROUP_BYTES) {
                if let Ok(data) = reader.read(offset, GROUP_BYTES).await {
                    assert!(data == fixture.contents[offset as usize..][..data.len()]);
                    offsets.push(offset);
                }
            }
            offsets
        };
        let expected_offsets = list_readable_offsets().await;
        assert!((1..FILE_BYTES / GROUP_BYTES).contains(&(expected_offsets.len() as u64)));
        fixture.drain_holders().await;
        sleep(SWEEP_TIME).await;
        fixture.assert_membership_state(&fixture.holders, MembershipState::Released).await;
        assert_eq!(list_readable_offsets().await, expected_offsets);
    });
}

#[test]
fn distant_target_copies_a_file_whose_list_changes_at_every_version() {
    run_simulation(async {
        let mut fixture = Fixture::from_grid(start_grid(20, 0), 64 * KIB).await;
        fixture.save_range(0, 4 * KIB).await;
        let (Fixture { grid, manager, holders, .. }, file) = (&fixture, fixture.file.clone());
        let saves = tokio::spawn(async move {
            loop {
                let edit = Edit::new().write(0, vec![1; 4096]).retain_parent(Retention::Always);
                file.commit(edit).await.unwrap();
            }
        });
        let target = fixture.list_other_servers()[0];
        grid.get_network().set_extra_delay(grid.get_node(target), Duration::from_millis(20));
        let placement = manager.inspect_share(grid, holders[0]).await.placement;
        manager.prepare_target(grid, target, &placement, ShareIndex(0)).await;
        sleep(Duration::from_secs(3)).await;
        let report = manager.inspect_share(grid, target).await;
        assert!(report.acceptor.applied_version > Version(0));
        assert!(!saves.is_finished());
    });
}

#[test]
fn open_version_stays_readable_after_its_servers_have_left_the_roster() {
    for removed_count in [8, 10] {
        run_simulation(async {
            let mut fixture = Fixture::start(20).await;
            fixture.save_range(0, 4 * KIB).await;
            let client = fixture.grid.create_client();
            let file = client.open_file(fixture.file.get_capability()).await.unwrap();
            let reader = file.open_version(Version(1)).await.unwrap();
            fixture.drain_holders().await;
            let removed = &fixture.holders[..removed_count];
            let ids = Vec::from_iter(removed.iter().map(|it| fixture.grid.get_server_id(*it)));
            let roster = (fixture.grid)
                .update_roster(|roster| roster.servers.retain(|entry| !ids.contains(&entry.id)));
            removed.iter().for_each(|server| fixture.grid.kill_server(*server));
            client.get_pool().get_roster_cell().offer_roster(roster).unwrap();
            assert!(reader.read(0, FILE_BYTES).await.unwrap() == fixture.versions[&Version(1)]);
        });
    }
}

#[test]
fn targets_on_slow_links_copy_the_history() {
    run_simulation(async {
        let mut fixture = Fixture::from_grid(start_grid(20, 0), 4 * KIB).await;
        for _ in 0..5 {
            fixture.file.write(0, "edit").await.unwrap();
        }
        for server in fixture.grid.list_servers() {
            let node = fixture.grid.get_node(server);
            fixture.grid.get_network().set_extra_delay(node, Duration::from_millis(150));
        }
        fixture.drain_holders().await;
        fixture.holders.iter().for_each(|server| fixture.grid.kill_server(*server));
        fixture.file = reopen_file(&fixture.grid, &fixture.file).await;
        assert_eq!(fixture.file.list_version_records().await.unwrap().len(), 6);
    });
}
