//! Asks each peer once about all shares in a range of buckets, in place of one inspection for each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use truckee_format::ShareIndex;
use truckee_protocol::machine::repair::RepairEvent;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    Bucket, BucketAnswer, Reply, Request, ServerId, ShareDigest, ShareSet, SyncState,
};
use truckee_transport::Lane;

use crate::Server;
use crate::digests::Entry;
use crate::hosted_share::LockedShare;

/// A peer that has just started loads its shares first.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_PEER_COUNT: usize = 64;

/// The peers that the last sweep could not compare with.
#[derive(Default)]
pub(crate) struct FailedComparisons {
    servers: Mutex<BTreeSet<ServerId>>,
    /// Signals that one of them is running again. Unsynced shares may have waited for it.
    pub(super) peer_return: Notify,
}

impl FailedComparisons {
    pub(crate) fn record_request(&self, caller: ServerId) {
        if self.servers.lock().remove(&caller) {
            self.peer_return.notify_one();
        }
    }
}

enum PeerResult {
    /// Each list of shares is sorted.
    Answers(BTreeMap<Bucket, BucketAnswer>),
    /// An inspection would fail in the same way.
    Unreachable,
    /// It was slow, refused, or sent an invalid reply. It may still answer an inspection.
    Withheld,
}

/// The comparisons of one sweep.
#[derive(Default)]
pub(super) struct Comparison {
    /// The boot in which the last requests were sent.
    boot_id: u128,
    /// The results of those, by index in the digest table.
    peers: BTreeMap<u16, PeerResult>,
    /// A peer that withholds one answer delays no later page.
    withholding_peers: BTreeSet<u16>,
}

/// What a comparison says of one share's peers.
pub(super) struct PeerAnswers {
    boot_id: u128,
    digest: ShareDigest,
    pub(super) matches: Vec<(ShareIndex, SyncState)>,
    failed_shares: ShareSet,
    pub(super) has_mismatch: bool,
    pub(super) has_withheld_answer: bool,
}

impl PeerAnswers {
    /// Returns the events that replace the inspection of some peers. There are none if `share` has
    /// changed since, or its server has detected a rollback.
    pub(super) fn build_events(&self, share: &LockedShare) -> Vec<(ShareIndex, RepairEvent)> {
        let own = share.build_report();
        if own.compute_digest() != Some(self.digest) || share.get_boot_id() != self.boot_id {
            return Vec::new();
        }
        let reports = self.matches.iter().map(|&(index, state)| {
            (index, RepairEvent::Report(index, Box::new(own.build_peer_report(index)), state))
        });
        reports
            .chain(self.failed_shares.iter().map(|index| (index, RepairEvent::Failed(index))))
            .collect()
    }
}

async fn ask_peer(
    server: &Server,
    peer: ServerId,
    digests: Vec<(Bucket, ShareDigest)>,
) -> PeerResult {
    let buckets: Vec<_> = digests.iter().map(|(bucket, _)| *bucket).collect();
    let response = server.pool.send(peer, Lane::Interactive, Request::CompareShares(digests), None);
    match timeout(COMPARISON_TIMEOUT, response).await {
        Ok(Ok(Ok(Reply::Comparison { mut answers, caller_position })))
            if answers.len() == buckets.len() =>
        {
            caller_position.inspect(|position| server.rollback_detector.check_position(position));
            server.failed_comparisons.servers.lock().remove(&peer);
            let table = server.digests.table.lock();
            for (bucket, answer) in buckets.iter().zip(&mut answers) {
                if let BucketAnswer::Shares(shares) = answer {
                    // This bounds a liar's memory. A dropped digest only causes an inspection.
                    shares.truncate(2 * table.get_entries(*bucket).len() + 8);
                    shares.shrink_to_fit();
                    shares.sort_unstable();
                }
            }
            PeerResult::Answers(buckets.into_iter().zip(answers).collect())
        }
        Ok(Err(_)) => {
            server.failed_comparisons.servers.lock().insert(peer);
            PeerResult::Unreachable
        }
        _ => PeerResult::Withheld,
    }
}

impl Comparison {
    /// Replaces the results with those for `buckets`, and returns the entries that were compared.
    pub(super) async fn compare_buckets(
        &mut self,
        server: &Server,
        buckets: &[Bucket],
    ) -> Vec<Entry> {
        let (mut requests, mut entries) = (BTreeMap::<u16, Vec<_>>::new(), Vec::new());
        for bucket in buckets {
            {
                // A match holds only for the entries that the bucket had at this moment.
                let mut table = server.digests.table.lock();
                entries.extend_from_slice(table.get_entries(*bucket));
                for (peer, digest) in
                    table.summarize_bucket(*bucket).into_iter().flat_map(|it| &it.digests)
                {
                    requests.entry(*peer).or_default().push((*bucket, *digest));
                }
            }
            tokio::task::yield_now().await;
        }
        self.boot_id = server.rollback_detector.get_boot_id();
        let (roster, withholding_peers) = (&server.pool.get_roster(), &self.withholding_peers);
        let compare_with_peer = |(index, digests)| async move {
            let peer = server.digests.table.lock().servers.get_value(index);
            let result = match peer {
                Some(peer) if peer == server.id => return None,
                _ if withholding_peers.contains(&index) => PeerResult::Withheld,
                Some(peer) if roster.get_live_server(&peer).is_some() => {
                    ask_peer(server, peer, digests).await
                }
                _ => PeerResult::Unreachable,
            };
            Some((index, result))
        };
        let results =
            stream::iter(requests).map(compare_with_peer).buffer_unordered(CONCURRENT_PEER_COUNT);
        self.peers = results.boxed().filter_map(std::future::ready).collect().await;
        let withheld =
            self.peers.iter().filter(|(_, result)| matches!(result, PeerResult::Withheld));
        self.withholding_peers.extend(withheld.map(|(index, _)| index));
        entries
    }

    /// Returns the answers for one of the compared entries, unless it is not settled.
    pub(super) fn collect_answers(&self, entry: &Entry) -> Option<PeerAnswers> {
        let (digest, bucket) = (entry.get_digest()?, Bucket::from_file_id(&entry.file_id));
        let (matches, failed_shares, has_mismatch, has_withheld_answer) = Default::default();
        let mut answers = PeerAnswers {
            boot_id: self.boot_id,
            digest,
            matches,
            failed_shares,
            has_mismatch,
            has_withheld_answer,
        };
        for (index, peer) in (0..).map(ShareIndex).zip(&entry.members) {
            match self.peers.get(peer) {
                Some(PeerResult::Answers(buckets)) => {
                    let state = match buckets.get(&bucket)? {
                        BucketAnswer::Equal(state) => Some(*state),
                        BucketAnswer::Shares(shares) => shares
                            .binary_search_by_key(&digest, |it| it.0)
                            .ok()
                            .map(|it| shares[it].1),
                    };
                    answers.has_mismatch |= state.is_none();
                    answers.matches.extend(state.map(|state| (index, state)));
                }
                Some(result) => {
                    answers.failed_shares.insert(index);
                    answers.has_withheld_answer |= matches!(result, PeerResult::Withheld);
                }
                None => {}
            }
        }
        Some(answers)
    }
}
