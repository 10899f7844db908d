//! A share can log every vote, and reports none before it is durable.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{
    AutomaticRetention, Change, Hash, MAX_CHANGE_COUNT, MAX_NAME_BYTES, MAX_RETAINED_VERSIONS,
    NodeId, RetainedEntry, Stamp, StampRange, encode_to_vec,
};
use truckee_protocol::{Bucket, Request, ShareDigest};
use truckee_store::MAX_CONTROL_BYTES;
use truckee_testkit::run_simulation;
use truckee_transport::Lane;

use crate::raw_writer::RawWriter;
use crate::support::{KIB, create_filled_file, start_grid};

#[test]
fn control_record_has_room_for_two_of_the_largest_proposals() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let entry = RetainedEntry {
            automatic: Some(AutomaticRetention::default()),
            stamps: Some(StampRange { after: Stamp(0), through: Stamp(1) }),
            ..RetainedEntry::from_root(&writer.parent, 0)
        };
        let entry_bytes = encode_to_vec(&entry).len() + 2 * MAX_NAME_BYTES;
        let change_bytes = encode_to_vec(&Change { node: NodeId::ROOT, hash: Hash::HOLE }).len();
        let proposal_bytes = MAX_CHANGE_COUNT * change_bytes + MAX_RETAINED_VERSIONS * entry_bytes;
        // A hash-only proposal and a recovery's origin. The rest is for placements, votes and leases.
        assert!(2 * proposal_bytes + (256 << 10) <= MAX_CONTROL_BYTES, "{proposal_bytes}");
    });
}

#[test]
fn comparison_waits_for_a_promise_behind_a_direct_write() {
    run_simulation(async {
        let writer = RawWriter::from_grid(start_grid(10, 0)).await;
        let (grid, server) = (&writer.grid, writer.holders[1]);
        let (other_file, _) = create_filled_file(grid, 4 * KIB).await;
        sleep(Duration::from_secs(60)).await;
        grid.get_disk(server).set_write_interval(Duration::from_secs(2));
        let mut edit = writer.build_long_edit(1, 1 << 20);
        let promise = async {
            sleep(Duration::from_millis(100)).await;
            writer.send_promise(1, 100).await.unwrap();
            Instant::now()
        };
        let comparison = async {
            sleep(Duration::from_millis(200)).await;
            other_file.write(0, "later entry").await.unwrap();
            sleep(Duration::from_millis(500)).await;
            let digests = (0..Bucket::COUNT).map(|it| (Bucket(it), ShareDigest([0; 16]))).collect();
            let (pool, id) =
                (grid.get_server_pool(writer.holders[0]).unwrap(), grid.get_server_id(server));
            let response = pool.send(id, Lane::Interactive, Request::CompareShares(digests), None);
            response.await.unwrap().unwrap();
            Instant::now()
        };
        let ((), promise_time, comparison_time) =
            tokio::join!(writer.stage_edit(1..2, &mut edit), promise, comparison);
        assert!(
            promise_time.saturating_duration_since(comparison_time) < Duration::from_millis(50)
        );
    });
}
