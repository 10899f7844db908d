//! Finds the latest version, and makes sure that no later reader finds an older one.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use truckee_format::{RangeData, SegmentRange, ShareIndex, SignedRoot, Version};
use truckee_protocol::{Epoch, FileRequest, Refusal, Reply, ShareSet, get_root_version};
use truckee_transport::Lane;

use crate::remote_file::LATE_REPLY_PENALTY;
use crate::{Event, Failure, RangeCollector, RemoteFile, Round, Unavailable};

/// How long a reader waits for silent servers before it settles for a reduced write-back quorum.
const REDUCED_QUORUM_DELAY: Duration = Duration::from_secs(1);

/// The result of a freshness round.
pub struct LatestRead {
    /// The latest root, or `None` if the file's creator has committed no version.
    pub root: Option<Arc<SignedRoot>>,
    /// The records that came with it, to pass to [`RemoteFile::complete_range`].
    pub collector: Option<RangeCollector>,
}

/// The replies of one freshness round.
struct Survey {
    epoch: Epoch,
    head: Option<Arc<SignedRoot>>,
    versions: Vec<(ShareIndex, Version)>,
    answers: Vec<(ShareIndex, RangeData)>,
}

impl Survey {
    fn select_shares(&self, min_version: Version) -> ShareSet {
        self.versions
            .iter()
            .filter(|(_, version)| *version >= min_version)
            .map(|(index, _)| *index)
            .collect()
    }

    fn get_head_holders(&self) -> ShareSet {
        self.select_shares(get_root_version(self.head.as_ref()))
    }
}

impl RemoteFile {
    fn is_confirmed(&self, version: Version) -> bool {
        self.0.state.lock().confirmed_version >= version
    }

    /// Returns the highest root that this handle's readers may return with no write-back.
    fn get_readable_root(&self) -> Option<Arc<SignedRoot>> {
        self.0.state.lock().readable_root.clone()
    }

    fn is_readable(&self, version: Version) -> bool {
        get_root_version(self.0.state.lock().readable_root.as_ref()) >= version
    }

    /// Records that `root` is on every reachable server. That is not enough to acknowledge a write.
    fn mark_readable(&self, root: &Arc<SignedRoot>) {
        let readable_root = &mut self.0.state.lock().readable_root;
        if root.version > get_root_version(readable_root.as_ref()) {
            *readable_root = Some(root.clone());
        }
    }

    /// Records that a write quorum has `root`.
    pub fn mark_confirmed(&self, root: &Arc<SignedRoot>) {
        self.mark_readable(root);
        let mut state = self.0.state.lock();
        if root.version > state.confirmed_version {
            state.confirmed_version = root.version;
            drop(state);
            self.0.confirmation.notify_waiters();
        }
    }

    /// Returns a root at least as new as every one acknowledged or returned before the call, and in
    /// the same round trip asks k shares for `range`.
    pub async fn read_latest(
        &self,
        range: Option<SegmentRange>,
        deadline: Instant,
    ) -> Result<LatestRead, Unavailable> {
        let survey = loop {
            if let Some(survey) = self.survey_shares(range, deadline).await? {
                break survey;
            }
        };
        let Some(root) = survey.head.clone() else {
            return Ok(LatestRead { root: None, collector: None });
        };
        let holders = survey.get_head_holders();
        let is_new = !self.is_readable(root.version);
        {
            let mut state = self.0.state.lock();
            state.expects_new_version = is_new && root.version > state.own_version;
        }
        if is_new {
            self.wait_until_confirmed(&root, Some((survey.epoch, holders)), deadline).await?;
        } else {
            // Tell a share that lags by more than the commit in flight, so that it catches up.
            let lagging = survey
                .select_shares(Version(0))
                .difference(survey.select_shares(Version(root.version.0 - 1)));
            let request = FileRequest::Commit { epoch: survey.epoch, root: root.clone() };
            self.notify_shares(&self.get_placement(), lagging, &request);
        }
        let collector = range.map(|range| {
            let mut collector = RangeCollector::new(self.get_encoding(), range, root.tree_root);
            for (index, data) in survey.answers {
                if collector.count_missing_shares() > 0 {
                    collector.add_answer(index, data);
                }
            }
            collector
        });
        Ok(LatestRead { root: Some(root), collector })
    }

    /// Collects R latest roots. Returns `None` if the file moved meanwhile.
    async fn survey_shares(
        &self,
        range: Option<SegmentRange>,
        deadline: Instant,
    ) -> Result<Option<Survey>, Unavailable> {
        let mut round = Round::new(self, Lane::Interactive, deadline);
        let placement = round.get_placement();
        let (epoch, quorums) = (placement.epoch, placement.quorums);
        let ranking = self.rank_shares(&placement, placement.get_all_shares());
        let mut unasked = ranking.shares.into_iter();
        let head = self.get_readable_root();
        let known_version = get_root_version(head.as_ref());
        let mut survey = Survey { epoch, head, versions: Vec::new(), answers: Vec::new() };

        // A new version must be on W servers before it is returned. Asking W at once saves a round.
        let expects_new_version = self.0.state.lock().expects_new_version;
        let root_target = usize::from(if expects_new_version {
            quorums.write.max(quorums.read)
        } else {
            quorums.read
        });
        let data_target = range.map_or(0, |_| placement.encoding.needed_shares());
        let [mut late, mut data_shares] = [ShareSet::default(); 2];
        let mut hedge_time = Instant::now() + ranking.hedge_delay;
        loop {
            let answered = survey.select_shares(Version(0));
            loop {
                let awaited = round.get_awaited_shares().difference(late);
                let needs_data = survey.answers.len()
                    + awaited.intersection(data_shares).count_shares()
                    < data_target;
                let needs_root = answered.union(awaited).count_shares() < root_target;
                let Some(index) = (needs_data || needs_root).then(|| unasked.next()).flatten()
                else {
                    break;
                };
                if needs_data {
                    data_shares.insert(index);
                }
                let range = range.filter(|_| needs_data);
                round.send_request(index, FileRequest::ReadLatest { epoch, known_version, range });
                hedge_time = Instant::now() + ranking.hedge_delay;
            }
            let awaited = round.get_awaited_shares().difference(late);
            if quorums.is_read_quorum(answered) {
                let awaits_data = survey.answers.len() < data_target
                    && !awaited.intersection(data_shares).is_empty();
                let holders = survey.get_head_holders();
                let awaits_holders = !self.is_readable(get_root_version(survey.head.as_ref()))
                    && !quorums.is_write_quorum(holders)
                    && quorums.is_write_quorum(holders.union(awaited));
                if !awaits_data && !awaits_holders {
                    for index in late.intersection(round.get_awaited_shares()).iter() {
                        self.penalize_share(index, LATE_REPLY_PENALTY);
                    }
                    return Ok(Some(survey));
                }
            }
            match round.receive_event((!awaited.is_empty()).then_some(hedge_time)).await {
                Event::Reply(index, Reply::Latest { version, root, data })
                    if version <= known_version
                        || root.as_ref().is_some_and(|root| {
                            root.version == version && self.authenticate_root(root)
                        }) =>
                {
                    if version > get_root_version(survey.head.as_ref()) {
                        survey.head = root;
                    }
                    survey.versions.push((index, version));
                    match data {
                        Some(data) => survey.answers.push((index, data)),
                        None if data_shares.contains(index) => {
                            self.penalize_share(index, LATE_REPLY_PENALTY)
                        }
                        None => {}
                    }
                }
                Event::Reply(index, _) => round.record_failure(index, Failure::InvalidReply),
                Event::Failed(..) => {}
                Event::Timer => late = round.get_awaited_shares(),
                Event::Moved => return Ok(None),
                Event::Ended if quorums.is_read_quorum(answered) => return Ok(Some(survey)),
                Event::Ended => {
                    self.refresh_placement_until(deadline).await;
                    if self.get_placement().epoch > epoch {
                        return Ok(None);
                    }
                    return Err(round.build_error(
                        "reading the latest version",
                        quorums.read.into(),
                        answered,
                    ));
                }
            }
        }
    }

    /// Waits until a write quorum has `root`. The caller must not report the root before then.
    ///
    /// If this process is committing the root, that commit normally does it. Otherwise the root is
    /// written back. A reader passes the shares that it knows to have the root; it may settle for a
    /// reduced quorum, which a writer may not.
    pub async fn wait_until_confirmed(
        &self,
        root: &Arc<SignedRoot>,
        reader_holders: Option<(Epoch, ShareSet)>,
        deadline: Instant,
    ) -> Result<(), Unavailable> {
        let placement = self.get_placement();
        if reader_holders.is_some_and(|(epoch, holders)| {
            epoch == placement.epoch && placement.quorums.is_write_quorum(holders)
        }) {
            self.mark_confirmed(root);
        }
        if self.is_confirmed(root.version) {
            return Ok(());
        }
        let is_own_version = self.0.state.lock().own_version >= root.version;
        let write_back = async {
            if is_own_version {
                tokio::time::sleep(2 * self.estimate_hedge_delay(&placement)).await;
            }
            let _guard = timeout_at(deadline, self.0.write_back_lock.lock()).await;
            self.commit_root(root, reader_holders, deadline).await
        };
        let confirmation = async {
            loop {
                let notified = self.0.confirmation.notified();
                if self.is_confirmed(root.version) {
                    return;
                }
                notified.await;
            }
        };
        tokio::select! {
            biased;
            () = confirmation => Ok(()),
            result = write_back => result,
        }
    }

    /// Sends `root` to every share that is not known to have it, until a write quorum has it.
    pub async fn commit_root(
        &self,
        root: &Arc<SignedRoot>,
        reader_holders: Option<(Epoch, ShareSet)>,
        deadline: Instant,
    ) -> Result<(), Unavailable> {
        'placement: loop {
            let mut round = Round::new(self, Lane::Interactive, deadline);
            let placement = round.get_placement();
            let (epoch, quorums) = (placement.epoch, placement.quorums);
            let known_holders = reader_holders.filter(|holders| holders.0 == epoch);
            let mut holders = known_holders.map_or(ShareSet::default(), |holders| holders.1);
            let request = FileRequest::Commit { epoch, root: root.clone() };
            round.send_to_shares(placement.get_all_shares().difference(holders), &request);
            let settle_time = Instant::now() + REDUCED_QUORUM_DELAY;
            let mut syncing_shares = ShareSet::default();
            while !quorums.is_write_quorum(holders) {
                let may_settle = reader_holders.is_some()
                    && quorums.is_reduced_write_back_quorum(&placement.encoding, holders);
                let reachable =
                    round.get_awaited_shares().union(syncing_shares).difference(holders);
                if may_settle && (reachable.is_empty() || Instant::now() >= settle_time) {
                    self.mark_readable(root);
                    return Ok(());
                }
                match round.receive_event(may_settle.then_some(settle_time)).await {
                    Event::Reply(index, _) => holders.insert(index),
                    Event::Failed(index, Failure::Refused(Refusal::Syncing)) => {
                        syncing_shares.insert(index)
                    }
                    Event::Failed(..) | Event::Timer => {}
                    Event::Moved => continue 'placement,
                    Event::Ended => {
                        return Err(round.build_error(
                            "committing the root",
                            quorums.write.into(),
                            holders,
                        ));
                    }
                }
            }
            self.mark_confirmed(root);
            return Ok(());
        }
    }
}
