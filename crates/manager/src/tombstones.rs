//! Keeps a tombstone on enough servers. It is signed and final, so copying it needs no placement.

use futures::future::{join_all, select_ok};
use tokio::time::timeout;
use truckee_format::ShareIndex;
use truckee_protocol::{
    FileRequest, Refusal, Request, ServerId, ServerState, VerifiedRoster, rank_servers,
};
use truckee_transport::Lane;

use crate::Manager;
use crate::file::FileState;
use crate::probe::PROBE_TIMEOUT;
use crate::servers::ServerTable;

/// Returns the servers that still have a share of `file` in place of its tombstone. It adds
/// those that bring the tombstone's active holders to N, if they are fewer than W.
pub(crate) fn choose_tombstone_targets(
    roster: &VerifiedRoster,
    servers: &ServerTable,
    file: &FileState,
) -> Vec<ServerId> {
    let (placement, holders) = (&file.placement, &file.tombstone_holders);
    let entries = holders.iter().filter_map(|server| roster.get_server(server));
    let active_count = entries.filter(|entry| entry.state == ServerState::Active).count();
    if !file.has_tombstone() {
        return Vec::new();
    }
    let intact = file.select_voters().union(file.select_lagging());
    let members =
        intact.iter().map(|index| file.get_server(index)).filter(|it| !holders.contains(it));
    let with_data: Vec<_> = members.chain(file.former_holders.iter().copied()).collect();
    if active_count >= placement.quorums.write.into() {
        return with_data;
    }
    let ranked = rank_servers(roster, &placement.file_id).into_iter();
    let targets =
        ranked.filter(|entry| servers.is_usable_target(entry) && !holders.contains(&entry.id));
    let added = targets.map(|entry| entry.id).filter(|server| !with_data.contains(server));
    with_data.iter().copied().chain(added.take(placement.members.len() - active_count)).collect()
}

impl Manager {
    /// Copies the tombstone of `file` from any holder to `targets`. The next scan finds what failed.
    pub(crate) async fn copy_tombstone(&self, file: &FileState, targets: Vec<ServerId>) {
        let (file_id, roster) = (file.placement.file_id, &self.pool.get_roster());
        let fetch_tombstone = async |server| {
            let request = Request::File(file_id, FileRequest::Locate);
            match self.pool.send(server, Lane::Interactive, request, None).await {
                Ok(Err(Refusal::Tombstoned(it))) if roster.is_valid_tombstone(&file_id, &it) => {
                    Ok(it)
                }
                _ => Err(()),
            }
        };
        let fetches =
            file.tombstone_holders.iter().map(|server| Box::pin(fetch_tombstone(*server)));
        let Ok(Ok((tombstone, _))) = timeout(PROBE_TIMEOUT, select_ok(fetches)).await else {
            return;
        };
        let placement = match file.has_revoked_signer {
            true => self.sign_same_placement(file),
            false => file.placement.clone(),
        };
        let install_tombstone = async |server| {
            // A server stores a tombstone only in a share.
            let (placement, share_index) = (placement.clone(), ShareIndex(0));
            for request in [
                FileRequest::PrepareTarget { placement, share_index },
                FileRequest::InstallTombstone(tombstone.clone()),
            ] {
                let request = Request::File(file_id, request);
                self.call_server(server, Lane::Interactive, request, PROBE_TIMEOUT).await;
            }
        };
        join_all(targets.into_iter().map(install_tombstone)).await;
    }
}
