//! What this process's writer tells the readers of the same handle, and the delivery of its root.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use truckee_format::{Hash, ShareIndex, SignedProposal, SignedRoot, SigningKey, Version};
use truckee_protocol::{FileRequest, HeadRequest, Request, ShareSet};
use truckee_transport::{Lane, PendingResponse};

use crate::remote_file::State;
use crate::{RemoteFile, Round};

/// A client that wrote this recently is expected to write the next version too.
pub(crate) const ACTIVE_WRITER_DURATION: Duration = Duration::from_secs(1);
/// How long after a write its unreachable members get the root from their peers.
const DELIVERY_CHECK_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct OwnWrites {
    /// The last proposal of a body that had never been proposed before.
    pub(crate) proposal: Option<Arc<SignedProposal>>,
    last_root: Option<OwnRoot>,
    /// When the last root was signed whose delivery a running task has yet to check.
    unchecked_root_time: Option<Instant>,
}

struct OwnRoot {
    root: Arc<SignedRoot>,
    siblings: Arc<[Hash]>,
    signing_time: Instant,
    /// A request that proves the file's key spares each server the root's signature check.
    key: Arc<SigningKey>,
    /// The shares to which no request has carried the root yet.
    unsent_shares: ShareSet,
}

impl OwnWrites {
    /// Returns whether this process has signed `version` or a later one.
    pub(crate) fn has_signed(&self, version: Version) -> bool {
        self.last_root.as_ref().is_some_and(|own| own.root.version >= version)
    }

    pub(crate) fn is_active_writer(&self, known_version: Version) -> bool {
        self.has_signed(known_version)
            && self.last_root.iter().all(|own| own.signing_time.elapsed() < ACTIVE_WRITER_DURATION)
    }
}

impl RemoteFile {
    /// Remembers a proposal that is about to leave, with its parent root, for all shares.
    ///
    /// Reads on this handle do not wait for it, so `is_new_body` must be false if any earlier ballot
    /// has proposed its body.
    pub fn remember_own_proposal(&self, proposal: &Arc<SignedProposal>, is_new_body: bool) {
        let State { own_writes, verified_proposal, .. } = &mut *self.0.state.lock();
        // Replies in flight still report the previous proposal, whose signature needs no check.
        *verified_proposal = own_writes.proposal.take();
        own_writes.proposal = is_new_body.then(|| proposal.clone());
        own_writes.last_root.iter_mut().for_each(|own| own.unsent_shares = ShareSet::default());
    }

    /// Remembers a root that this process has just signed. `siblings` travel with it.
    pub fn remember_own_root(
        &self,
        root: &Arc<SignedRoot>,
        key: &Arc<SigningKey>,
        siblings: Arc<[Hash]>,
    ) {
        let mut unsent_shares = ShareSet::default();
        if !root.needs_write_back() {
            self.mark_confirmed(root);
            unsent_shares = self.get_placement().get_all_shares();
        }
        self.remember_root(root);
        let (root, key, signing_time) = (root.clone(), key.clone(), Instant::now());
        let own_writes = &mut self.0.state.lock().own_writes;
        own_writes.last_root = Some(OwnRoot { root, siblings, signing_time, key, unsent_shares });
        if own_writes.unchecked_root_time.replace(signing_time).is_none() {
            let flush_signal = self.0.pool.get_flush_signal().subscribe();
            self.0.pool.spawn_task(check_delivery(self.clone(), flush_signal));
        }
    }

    /// Asks f + 1 members to forward this process's recent root to those that are unreachable or have been
    /// silent for `min_silence`. Until they have it, those serve the replaced version to any reader, and no
    /// manager of a large grid knows that they lag.
    fn request_root_forwarding(
        &self,
        min_silence: Duration,
        is_last_check: bool,
    ) -> Vec<PendingResponse> {
        let (pool, placement) = (&self.0.pool, self.get_placement());
        let key = self.0.state.lock().own_writes.last_root.as_ref().map(|own| own.key.clone());
        let roster = pool.get_roster();
        let Some(key) =
            key.filter(|_| roster.feature_level >= FileRequest::FORWARD_ROOT_FEATURE_LEVEL)
        else {
            return Vec::new();
        };
        let (mut reachable, mut unreachable) = (Vec::new(), Vec::new());
        for index in placement.get_live_shares(&roster).iter() {
            let server = placement.get_member(index).server;
            match pool.estimate_latency(server) {
                // A busy server has the write in its queue.
                Some(latency) if latency < min_silence || pool.is_busy(server) => {
                    reachable.push((latency, server))
                }
                _ => unreachable.push(index),
            }
        }
        if unreachable.is_empty() {
            return Vec::new();
        }
        // A later check covers a root that is still deferred.
        if is_last_check {
            self.publish_root();
        }
        reachable.sort_unstable();
        let request = Request::File(self.0.file_id, FileRequest::ForwardRoot(unreachable));
        let forwarders = reachable.into_iter().take(placement.encoding.tolerated_liars() + 1);
        forwarders
            .map(|(_, server)| pool.send(server, Lane::Interactive, request.clone(), Some(&key)))
            .collect()
    }

    /// Sends this process's last root to the shares to which no other request has carried it.
    pub fn publish_root(&self) {
        let state = &mut *self.0.state.lock();
        let Some(own) = &mut state.own_writes.last_root else { return };
        for index in std::mem::take(&mut own.unsent_shares).iter() {
            let (root, siblings) = (own.root.clone(), own.siblings.clone());
            let request = FileRequest::PublishRoot { epoch: state.placement.epoch, root, siblings };
            let (server, request) =
                (state.placement.get_member(index).server, Request::File(self.0.file_id, request));
            drop(self.0.pool.send(server, Lane::Interactive, request, Some(&own.key)));
        }
    }

    /// Adds this process's last root to `request`, unless an earlier one has carried it to the share
    /// `index`. Returns the key to prove with the root.
    pub(crate) fn attach_root(
        &self,
        index: ShareIndex,
        request: &mut HeadRequest,
    ) -> Option<Arc<SigningKey>> {
        let own_writes = &mut self.0.state.lock().own_writes;
        let own = own_writes.last_root.as_mut().filter(|own| own.unsent_shares.contains(index))?;
        own.unsent_shares.remove(index);
        request.carried_root = Some((own.root.clone(), own.siblings.clone()));
        Some(own.key.clone())
    }

    /// Returns the siblings to send with `root`, if it is this process's last one.
    pub fn get_own_siblings(&self, root: Option<&Arc<SignedRoot>>) -> Arc<[Hash]> {
        let own_writes = &self.0.state.lock().own_writes;
        let own = own_writes.last_root.as_ref().filter(|own| Some(&own.root) == root);
        own.map(|own| own.siblings.clone()).unwrap_or_default()
    }

    /// Starts a round whose requests carry a root.
    pub(crate) fn start_root_round(&self, deadline: Instant) -> Round {
        let round = Round::new(self, Lane::Interactive, deadline);
        match &self.0.state.lock().own_writes.last_root {
            Some(own) => round.with_writer_key(&own.key),
            None => round,
        }
    }
}

/// Repeats [`RemoteFile::request_root_forwarding`] until the last unchecked root is one interval old, or
/// until a flush. It owns `file`, which the client may evict from its cache meanwhile.
async fn check_delivery(file: RemoteFile, mut flush_signal: watch::Receiver<Duration>) {
    loop {
        let is_flushing = timeout(DELIVERY_CHECK_DELAY, flush_signal.changed()).await.is_ok();
        let is_last_check = {
            let root_time = &mut file.0.state.lock().own_writes.unchecked_root_time;
            root_time
                .take_if(|time| is_flushing || time.elapsed() >= DELIVERY_CHECK_DELAY)
                .is_some()
        };
        let min_silence =
            if is_flushing { *flush_signal.borrow() } else { DELIVERY_CHECK_DELAY / 2 };
        let responses = file.request_root_forwarding(min_silence, is_last_check);
        if is_last_check {
            let _ = timeout(DELIVERY_CHECK_DELAY, join_all(responses)).await;
            return;
        }
    }
}
