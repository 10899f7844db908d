//! A busy server copies scattered extents at nearly the documented 114 fetches a second.

use std::time::Duration;

use futures::stream;
use tokio::time::{Instant, sleep};
use truckee_client::Edit;
use truckee_format::SegmentRange;
use truckee_protocol::{FileRequest, HeadRequest, Request};
use truckee_testkit::{Latency, SimulatedGrid, run_simulation};
use truckee_transport::Lane;

use crate::support::*;

const EXTENT_COUNT: u64 = 1000;
const STRIDE_BYTES: u64 = 256 * KIB;
const MIN_EXTENTS_PER_SECOND: f64 = 80.0;

/// Server 0 catches up with round trips and syncs of about 10 ms.
#[test]
fn short_extents_share_one_sync() {
    run_simulation(async {
        let mut options = build_grid_options(10, 10, 0);
        options.latency = Latency { base: Duration::from_millis(5), ..Latency::default() };
        options.server.store.log_bytes = 32 << 20;
        let grid = SimulatedGrid::start(options);
        let file = ModeledFile::create(&grid, KIB).await.file;
        sleep(Duration::from_secs(1)).await;
        grid.kill_server(0);
        let build_extent = |index| Ok((index * STRIDE_BYTES, vec![1; 4 * KIB as usize].into()));
        let extents = stream::iter((0..EXTENT_COUNT).map(build_extent));
        let edit = file.stage_replacement(EXTENT_COUNT * STRIDE_BYTES, extents, Edit::new()).await;
        file.commit(edit.unwrap()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        grid.start_server(0);
        grid.get_disk(0).set_max_delay(Duration::from_millis(10));

        let (client, start_time) = (grid.create_client(), Instant::now());
        let range = Some(SegmentRange::new(0, 1));
        let request = FileRequest::ReadHead(HeadRequest { range, ..HeadRequest::default() });
        let request = Request::File(file.get_capability().get_file_id(), request);
        let keep_server_busy = async {
            loop {
                let server = grid.get_server_id(0);
                drop(client.get_pool().send(server, Lane::Interactive, request.clone(), None));
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            biased;
            () = keep_server_busy => unreachable!(),
            report = file.check() => assert!(report.unwrap().is_healthy()),
        }
        let rate = EXTENT_COUNT as f64 / start_time.elapsed().as_secs_f64();
        assert!(file.verify(|_, _| {}).await.unwrap().is_healthy());
        assert!(rate > MIN_EXTENTS_PER_SECOND, "{rate:.0} extents a second");
    });
}
