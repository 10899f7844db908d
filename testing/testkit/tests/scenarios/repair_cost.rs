//! The disk reads that a large catch-up causes on all servers.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::Edit;
use truckee_testkit::run_simulation;

use crate::support::*;

#[test]
fn large_catch_up_reads_each_changed_group_only_on_k_sources() {
    const FILE_BYTES: u64 = 64 * MIB;
    // The edits are 256 KiB apart, and each lies within one group of 64 KiB.
    for (edit_count, edit_bytes, changed_bytes) in
        [(1, FILE_BYTES, FILE_BYTES), (256, 40 * KIB, 16 * MIB)]
    {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, mut model) = create_filled_file(&grid, FILE_BYTES).await;
            sleep(Duration::from_secs(60)).await;
            grid.kill_server(0);
            for index in 0..edit_count {
                write_random_bytes(&grid, &file, &mut model, index * 256 * KIB, edit_bytes).await;
            }
            sleep(Duration::from_secs(60)).await;
            (0..10).for_each(|server| grid.start_server(server));
            let count_read_bytes = || {
                (0..10).map(|server| grid.get_disk(server).get_counters().read_bytes).sum::<u64>()
            };
            let start_bytes = count_read_bytes();
            wait_until_current(&file).await;
            let ratio = (count_read_bytes() - start_bytes) as f64 / changed_bytes as f64;
            println!("{edit_count} edits: {ratio:.2} bytes read for each byte of a changed group");
            // The records of k shares, with their paths, are 1.125 times their plaintext.
            assert!(ratio < 1.3, "{edit_count} edits: {ratio}");
            assert_shares_sound(&file).await;
        });
    }
}

#[test]
fn large_catch_up_replaces_data_with_the_holes_inside_a_group() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 16 * MIB).await;
        wait_until_current(&file).await;
        grid.kill_server(0);
        let offsets = (0..256).map(|index| (index * 16 + index % 14) * 4 * KIB);
        file.commit(offsets.fold(Edit::new(), |edit, offset| edit.zero(offset, 12 * KIB)))
            .await
            .unwrap();
        grid.start_server(0);
        assert_shares_sound(&file).await;
    });
}
