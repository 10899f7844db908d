//! Prefetched chunks while a file's size changes.

use std::pin::pin;
use std::time::Duration;

use futures::future::poll_immediate;
use tokio::time::sleep;
use truckee_client::{Edit, Encoding, PrefetchBudget, Prefetcher, ReadSource};
use truckee_testkit::run_simulation;

use crate::support::{MIB, reopen_file, start_grid};

/// The file consists of holes, so equal sizes have equal content identifiers.
#[test]
fn read_is_not_cut_at_the_size_of_an_earlier_version() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let file = grid.create_client().allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
        file.commit(Edit::new().set_size(16 * MIB)).await.unwrap();
        let prefetcher =
            Prefetcher::new(ReadSource::Latest(file.clone()), PrefetchBudget::default())
                .with_max_distance(MIB);
        let read_mebibyte = |index: u64| prefetcher.read_range(index * MIB..(index + 1) * MIB);
        read_mebibyte(0).await.unwrap();
        let mut delayed_read = pin!(read_mebibyte(1));
        assert!(poll_immediate(&mut delayed_read).await.is_none());
        sleep(Duration::from_millis(100)).await;

        file.commit(Edit::new().set_size(8 * MIB)).await.unwrap();
        for index in 2..6 {
            read_mebibyte(index).await.unwrap();
        }
        assert!(poll_immediate(read_mebibyte(6)).await.is_none());
        // It prefetches the eighth mebibyte of the larger version.
        assert_eq!(delayed_read.await.unwrap().0.get_status().size, 16 * MIB);

        reopen_file(&grid, &file).await.commit(Edit::new().set_size(16 * MIB)).await.unwrap();
        let (view, data) = prefetcher.read_range(7 * MIB..9 * MIB).await.unwrap();
        assert_eq!((view.get_status().size, data.len() as u64), (16 * MIB, 2 * MIB));
    });
}
