//! `admin files` and `admin tombstone`.

use std::sync::Arc;

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::join_all;
use serde_json::json;
use tokio::time::timeout;
use truckee_format::{Capability, FileId};
use truckee_protocol::{FileRequest, Refusal, Reply, Request, ServerEntry, ServerState, Tombstone};
use truckee_transport::Lane;

use super::census::{Census, FileRecord};
use super::session::AdminSession;
use crate::output::{print_json, print_message, print_table};
use crate::units::format_size;

/// Prints the files that have a version and are not deleted, as the servers report them.
pub async fn print_files(session: &AdminSession, is_json: bool) -> Result<()> {
    session.fetch_roster().await?;
    let census = Census::collect(session).await;
    if !census.is_complete() {
        print_message("warning: servers in over two racks did not answer, so files may be missing");
    }
    let files = census.files.values().filter(|file| file.is_in_use());
    if is_json {
        let build_object = |file: &FileRecord| {
            let (version, size) = file.get_version_and_size();
            json!({
                "file_id": file.placement.file_id.to_string(),
                "version": version.0,
                "size": size,
                "epoch": file.placement.epoch.0,
                "voting_share_count": file.get_voting_shares().count_shares(),
                "total_share_count": file.placement.members.len(),
            })
        };
        return print_json(&json!({ "files": files.map(build_object).collect::<Vec<_>>() }));
    }
    let build_row = |file: &FileRecord| {
        let ((version, size), placement) = (file.get_version_and_size(), &file.placement);
        let shares =
            format!("{}/{}", file.get_voting_shares().count_shares(), placement.members.len());
        [placement.file_id.to_string(), version.to_string(), format_size(size), shares]
    };
    print_table(["FILE_ID", "VERSION", "SIZE", "SHARES"], files.map(build_row))
}

#[derive(clap::Args)]
pub struct TombstoneArguments {
    /// The file's identifier from `truckee admin files`, or its verify capability
    #[arg(value_name = "FILE_ID")]
    file: String,
    /// Deletes the file. Without it, the command only describes the file
    #[arg(long)]
    force: bool,
}

impl TombstoneArguments {
    pub async fn install_tombstone(&self, session: &AdminSession) -> Result<()> {
        let file_id = (self.file.parse::<FileId>().ok())
            .or_else(|| Some(self.file.parse::<Capability>().ok()?.get_file_id()))
            .ok_or_else(|| anyhow!("FILE_ID is neither 64 hexadecimal digits nor a capability"))?;
        let roster = session.fetch_roster().await?;
        if !self.force {
            let census = Census::collect(session).await;
            let file = census.files.get(&file_id);
            let (version, size) =
                file.ok_or_else(|| build_absent_error(file_id))?.get_version_and_size();
            bail!(
                "file {file_id} has version {version} and {}. A tombstone deletes it for everyone \
                 and cannot be undone. Nothing was changed; pass --force to proceed.",
                format_size(size)
            );
        }
        let tombstone =
            Arc::new(session.authority.get_signing_key().sign_record(Tombstone { file_id }));
        // Former members and the targets of moves may hold data too, so every server is asked.
        let send_tombstone = async |entry: &ServerEntry| {
            let request = Request::File(file_id, FileRequest::InstallTombstone(tombstone.clone()));
            let response = session.pool.send(entry.id, Lane::Interactive, request, None);
            timeout(session.timeout, response).await.ok()?.ok()
        };
        let servers: Vec<_> =
            roster.servers.iter().filter(|entry| entry.state != ServerState::Lost).collect();
        let responses = join_all(servers.iter().map(|entry| send_tombstone(entry))).await;
        let (mut installed_count, mut pending_names) = (0, Vec::new());
        for (entry, response) in servers.iter().zip(responses) {
            match response {
                Some(Ok(Reply::Done)) => installed_count += 1,
                Some(Err(Refusal::NoSuchShare)) => {}
                _ => pending_names.push(entry.name.as_str()),
            }
        }
        ensure!(installed_count > 0, build_absent_error(file_id));
        print_message(format_args!(
            "{installed_count} servers have replaced their shares with the tombstone."
        ));
        if !pending_names.is_empty() {
            print_message(format_args!(
                "warning: no confirmation from {}. A holder among them gets the tombstone when it next syncs.",
                pending_names.join(", ")
            ));
        }
        Ok(())
    }
}

fn build_absent_error(file_id: FileId) -> anyhow::Error {
    anyhow!("no reachable server has a share of file {file_id}")
}
