//! Acquires the exclusive lease in the promise round that a writer needs anyway.

use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::time::Instant;
use truckee_format::SignedRoot;
use truckee_protocol::LeaseClaim;

use super::proposer::{Candidate, Proposer};
use super::takeover::LeasePolicy;
use super::upload::Records;
use crate::Result;
use crate::lease::LeaseRefusals;

/// The latest root at the grant, and what the shares said about other leases.
pub(crate) type Acquisition = (Result<Option<Arc<SignedRoot>>>, LeaseRefusals);

pub(super) struct QueuedAcquisition {
    pub(super) claim: Arc<LeaseClaim>,
    pub(super) sender: oneshot::Sender<Acquisition>,
}

impl Proposer {
    pub(super) async fn acquire_lease(&mut self, claim: Arc<LeaseClaim>) -> Acquisition {
        self.contention = Default::default();
        let result = self.take_over_with_lease(claim).await;
        (result, std::mem::take(&mut self.lease_refusals))
    }

    async fn take_over_with_lease(
        &mut self,
        claim: Arc<LeaseClaim>,
    ) -> Result<Option<Arc<SignedRoot>>> {
        let mut deadline = Instant::now() + self.timeout;
        let session = self.take_over(None, &LeasePolicy::Acquire(claim), &mut deadline).await?;
        let mut head = session.head.clone();
        if session.may_hide_proposal {
            // Otherwise a dead writer's proposal could commit later, and fail the holder's writes.
            let body = self.build_empty_body(head.as_ref());
            let fence = Candidate { body, records: Records::default(), ignores_leases: true };
            let root = self.decide_version(session, &fence, None).await?;
            self.remote.commit_root(&root, None, Instant::now() + self.timeout).await?;
            head = Some(root);
        } else {
            self.session = Some(session);
        }
        if let Some(root) = &head {
            self.remote.wait_until_confirmed(root, None, Instant::now() + self.timeout).await?;
        }
        Ok(head)
    }
}
