//! Lies in a comparison of digests.

use truckee_protocol::{BucketAnswer, Refusal, Reply, SyncState};
use truckee_transport::Outcome;

use crate::Random;

/// Answers a comparison of `bucket_count` buckets without looking at any share.
pub(super) fn forge_comparison(bucket_count: usize, random: &mut Random) -> Outcome {
    let answer = match random.generate_index(6) {
        0 => return Outcome::Pending(Box::pin(std::future::pending())),
        1 => return Outcome::Ready(Err(Refusal::Syncing)),
        2 => BucketAnswer::Shares(Vec::new()),
        _ => BucketAnswer::Equal(SyncState::Synced),
    };
    Outcome::Ready(Ok(Reply::Comparison {
        answers: vec![answer; bucket_count],
        caller_position: None,
    }))
}
