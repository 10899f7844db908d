//! Finds the servers that hold a retained version. Members vote before they fetch one, so after several
//! moves its only holders may be former members that no known placement names.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tokio::time::timeout;
use truckee_format::{Signed, Version};
use truckee_protocol::{
    FileRequest, MembershipState, Refusal, Reply, Request, ServerId, SignedPlacement,
    VerifiedRoster, rank_servers,
};
use truckee_quorum::{Failure, FetchError, RemoteFile};
use truckee_transport::Lane;

use crate::Server;

const CONCURRENT_INSPECTION_COUNT: usize = 32;
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether `failure` shows that its server has no intact copy of the requested range.
fn is_denial(failure: &Failure) -> bool {
    use Refusal::{Damaged, NoSuchShare, NotRetained, ViewUnavailable};
    matches!(
        failure,
        Failure::InvalidReply
            | Failure::Refused(
                Damaged | NoSuchShare | ViewUnavailable(_) | NotRetained { is_expired: false }
            )
    )
}

/// The servers to ask for each share of one version.
#[derive(Clone)]
pub(super) struct Holders {
    placement: Arc<SignedPlacement>,
    roster: Arc<VerifiedRoster>,
    /// For each share index, the member and then the other servers that claim the version.
    candidates: Vec<VecDeque<ServerId>>,
    /// The names of the live servers that may have an intact copy, and have not served it.
    undecided_servers: BTreeSet<String>,
}

impl Holders {
    /// Inspects the file on every live server. `remote` learns of any later root.
    pub(super) async fn search_grid(
        server: &Server,
        remote: &RemoteFile,
        version: Version,
    ) -> Self {
        let (placement, roster) = (remote.get_placement(), server.pool.get_roster());
        let mut candidates: Vec<_> =
            placement.members.iter().map(|member| VecDeque::from([member.server])).collect();
        let mut undecided_servers = BTreeSet::new();
        let ids: Vec<_> =
            rank_servers(&roster, &placement.file_id).iter().map(|it| it.id).collect();
        let inspect_server = |id| async move {
            let request = Request::File(remote.get_file_id(), FileRequest::Inspect);
            let response = server.pool.send(id, Lane::Interactive, request, None);
            (id, timeout(INSPECTION_TIMEOUT, response).await)
        };
        let mut responses = stream::iter(ids.into_iter().filter(|id| *id != server.id))
            .map(inspect_server)
            .buffered(CONCURRENT_INSPECTION_COUNT)
            .boxed();
        while let Some((id, response)) = responses.next().await {
            let is_member = placement.find_share_index(&id).is_some();
            match response {
                Ok(Ok(Ok(Reply::PeerShare { report, .. }))) => {
                    // A certified root needs corroboration, which a sync obtains.
                    let root = report.acceptor.latest_root.as_ref();
                    root.filter(|it| !it.is_certified())
                        .inspect(|it| _ = remote.authenticate_root(it));
                    if let Some(servers) = candidates.get_mut(report.share_index.as_usize())
                        && !is_member
                        && (report.retention.stored_versions.contains(&version)
                            || report.membership_state == MembershipState::Retired)
                    {
                        servers.retain(|candidate| *candidate != server.id);
                        servers.push_back(id);
                    }
                }
                Ok(Ok(Err(Refusal::NoSuchShare))) => {}
                _ if is_member => {}
                _ => _ = undecided_servers.insert(roster.get_server_name(&id)),
            }
        }
        Self { placement, roster, candidates, undecided_servers }
    }

    /// Returns a placement that names the first candidate of each share. It is only an address list: its
    /// signature is invalid.
    pub(super) fn build_placement(&self) -> Arc<SignedPlacement> {
        let mut certificate = self.placement.content.clone();
        for (member, servers) in certificate.placement.members.iter_mut().zip(&self.candidates) {
            member.server = servers[0];
        }
        Arc::new(Signed::from_parts(certificate, self.placement.signature))
    }

    /// Advances past each server that has failed in `error` and has a successor. Returns whether any had one.
    pub(super) fn replace_failed_servers(&mut self, error: &FetchError) -> bool {
        let mut has_replacement = false;
        for servers in &mut self.candidates {
            let name = self.roster.get_server_name(&servers[0]);
            let mut failures = error.cause.failures.iter();
            let Some((_, failure)) = failures.find(|(failed, _)| *failed == name) else { continue };
            if !is_denial(failure) && self.roster.get_live_server(&servers[0]).is_some() {
                self.undecided_servers.insert(name);
            }
            if servers.len() > 1 {
                servers.pop_front();
                has_replacement = true;
            }
        }
        has_replacement
    }

    /// Returns whether fewer than k servers can have the range at which the last copy from `remote` failed.
    pub(super) fn is_unrecoverable(&self, remote: &RemoteFile, error: &FetchError) -> bool {
        remote.get_placement().epoch == self.placement.epoch
            && remote.get_fork().is_none()
            && error.cause.usable_count + self.undecided_servers.len()
                < self.placement.encoding.needed_shares()
    }
}
