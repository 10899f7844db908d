//! Serves lookups, attributes and listings in `.versions` and `.snapshots`.

use fuser::{Errno, FileAttr, INodeNo};

use super::attributes::to_file_type;
use crate::errno::Result;
use crate::inode::Node;
use crate::versions::ancestors::Ancestor;
use crate::versions::node::VersionNode;
use crate::versions::snapshots::SnapshotList;
use crate::versions::table::compute_version_number;
use crate::versions::{SNAPSHOTS_NAME, VERSIONS_NAME};
use crate::volume::Volume;
use crate::volume::listing::ListedEntry;

/// The deepest directory that has a `.snapshots` on a mount with other users.
const MAX_ANCESTOR_COUNT: usize = 4096;

impl Volume {
    /// Returns the `.versions` or `.snapshots` of `parent`, if that is `name`. `parent` has no stored entry `name`.
    pub(super) async fn find_versions_root(
        &self,
        parent: INodeNo,
        name: &[u8],
    ) -> Result<Option<VersionNode>> {
        if !matches!(name, VERSIONS_NAME | SNAPSHOTS_NAME) || self.options.hides_versions {
            return Ok(None);
        }
        let node = self.get_node(parent)?;
        let directory = node.get_directory()?.clone();
        directory.to_cached().check_active().await?;
        if !directory.is_writable() {
            return Ok(None);
        }
        if name == VERSIONS_NAME {
            return Ok(Some(VersionNode::Root(directory)));
        }
        let ancestors = self.options.allows_other_users.then(|| self.list_whole_path(&node));
        let (ancestors, cache) = (ancestors.transpose()?, self.snapshot_cache.clone());
        Ok(Some(VersionNode::SnapshotList(SnapshotList { directory, ancestors, cache })))
    }

    /// Returns the directories from the parent of `node` up to the mount's root.
    fn list_whole_path(&self, node: &Node) -> Result<Vec<Ancestor>> {
        let (mut ancestors, mut location) = (Vec::new(), node.get_location());
        while let Some(directory) = location.directory.clone() {
            // Other clients' renames can leave a cycle of outdated locations.
            if ancestors.len() == MAX_ANCESTOR_COUNT {
                return Err(Errno::ELOOP.into());
            }
            ancestors.push(Ancestor { directory, child_name: location.entry.1.clone() });
            location = self.get_node(location.parent)?.get_location();
        }
        Ok(ancestors)
    }

    /// Counts one lookup of `name` in `parent`, which has found `node`.
    pub(super) async fn register_version_node(
        &self,
        parent: INodeNo,
        name: &[u8],
        node: VersionNode,
    ) -> Result<FileAttr> {
        let (kind, attributes) = (node.get_kind(), node.fetch_attributes().await?);
        let number = self.version_nodes.lock().register_lookup(parent, name, node);
        self.nodes.lock().eviction_order.record_lookup(number);
        Ok(self.convert_attributes(number, kind, attributes))
    }

    pub(super) fn forget_version_lookups(&self, number: INodeNo, count: u64) {
        let mut table = self.version_nodes.lock();
        table.forget_lookups(number, count);
        if table.find_node(number).is_none() {
            self.nodes.lock().eviction_order.remove_node(number);
        }
    }

    /// Returns entries of `node`, which is inode `number`, that follow `after`, and whether they are the last.
    pub(super) async fn list_version_page(
        &self,
        (number, node): (INodeNo, &VersionNode),
        after: &[u8],
    ) -> Result<(Vec<ListedEntry>, bool)> {
        let page = node.list_names(after).await?;
        let to_entry = |(kind, name): (_, Vec<u8>)| ListedEntry {
            number: compute_version_number(number, &name),
            file_type: to_file_type(kind),
            name,
        };
        Ok((page.names.into_iter().map(to_entry).collect(), page.is_last))
    }
}
