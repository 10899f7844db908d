//! A mount that lacks the descriptors to read `/proc`.

use std::io;
use std::sync::Arc;

use fuser::{Errno, INodeNo};
use futures::future::BoxFuture;
use libc::{O_TRUNC, O_WRONLY};
use truckee_mount::{Kernel, ProcessId, ThreadId};

use crate::page_cache::run_with_page_cache;
use crate::process::Process;
use crate::support::EmptyKernel;

/// A kernel that can identify only thread 1.
struct ExhaustedKernel;

impl Kernel for ExhaustedKernel {
    fn invalidate_attributes(&self, number: INodeNo) -> io::Result<()> {
        EmptyKernel.invalidate_attributes(number)
    }

    fn refresh_size(&self, number: INodeNo) -> BoxFuture<'static, io::Result<Option<u64>>> {
        EmptyKernel.refresh_size(number)
    }

    fn invalidate_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        EmptyKernel.invalidate_pages(number)
    }

    fn get_process_id(&self, thread_id: ThreadId) -> ProcessId {
        EmptyKernel.get_process_id(thread_id)
    }

    fn identify_process(&self, thread_id: ThreadId) -> io::Result<ProcessId> {
        match thread_id {
            ThreadId(1) => Ok(self.get_process_id(thread_id)),
            _ => Err(io::Error::from_raw_os_error(libc::EIO)),
        }
    }
}

#[test]
fn call_of_an_unidentified_thread_fails_and_keeps_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(ExhaustedKernel)).await;
        assert_eq!(Process::new(&volume, 2).write_file("file", "new").await, Err(Errno::EIO));
        for is_write in [false, true] {
            let file =
                Process::new(&volume, 1).open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            file.write_bytes(0, "new").await.unwrap();
            let result = match is_write {
                true => file.to_inherited(2).write_bytes(3, "er").await,
                false => file.to_inherited(2).flush_file().await,
            };
            assert_eq!((result, file.close_file().await), (Err(Errno::EIO), Err(Errno::EIO)));
            assert_eq!(mounts.read_remotely("file").await, "old");
        }
    });
}
