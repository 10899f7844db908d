//! Restarts, catch-up, moves, sweeps and salvage keep a version that has no writer-signed root.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::sleep;
use truckee_client::Error;
use truckee_format::{Capability, Hash, ShareIndex, Version, WriteKey};
use truckee_protocol::{
    Epoch, FileRequest, Member, Placement, PlacementCertificate, RecoveryRequest, RecoveryStep,
    Role, RootCertificate,
};
use truckee_testkit::{GridOptions, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::raw_writer::RawWriter;
use crate::support::{
    assert_contents, assert_shares_sound, create_filled_file, drop_request, drop_requests,
    reopen_file, start_grid,
};

pub fn block_recoveries(writer: &RawWriter) {
    drop_requests(&writer.grid, &writer.grid.list_servers(), |request| {
        matches!(request, FileRequest::Recover(_))
    });
}

async fn allow_recoveries(writer: &RawWriter) {
    writer
        .grid
        .list_servers()
        .into_iter()
        .for_each(|server| writer.grid.set_interceptor(server, None));
    sleep(Duration::from_secs(60)).await;
}

/// Moves shares 0 to 5 to the six other servers.
pub async fn move_shares(writer: &mut RawWriter) {
    let (grid, manager, previous) = (&writer.grid, &writer.manager, &writer.placement);
    let (roster, mut members) = (grid.get_roster(), previous.members.clone());
    let targets: Vec<_> =
        grid.list_servers().into_iter().filter(|server| !writer.holders.contains(server)).collect();
    for (index, target) in targets.into_iter().enumerate() {
        let report = manager.prepare_target(grid, target, previous, ShareIndex(index as u8)).await;
        (members[index], writer.holders[index]) =
            (Member::new(&roster.servers[target], report.incarnation), target);
    }
    sleep(Duration::from_secs(5)).await;
    let placement =
        Placement::new(previous.file_id, Epoch(1), previous.encoding, roster.serial, members)
            .unwrap();
    let certificate =
        PlacementCertificate { placement, manager: Some(manager.client.credential.clone()) };
    let placement = Arc::new(manager.client.key.sign_record(certificate));
    let request = FileRequest::InstallPlacement {
        placement: placement.clone(),
        previous: Some(previous.clone()),
    };
    for server in grid.list_servers() {
        manager.request_report(grid, server, request.clone()).await;
    }
    writer.placement = placement;
    sleep(Duration::from_secs(10)).await;
}

#[test]
fn acknowledged_version_survives_a_move_before_or_after_its_recovery() {
    for certifying_epoch in [Epoch(0), Epoch(1)] {
        run_simulation(async {
            let mut writer = RawWriter::start().await;
            let (edit, former_holders) = (writer.build_edit(1), writer.holders[..6].to_vec());
            let first_placement = writer.placement.clone();
            if certifying_epoch == Epoch(1) {
                block_recoveries(&writer);
            }
            writer.propose_edit(0..8, &edit, 10).await;
            move_shares(&mut writer).await;
            former_holders.into_iter().for_each(|server| writer.grid.kill_server(server));
            for report in writer.collect_reports(0..10).await.into_values() {
                assert_eq!(report.holds_body(&edit.body), certifying_epoch == Epoch(1));
                assert!(report.fast_votes.acceptance.is_none_or(|(epoch, _)| epoch == Epoch(0)));
            }
            allow_recoveries(&writer).await;
            let root = writer.read_head(0, None).await.report.latest_root.unwrap();
            assert_eq!(
                RootCertificate::from_root(&root).unwrap().confirmations.subject.epoch,
                certifying_epoch
            );
            writer.assert_readable_and_writable(&edit.contents).await;

            writer.grid.update_roster(|roster| {
                roster.revoked_keys.push(writer.manager.client.credential.key)
            });
            let roster = writer.grid.create_client().get_pool().get_roster();
            assert!(roster.is_valid_root(&root.file_id, &root));
            let needs_corroboration = roster.needs_corroboration(&first_placement, &root);
            assert_eq!(needs_corroboration, certifying_epoch == Epoch(1));
        });
    }
}

#[test]
fn acknowledged_first_version_without_a_root_is_not_an_abandoned_creation() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        writer.capability = Capability::Write(WriteKey::from_secret([7; 32]));
        let mut certificate = writer.placement.content.clone();
        certificate.placement.file_id = writer.capability.get_file_id();
        let placement = Arc::new(writer.get_signing_key().sign_record(certificate));
        for index in 0..10 {
            writer
                .send_request(
                    index,
                    FileRequest::Create {
                        placement: placement.clone(),
                        uses_reserve: false,
                        needs_sync: false,
                    },
                )
                .await
                .unwrap();
        }
        let mut edit = writer.build_edit(1);
        (edit.body.version, edit.body.parent) = (Version(1), Hash::HOLE);
        block_recoveries(&writer);
        writer.propose_edit(0..8, &edit, 0).await;
        sleep(GridOptions::default().server.abandonment_timeout * 3 / 2).await;
        allow_recoveries(&writer).await;
        for report in writer.collect_reports(0..10).await.into_values() {
            assert_eq!(report.applied_version, Version(1));
        }
    });
}

#[test]
fn rolled_back_share_regains_its_confirmation_but_not_its_acceptance() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (edit, server) = (writer.build_edit(1), writer.holders[6]);
        block_recoveries(&writer);
        let snapshot = writer.grid.get_disk(server).take_snapshot();
        writer.propose_edit(0..7, &edit, 10).await;
        for index in 0..7 {
            writer.send_confirmation(index, &edit, 10).await.unwrap();
        }
        writer.grid.kill_server(server);
        writer.grid.get_disk(server).restore_snapshot(&snapshot);
        writer.grid.start_server(server);
        sleep(Duration::from_secs(10)).await;
        let report = writer.read_head(6, None).await.report;
        assert!(report.holds_body(&edit.body) && report.fast_votes.confirmation.is_some());
        assert_eq!(report.fast_votes.acceptance, None);
    });
}

#[test]
fn rolled_back_share_regains_a_recovery_proposal_above_its_own_higher_writer_ballot() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (edit, server) = (writer.build_edit(1), writer.holders[9]);
        writer.propose_edit(0..5, &edit, 10).await;
        writer.propose_edit(9..10, &writer.build_edit(2), 11).await;
        let snapshot = writer.grid.get_disk(server).take_snapshot();
        sleep(Duration::from_millis(600)).await;
        let request = writer.build_recovery(&edit, 11, 10);
        let step = RecoveryStep::Accept(writer.collect_votes(0..7, &request).await);
        writer.collect_votes(3..10, &RecoveryRequest { step, ..request.clone() }).await;
        block_recoveries(&writer);
        writer.grid.kill_server(server);
        writer.grid.get_disk(server).restore_snapshot(&snapshot);
        writer.grid.start_server(server);
        sleep(Duration::from_secs(10)).await;
        let report = writer.read_head(9, None).await.report;
        assert!(report.holds_body(&edit.body));
        assert_eq!(report.get_held_rank(), Some(request.ballot.get_rank()));
    });
}

#[test]
fn share_that_was_down_catches_up_to_a_certified_head() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = writer.build_edit(1);
        writer.holders[8..].iter().for_each(|server| writer.grid.kill_server(*server));
        writer.propose_edit(0..8, &edit, 10).await;
        sleep(Duration::from_secs(3)).await;
        writer.grid.start_stopped_servers();
        let file = reopen_file(&writer.grid, &writer.file).await;
        assert_shares_sound(&file).await;
        assert_contents(&file, &edit.contents).await;
    });
}

async fn assert_salvaged(writer: &RawWriter, expected_version: Version, expected: &[u8]) {
    let client = writer.grid.create_client();
    let salvaged = client.salvage_file(writer.file.get_capability()).await.unwrap();
    let chunk = salvaged.stream_contents().next().await.unwrap().unwrap();
    assert_eq!(salvaged.get_version(), expected_version);
    assert!(chunk.data == expected);
}

#[test]
fn salvage_returns_an_acknowledged_version_with_or_without_a_certified_root() {
    for is_certified in [false, true] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let edit = writer.build_edit(1);
            writer.propose_edit(0..8, &edit, 10).await;
            sleep(Duration::from_secs(if is_certified { 3 } else { 0 })).await;
            writer.holders[3..].iter().for_each(|server| writer.grid.kill_server(*server));
            assert_salvaged(&writer, Version(2), &edit.contents).await;
        });
    }
}

#[test]
fn salvage_returns_an_acknowledged_version_whose_parent_is_certified_on_one_survivor() {
    for unreached_index in 0..4 {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let (grid, holders) = (&writer.grid, &writer.holders);
            writer.propose_edit(0..10, &writer.build_edit(1), 10).await;
            sleep(Duration::from_secs(3)).await;
            drop_requests(grid, holders, |request| {
                matches!(request, FileRequest::PublishRoot { .. } | FileRequest::Recover(_))
            });
            drop_requests(grid, &holders[unreached_index..][..1], |request| {
                !matches!(request, FileRequest::Inspect | FileRequest::ReadRange { .. })
            });
            let contents = vec![3; 12 << 10];
            reopen_file(grid, &writer.file).await.write(0, contents.clone()).await.unwrap();
            sleep(Duration::from_millis(100)).await;
            holders[4..].iter().for_each(|server| grid.kill_server(*server));
            assert_salvaged(&writer, Version(3), &contents).await;
        });
    }
}

#[test]
fn salvage_returns_a_pending_version_below_one_that_it_cannot_rebuild() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (grid, holders, edit) = (&writer.grid, &writer.holders, writer.build_edit(1));
        writer.propose_edit(0..10, &edit, 10).await;
        holders[..3].iter().for_each(|server| grid.kill_server(*server));
        reopen_file(grid, &writer.file).await.write(0, vec![3; 4096]).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        holders[4..].iter().for_each(|server| grid.kill_server(*server));
        // The restarted shares must not learn the roots from the fourth survivor.
        let refuse_servers = |handler: &dyn Handler, caller: &Caller, request| match caller.role {
            Role::Server => drop_request(),
            _ => handler.handle_request(caller, request),
        };
        for server in &holders[..4] {
            grid.set_interceptor(*server, Some(Arc::new(refuse_servers)));
        }
        holders[..3].iter().for_each(|server| grid.start_server(*server));
        assert_salvaged(&writer, Version(2), &edit.contents).await;
    });
}

#[test]
fn check_never_reports_the_version_before_an_acknowledged_one() {
    for verifies_blocks in [false, true] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let file = reopen_file(&writer.grid, &writer.file).await;
            let check_file = async || match verifies_blocks {
                true => file.verify(|_, _| {}).await,
                false => file.check().await,
            };
            block_recoveries(&writer);
            writer.propose_edit(0..8, &writer.build_edit(1), 5).await;
            let result = check_file().await;
            let Err(Error::Unavailable(cause)) = result else { panic!("{result:?}") };
            let expected =
                "deciding an unfinished write did not finish although 10 servers answered";
            assert_eq!(cause.to_string(), expected);
            writer.holders.iter().for_each(|server| writer.grid.set_interceptor(*server, None));
            assert_eq!(check_file().await.unwrap().version, Version(2));
        });
    }
}

/// The damage failed every sync, and only a synced share replaced damage.
#[test]
fn restarted_share_syncs_although_damage_keeps_it_from_applying_its_proposal() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 256 << 10).await;
        sleep(Duration::from_secs(600)).await;
        drop_requests(&grid, &[0], |request| matches!(request, FileRequest::PublishRoot { .. }));
        file.write(0, vec![1; 4096]).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        grid.kill_server(0);
        let (disk, offsets) = (grid.get_disk(0), (0..16 << 20).step_by(500));
        assert!(offsets.filter(|offset| disk.corrupt_byte("records.0", *offset)).count() > 100);
        grid.start_server(0);
        sleep(Duration::from_secs(10)).await;
        (1..4).for_each(|server| grid.kill_server(server));
        reopen_file(&grid, &file).await.write(0, vec![2; 4096]).await.unwrap();
    });
}
