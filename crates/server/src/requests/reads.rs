//! The requests that return data. The server checks nothing that it returns: readers verify it.

use truckee_format::{Hash, NodeId, RangeData, SegmentRange, Version, View};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    Epoch, MAX_ROOT_COUNT, PIN_LIFETIME, Refusal, Reply, get_max_range_segments, get_root_version,
};

use super::Answered;
use crate::hosted_share::LockedShare;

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
            View::Accepted(_) | View::Version(_) => Ok(()),
        }
    }

    pub(super) fn read_latest(
        &mut self,
        epoch: Epoch,
        known_version: Version,
        range: Option<SegmentRange>,
    ) -> Answered {
        self.get_machine().check_commit(epoch)?;
        if self.is_behind() {
            self.start_repair();
        }
        let view = View::Version(self.store.get_applied_version());
        let data = range.and_then(|range| self.read_range(view, range).ok());
        let latest_root = self.store.get_latest_root();
        let version = get_root_version(latest_root);
        let reply = Reply::Latest {
            version,
            root: latest_root.filter(|_| version > known_version).cloned(),
            data,
        };
        // The reader counts this share as a durable holder of the root.
        Ok(self.answer_after_root_sync(reply))
    }

    pub(super) fn read_range(
        &mut self,
        view: View,
        range: SegmentRange,
    ) -> Result<RangeData, Refusal> {
        self.check_range(range)?;
        self.check_view(view)?;
        self.store.read_range(view, range, true).map_err(|error| self.handle_store_error(error))
    }

    pub(super) fn get_node_hashes(
        &mut self,
        view: View,
        nodes: &[NodeId],
    ) -> Result<Vec<Hash>, Refusal> {
        self.check_view(view)?;
        self.store.get_node_hashes(view, nodes).map_err(|error| self.handle_store_error(error))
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

    pub(super) fn pin_version(&mut self, pin_id: u128, version: Version) -> Answered {
        self.store
            .pin(pin_id, version, PIN_LIFETIME)
            .map_err(|error| self.handle_store_error(error))?;
        Ok(Reply::Done.into())
    }

    pub(super) fn scrub_range(&mut self, range: SegmentRange) -> Answered {
        self.check_range(range)?;
        let nodes =
            self.store.find_damage(range).map_err(|error| self.handle_store_error(error))?;
        self.report_damage(nodes);
        Ok(Reply::Done.into())
    }
}
