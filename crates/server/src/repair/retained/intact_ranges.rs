//! Copies what remains of an unrecoverable version, so that moves lose no further range of it.

use truckee_format::{Change, NodeId};
use truckee_quorum::{FetchError, RemoteFile, TreeSource, TreeWalk};

use super::holders::Holders;
use crate::repair::difference::Difference;
use crate::repair::sink::Sink;
use crate::repair::{Repair, RepairError, RepairResult};

/// The lowest level, apart from leaves, at which the store can keep a hash without its content.
const MIN_LOST_LEVEL: u8 = 4;

impl Repair<'_> {
    /// Copies each subtree of `source` that `holders` can supply. Stages the others as damaged, and
    /// returns those. Fails if a server that gave no definite answer could supply one of them.
    pub(super) async fn copy_intact_ranges(
        &self,
        holders: &Holders,
        source: &TreeSource,
        sink: &mut Sink<'_>,
        difference: &mut Difference<'_>,
    ) -> RepairResult<Vec<NodeId>> {
        let lost_level = MIN_LOST_LEVEL.max(sink.get_share().get_group_length().ilog2() as u8);
        let mut stack = vec![Change { node: NodeId::ROOT, hash: source.tree_root }];
        let mut lost_nodes = Vec::new();
        while let Some(subtree) = stack.pop() {
            let (mut holders, mut children) = (holders.clone(), None);
            let failure = loop {
                let (remote, source) = self.open_holders(&holders, source);
                let mut walk = TreeWalk::new(&remote, &source, vec![subtree]);
                walk.set_group_level(lost_level);
                let copied_walk = TreeWalk::new(&remote, &source, vec![subtree]);
                let error =
                    match sink.copy_subtrees(&remote, &source, copied_walk, Some(difference)).await
                    {
                        Err(RepairError::Fetch(error)) => error,
                        result => break result.map(|()| None::<(RemoteFile, FetchError)>)?,
                    };
                if children.is_none() && subtree.node.level > lost_level {
                    children = walk.fetch_subtrees().await.ok();
                }
                if !holders.replace_failed_servers(&error) {
                    break Some((remote, error));
                }
            };
            let Some((remote, error)) = failure else { continue };
            if !holders.is_unrecoverable(&remote, &error) {
                return Err(error.into());
            }
            if let Some(children) = children {
                stack.extend(difference.select_missing(sink, &children).await?.into_iter().rev());
            } else {
                sink.stage_lost_subtree(subtree).await?;
                lost_nodes.push(subtree.node);
            }
        }
        Ok(lost_nodes)
    }

    fn open_holders(&self, holders: &Holders, source: &TreeSource) -> (RemoteFile, TreeSource) {
        let (placement, mut source) = (holders.build_placement(), source.clone());
        source.excluded = placement.find_share_index(&self.server.id).into_iter().collect();
        (self.server.open_remote_file(placement), source)
    }
}
