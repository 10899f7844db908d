//! Checks that the members of a file's next placement will be able to take its state over.
//!
//! A move cannot be undone, and the file has no voters until its handover ends. If the handover would
//! wait for absent members, the file is better off where it is.

use std::time::Duration;

use tokio::time::sleep;
use truckee_protocol::{ShareSet, TakeoverStep, VerifiedRoster};
use truckee_quorum::RemoteFile;

use crate::inspect::Inspection;
use crate::{Manager, MoveError};

/// A proposal that is merely in flight blocks one inspection, and an abandoned one blocks all.
const INSPECTION_COUNT: usize = 8;
const INSPECTION_INTERVAL: Duration = Duration::from_millis(25);

/// Returns the members for which the takeover rule would wait, although a write quorum has answered.
fn find_awaited_shares(
    remote: &RemoteFile,
    roster: &VerifiedRoster,
    inspection: &Inspection,
) -> ShareSet {
    let (placement, takeover) = (&inspection.placement, inspection.build_takeover(remote));
    let reporters = takeover.get_reporters();
    if placement.quorums.is_write_quorum(reporters) && takeover.decide_step() == TakeoverStep::Wait
    {
        placement.get_live_shares(roster).difference(reporters)
    } else {
        ShareSet::default()
    }
}

impl Manager {
    /// Fails if the members that answer cannot tell whether an unfinished write is complete.
    pub(crate) async fn check_handover(
        &self,
        remote: &RemoteFile,
        inspection: &Inspection,
    ) -> Result<(), MoveError> {
        let roster = self.pool.get_roster();
        let mut awaited = find_awaited_shares(remote, &roster, inspection);
        for _ in 1..INSPECTION_COUNT {
            if awaited.is_empty() {
                break;
            }
            sleep(INSPECTION_INTERVAL).await;
            awaited = find_awaited_shares(remote, &roster, &self.inspect_file(remote, &[]).await);
        }
        if awaited.is_empty() {
            return Ok(());
        }
        let placement = remote.get_placement();
        let servers = awaited.iter().map(|index| placement.get_member(index).server);
        let absent_servers = servers.map(|server| roster.get_server_name(&server)).collect();
        Err(MoveError::UndecidedWrite { absent_servers })
    }
}
