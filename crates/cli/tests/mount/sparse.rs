//! A large image with little data, through the commands and the mount.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{SeekFrom, seek};

use crate::common::generate_data;
use crate::harness::{Mount, read_range, start_grid};
use crate::shell::run_script;

const IMAGE_BYTES: u64 = (60 << 30) + 5;

/// Returns the offset and the bytes of each extent that the file system reports.
fn read_extents(path: &Path) -> Vec<(u64, Vec<u8>)> {
    let (file, mut extents, mut end) = (File::open(path).unwrap(), Vec::new(), 0);
    assert_eq!(file.metadata().unwrap().size(), IMAGE_BYTES);
    while let Ok(start) = seek(&file, SeekFrom::Data(end)) {
        end = seek(&file, SeekFrom::Hole(start)).unwrap();
        assert!(end - start < 8 << 20, "{} has data in {start}..{end}", path.display());
        extents.push((start, read_range(&file, start, (end - start) as usize).unwrap()));
    }
    extents
}

#[test]
fn each_way_to_copy_a_sparse_image_keeps_its_holes() {
    let (grid, root) = start_grid();
    let (mount, image) =
        (Mount::start(&grid, &root, &[]), File::create(grid.get_path("image")).unwrap());
    image.set_len(IMAGE_BYTES).unwrap();
    for (offset, length) in [(9000, 10), ((1 << 30) - 7, 3 << 20), (59 << 30, 5000)] {
        image.write_all_at(&generate_data(length), offset).unwrap();
    }
    let get_local_path = |name| grid.get_path(name).display().to_string();
    grid.run(&["put", &get_local_path("image"), &format!("{root}/put")]).expect_text();
    grid.run(&["cp", &get_local_path("image"), &format!("{root}/cp")]).expect_text();
    grid.run(&["cp", &format!("{root}/put"), &format!("{root}/within")]).expect_text();
    grid.run(&["get", &format!("{root}/put"), &get_local_path("get")]).expect_text();
    let script = format!("cp {} in; cp in {}", get_local_path("image"), get_local_path("out"));
    run_script(&mount.get_path(""), &script);

    let expected = read_extents(&grid.get_path("image"));
    let data_bytes: usize = expected.iter().map(|(_, data)| data.len()).sum();
    for name in ["put", "cp", "within", "in"] {
        assert!(read_extents(&mount.get_path(name)) == expected, "{name}");
        assert_eq!(mount.get_path(name).metadata().unwrap().blocks() * 512, data_bytes as u64);
    }
    for name in ["get", "out"] {
        assert!(read_extents(&grid.get_path(name)) == expected, "{name}");
    }
}
