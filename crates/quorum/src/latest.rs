//! Finds the latest version, and makes sure that no later reader finds an older one.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use truckee_format::{RangeData, SegmentRange, ShareIndex, SignedRoot, Version};
use truckee_protocol::{Epoch, FileRequest, Quorums, Refusal, Reply, ShareSet, get_root_version};
use truckee_transport::Lane;

use crate::ranking::LATE_REPLY_PENALTY;
use crate::shared_round::{Follower, RoundRole};
use crate::{Event, Failure, RangeCollector, RemoteFile, Round, Unavailable};

/// How long a reader waits for silent servers before it settles for a reduced write-back quorum.
const REDUCED_QUORUM_DELAY: Duration = Duration::from_secs(1);
/// How long a follower waits before it runs its own round. The leader's caller may stop polling the
/// leader without dropping it.
const MAX_FOLLOW_DURATION: Duration = Duration::from_secs(1);
/// A handle that signed a version this recently expects no other client's version.
const ACTIVE_WRITER_DURATION: Duration = Duration::from_secs(1);

/// The replies that a survey waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// The records of k shares, and the roots of a read quorum.
    Quorum,
    /// Only the records. The survey's head may be stale.
    Data,
}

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
        let _permit = self.admit_read(deadline).await?;
        let _active_read = self.0.rounds.begin_read();
        let leader = match self.0.rounds.join_round() {
            RoundRole::Leader(round) => Some(round.admit_followers().await),
            RoundRole::Follower(follower) => {
                if let Some(survey) = self.follow_round(follower, range, deadline).await {
                    return self.conclude_survey(survey, range, deadline).await;
                }
                // A suspended leader would otherwise delay every later read.
                self.0.rounds.close_round();
                None
            }
        };
        let survey = loop {
            if let Some(survey) = self.survey_shares(range, Scope::Quorum, deadline).await? {
                break survey;
            }
        };
        let latest = self.conclude_survey(survey, range, deadline).await?;
        if let Some(leader) = leader {
            leader.publish_root(latest.root.clone());
        }
        Ok(latest)
    }

    /// Asks k shares for `range`, and takes the freshness of its root from the leader's round.
    /// Returns `None` if the caller must run a round of its own.
    async fn follow_round(
        &self,
        follower: Follower,
        range: Option<SegmentRange>,
        deadline: Instant,
    ) -> Option<Survey> {
        let now = Instant::now();
        let deadline = now + MAX_FOLLOW_DURATION.min((deadline - now) / 2);
        let mut survey = self.survey_shares(range, Scope::Data, deadline).await.ok()??;
        let root = timeout_at(deadline, follower.wait_for_root()).await.ok()??;
        if root.version > get_root_version(survey.head.as_ref()) {
            survey.head = Some(root);
        }
        Some(survey)
    }

    /// Makes the head of `survey` safe to return, and verifies the records against it.
    async fn conclude_survey(
        &self,
        survey: Survey,
        range: Option<SegmentRange>,
        deadline: Instant,
    ) -> Result<LatestRead, Unavailable> {
        self.check_fork()?;
        let Some(root) = survey.head.clone() else {
            return Ok(LatestRead { root: None, collector: None });
        };
        let holders = survey.get_head_holders();
        if !self.is_readable(root.version) {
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
            let mut answers = survey.answers.into_iter();
            collector.add_answers(answers.by_ref().take(collector.count_missing_shares()));
            for (index, data) in answers {
                if collector.count_missing_shares() > 0 {
                    collector.add_answer(index, data);
                }
            }
            collector
        });
        Ok(LatestRead { root: Some(root), collector })
    }

    /// Returns how many shares a freshness round asks for their roots.
    ///
    /// Another process's version must be on W servers before it is returned, so asking W at once
    /// saves a round trip. The file's active writer expects no such version.
    fn count_root_requests(&self, quorums: Quorums) -> usize {
        let state = self.0.state.lock();
        let is_active_writer = state.own_commit.as_ref().is_some_and(|own| {
            own.version >= get_root_version(state.readable_root.as_ref())
                && own.time.elapsed() < ACTIVE_WRITER_DURATION
        });
        if is_active_writer { quorums.read } else { quorums.read.max(quorums.write) }.into()
    }

    /// Collects the replies that `scope` names. Returns `None` if the file moved meanwhile.
    async fn survey_shares(
        &self,
        range: Option<SegmentRange>,
        scope: Scope,
        deadline: Instant,
    ) -> Result<Option<Survey>, Unavailable> {
        let mut round = Round::new(self, Lane::Interactive, deadline);
        let placement = round.get_placement();
        let (epoch, quorums) = (placement.epoch, placement.quorums);
        let ranking = self.rank_shares(&placement, placement.get_all_shares());
        let hedge_delay = self.begin_hedged_round(&ranking);
        let mut unasked = ranking.shares.into_iter();
        let head = self.get_readable_root();
        // A share omits a root that the reader has, which would hide another root of that version.
        let compares_roots = scope == Scope::Quorum && self.is_root_comparison_due();
        let known_version =
            Version(get_root_version(head.as_ref()).0.saturating_sub(compares_roots.into()));
        let mut survey = Survey { epoch, head, versions: Vec::new(), answers: Vec::new() };

        let root_count = if scope == Scope::Data { 0 } else { self.count_root_requests(quorums) };
        let needed_data_count = range.map_or(0, |_| placement.encoding.needed_shares());
        let [mut late, mut data_shares] = [ShareSet::default(); 2];
        let mut hedge_time = Instant::now() + hedge_delay;
        loop {
            let answered = survey.select_shares(Version(0));
            loop {
                let awaited = round.get_awaited_shares().difference(late);
                let needs_data = survey.answers.len()
                    + awaited.intersection(data_shares).count_shares()
                    < needed_data_count;
                let needs_root = answered.union(awaited).count_shares() < root_count;
                let Some(index) = (needs_data || needs_root).then(|| unasked.next()).flatten()
                else {
                    break;
                };
                if needs_data {
                    data_shares.insert(index);
                }
                let range = range.filter(|_| needs_data);
                round.send_request(index, FileRequest::ReadLatest { epoch, known_version, range });
                hedge_time = Instant::now() + hedge_delay;
            }
            let awaited = round.get_awaited_shares().difference(late);
            if scope == Scope::Data || quorums.is_read_quorum(answered) {
                let awaits_data = survey.answers.len() < needed_data_count
                    && !awaited.intersection(data_shares).is_empty();
                let holders = survey.get_head_holders();
                let awaits_holders = scope == Scope::Quorum
                    && !self.is_readable(get_root_version(survey.head.as_ref()))
                    && !quorums.is_write_quorum(holders)
                    && quorums.is_write_quorum(holders.union(awaited));
                if !awaits_data && !awaits_holders {
                    for index in late.intersection(round.get_awaited_shares()).iter() {
                        self.penalize_share(index, LATE_REPLY_PENALTY);
                    }
                    if compares_roots {
                        self.0.state.lock().last_root_comparison = Some(Instant::now());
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
                Event::Timer => {
                    self.record_hedge();
                    late = round.get_awaited_shares();
                }
                Event::Moved => return Ok(None),
                Event::Ended if quorums.is_read_quorum(answered) => return Ok(Some(survey)),
                Event::Ended => {
                    self.check_fork()?;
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

    /// Writes back the highest root that any server has shown, so that the next read starts from it.
    ///
    /// A dead writer's last root may be on too few servers for a read quorum to meet it, while those
    /// servers have dropped the version before it.
    pub async fn write_back_highest_root(&self, deadline: Instant) -> Result<(), Unavailable> {
        match self.get_highest_root().filter(|root| !self.is_readable(root.version)) {
            Some(root) => {
                let holders = (self.get_placement().epoch, ShareSet::default());
                self.wait_until_confirmed(&root, Some(holders), deadline).await
            }
            None => Ok(()),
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
        let is_own_version =
            self.0.state.lock().own_commit.as_ref().is_some_and(|own| own.version >= root.version);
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
        let writer_key = self.0.state.lock().own_commit.as_ref().map(|own| own.key.clone());
        'placement: loop {
            let mut round = Round::new(self, Lane::Interactive, deadline);
            if let Some(key) = &writer_key {
                round = round.with_writer_key(key);
            }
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
