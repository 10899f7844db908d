//! `admin files` and `admin tombstone`.

use std::sync::Arc;

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::join_all;
use serde_json::json;
use tokio::time::timeout;
use truckee_format::{Capability, FileId};
use truckee_manager::{GridStatus, ListedFile, ListedKind};
use truckee_protocol::{FileRequest, Refusal, Reply, Request, ServerEntry, ServerState, Tombstone};
use truckee_transport::Lane;

use super::session::AdminSession;
use crate::output::{print_json, print_message, print_table};
use crate::units::format_size;

/// Returns the disk space of all shares of `file`.
fn compute_total_bytes(file: &ListedFile) -> u64 {
    file.stored_bytes.saturating_mul(file.placement.members.len() as u64)
}

/// Says why the scan behind `status` may have missed files, if it may have.
pub fn describe_listing_gap(status: &GridStatus) -> Option<String> {
    (status.may_have_unlisted_files || !status.is_inventory_complete).then(|| {
        format!(
            "{} servers did not list their shares, so files that only they hold are not counted",
            status.unlisted_server_count
        )
    })
}

#[derive(serde::Serialize)]
struct FileRow {
    file_id: String,
    version: u64,
    /// Whether only a snapshot shows it.
    is_deleted: bool,
    stored_bytes: u64,
    voting_share_count: usize,
    total_share_count: usize,
    encoding: String,
    /// The lying or corrupt servers that a write survives in addition to any two racks.
    survived_liars: usize,
}

/// Prints the files that are live or in a snapshot, as the servers report them.
pub async fn print_files(session: &AdminSession, is_json: bool) -> Result<()> {
    session.fetch_roster().await?;
    let mut rows = Vec::new();
    let add_row = |file: ListedFile| {
        let is_deleted = file.kind == ListedKind::DeletedWithData;
        if !is_deleted && !matches!(file.kind, ListedKind::Live | ListedKind::Unopenable) {
            return;
        }
        let encoding = file.placement.encoding;
        rows.push(FileRow {
            file_id: file.placement.file_id.to_string(),
            version: file.version.0,
            is_deleted,
            stored_bytes: compute_total_bytes(&file),
            voting_share_count: file.voting_shares.count_shares(),
            total_share_count: encoding.total_shares(),
            encoding: encoding.format_counts(),
            survived_liars: file.quorums.count_survived_liars(&encoding),
        });
    };
    if let Some(gap) = describe_listing_gap(&session.manager.visit_files(add_row).await) {
        print_message(format_args!("warning: {gap}"));
    }
    if is_json {
        return print_json(&json!({ "files": rows }));
    }
    let cells = rows.into_iter().map(|row| {
        [
            row.file_id,
            if row.is_deleted { "snapshot".into() } else { row.version.to_string() },
            format_size(row.stored_bytes),
            format!("{}/{}", row.voting_share_count, row.total_share_count),
            row.encoding,
            row.survived_liars.to_string(),
        ]
    });
    print_table(["FILE_ID", "VERSION", "DISK_SPACE", "SHARES", "ENCODING", "SURVIVED_LIARS"], cells)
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
        let mut found = None;
        let find_file = |file: ListedFile| {
            if file.placement.file_id == file_id && file.kind != ListedKind::Tombstoned {
                found = Some(file);
            }
        };
        let status = session.manager.visit_files(find_file).await;
        let is_deleted = found.as_ref().is_some_and(|file| {
            matches!(
                file.kind,
                ListedKind::Deleted
                    | ListedKind::OversizedDeleted
                    | ListedKind::UnrepairableDeleted
            )
        });
        if is_deleted && !status.forked_files.iter().any(|it| it.file_id == file_id.to_string()) {
            print_message(format_args!(
                "File {file_id} is already deleted and holds no data. Nothing was changed, because \
                 its last version may be the decision of a rename."
            ));
            return Ok(());
        }
        if !self.force {
            let file = found.ok_or_else(|| build_absent_error(file_id))?;
            bail!(
                "file {file_id} has version {} and takes {}. A tombstone deletes it for everyone, \
                 in snapshots too, and cannot be undone. Nothing was changed; pass --force to proceed.",
                file.version,
                format_size(compute_total_bytes(&file))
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
