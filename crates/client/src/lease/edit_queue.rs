//! Gives an unconditional edit its turn beside mounts that keep appending, which leave no gap between their leases.
//!
//! It never queues behind a lock, whose holder may remove or replace the file.

use std::time::Duration;

use tokio::time::{sleep, timeout_at};
use truckee_protocol::{LeaseMode, LeasePurpose};

use crate::{Edit, Error, File, LeaseHolder, Result, WriteReceipt};

/// How often a queued edit checks which client has the lease.
const HOLDER_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl File {
    /// Commits `edit`. If a lease of a short purpose refuses it, it commits under a lease of its own.
    pub(crate) async fn commit_with_lease_queue(&self, edit: Edit) -> Result<WriteReceipt> {
        let copy = (self.precondition.is_none() && edit.may_wait_for_lease()).then(|| edit.clone());
        let result = self.get_writer()?.commit_edit(edit, self.precondition.clone()).await;
        let (Err(Error::Leased { holder }), Some(edit)) = (&result, copy) else { return result };
        let (max_purpose, may_queue) = match edit.is_append_only() {
            true => (LeasePurpose::OpenWriter, holder.purpose != Some(LeasePurpose::Lock)),
            false => (LeasePurpose::SingleEdit, holder.purpose == Some(LeasePurpose::SingleEdit)),
        };
        if may_queue { Box::pin(self.commit_under_lease(edit, max_purpose)).await } else { result }
    }

    /// Commits `edit` in its turn. It fails once a holder has a purpose above `max_purpose`.
    async fn commit_under_lease(
        &self,
        edit: Edit,
        max_purpose: LeasePurpose,
    ) -> Result<WriteReceipt> {
        let (file, deadline) =
            (self.to_lease_purpose(LeasePurpose::SingleEdit), self.get_deadline());
        let mut blocker = None;
        let stop = async {
            blocker = timeout_at(deadline, self.wait_for_blocker(max_purpose)).await.ok();
        };
        let result = file.wait_for_lease_until(LeaseMode::Exclusive, false, stop).await;
        let lease =
            result.map_err(|error| blocker.map_or(error, |holder| Error::Leased { holder }))?;
        let result = self.get_writer()?.commit_edit(edit, None).await;
        lease.release().await;
        result
    }

    /// Returns once another client holds a lease with a purpose above `max_purpose`.
    async fn wait_for_blocker(&self, max_purpose: LeasePurpose) -> LeaseHolder {
        loop {
            sleep(HOLDER_POLL_INTERVAL).await;
            let mut holders = self.list_leases().await.into_iter().flatten();
            if let Some(holder) = holders.find(|it| !it.is_own && it.purpose > Some(max_purpose)) {
                return holder;
            }
        }
    }
}
