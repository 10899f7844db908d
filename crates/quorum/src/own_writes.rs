//! What this process's writer tells the readers of the same handle, and the delivery of its root.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{Hash, ShareIndex, SignedProposal, SignedRoot, SigningKey, Version};
use truckee_protocol::{FileRequest, HeadRequest, Request, ShareSet};
use truckee_transport::Lane;

use crate::remote_file::State;
use crate::{RemoteFile, Round};

/// A client that wrote this recently is expected to write the next version too.
pub(crate) const ACTIVE_WRITER_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct OwnWrites {
    /// The last proposal of a body that had never been proposed before.
    pub(crate) proposal: Option<Arc<SignedProposal>>,
    last_root: Option<OwnRoot>,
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
        self.0.state.lock().own_writes.last_root =
            Some(OwnRoot { root, siblings, signing_time, key, unsent_shares });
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
