//! Buffered changes agree with the calls that bypass the buffer.

use fuser::{INodeNo, Mode, SetAttr, Whence};
use libc::{O_RDWR, O_TRUNC};
use truckee_mount::{ThreadId, Volume};

use crate::page_cache::run_with_page_cache;

/// Sets the mode of `file` from a process that does not have it open.
async fn set_mode(volume: &Volume, mode: u16) {
    let number = volume.look_up_entry(INodeNo::ROOT, b"file", ThreadId(2)).await.unwrap().ino;
    let mut request = SetAttr::default();
    request.mode = Some(Mode::from_bits_truncate(mode));
    volume.set_attributes(number, request, None, ThreadId(2)).await.unwrap();
}

#[test]
fn commit_keeps_a_later_mode_of_another_mount() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR | O_TRUNC).await;
        file.write_bytes(0, "new").await.unwrap();
        set_mode(&mounts.local, 0o666).await;
        set_mode(&mounts.remote, 0o600).await;
        file.close_file().await;
        let file_attr = mounts.remote.look_up_entry(INodeNo::ROOT, b"file", ThreadId(2)).await;
        assert_eq!(file_attr.unwrap().perm, 0o600);
    });
}

#[test]
fn seek_finds_the_data_of_a_mapped_store() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        file.write_bytes(8 << 20, "end").await.unwrap();
        mounts.pages.store_bytes(&file, 4 << 20, "new").await;
        let offset = mounts.local.seek_extent(file.handle, 1 << 20, Whence::Data).await;
        assert_eq!(offset.unwrap(), 4 << 20);
    });
}
