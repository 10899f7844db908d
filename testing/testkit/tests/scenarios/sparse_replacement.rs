//! Replacing a file with sparse contents, and comparing ranges of two versions.

use std::time::Duration;

use futures::FutureExt;
use futures::stream;
use truckee_client::{Edit, Error};
use truckee_protocol::{FileRequest, Request, StagingStep};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::{
    KIB, MIB, assert_contents, assert_shares_sound, create_filled_file, start_grid,
};

#[test]
fn replacement_has_its_extents_and_zeros_elsewhere() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, _) = create_filled_file(&grid, MIB + 5).await;
        // The first case has more runs than a version has changes.
        let cases = [
            (30 * MIB, 12_289, 3),
            (MIB + 7, 4097, 4090),
            (3 * MIB, 2 * MIB, MIB - 1),
            (9000, MIB, 0),
            (0, 1, 0),
        ];
        for (size, stride, length) in cases {
            let (mut expected, mut extents) = (vec![0; size as usize], Vec::new());
            for offset in (1..size).step_by(stride as usize) {
                let data = grid.fork_generator().generate_bytes(length.min(size - offset) as usize);
                expected[offset as usize..][..data.len()].copy_from_slice(&data);
                extents.push(Ok((offset, data.into())));
            }
            let edit = file.stage_replacement(size, stream::iter(extents), Edit::new()).await;
            file.commit(edit.unwrap()).await.unwrap();
            assert_contents(&file, &expected).await;
            assert_shares_sound(&file).await;
        }
        for offsets in [[5, 6], [5, 9]] {
            let extents = stream::iter(offsets.map(|offset| Ok((offset, "ab".into()))));
            let result = file.stage_replacement(10, extents, Edit::new()).await;
            assert!(matches!(result, Err(Error::Source(_))));
        }
    });
}

#[test]
fn range_differs_only_if_it_has_a_changed_byte() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, contents) = create_filled_file(&grid, 64 * KIB).await;
        let pin = file.fetch_latest_view().await.unwrap().request_pin();
        file.commit(Edit::new().write(20_000, vec![!contents[20_000]]).append("end"))
            .await
            .unwrap();
        let (old, new) = (pin.to_view(), file.fetch_latest_view().await.unwrap());
        let offsets = [0, 1, 4096, 16_384, 19_999, 20_000, 20_001, 20_480, 50_000, 64 * KIB];
        for (index, start) in offsets.into_iter().enumerate() {
            for bytes in offsets[index..].iter().map(|end| start..*end) {
                let is_same = old.has_same_range(&new, bytes.clone()).await.unwrap();
                assert_eq!(is_same, !bytes.contains(&20_000), "{bytes:?}");
            }
        }
    });
}

#[test]
fn upload_of_many_ranges_allows_for_a_slow_sync() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let file = grid.create_client().create_file(Default::default(), 0).await.unwrap();
        let delay_seal = |handler: &dyn Handler, caller: &Caller, request: Request| {
            let is_seal = matches!(
                request,
                Request::File(_, FileRequest::Stage { step: StagingStep::Seal, .. })
            );
            match handler.handle_request(caller, request) {
                Outcome::Pending(response) if is_seal => Outcome::Pending(
                    tokio::time::sleep(Duration::from_secs(15)).then(|()| response).boxed(),
                ),
                outcome => outcome,
            }
        };
        let start_time = tokio::time::Instant::now();
        for server in grid.list_servers() {
            grid.set_interceptor(server, Some(std::sync::Arc::new(delay_seal)));
        }
        let extents = stream::iter((0..3000).map(|index| Ok((index << 24, "extent".into()))));
        drop(file.stage_replacement(3000 << 24, extents, Edit::new()).await.unwrap());
        assert!(start_time.elapsed() >= Duration::from_secs(15), "no seal was delayed");
    });
}
