//! Checks that the servers still serve a tree, so that the cache reveals nothing that they would refuse.
//!
//! Anyone can learn a replaced version's root. Without this check, a reviewer could name it and read what was cut.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_format::{Hash, NodeId, View};
use truckee_protocol::{FileRequest, Refusal, Reply, ShareSet};
use truckee_quorum::{Event, Failure, RemoteFile, Round, TreeSource};
use truckee_transport::Lane;

/// How long a finished round counts, from its start.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(1);
/// The most trees of one file that are being confirmed, or were within that time.
const MAX_TREE_COUNT: usize = 256;

struct Confirmation {
    tree: (View, Hash),
    start_time: Instant,
    result: Shared<BoxFuture<'static, Result<(), Refusal>>>,
}

/// The recent rounds of one file.
#[derive(Default)]
pub(crate) struct Confirmations(Mutex<Vec<Confirmation>>);

impl Confirmations {
    /// Fails unless enough shares have just named the root hash of `source` for its view.
    pub(crate) async fn confirm_tree(
        &self,
        remote: &RemoteFile,
        source: &TreeSource,
    ) -> Result<(), Refusal> {
        let result = {
            let (mut recent, tree) = (self.0.lock(), (source.view, source.tree_root));
            recent.retain(|it| {
                it.result.peek().is_none() || it.start_time.elapsed() < CONFIRMATION_LIFETIME
            });
            match recent.iter().find(|confirmation| confirmation.tree == tree) {
                Some(confirmation) => confirmation.result.clone(),
                None if recent.len() >= MAX_TREE_COUNT => {
                    return Err(Refusal::Overloaded(format!(
                        "{MAX_TREE_COUNT} versions of one file"
                    )));
                }
                None => {
                    let result = run_round(remote.clone(), source.clone()).boxed().shared();
                    recent.push(Confirmation {
                        tree,
                        start_time: Instant::now(),
                        result: result.clone(),
                    });
                    tokio::spawn(result.clone());
                    result
                }
            }
        };
        result.await
    }
}

async fn run_round(remote: RemoteFile, source: TreeSource) -> Result<(), Refusal> {
    let TreeSource { view, root, tree_root, timeout, .. } = source;
    let (encoding, deadline) = (remote.get_encoding(), Instant::now() + timeout);
    // A reader would need k shares too, and one must be honest.
    let needed_count = encoding.needed_shares().max(encoding.tolerated_liars() + 1);
    let request = FileRequest::GetNodes { view, root, nodes: vec![NodeId::ROOT] };
    'placement: loop {
        let mut round = Round::new(&remote, Lane::Interactive, deadline);
        round.send_to_shares(round.get_placement().get_all_shares(), &request);
        let (mut confirming_shares, mut last_refusal) =
            (ShareSet::default(), Refusal::ViewUnavailable(None));
        while confirming_shares.count_shares() < needed_count {
            match round.receive_event(None).await {
                Event::Reply(index, Reply::Nodes(hashes)) if hashes == [tree_root] => {
                    confirming_shares.insert(index)
                }
                Event::Failed(_, Failure::Refused(refusal)) => last_refusal = refusal,
                Event::Moved => continue 'placement,
                Event::Ended => return Err(last_refusal),
                _ => {}
            }
        }
        return Ok(());
    }
}
