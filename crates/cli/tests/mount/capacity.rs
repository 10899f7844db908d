//! `statfs` on a grid that fills up.

use std::fs::File;
use std::io::Write;

use rustix::fs::statvfs;
use rustix::io::Errno;

use crate::common::{Grid, generate_data};
use crate::harness::{Mount, assert_errno};

#[test]
fn full_grid_reports_its_capacity_and_no_free_space() {
    let grid =
        Grid::start_with_options(&["--servers", "10", "--racks", "10", "--capacity", "90MiB"]);
    let mount = Mount::start(&grid, &grid.run(&["mkdir"]).expect_text(), &[]);
    let empty = statvfs(mount.get_path("")).unwrap();
    assert!(empty.f_bavail > 0);
    let mut data = generate_data(8 << 20);
    for index in 0..1000 {
        let mut file = match File::create(mount.get_path(&index.to_string())) {
            Ok(file) => file,
            result => {
                assert_errno(result, Errno::NOSPC);
                break;
            }
        };
        if let result @ Err(_) = file.write_all(&data).and_then(|()| file.sync_all()) {
            assert_errno(result, Errno::NOSPC);
            data.truncate(data.len().div_ceil(4));
        }
    }
    let full = statvfs(mount.get_path("")).unwrap();
    assert_eq!((full.f_blocks, full.f_bavail), (empty.f_blocks, 0));
}
