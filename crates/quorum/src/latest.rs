//! Finds the latest version, and makes sure that no later reader finds an older one.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use truckee_format::{SegmentRange, SignedRoot};
use truckee_protocol::machine::reader::{ReadGoal, SnapshotRound};
use truckee_protocol::{FileRequest, ShareSet, get_root_version};

use crate::own_writes::ACTIVE_WRITER_DURATION;
use crate::quorum_read::QuorumRead;
use crate::read_answers::ReadAnswers;
use crate::shared_round::{Follower, RoundRole};
use crate::{RangeCollector, RangeQuery, RemoteFile, Unavailable};

/// How long a follower waits before it runs its own round. The leader's caller may stop polling the
/// leader without dropping it.
const MAX_FOLLOW_DURATION: Duration = Duration::from_secs(1);

/// The result of a freshness round.
pub struct LatestRead {
    /// The latest root, or `None` if the file's creator has committed no version.
    pub root: Option<Arc<SignedRoot>>,
    /// The records that came with it, to pass to [`RemoteFile::complete_range`].
    pub collector: Option<RangeCollector>,
}

fn find_uncached_range(query: Option<&RangeQuery>) -> Option<SegmentRange> {
    query.filter(|query| !query.is_fully_cached()).map(|query| query.range)
}

impl RemoteFile {
    /// Returns a root at least as new as every one acknowledged or returned before the call, and in
    /// the same round trip asks k shares for `query`.
    pub async fn read_latest(
        &self,
        query: Option<RangeQuery>,
        deadline: Instant,
    ) -> Result<LatestRead, Unavailable> {
        if let Some(root) = self.get_snapshot_root() {
            return Ok(LatestRead { root: Some(root.clone()), collector: None });
        }
        let range = find_uncached_range(query.as_ref());
        self.run_in_window(range, deadline, |it| self.share_freshness_round(query, it)).await
    }

    async fn share_freshness_round(
        &self,
        query: Option<RangeQuery>,
        deadline: Instant,
    ) -> Result<LatestRead, Unavailable> {
        let _active_read = self.0.rounds.begin_read();
        let leader = match self.0.rounds.join_round() {
            RoundRole::Leader(round) => Some(round.admit_followers().await),
            RoundRole::Follower(follower) => {
                if let Some(answers) = self.follow_round(follower, query.as_ref(), deadline).await {
                    return self.conclude_read(answers, query, deadline).await;
                }
                // A suspended leader would otherwise delay every later read.
                self.0.rounds.close_round();
                None
            }
        };
        let latest = self.run_freshness_round(query, ReadGoal::Version, deadline).await?;
        if let Some(leader) = leader {
            leader.publish_root(latest.root.clone());
        }
        Ok(latest)
    }

    /// Like [`Self::read_latest`], but the root is only as new as `query` and the file's size need.
    /// So it does not wait for another client's edit elsewhere in the file.
    pub async fn read_latest_bytes(
        &self,
        query: Option<RangeQuery>,
        deadline: Instant,
    ) -> Result<LatestRead, Unavailable> {
        // Such a round is fresh for no other range, so rounds are shared unless another client writes.
        let proposal_time = self.0.state.lock().last_foreign_proposal_time;
        if proposal_time.is_none_or(|time| time.elapsed() > ACTIVE_WRITER_DURATION) {
            return self.read_latest(query, deadline).await;
        }
        let range = find_uncached_range(query.as_ref());
        let read = |deadline| self.run_freshness_round(query, ReadGoal::Bytes, deadline);
        Box::pin(self.run_in_window(range, deadline, read)).await
    }

    /// Learns the placement and the roots of a read quorum. It writes nothing back and waits for no
    /// pending proposal, so [`RemoteFile::get_highest_root`] is then only a lower bound.
    pub async fn refresh_highest_root(&self, deadline: Instant) -> Result<(), Unavailable> {
        let start_time = self.get_pool().get_boot_time();
        while QuorumRead::new(self, None, ReadGoal::Roots, deadline)
            .collect_answers(deadline)
            .await?
            .is_none()
        {}
        self.record_head_check(start_time);
        self.check_fork()
    }

    pub(crate) async fn run_freshness_round(
        &self,
        query: Option<RangeQuery>,
        mut goal: ReadGoal,
        deadline: Instant,
    ) -> Result<LatestRead, Unavailable> {
        loop {
            let start_time = self.get_pool().get_boot_time();
            let answers = {
                let mut read = QuorumRead::new(self, query.as_ref(), goal, deadline);
                let Some(answers) = read.collect_answers(deadline).await? else { continue };
                if let ReadGoal::Snapshot(_, round) = &mut goal
                    && read.needs_fence_round()
                {
                    *round = SnapshotRound::Fence;
                    continue;
                }
                answers
            };
            self.record_head_check(start_time);
            return self.conclude_read(answers, query, deadline).await;
        }
    }

    fn has_foreign_writer(&self) -> bool {
        let root_time = self.0.state.lock().last_foreign_root_time;
        root_time.is_some_and(|time| time.elapsed() < ACTIVE_WRITER_DURATION)
    }

    /// Asks k shares for `query` unless it is likely to stay cached, and takes
    /// the freshness of its root from the leader's round.
    /// Returns `None` if the caller must run a round of its own.
    async fn follow_round(
        &self,
        follower: Follower,
        query: Option<&RangeQuery>,
        deadline: Instant,
    ) -> Option<ReadAnswers> {
        let now = Instant::now();
        let deadline = now + MAX_FOLLOW_DURATION.min((deadline - now) / 2);
        let mut answers =
            if query.is_none_or(|query| query.is_fully_cached() && !self.has_foreign_writer()) {
                ReadAnswers::new(self.get_placement().epoch, None)
            } else {
                let mut read = QuorumRead::new(self, query, ReadGoal::Blocks, deadline);
                read.collect_answers(deadline).await.ok()??
            };
        // The link may have delayed both rounds.
        let deadline = deadline
            .max(self.get_pool().get_progress_time().map_or(now, |time| time + (deadline - now)));
        let root = timeout_at(deadline, follower.wait_for_root()).await.ok()??;
        if root.version > get_root_version(answers.head.as_ref()) {
            (answers.head, answers.head_holders) = (Some(root), ShareSet::default());
        }
        Some(answers)
    }

    /// Makes the head of `answers` safe to return, and verifies the records against it.
    async fn conclude_read(
        &self,
        answers: ReadAnswers,
        query: Option<RangeQuery>,
        deadline: Instant,
    ) -> Result<LatestRead, Unavailable> {
        self.check_fork()?;
        let Some(root) = answers.head.clone() else {
            return Ok(LatestRead { root: None, collector: None });
        };
        let deadline = answers.extended_deadline.unwrap_or(deadline);
        self.wait_until_confirmed(&root, Some((answers.epoch, answers.head_holders)), deadline)
            .await?;
        // Tell a share that lags by more than the commit in flight, so that it catches up.
        let lagging = answers.select_lagging_shares(root.version);
        let request = FileRequest::PublishRoot {
            epoch: answers.epoch,
            root: root.clone(),
            siblings: Arc::default(),
        };
        self.notify_shares(&self.get_placement(), lagging, &request);
        let collector =
            query.map(|query| answers.verify_range(self.get_encoding(), query, root.tree_root));
        Ok(LatestRead { root: Some(root), collector })
    }
}
