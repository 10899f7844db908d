//! What the shares have answered in one freshness round.

use std::sync::Arc;

use truckee_format::{
    Encoding, Hash, RangeData, SegmentRange, ShareIndex, SignedProposal, SignedRoot, Version,
};
use truckee_protocol::machine::reader::changes_range;
use truckee_protocol::{AcceptorReport, Epoch, ShareSet, get_root_version};

use crate::{RangeCollector, RangeQuery};

/// One round of honest shares shows at most this many roots, and as many proposals.
const MAX_RECORD_COUNT: usize = 8;

/// The authenticated answers of one round, and the root that it has found.
#[derive(Default)]
pub(crate) struct ReadAnswers {
    pub(crate) epoch: Epoch,
    pub(crate) head: Option<Arc<SignedRoot>>,
    /// The shares that have `head` durably, if it needs a write-back.
    pub(crate) head_holders: ShareSet,
    /// The read's new deadline, if it has waited for a lease to expire.
    pub(crate) extended_deadline: Option<tokio::time::Instant>,
    versions: Vec<(ShareIndex, Version)>,
    /// The last blocks of each share that sent any, in the order of their arrival.
    ranges: Vec<(ShareIndex, RangeData)>,
    /// The shares whose last request asked for a proof.
    pub(crate) provers: ShareSet,
    roots: Vec<Arc<SignedRoot>>,
    pub(crate) proposals: Vec<Arc<SignedProposal>>,
}

fn add_record<T: PartialEq>(records: &mut Vec<Arc<T>>, record: Option<&Arc<T>>) {
    records.extend(
        record.filter(|it| records.len() < MAX_RECORD_COUNT && !records.contains(it)).cloned(),
    );
}

impl ReadAnswers {
    pub(crate) fn new(epoch: Epoch, known_root: Option<Arc<SignedRoot>>) -> Self {
        Self { epoch, roots: Vec::from_iter(known_root), ..Self::default() }
    }

    /// Adds the answer of the share `index`, whose latest root has `version`.
    pub(crate) fn add_answer(
        &mut self,
        index: ShareIndex,
        version: Version,
        report: &AcceptorReport,
        data: Option<RangeData>,
    ) {
        add_record(&mut self.roots, report.latest_root.as_ref());
        add_record(&mut self.proposals, report.accepted.as_ref());
        self.versions.retain(|(other, _)| *other != index);
        self.versions.push((index, version));
        if let Some(data) = data {
            self.ranges.retain(|(other, _)| *other != index);
            self.ranges.push((index, data));
        }
    }

    /// Returns the shares that are behind `version` by more than a commit in flight.
    pub(crate) fn select_lagging_shares(&self, version: Version) -> ShareSet {
        let lagging = self.versions.iter().filter(|(_, reported)| reported.get_next() < version);
        lagging.map(|(index, _)| *index).collect()
    }

    /// Returns the tree roots of the head's known ancestors in which `range` is the same.
    fn list_equivalent_trees(&self, range: SegmentRange) -> Vec<Hash> {
        let find_parent = |child: &&Arc<SignedRoot>| {
            let mut parents = self.roots.iter().filter(|it| it.version.get_next() == child.version);
            let parent = parents.find(|parent| parent.compute_digest() == child.parent)?;
            let mut bodies = self.proposals.iter().map(|proposal| &proposal.body);
            let body = bodies.find(|body| {
                body.version == child.version && body.compute_digest() == child.proposal_digest
            })?;
            (!changes_range(body, range)).then_some(parent)
        };
        let ancestors = std::iter::successors(self.head.as_ref(), find_parent).skip(1);
        ancestors.map(|root| root.tree_root).collect()
    }

    /// Verifies the newest blocks against the head's `tree_root`, until `query` lacks none.
    pub(crate) fn verify_range(
        self,
        encoding: Encoding,
        query: RangeQuery,
        tree_root: Hash,
    ) -> RangeCollector {
        let trees = self.list_equivalent_trees(query.range);
        let mut collector =
            RangeCollector::with_equivalent_trees(encoding, query, tree_root, trees);
        let head_version = get_root_version(self.head.as_ref());
        let current = self.versions.iter().filter(|(_, version)| *version == head_version);
        collector.current_shares = current.map(|(index, _)| *index).collect();
        let mut ranges = self.ranges.into_iter().rev();
        collector.add_answers(ranges.by_ref().take(collector.count_missing_shares()));
        for (index, data) in ranges {
            if collector.count_missing_shares() > 0 {
                collector.add_answer(index, data);
            }
        }
        if !collector.is_cached() && collector.get_proof().is_none() {
            collector.reject_provers(self.provers);
        }
        collector
    }
}
