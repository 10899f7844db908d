//! Orders a change of an extended attribute after the buffered changes, so that the version which they
//! replace keeps its own attributes.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, INodeNo};

use super::{EndedCalls, FlushScope, Session};
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::write::extended_attributes::ExtendedAttributeChanges;

/// The names that one rewrite may change, past which a change fails with `ENOSPC`.
const MAX_CHANGED_NAME_COUNT: usize = 1 << 15;

impl Session {
    /// Returns the combined changes of all uncommitted batches.
    pub(crate) fn get_extended_attribute_changes(&self) -> ExtendedAttributeChanges {
        self.inspect_state(|state| {
            let changes =
                state.queue.batches.iter().flat_map(|it| it.extended_attributes.0.clone());
            ExtendedAttributeChanges(changes.collect())
        })
    }

    /// Commits the complete batches that may retain their parent, for a call that has locked `inode`.
    pub(crate) async fn flush_overwrites(self: &Arc<Self>, inode: INodeNo) -> Result<()> {
        if self.inspect_state(|state| state.queue.is_positional()) {
            self.end_calls(EndedCalls::Inode(inode));
            self.flush_changes(FlushScope::Ready).await?;
        }
        Ok(())
    }

    /// Adds the change of `name` to an unfinished rewrite of a non-empty file, if the process of `caller`
    /// takes part in it or it has changed `name` already. Returns whether it did.
    pub(crate) fn buffer_extended_attribute(
        &self,
        caller: ThreadId,
        name: &[u8],
        value: Option<&[u8]>,
    ) -> Result<bool> {
        let pid = self.write_back.kernel.identify_process(caller)?.pid;
        let mut state = self.state.lock();
        let joins_rewrite = state.queue.find_rewrite().is_some_and(|batch| {
            batch.extended_attributes.0.contains_key(name)
                || batch.writers.keys().any(|handle| state.is_descriptor_used_by(*handle, pid))
        });
        if !joins_rewrite || state.queue.get_last_parent_size(state.base.size) == 0 {
            return Ok(false);
        }
        let batch = state.queue.batches.back_mut().expect("the rewrite is the last batch");
        if batch.extended_attributes.0.len() >= MAX_CHANGED_NAME_COUNT {
            return Err(Errno::ENOSPC.into());
        }
        batch.extended_attributes.0.insert(name.to_vec(), value.map(Bytes::copy_from_slice));
        Ok(true)
    }
}
