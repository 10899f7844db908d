//! The fences that a snapshot read sets, when members are silent or hold a stale proposal.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Error, Result, Version};
use truckee_format::{ProposalKind, Stamp};
use truckee_protocol::{
    FenceCertificate, FenceReport, FileRequest, HeadRequest, Refusal, Reply, Request, ServerState,
    SnapshotAccess,
};
use truckee_testkit::{SimulatedGrid, run_simulation, sign_requested_fence};
use truckee_transport::{Caller, Handler};

use super::support::*;
use crate::raw_writer::{FastEdit, RawWriter};
use crate::support::*;

/// Returns the version that the snapshot shows to a new client with only the read capability.
async fn fetch_snapshot_version(writer: &RawWriter) -> Result<Version> {
    let client = writer.grid.create_client().open_snapshot("cut").await?;
    let file = client.open_file(&writer.capability.to_read().unwrap()).await?;
    Ok(file.get_status().await?.version)
}

/// Leaves a classic proposal, which no server recovers unasked, on the shares in `indexes`.
async fn leave_stale_proposal(writer: &RawWriter, indexes: Range<usize>) -> FastEdit {
    let mut edit = writer.build_edit(1);
    edit.body.kind = ProposalKind::Classic;
    writer.propose_edit(indexes, &edit, 1).await;
    create_snapshot(&writer.grid, "cut").await;
    edit
}

/// Makes `server` deny its proposal to readers, sign their fences, and discard their certificates.
fn hide_proposals(grid: &SimulatedGrid, server: usize) {
    let key = grid.get_server_key(server);
    let hide_proposal = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        if matches!(&request, Request::File(_, request) if is_certificate(request)) {
            return drop_request();
        }
        let key = key.clone();
        map_response(handler.handle_request(caller, request.clone()), move |mut response| {
            if let Request::File(file_id, request) = &request {
                sign_requested_fence(&key, *file_id, request, &mut response);
            }
            if let Ok(Reply::Head(head)) = &mut response {
                (head.report.accepted, head.report.fast_votes) = Default::default();
            }
            response
        })
    };
    grid.set_interceptor(server, Some(Arc::new(hide_proposal)));
}

/// Makes the share `index` fence the first snapshot, and returns what it reports of that.
async fn request_fence(writer: &RawWriter, index: usize) -> Option<FenceReport> {
    let request =
        HeadRequest { snapshot_access: SnapshotAccess::Fence(Stamp(1)), ..HeadRequest::default() };
    match writer.send_request(index, FileRequest::ReadHead(request)).await {
        Ok(Reply::Head(head)) => head.report.snapshot_fence.map(|it| *it),
        other => panic!("expected a head from share {index}, got {other:?}"),
    }
}

/// Fences the shares in `indexes`, and returns their signatures.
async fn collect_fence_votes(writer: &RawWriter, indexes: Range<usize>) -> FenceCertificate {
    let mut certificate = None;
    for index in indexes {
        let Some(FenceReport::Vote(signed)) = request_fence(writer, index).await else {
            panic!("share {index} has not signed its fence")
        };
        let empty = FenceCertificate { vote: signed.content, signatures: Default::default() };
        let server = writer.grid.get_server_id(writer.holders[index]);
        certificate.get_or_insert(empty).signatures.insert(server, signed.signature);
    }
    certificate.unwrap()
}

/// Makes `server` add `certificate` to its promises.
fn report_certificate(grid: &SimulatedGrid, server: usize, certificate: FenceCertificate) {
    let fence = FenceReport::Certificate(Arc::new(certificate));
    let add_certificate = move |handler: &dyn Handler, caller: &Caller, request| {
        let fence = fence.clone();
        map_response(handler.handle_request(caller, request), move |mut response| {
            if let Ok(Reply::Promised { report, .. }) = &mut response {
                report.snapshot_fence = Some(Box::new(fence));
            }
            response
        })
    };
    grid.set_interceptor(server, Some(Arc::new(add_certificate)));
}

fn is_certificate(request: &FileRequest) -> bool {
    matches!(request, FileRequest::StoreFenceCertificate(_))
}

/// Two stopped servers and two liars hold the write, and the reader's certificate is lost. A takeover that
/// misses two other members then has the reports of an acknowledged write.
#[test]
fn takeover_adds_no_hidden_write_to_a_snapshot() {
    for restarts_servers in [false, true] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let RawWriter { grid, file, holders, old_contents, .. } = &writer;
            leave_stale_proposal(&writer, 0..4).await;
            holders[..2].iter().for_each(|server| grid.kill_server(*server));
            holders[2..4].iter().for_each(|server| hide_proposals(grid, *server));
            drop_requests(grid, &holders[4..], is_certificate);
            assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
            wait_for_publication().await;
            holders[2..4].iter().for_each(|server| grid.set_interceptor(*server, None));
            if restarts_servers {
                holders[4..].iter().for_each(|server| grid.kill_server(*server));
            }
            grid.start_stopped_servers();
            sleep(Duration::from_secs(30)).await;
            holders[8..].iter().for_each(|server| grid.kill_server(*server));
            let result = reopen_file(grid, file).await.write(0, "after").await;
            assert!(result.is_err(), "the takeover has repeated the write: {result:?}");
            grid.start_stopped_servers();
            sleep(Duration::from_secs(30)).await;
            writer.assert_readable_and_writable(old_contents).await;
            assert_snapshot_contents(grid, file, "cut", old_contents).await;
        });
    }
}

/// Two stopped servers and two liars hold the write. The liars deny it, and sign no fence.
#[test]
fn denial_without_a_signed_fence_gives_no_answer() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let RawWriter { grid, holders, .. } = &writer;
        leave_stale_proposal(&writer, 0..4).await;
        holders[..2].iter().for_each(|server| grid.kill_server(*server));
        let deny_proposal = Arc::new(|handler: &dyn Handler, caller: &Caller, request| {
            map_response(handler.handle_request(caller, request), |mut response| {
                if let Ok(Reply::Head(head)) = &mut response {
                    (head.report.accepted, head.report.fast_votes) = Default::default();
                    head.report.snapshot_fence = None;
                }
                response
            })
        });
        for server in &holders[2..4] {
            grid.set_interceptor(*server, Some(deny_proposal.clone()));
        }
        let result = fetch_snapshot_version(&writer).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    });
}

#[test]
fn fences_of_a_failed_read_block_no_write_that_may_be_decided() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = leave_stale_proposal(&writer, 0..6).await;
        for index in 6..10 {
            let snapshot_access = SnapshotAccess::Fence(Stamp(u64::MAX));
            let request = HeadRequest { snapshot_access, ..HeadRequest::default() };
            writer.send_request(index, FileRequest::ReadHead(request)).await.unwrap();
        }
        let file = reopen_file(&writer.grid, &writer.file).await;
        file.commit(truckee_client::Edit::new().retry_on_conflict()).await.unwrap();
        writer.assert_readable_and_writable(&edit.contents).await;
    });
}

#[test]
fn fenced_file_is_writable_without_two_racks() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        leave_stale_proposal(&writer, 0..2).await;
        assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
        writer.holders[8..].iter().for_each(|server| writer.grid.kill_server(*server));
        writer.assert_readable_and_writable(&writer.old_contents).await;
    });
}

#[test]
fn read_capability_reads_an_idle_file_during_an_outage() {
    for (rack_count, stopped_rack_count) in [(4, 1), (5, 1), (8, 1), (9, 2), (10, 2)] {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let file = grid.create_client().create_file(Default::default(), 8 * KIB).await.unwrap();
            wait_until_current(&file).await;
            create_snapshot(&grid, "cut").await;
            let servers = grid.list_servers().into_iter();
            servers
                .filter(|it| it % rack_count < stopped_rack_count)
                .for_each(|it| grid.kill_server(it));
            let client = grid.create_client().open_snapshot("cut").await.unwrap();
            let shown = client.open_file(&file.get_capability().to_read().unwrap()).await.unwrap();
            assert_contents(&shown, &[0; 8 << 10]).await;
        });
    }
}

/// One member has the root of a decided write. No other request delivers it before the fence round.
#[test]
fn fence_does_not_cover_the_version_that_the_snapshot_shows() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let RawWriter { grid, holders, .. } = &writer;
        let mut edit = writer.build_edit(1);
        edit.body.kind = ProposalKind::Classic;
        let root = writer.sign_root(&edit, &writer.propose_edit(0..7, &edit, 1).await);
        let commit = FileRequest::Commit { epoch: writer.placement.epoch, root };
        writer.send_request(0, commit).await.unwrap();
        grid.kill_server(holders[9]);
        create_snapshot(grid, "cut").await;
        let is_publication =
            |it: &_| matches!(it, FileRequest::Commit { .. } | FileRequest::PublishRoot { .. });
        drop_requests(grid, holders, is_publication);
        assert_eq!(writer.read_head(8, None).await.version, Version(1));
        fetch_snapshot_version(&writer).await.unwrap();
        assert_eq!(writer.read_head(8, None).await.version, Version(2));
    });
}

/// Two liars sign their fences and later claim the write, and two other members are then stopped.
#[test]
fn fenced_file_is_writable_beside_two_liars_and_two_stopped_racks() {
    for silent_count in [0, 2] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let RawWriter { grid, file, holders, old_contents, .. } = &writer;
            leave_stale_proposal(&writer, 0..4).await;
            holders[..silent_count].iter().for_each(|server| grid.kill_server(*server));
            holders[2..4].iter().for_each(|server| hide_proposals(grid, *server));
            assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
            if silent_count > 0 {
                grid.start_stopped_servers();
                sleep(Duration::from_secs(30)).await;
            }
            holders[8..].iter().for_each(|server| grid.kill_server(*server));
            let result = reopen_file(grid, file).await.write(0, "after").await;
            assert!(result.is_ok(), "the fences block the file: {result:?}");
            assert_snapshot_contents(grid, file, "cut", old_contents).await;
        });
    }
}

/// Returns a file on nine racks, where k = U = 3. Three members held a write and were stopped while the
/// snapshot was read. They run again.
async fn fence_write_of_stopped_members(loses_certificate: bool) -> RawWriter {
    let options =
        truckee_testkit::GridOptions { rack_count: 9, server_count: 18, ..Default::default() };
    let writer = RawWriter::from_grid(SimulatedGrid::start(options)).await;
    let RawWriter { grid, holders, placement, .. } = &writer;
    assert_eq!(placement.quorums.get_stale_holder_limit(&placement.encoding), 3);
    leave_stale_proposal(&writer, 0..3).await;
    holders[..3].iter().for_each(|server| grid.kill_server(*server));
    if loses_certificate {
        drop_requests(grid, holders, is_certificate);
    }
    assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
    grid.start_stopped_servers();
    sleep(Duration::from_secs(30)).await;
    writer
}

#[test]
fn read_capability_reads_a_fenced_file_after_k_holders_return() {
    for loses_certificate in [false, true] {
        run_simulation(async {
            let writer = fence_write_of_stopped_members(loses_certificate).await;
            assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
        });
    }
}

#[test]
fn certified_file_stays_readable_in_its_snapshot_on_a_read_quorum() {
    run_simulation(async {
        let writer = fence_write_of_stopped_members(false).await;
        writer.holders[5..].iter().for_each(|server| writer.grid.kill_server(*server));
        assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
    });
}

#[test]
fn certificate_outlasts_a_restart() {
    run_simulation(async {
        let writer = fence_write_of_stopped_members(false).await;
        let RawWriter { grid, holders, .. } = &writer;
        holders.iter().for_each(|server| grid.kill_server(*server));
        grid.start_stopped_servers();
        sleep(Duration::from_secs(30)).await;
        holders[5..].iter().for_each(|server| grid.kill_server(*server));
        assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
    });
}

/// The seven survivors show three holders and four non-holders, which do not exclude the write.
#[test]
fn fenced_file_is_repaired_after_the_loss_of_three_servers() {
    run_simulation(async {
        let writer = fence_write_of_stopped_members(false).await;
        let RawWriter { grid, file, holders, old_contents, .. } = &writer;
        holders[7..].iter().for_each(|server| grid.kill_server(*server));
        grid.update_roster(|roster| {
            holders[7..].iter().for_each(|server| roster.servers[*server].state = ServerState::Lost)
        });
        let (manager, _client) = create_manager(grid);
        manager.recover_files().await;
        sleep(Duration::from_secs(60)).await;
        writer.assert_readable_and_writable(old_contents).await;
        assert_snapshot_contents(grid, file, "cut", old_contents).await;
    });
}

/// The write is decided once the snapshot is deleted, and the members keep the certificate.
#[test]
fn certificate_of_a_deleted_snapshot_excludes_no_write() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let edit = leave_stale_proposal(&writer, 0..2).await;
        assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
        delete_snapshot(&writer.grid, "cut").await;
        writer.propose_edit(2..10, &edit, 1).await;
        let file = reopen_file(&writer.grid, &writer.file).await;
        file.commit(truckee_client::Edit::new().retry_on_conflict()).await.unwrap();
        writer.assert_readable_and_writable(&edit.contents).await;
    });
}

/// A fast proposal is decided after the snapshot's deletion, and no recovery can give it a root. The members
/// keep the certificate, and the reader has seen the catalog that lists the snapshot.
#[test]
fn certificate_of_a_deleted_snapshot_hides_no_write_from_a_read() {
    for stopped_count in [4, 2] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let RawWriter { grid, file, holders, .. } = &writer;
            let (edit, capability) = (writer.build_edit(1), file.get_capability().to_read());
            drop_requests(grid, holders, |it| matches!(it, FileRequest::Recover(_)));
            writer.propose_edit(0..2, &edit, 1).await;
            create_snapshot(grid, "cut").await;
            assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
            wait_for_publication().await;
            let old_client = grid.create_client();
            let old_file = old_client.open_file(&capability.unwrap()).await.unwrap();
            old_file.get_status().await.unwrap();
            delete_snapshot(grid, "cut").await;
            writer.propose_edit(2..8, &edit, 1).await;
            holders[8 - stopped_count..8].iter().for_each(|server| grid.kill_server(*server));
            let result = old_file.get_status().await.map(|status| status.version);
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        });
    }
}

/// Seven signatures are valid. The other three are missing, are those of other servers, or are invalid.
#[test]
fn forged_certificate_excludes_no_write() {
    for forgery in ["missing", "other servers", "invalid"] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let RawWriter { grid, holders, .. } = &writer;
            let edit = leave_stale_proposal(&writer, 0..7).await;
            assert_eq!(request_fence(&writer, 0).await, None);
            let mut certificate = collect_fence_votes(&writer, 7..10).await;
            let others =
                Vec::from_iter(grid.list_servers().into_iter().filter(|it| !holders.contains(it)));
            for (index, server) in holders[..7].iter().copied().enumerate() {
                let (signer, listed) = match forgery {
                    _ if index < 4 => (server, server),
                    "missing" => continue,
                    "other servers" => (others[index - 4], others[index - 4]),
                    _ => (holders[0], server),
                };
                let signature = grid.get_server_key(signer).sign_record(certificate.vote).signature;
                certificate.signatures.insert(grid.get_server_id(listed), signature);
            }
            let request = FileRequest::StoreFenceCertificate(Arc::new(certificate.clone()));
            let response = writer.send_request(9, request).await;
            assert_eq!(matches!(response, Err(Refusal::Invalid(_))), forgery == "invalid");
            let report = writer.manager.inspect_share(grid, holders[9]).await;
            assert_eq!(report.acceptor.snapshot_fence, None);
            holders[..2]
                .iter()
                .for_each(|server| report_certificate(grid, *server, certificate.clone()));
            let file = reopen_file(grid, &writer.file).await;
            file.commit(truckee_client::Edit::new().retry_on_conflict()).await.unwrap();
            writer.assert_readable_and_writable(&edit.contents).await;
        });
    }
}

/// Bug 293: a reader has fenced four members against a write on four others, and has no certificate.
#[test]
#[should_panic(expected = "the fences block the file")]
fn fences_of_a_failed_read_block_no_write_beside_two_stopped_racks() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let RawWriter { grid, file, holders, .. } = &writer;
        leave_stale_proposal(&writer, 0..4).await;
        collect_fence_votes(&writer, 4..8).await;
        holders[8..].iter().for_each(|server| grid.kill_server(*server));
        let edit = truckee_client::Edit::new().retry_on_conflict();
        let result = reopen_file(grid, file).await.commit(edit).await;
        assert!(!matches!(result, Err(Error::Unavailable(_))), "the fences block the file");
        result.unwrap();
    });
}

/// Two stopped members and two liars hold a fast proposal during an optional snapshot read. All four then
/// claim it, and two other members stop. Returns the result of an ordinary read.
async fn read_after_hidden_fast_proposal(reads_snapshot: bool) -> Result<Version> {
    let writer = RawWriter::start().await;
    let RawWriter { grid, file, holders, .. } = &writer;
    drop_requests(grid, &holders[4..], |it| matches!(it, FileRequest::Recover(_)));
    writer.propose_edit(0..4, &writer.build_edit(1), 1).await;
    create_snapshot(grid, "cut").await;
    holders[..2].iter().for_each(|server| grid.kill_server(*server));
    holders[2..4].iter().for_each(|server| hide_proposals(grid, *server));
    if reads_snapshot {
        assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
    }
    holders[2..4].iter().for_each(|server| grid.set_interceptor(*server, None));
    grid.start_stopped_servers();
    sleep(Duration::from_secs(30)).await;
    holders[8..].iter().for_each(|server| grid.kill_server(*server));
    holders[4..8].iter().for_each(|server| grid.set_interceptor(*server, None));
    let capability = file.get_capability().to_read().unwrap();
    Ok(grid.create_client().open_file(&capability).await?.get_status().await?.version)
}

/// The fences refuse the recovery that the read requests, so only the certificate ends its wait.
#[test]
fn fenced_file_is_readable_beside_two_liars_and_two_stopped_racks() {
    run_simulation(async {
        read_after_hidden_fast_proposal(false).await.expect("the file without fences is readable");
    });
    run_simulation(async {
        let result = read_after_hidden_fast_proposal(true).await;
        assert!(!matches!(result, Err(Error::Unavailable(_))), "the fences block an ordinary read");
        assert_eq!(result.unwrap(), Version(1));
    });
}

/// Bug 343: the holder and the two stopped members are three possible holders, and one is too few for a recovery.
#[test]
#[should_panic(expected = "the snapshot is unreadable")]
fn read_capability_reads_past_a_dead_write_beside_two_stopped_racks() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        leave_stale_proposal(&writer, 0..1).await;
        writer.holders[8..].iter().for_each(|server| writer.grid.kill_server(*server));
        let result = fetch_snapshot_version(&writer).await;
        assert!(!matches!(result, Err(Error::Unavailable(_))), "the snapshot is unreadable");
        result.unwrap();
    });
}

/// A backup during an outage reads every file, so its certificates must not use up the reserve.
#[test]
fn full_server_stores_no_certificate() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let RawWriter { grid, holders, manager, .. } = &writer;
        create_snapshot(grid, "cut").await;
        let disk = grid.get_disk(holders[0]);
        disk.set_capacity(disk.get_allocated_bytes());
        grid.kill_server(holders[9]);
        sleep(Duration::from_secs(20)).await;
        assert_eq!(fetch_snapshot_version(&writer).await.unwrap(), Version(1));
        wait_for_publication().await;
        for (server, expects_certificate) in [(holders[1], true), (holders[0], false)] {
            let fence = manager.inspect_share(grid, server).await.acceptor.snapshot_fence;
            assert_eq!(fence.is_some(), expects_certificate, "server {server}");
        }
    });
}
