//! Makes a new descriptor share the inode of the file's writers, after lookups have left that inode.
//!
//! Mappings are coherent only within one inode. A lookup does not say whether an `open` follows, so it
//! never disturbs old pages. An `open` that needs the writers' inode fails with `ESTALE` instead, and
//! Linux repeats its lookup.

use std::sync::Arc;

use fuser::{INodeNo, OpenAccMode};

use super::Session;
use super::descriptor::Descriptor;
use super::state::State;
use crate::inode::Node;
use crate::kernel::ThreadId;

/// The threads that may be repeating an `open` of one file. A killed one never does.
const MAX_REDIRECT_COUNT: usize = 1024;

impl State {
    /// Returns whether `inode` has stale pages that a read-only descriptor may be copying, and that no
    /// writable one has read.
    fn keeps_pages_for_readers(&self, inode: INodeNo) -> bool {
        self.has_stale_pages(inode)
            && self.can_keep_stale_pages(inode)
            && self.list_descriptors(inode).any(|it| !it.can_write && it.may_share_pages)
            && self.list_descriptors(inode).all(|it| !it.can_write || it.page_reader.is_none())
    }

    fn redirect_open(
        &mut self,
        node: &Node,
        access: OpenAccMode,
        caller: ThreadId,
    ) -> Option<Arc<Node>> {
        let is_mappable =
            |it: &Descriptor| it.can_read && it.can_write && access == OpenAccMode::O_RDWR;
        // Linux repeats an `open` only once.
        if self.redirected_opens.remove(&caller.0).is_some()
            || self.list_descriptors(node.number).any(is_mappable)
        {
            return None;
        }
        let has_writer = self.list_descriptors(node.number).any(|it| it.can_write);
        let is_shared = |writer: &&Descriptor| {
            writer.can_write
                && !self.has_dropped_pages(writer.inode)
                && !self.has_revoked_pages(writer.inode)
                && !self.keeps_pages_for_readers(writer.inode)
                && writer.node.is_writable() == node.is_writable()
                && writer.node.get_location().entry == node.get_location().entry
                && (is_mappable(writer) || !(has_writer || self.has_stale_pages(writer.inode)))
        };
        let writers = self.descriptors.values().filter(is_shared);
        let target = writers.max_by_key(|it| (is_mappable(it), it.can_read))?.node.clone();
        if self.redirected_opens.len() == MAX_REDIRECT_COUNT {
            self.redirected_opens.pop_first();
        }
        self.redirected_opens
            .insert(caller.0, (access != OpenAccMode::O_RDONLY).then_some(target.number));
        Some(target)
    }
}

impl Session {
    /// Drops the stale pages of `inode` for an `open` with `access`. A reader leaves them to any copy in progress.
    pub(crate) async fn refresh_opened_pages(
        self: &Arc<Self>,
        inode: INodeNo,
        access: OpenAccMode,
    ) {
        if access != OpenAccMode::O_RDONLY
            || !self.inspect_state(|state| state.can_keep_stale_pages(inode))
        {
            self.refresh_pages(inode).await;
        }
    }

    /// Returns the node that `caller` must open with `access` instead of `node`. `keeps_size` tells whether
    /// a pass needs a node's old size, which a lookup of that node would replace.
    pub(crate) async fn redirect_open(
        self: &Arc<Self>,
        node: &Node,
        access: OpenAccMode,
        caller: ThreadId,
        keeps_size: impl Fn(&Node) -> bool,
    ) -> Option<Arc<Node>> {
        let target = self.update_pages(|state| state.redirect_open(node, access, caller))?;
        if access == OpenAccMode::O_RDONLY && !self.has_pages(target.number) && keeps_size(&target)
        {
            self.state.lock().redirected_opens.remove(&caller.0);
            return None;
        }
        self.refresh_opened_pages(target.number, access).await;
        Some(target)
    }
}
