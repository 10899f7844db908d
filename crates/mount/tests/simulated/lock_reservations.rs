//! An owner that has polled for a write lock still gets the read locks that no holder conflicts with.

use std::time::Duration;

use fuser::LockType::{self, Read, Unlock, Write};
use fuser::{Errno, LockOwner};
use libc::O_RDWR;
use tokio::time::sleep;
use truckee_mount::{LockKind, LockRequest};

use crate::page_cache::run_with_page_cache;
use crate::support::Descriptor;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

async fn try_lock(file: &Descriptor<'_>, lock_type: LockType) -> Result<(), Errno> {
    let request = LockRequest::for_whole_file(LockKind::Posix, LockOwner(1), lock_type, 1);
    file.volume.set_lock(file.handle, request, false, Default::default()).await.map_err(|it| it.0)
}

#[test]
fn reservation_for_a_write_lock_does_not_refuse_its_owners_read_lock() {
    for is_upgrade in [false, true] {
        run_with_page_cache(async |mounts| {
            let reader = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
            reader.set_lock(1, Read).await.unwrap();
            let poller = mounts.open_file("file", O_RDWR).await;
            for _ in 0..10 {
                if is_upgrade {
                    assert_eq!(try_lock(&poller, Read).await, Ok(()));
                }
                assert_eq!(try_lock(&poller, Write).await, Err(Errno::EAGAIN));
                try_lock(&poller, Unlock).await.unwrap();
                sleep(POLL_INTERVAL).await;
            }
            for _ in 0..3 {
                assert_eq!(try_lock(&poller, Read).await, Ok(()));
                try_lock(&poller, Unlock).await.unwrap();
            }
        });
    }
}
