//! Which shares may answer a read or a commit.

use super::{ShareHost, ShareMachine};
use crate::{Epoch, HeadRequest, Refusal, SnapshotAccess};

/// What a share's answers to reads and commits count for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ReadAccess {
    /// Reads count toward R. The previous placement may still serve reads, so commits never count
    /// toward the W holders that make a root final.
    ReadsOnly,
    /// They count like those of a voter.
    Full,
}

/// A joining share's permission to answer reads. It is not durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReadGrant {
    /// The epoch that the share is joining.
    pub epoch: Epoch,
    /// The boot in which it collected the reports.
    pub boot_id: u128,
    /// What those reports allow.
    pub access: ReadAccess,
}

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Fails unless the share may answer a read in `epoch`.
    pub fn check_read(&mut self, epoch: Epoch) -> Result<ReadAccess, Refusal> {
        match (self.check_vote(epoch), self.host.get_read_grant()) {
            (Err(Refusal::Syncing), Some(grant))
                if (grant.epoch, grant.boot_id) == (epoch, self.host.get_boot_id()) =>
            {
                Ok(grant.access)
            }
            (result, _) => result.map(|()| ReadAccess::Full),
        }
    }

    /// Fails unless the share may answer `request`. A share that cannot vote yet may still adopt a stale
    /// proposal, so it answers no snapshot read. Send the answer to a fence only once the log is durable.
    pub fn check_head_request(&mut self, request: &HeadRequest) -> Result<ReadAccess, Refusal> {
        if request.snapshot_access != SnapshotAccess::None {
            self.check_vote(request.epoch)?;
        }
        if let SnapshotAccess::Fence(serial) = request.snapshot_access {
            self.promise_snapshot_fence(serial)?;
        }
        self.check_read(request.epoch)
    }

    /// Fails unless the share may count in `epoch` as one of the W holders of its latest root.
    pub(super) fn check_commit(&mut self, epoch: Epoch) -> Result<(), Refusal> {
        match self.check_read(epoch)? {
            ReadAccess::Full => Ok(()),
            ReadAccess::ReadsOnly => Err(Refusal::Syncing),
        }
    }
}
