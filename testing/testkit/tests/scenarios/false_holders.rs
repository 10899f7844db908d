//! Shares that claim a dead writer's proposal and cannot supply its blocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_client::Error;
use truckee_format::{Change, Hash, NodeId, ProposalBody, SegmentRange, Version, View};
use truckee_protocol::{FileRequest, Refusal, Reply, Request, Response, Role};
use truckee_store::Disk;
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Outcome};

use crate::raw_writer::{FastEdit, RawWriter};
use crate::support::{assert_contents, drop_request, map_response, reopen_file};

/// Makes shares 1 and 2 apply `falsify` to each range of a pending proposal that reaches `min_end`.
/// Returns the number of clients' requests for such a range.
fn falsify_pending_ranges(
    writer: &RawWriter,
    min_end: u64,
    falsify: fn(Response) -> Response,
) -> Arc<AtomicUsize> {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let intercept_request = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        let is_affected = matches!(
            request,
            Request::File(_, FileRequest::ReadRange { view: View::Accepted(_), range, .. })
                if range.end >= min_end
        );
        counter.fetch_add((is_affected && caller.role != Role::Server).into(), Ordering::Relaxed);
        let outcome = handler.handle_request(caller, request);
        if is_affected { map_response(outcome, falsify) } else { outcome }
    };
    for server in &writer.holders[1..3] {
        writer.grid.set_interceptor(*server, Some(Arc::new(intercept_request.clone())));
    }
    request_count
}

fn corrupt_records(mut response: Response) -> Response {
    if let Ok(Reply::Range(data)) = &mut response {
        data.records = data.records.iter().map(|byte| !byte).collect::<Vec<_>>().into();
    }
    response
}

fn kill_shares(writer: &RawWriter, indexes: [usize; 2]) {
    indexes.into_iter().for_each(|index| writer.grid.kill_server(writer.holders[index]));
}

#[test]
fn corrupt_holders_of_a_partial_proposal_do_not_block_reads() {
    // In the long edit, only the last range is corrupt.
    for (segment_count, is_confirmed) in [(1, false), (1, true), (600, false)] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let edit = writer.build_long_edit(1, segment_count * 4096);
            let request_count =
                falsify_pending_ranges(&writer, segment_count as u64, corrupt_records);
            writer.propose_edit(0..5, &edit, 10).await;
            if is_confirmed {
                writer.send_confirmation(1, &edit, 10).await.unwrap();
            }
            kill_shares(&writer, [0, 9]);
            let file = reopen_file(&writer.grid, &writer.file).await;
            assert_contents(&file, &writer.old_contents).await;

            let audit_count = request_count.load(Ordering::Relaxed);
            assert_contents(&file, &writer.old_contents).await;
            assert_eq!((audit_count, request_count.load(Ordering::Relaxed)), (2, 2));
            writer.assert_readable_and_writable(&writer.old_contents).await;
        });
    }
}

#[test]
fn recovery_stops_once_the_other_holders_are_shown_to_be_false() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        falsify_pending_ranges(&writer, 0, corrupt_records);
        writer.propose_edit(0..5, &writer.build_edit(1), 10).await;
        kill_shares(&writer, [0, 9]);
        let request_count = Arc::new(AtomicUsize::new(0));
        let counter = request_count.clone();
        let count_request = move |handler: &dyn Handler, caller: &Caller, request: Request| {
            let is_recovery = matches!(request, Request::File(_, FileRequest::Recover(_)));
            counter.fetch_add(is_recovery.into(), Ordering::Relaxed);
            handler.handle_request(caller, request)
        };
        writer.grid.set_interceptor(writer.holders[5], Some(Arc::new(count_request)));
        sleep(Duration::from_secs(30)).await;
        assert!(request_count.swap(0, Ordering::Relaxed) > 0);
        sleep(Duration::from_secs(120)).await;
        assert_eq!(request_count.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn refusal_of_a_holder_does_not_exclude_its_proposal() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        falsify_pending_ranges(&writer, 0, |_| Err(Refusal::Damaged));
        writer.propose_edit(0..5, &writer.build_edit(1), 10).await;
        // If shares 5 and 6 lie and share 9 has accepted, the proposal is acknowledged.
        kill_shares(&writer, [0, 9]);
        let file = reopen_file(&writer.grid, &writer.file).await;
        let results = (file.read(0, 1).await, file.write(0, vec![2; 4096]).await);
        assert!(
            matches!(results, (Err(Error::Unavailable(_)), Err(Error::Unavailable(_)))),
            "{results:?}"
        );
    });
}

#[test]
fn share_refuses_damaged_blocks_of_a_pending_proposal() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let mut edit = writer.build_long_edit(1, 1 << 20);
        writer.stage_edit(0..1, &mut edit).await;
        writer.propose_edit(0..1, &edit, 10).await;
        let (view, range) = (View::Accepted(edit.body.compute_digest()), SegmentRange::new(7, 8));
        let request =
            FileRequest::ReadRange { view, root: None, range, omissions: Default::default() };
        let response = writer.send_request(0, request.clone()).await;
        let Ok(Reply::Range(data)) = response else { panic!("expected a range, got {response:?}") };

        let disk = writer.grid.get_disk(writer.holders[0]);
        let records_file = disk.open_file("records.0").unwrap();
        let mut stored = vec![0; records_file.get_length().unwrap() as usize];
        records_file.read_at(0, &mut stored).unwrap();
        let offset =
            stored.windows(64).position(|window| *window == data.records[500..564]).unwrap();
        disk.corrupt_byte("records.0", offset as u64);
        // The restart empties the record cache.
        writer.grid.start_server(writer.holders[0]);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(writer.send_request(0, request).await, Err(Refusal::Damaged));
    });
}

#[test]
fn denial_of_the_parent_does_not_exclude_a_decided_proposal() {
    for is_truncation in [true, false] {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let mut edit = writer.build_edit(1);
            if is_truncation {
                let changes = vec![Change { node: NodeId::ROOT, hash: Hash::HOLE }];
                edit = FastEdit::from_body(ProposalBody { size: 0, changes, ..edit.body });
            }
            let file = reopen_file(&writer.grid, &writer.file).await;
            // For 2 s, shares 0 to 2 lack the parent's tree, and no other share supplies it.
            let end_time = Instant::now() + Duration::from_secs(2);
            for (index, server) in writer.holders.iter().enumerate() {
                let intercept_request = move |handler: &dyn Handler, caller: &Caller, request| {
                    let Request::File(_, file_request) = &request else {
                        return handler.handle_request(caller, request);
                    };
                    match file_request {
                        FileRequest::Recover(_) => drop_request(),
                        FileRequest::Promise { .. } if (3..5).contains(&index) => drop_request(),
                        FileRequest::GetNodes { view: View::Version(Version(1)), .. }
                            if Instant::now() < end_time =>
                        {
                            let denial = Refusal::ViewUnavailable(None);
                            Outcome::Ready(Err(if index < 3 { denial } else { Refusal::Damaged }))
                        }
                        _ => handler.handle_request(caller, request),
                    }
                };
                writer.grid.set_interceptor(*server, Some(Arc::new(intercept_request)));
            }
            for index in 0..8 {
                writer.send_proposal(index, &edit, 10).await.unwrap();
            }
            assert_eq!(file.write(0, "next").await.unwrap().version, Version(3));
            let expected = [b"next", edit.contents.get(4..).unwrap_or_default()].concat();
            assert_contents(&file, &expected).await;
        });
    }
}
