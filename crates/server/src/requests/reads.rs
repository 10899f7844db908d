//! The requests that return data. Readers verify it, so the server hashes only the records of a pending
//! proposal.

use std::sync::Arc;

use truckee_format::{NodeId, SegmentRange, Version, View};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    MAX_ROOT_COUNT, Omissions, Refusal, Reply, Response, TreeProof, get_max_range_segments,
};
use truckee_store::{IoPriority, TreeView};

use super::{Answer, Answered};
use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

pub(super) enum ReadSubject {
    Range(SegmentRange, Version, Omissions),
    /// A range of the accepted proposal. Invalid records would prove a lie, so damaged ones are refused.
    PendingRange(SegmentRange),
    Nodes(Vec<NodeId>),
    /// The changed nodes of a proposal, then their siblings.
    Proof {
        nodes: Vec<NodeId>,
        change_count: usize,
    },
    Damage(SegmentRange),
}

/// A read of the tree that the share had when the request was dispatched. It holds no lock, so later
/// requests do not wait for it.
pub(super) struct PendingRead {
    hosted: Arc<HostedShare>,
    /// The name of the tree in `view`.
    name: View,
    view: TreeView,
    subject: ReadSubject,
}

impl PendingRead {
    /// Adds the result to `reply`. If the reply's data is optional, a failure only omits it.
    pub(super) async fn complete_reply(self, server: &Server, mut reply: Reply) -> Response {
        let Self { hosted, name, view, subject } = self;
        let convert_error = |error| {
            let _guard = server.state_lock.acquire_guard();
            hosted.lock(server).handle_view_error(name, error)
        };
        match subject {
            ReadSubject::Range(range, version, omissions) => {
                let view = if omissions.skips_server_cache { view.skip_cache() } else { view };
                let result = match omissions.get_proof_level(version) {
                    0 => view.read_records(range).await,
                    _ => view.read_range(range, true).await,
                };
                if omissions.skips_server_cache {
                    // A verification also covers the header, without which a restart loses the blocks.
                    _ = Box::pin(hosted.store_share.scrub_header(IoPriority::Foreground)).await;
                }
                let mut result = result.map_err(convert_error);
                result.iter_mut().for_each(|data| omissions.trim_answer(version, range, data));
                match &mut reply {
                    Reply::Head(head) => head.data = result.ok(),
                    _ => return result.map(Reply::Range),
                }
            }
            ReadSubject::PendingRange(range) => {
                let data = view.read_range(range, true).await.map_err(convert_error)?;
                let share = &hosted.store_share;
                let leaves =
                    data.compute_leaves(&share.get_encoding(), share.get_share_index(), range);
                let is_valid = leaves.as_ref() == Some(&data.leaves);
                return if is_valid { Ok(Reply::Range(data)) } else { Err(Refusal::Damaged) };
            }
            ReadSubject::Nodes(nodes) => {
                return view.get_node_hashes(&nodes).await.map(Reply::Nodes).map_err(convert_error);
            }
            ReadSubject::Proof { nodes, change_count } => {
                let result = view.get_node_hashes(&nodes).await.map_err(convert_error);
                if let (Reply::Accepted { proof, .. }, Ok(mut replaced)) = (&mut reply, result) {
                    let siblings = replaced.split_off(change_count);
                    *proof = Some(TreeProof { replaced, siblings });
                }
            }
            ReadSubject::Damage(range) => {
                let nodes = Box::pin(view.find_damage(range)).await.map_err(convert_error)?;
                let _guard = server.state_lock.acquire_guard();
                match name {
                    View::Retained(version) => {
                        hosted.lock(server).report_retained_damage(version, nodes)
                    }
                    _ => hosted.lock(server).report_damage(nodes),
                }
            }
        }
        Ok(reply)
    }
}

impl LockedShare<'_> {
    fn check_range(&self, range: SegmentRange) -> Result<(), Refusal> {
        let limit = get_max_range_segments(&self.hosted.store_share.get_encoding());
        if range.is_empty() || range.count_segments() > limit {
            return Err(Refusal::Invalid(format!(
                "the range has {} segments; expected 1 to {limit}",
                range.count_segments()
            )));
        }
        Ok(())
    }

    /// A copy that has never voted must not deny a proposal that its lost predecessor accepted.
    fn check_view(&self, view: View) -> Result<(), Refusal> {
        match view {
            View::Accepted(_) if self.get_control().voted_epoch.is_none() => {
                Err(Refusal::NoSuchShare)
            }
            View::Accepted(digest)
                if self
                    .get_hash_only_proposal()
                    .is_some_and(|held| held.body.compute_digest() == digest) =>
            {
                Err(Refusal::DiskFull)
            }
            View::Accepted(_) | View::Staged(_) | View::Version(_) | View::Retained(_) => Ok(()),
        }
    }

    pub(super) fn start_read(
        &mut self,
        view: View,
        subject: ReadSubject,
    ) -> Result<PendingRead, Refusal> {
        if let ReadSubject::Range(range, ..)
        | ReadSubject::PendingRange(range)
        | ReadSubject::Damage(range) = subject
        {
            self.check_range(range)?;
        }
        self.check_view(view)?;
        let is_scrub = matches!(subject, ReadSubject::Damage(_));
        let priority = if is_scrub { IoPriority::Bulk } else { IoPriority::Foreground };
        let result = self.store.get_view(view, priority);
        let tree = result.map_err(|error| self.handle_view_error(view, error))?;
        Ok(PendingRead { hosted: self.hosted.clone(), name: view, view: tree, subject })
    }

    pub(super) fn start_applied_read(
        &mut self,
        range: SegmentRange,
        omissions: Omissions,
    ) -> Option<PendingRead> {
        let version = self.store.get_applied_version();
        self.start_read(View::Version(version), ReadSubject::Range(range, version, omissions)).ok()
    }

    fn answer_with_read(&mut self, view: View, subject: ReadSubject) -> Answered {
        Ok(Answer { read: Some(self.start_read(view, subject)?), ..Reply::Done.into() })
    }

    pub(super) fn answer_range_request(
        &mut self,
        view: View,
        range: SegmentRange,
        omissions: Omissions,
    ) -> Answered {
        let subject = match view {
            View::Version(version) | View::Retained(version) => {
                ReadSubject::Range(range, version, omissions)
            }
            View::Accepted(_) | View::Staged(_) => ReadSubject::PendingRange(range),
        };
        self.answer_with_read(view, subject)
    }

    pub(super) fn answer_nodes_request(&mut self, view: View, nodes: Vec<NodeId>) -> Answered {
        self.answer_with_read(view, ReadSubject::Nodes(nodes))
    }

    pub(super) fn list_roots(&mut self, newest: Version, count: u32) -> Answered {
        let versions = (1..=newest.0).rev().take(count.min(MAX_ROOT_COUNT) as usize);
        let roots: Vec<_> = versions
            .map_while(|version| self.store.get_historic_root(Version(version)).ok().flatten())
            .collect();
        if roots.is_empty() {
            return Err(Refusal::ViewUnavailable(self.store.get_latest_root().cloned()));
        }
        Ok(Reply::Roots(roots).into())
    }

    pub(super) fn scrub_range(&mut self, view: View, range: SegmentRange) -> Answered {
        self.answer_with_read(view, ReadSubject::Damage(range))
    }
}
