//! Lists every file of the grid from its servers' inventories.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail};
use futures::stream::{self, StreamExt};
use tokio::time::timeout;
use truckee_format::{FileId, Version};
use truckee_protocol::{
    Epoch, Reply, Request, ServerEntry, ServerId, ServerState, ShareSet, ShareSummary,
    SignedPlacement, Standing, VerifiedRoster,
};
use truckee_transport::Lane;

use super::session::AdminSession;

const CONCURRENT_SERVERS: usize = 128;
/// Ends the listing of a server that invents files without end.
const MAX_SHARES_PER_SERVER: usize = 4 << 20;

/// One server's claim about its share.
pub struct Holder {
    pub server: ServerId,
    pub epoch: Epoch,
    pub standing: Standing,
    pub latest_version: Version,
    pub size: u64,
    pub deleted: bool,
}

/// What the servers report of one file.
pub struct FileRecord {
    /// The highest valid placement.
    pub placement: Arc<SignedPlacement>,
    pub holders: Vec<Holder>,
}

impl FileRecord {
    /// Returns whether the file has a version and is not deleted. Up to f liars cannot hide it.
    pub fn is_in_use(&self) -> bool {
        let deleted_count = self.holders.iter().filter(|holder| holder.deleted).count();
        deleted_count <= self.placement.encoding.tolerated_liars()
            && self.holders.iter().any(|holder| holder.latest_version > Version(0))
    }

    /// Returns the highest claimed version and its size. Neither is verified.
    pub fn get_version_and_size(&self) -> (Version, u64) {
        self.holders
            .iter()
            .map(|holder| (holder.latest_version, holder.size))
            .max()
            .unwrap_or_default()
    }

    /// Returns the shares whose servers answered and vote in the highest placement.
    pub fn get_voting_shares(&self) -> ShareSet {
        (self.holders.iter())
            .filter(|holder| {
                holder.standing == Standing::Voting && holder.epoch == self.placement.epoch
            })
            .filter_map(|holder| self.placement.find_share_index(&holder.server))
            .collect()
    }
}

/// The files of all servers that answered.
#[derive(Default)]
pub struct Census {
    pub files: BTreeMap<FileId, FileRecord>,
    /// The live servers whose listing failed.
    pub unlisted_servers: Vec<ServerEntry>,
}

impl Census {
    /// Lists the shares of every live server.
    pub async fn collect(session: &AdminSession) -> Self {
        let (roster, census) = (session.pool.get_roster(), RefCell::new(Self::default()));
        let live_servers = roster.servers.iter().filter(|entry| entry.state != ServerState::Lost);
        let visit_server = async |entry: &ServerEntry| {
            let add_summary = |summary| census.borrow_mut().add_summary(&roster, entry.id, summary);
            if let Err(error) = list_shares(session, entry.id, add_summary).await {
                tracing::debug!(server = entry.name, %error, "cannot list the shares");
                census.borrow_mut().unlisted_servers.push(entry.clone());
            }
        };
        stream::iter(live_servers).for_each_concurrent(CONCURRENT_SERVERS, visit_server).await;
        census.into_inner()
    }

    fn add_summary(&mut self, roster: &VerifiedRoster, server: ServerId, summary: ShareSummary) {
        let ShareSummary { placement, standing, latest_version, size, deleted, .. } = summary;
        let (file_id, epoch) = (placement.file_id, placement.epoch);
        let is_newer = self.files.get(&file_id).is_none_or(|file| epoch > file.placement.epoch);
        if is_newer && roster.check_placement(&file_id, &placement).is_ok() {
            let holders = self.files.remove(&file_id).map(|file| file.holders).unwrap_or_default();
            self.files.insert(file_id, FileRecord { placement, holders });
        }
        if let Some(file) = self.files.get_mut(&file_id) {
            file.holders.push(Holder { server, epoch, standing, latest_version, size, deleted });
        }
    }

    /// Returns whether no file can be missing: each has a current share outside any two racks.
    pub fn is_complete(&self) -> bool {
        self.unlisted_servers.iter().map(|entry| &entry.rack).collect::<BTreeSet<_>>().len() <= 2
    }
}

async fn list_shares(
    session: &AdminSession,
    server: ServerId,
    mut add_summary: impl FnMut(ShareSummary),
) -> Result<()> {
    let (mut after, mut share_count) = (None, 0);
    while share_count < MAX_SHARES_PER_SERVER {
        let response =
            session.pool.send(server, Lane::Interactive, Request::ListShares { after }, None);
        let Reply::Shares(page) = timeout(session.timeout, response).await??? else {
            bail!("the reply is not a list of shares");
        };
        if page.is_empty() {
            return Ok(());
        }
        for summary in page {
            // Ascending identifiers keep a server from counting twice for one file.
            if after.replace(summary.placement.file_id) >= Some(summary.placement.file_id) {
                bail!("the list is not in ascending order");
            }
            share_count += 1;
            add_summary(summary);
        }
    }
    bail!("the list has over {MAX_SHARES_PER_SERVER} shares")
}
