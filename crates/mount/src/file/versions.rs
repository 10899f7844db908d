//! Opens the files in `.versions`. Their contents never change, so each lock on them succeeds.

use fuser::{Errno, FileHandle, OpenAccMode, OpenFlags};
use rustix::fs::OFlags;

use crate::errno::Result;
use crate::open_file::has_flag;
use crate::versions::node::VersionNode;
use crate::versions::reader::VersionReader;
use crate::volume::Volume;

impl Volume {
    pub(crate) async fn open_version(
        &self,
        node: &VersionNode,
        flags: OpenFlags,
    ) -> Result<FileHandle> {
        if flags.acc_mode() != OpenAccMode::O_RDONLY || has_flag(flags, OFlags::TRUNC) {
            return Err(Errno::EROFS.into());
        }
        let reader = VersionReader::new(
            node.open_reader().await?,
            node.is_immutable(),
            self.write_back.prefetch_budget.clone(),
        );
        let handle = self.open_files.allocate_handle();
        self.version_readers.assign_handle(handle, reader.into());
        Ok(handle)
    }

    pub(super) fn is_version_handle(&self, handle: FileHandle) -> bool {
        self.version_readers.get_handle(handle).is_ok()
    }
}
