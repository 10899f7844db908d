//! Single requests that retain, list, read, stage and free a version.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_format::{
    AutomaticRetention, Change, Hash, NodeId, ProposalBody, RetainedEntry, RetainedList,
    RetainedUpdate, SegmentRange, StagingId, Version, View, WriteId,
};
use truckee_protocol::{Epoch, FileRequest, Refusal, Reply, Request, Role, StagingStep};
use truckee_testkit::run_simulation;
use truckee_transport::Lane;

use crate::raw_writer::{FastEdit, RawWriter};
use crate::support::drop_requests;

const EXPIRY_UNIX_MS: u64 = u64::MAX / 2;
/// Longer than a store keeps a replaced version that no root lists.
const SETTLING_TIME: Duration = Duration::from_secs(20);

fn build_entry(writer: &RawWriter) -> RetainedEntry {
    let automatic = AutomaticRetention { expiry_unix_ms: EXPIRY_UNIX_MS, ..Default::default() };
    RetainedEntry { automatic: Some(automatic), ..RetainedEntry::from_root(&writer.parent, 0) }
}

/// Returns a truncation to size 0 whose list has `entries`.
fn build_truncation(writer: &RawWriter, entries: &[RetainedEntry]) -> FastEdit {
    let (parent, list) = (&writer.parent, RetainedList::new(entries.to_vec()).unwrap());
    let write_id = WriteId(parent.version.0.into());
    FastEdit::from_body(ProposalBody {
        size: 0,
        changes: vec![Change { node: NodeId::ROOT, hash: Hash::HOLE }],
        retained: RetainedUpdate::Replaced(Arc::new(list)),
        ..ProposalBody::from_parent(parent.file_id, Some(parent), write_id, parent.kind)
    })
}

/// Makes the shares in `indexes` accept `edit`, and sends its root to all shares.
async fn commit_edit(writer: &mut RawWriter, indexes: Range<usize>, edit: &FastEdit) {
    let proof = writer.propose_edit(indexes, edit, 1).await;
    writer.parent = writer.sign_root(edit, &proof);
    for index in 0..10 {
        let request = FileRequest::Commit { epoch: Epoch(0), root: writer.parent.clone() };
        writer.send_request(index, request).await.unwrap();
    }
    sleep(SETTLING_TIME).await;
}

fn build_read(view: View) -> FileRequest {
    let range = SegmentRange::new(0, 3);
    FileRequest::ReadRange { view, root: None, range, omissions: Default::default() }
}

#[test]
fn version_is_listed_read_staged_and_freed() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        let (version, old_root) = (Version(1), writer.parent.clone());
        let mut expected = Vec::new();
        for index in 0..10 {
            expected.push(
                writer.send_request(index, build_read(View::Version(version))).await.unwrap(),
            );
        }
        let edit = build_truncation(&writer, &[build_entry(&writer)]);
        commit_edit(&mut writer, 0..8, &edit).await;
        let list = edit.body.get_new_retained_list().unwrap();
        let (staging_id, step) = (StagingId(1), StagingStep::BeginFromRetained(version));
        let staging = FileRequest::Stage { staging_id, step };
        for (index, expected) in expected.into_iter().enumerate() {
            let send_request = async |request| writer.send_request(index, request).await.unwrap();
            let reply = send_request(FileRequest::GetRetainedList(writer.parent.clone())).await;
            assert_eq!(reply, Reply::RetainedList(list.clone()));
            let reply = send_request(FileRequest::GetRetainedRoot(version)).await;
            assert_eq!(reply, Reply::Roots(vec![old_root.clone()]));
            assert_eq!(send_request(build_read(View::Retained(version))).await, expected);
            send_request(staging.clone()).await;
            assert_eq!(send_request(build_read(View::Staged(staging_id))).await, expected);
            let Ok(Reply::Promised { retained_list, .. }) = writer.send_promise(index, 1).await
            else {
                panic!("share {index} refuses the promise")
            };
            assert_eq!(retained_list.as_ref(), (index < 4).then_some(list));
        }

        let edit = build_truncation(&writer, &[]);
        commit_edit(&mut writer, 2..10, &edit).await;
        for index in 0..10 {
            for request in [build_read(View::Retained(version)), staging.clone()] {
                let response = writer.send_request(index, request).await;
                assert_eq!(response, Err(Refusal::NotRetained { is_expired: false }));
            }
        }
    });
}

#[test]
fn plain_reader_cannot_read_or_pin_a_retained_version() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        let (version, root) = (Version(1), writer.parent.clone());
        let edit = build_truncation(&writer, &[build_entry(&writer)]);
        commit_edit(&mut writer, 0..10, &edit).await;
        let (server, view) =
            (writer.grid.get_server_id(writer.holders[1]), View::Retained(version));
        let send_request = async |role, has_key: bool, request: &FileRequest| {
            let client = writer.grid.create_client_with_role(role);
            let request = Request::File(root.file_id, request.clone());
            let key = has_key.then(|| writer.get_signing_key());
            client.get_pool().send(server, Lane::Interactive, request, key).await.unwrap()
        };
        let nodes = vec![NodeId::ROOT];
        for request in [build_read(view), FileRequest::GetNodes { view, root: None, nodes }] {
            assert_eq!(send_request(Role::Client, false, &request).await, Err(Refusal::Forbidden));
            send_request(Role::Client, true, &request).await.unwrap();
            send_request(Role::HistoryClient, false, &request).await.unwrap();
            send_request(Role::Manager, false, &request).await.unwrap();
            writer.send_as_member(1, request).await.unwrap();
        }
        let pin = FileRequest::Pin { pin_id: 1, root: root.clone() };
        for request in [pin, build_read(View::Version(version))] {
            let response = send_request(Role::Client, false, &request).await;
            assert!(matches!(response, Err(Refusal::ViewUnavailable(_))), "{response:?}");
        }
        let (staging_id, step) = (StagingId(1), StagingStep::BeginFromRetained(version));
        let staging = FileRequest::Stage { staging_id, step };
        assert_eq!(
            send_request(Role::HistoryClient, false, &staging).await,
            Err(Refusal::Forbidden)
        );
    });
}

#[test]
fn truncation_or_deletion_needs_the_parents_data_only_if_it_retains_that() {
    for is_deletion in [false, true] {
        run_simulation(async {
            let mut writer = RawWriter::start().await;
            // Share 9 cannot catch up.
            drop_requests(&writer.grid, &writer.holders, |it| {
                matches!(it, FileRequest::ReadRange { .. })
            });
            let edit = writer.build_edit(1);
            commit_edit(&mut writer, 0..9, &edit).await;
            let mut edit = build_truncation(&writer, &[build_entry(&writer)]);
            edit.body.deleted = is_deletion;
            assert_eq!(writer.send_proposal(9, &edit, 1).await, Err(Refusal::Behind));
            writer.send_proposal(8, &edit, 1).await.unwrap();
            edit.body.retained = RetainedUpdate::Unchanged(Hash::HOLE);
            writer.send_proposal(9, &edit, 2).await.unwrap();
        });
    }
}

#[test]
fn shares_that_missed_a_version_and_the_deletion_that_retains_it_fetch_it() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        drop_requests(&writer.grid, &writer.holders, |it| {
            matches!(it, FileRequest::ReadRange { .. })
        });
        let edit = writer.build_edit(1);
        commit_edit(&mut writer, 0..8, &edit).await;
        let mut deletion = build_truncation(&writer, &[build_entry(&writer)]);
        deletion.body.deleted = true;
        commit_edit(&mut writer, 0..8, &deletion).await;
        let report = writer.manager.inspect_share(&writer.grid, writer.holders[9]).await;
        assert_eq!(report.retention.missing_versions, [Version(2)]);
        assert_eq!(report.retention.unrecoverable_versions, []);

        writer.holders.iter().for_each(|server| writer.grid.set_interceptor(*server, None));
        sleep(Duration::from_secs(900)).await;
        for server in &writer.holders {
            let report = writer.manager.inspect_share(&writer.grid, *server).await;
            assert_eq!(report.retention.stored_versions, [Version(2)]);
        }
    });
}

#[test]
fn list_may_neither_postpone_an_expiry_nor_add_a_dropped_version() {
    run_simulation(async {
        let mut writer = RawWriter::start().await;
        let entry = build_entry(&writer);
        let mut postponed = entry.clone();
        postponed.automatic.as_mut().unwrap().expiry_unix_ms += 1;
        for (entries, invalid_entry) in [(vec![entry.clone()], postponed), (Vec::new(), entry)] {
            let edit = build_truncation(&writer, &entries);
            commit_edit(&mut writer, 0..10, &edit).await;
            let response =
                writer.send_proposal(0, &build_truncation(&writer, &[invalid_entry]), 1).await;
            assert!(matches!(response, Err(Refusal::Invalid(_))), "{response:?}");
        }
    });
}
