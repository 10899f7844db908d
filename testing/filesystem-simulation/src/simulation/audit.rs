//! Compares the files on the servers with the entries and trash that own them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use truckee_client::FileId;
use truckee_directory::{Directory, Entry, FileKind, Owner};
use truckee_protocol::{Reply, Request, Role, ShareSummary};
use truckee_testkit::SimulatedGrid;
use truckee_transport::Lane;

use super::commands::{CommandClient, fetch_object_id};
use crate::checker::{Call, Name, Outcome};

const TRASH_SUFFIX: &str = " (trash)";

/// Returns the shares of each file by their servers.
pub(super) async fn list_shares(
    grid: &SimulatedGrid,
) -> anyhow::Result<BTreeMap<FileId, BTreeMap<usize, ShareSummary>>> {
    let manager = grid.create_client_with_role(Role::Manager);
    let mut files = BTreeMap::<FileId, BTreeMap<usize, ShareSummary>>::new();
    for server in grid.list_servers() {
        let (server_id, mut after) = (grid.get_server_id(server), None);
        loop {
            let request = Request::ListShares { after };
            let reply = manager.get_pool().send(server_id, Lane::Bulk, request, None).await?;
            let Ok(Reply::Shares(shares)) = reply else {
                bail!("server {server} replied {reply:?}")
            };
            if shares.is_empty() {
                break;
            }
            for share in shares {
                let file_id = share.placement.content.file_id;
                files.entry(file_id).or_default().insert(server, share);
                after = Some(file_id);
            }
        }
    }
    Ok(files)
}

/// Returns the files whose newest version on any server is not a deletion.
async fn list_live_files(grid: &SimulatedGrid) -> anyhow::Result<BTreeSet<FileId>> {
    let mut files = list_shares(grid).await?;
    files.retain(|_, shares| {
        let newest = shares.values().map(|share| (share.latest_version.0, share.deleted)).max();
        newest.is_some_and(|(version, is_deleted)| version > 0 && !is_deleted)
    });
    Ok(files.into_keys().collect())
}

/// Checks that each live file has exactly one owner below `roots`, and each owned file is live.
/// Returns the path and identifier of each file in the trash, and whether its entry is unconfirmed.
pub(super) async fn check_ownership(
    grid: &SimulatedGrid,
    roots: &[Directory],
) -> anyhow::Result<BTreeMap<String, bool>> {
    let mut unconfirmed_ids = Vec::new();
    let mut pending: Vec<_> = roots.iter().cloned().zip(["0:".to_string(), "1:".into()]).collect();
    let mut owners: BTreeMap<_, _> =
        pending.iter().map(|(root, path)| (root.get_file_id(), path.clone())).collect();
    while let Some((directory, path)) = pending.pop() {
        let entries = directory.stream_entries().try_collect().await;
        let entries: Vec<Entry> = entries.with_context(|| format!("audit: cannot list {path}"))?;
        let mut owned: Vec<_> =
            entries.into_iter().filter(|it| !it.is_link()).map(|it| (it, "")).collect();
        for trashed in directory.list_trash().await? {
            unconfirmed_ids.extend(
                (trashed.is_unconfirmed && trashed.entry.is_owner).then_some(trashed.entry.file_id),
            );
            match trashed.is_purging {
                // Any client can finish an interrupted purge. The collector waits for its expiry.
                true => _ = directory.purge_entry(trashed.id).await?,
                false if trashed.entry.is_link() => {}
                false => owned.push((trashed.entry, TRASH_SUFFIX)),
            }
        }
        let schedules = directory
            .list_owned_files()
            .await?
            .into_iter()
            .filter(|it| it.owner == Owner::Schedule);
        owners.extend(
            schedules.map(|it| (it.capability.get_file_id(), format!("{path} (schedule)"))),
        );
        for (entry, suffix) in owned {
            let path = format!("{path}/{}{suffix}", Name::from_bytes(&entry.name));
            if let Some(other_path) = owners.insert(entry.file_id, path.clone()) {
                bail!("audit: a file has two owners: {other_path} and {path}");
            }
            if entry.kind == FileKind::Directory {
                let child = directory.open_directory(&entry).await;
                pending.push((child.with_context(|| format!("audit: cannot open {path}"))?, path));
            }
        }
    }
    let mut live_files = list_live_files(grid).await?;
    for (file_id, path) in &owners {
        ensure!(live_files.remove(file_id), "audit: a listed file is freed: {path}");
    }
    ensure!(live_files.is_empty(), "audit: live files have no owner: {live_files:?}");
    let trash = owners.into_iter().filter(|(_, path)| path.ends_with(TRASH_SUFFIX));
    Ok(trash.map(|(id, path)| (format!("{path} {id}"), unconfirmed_ids.contains(&id))).collect())
}

/// Records the trash of each directory that the root of `client` owns.
pub(super) async fn record_trash(client: &CommandClient) -> anyhow::Result<()> {
    let mut pending = vec![client.root.clone()];
    while let Some(parent) = pending.pop() {
        let (descriptor, directory) = &parent;
        let id = client.recorder.begin_operation(client.id, Call::ListTrash(*descriptor));
        let mut objects = Vec::new();
        for trashed in directory.list_trash().await? {
            if !trashed.entry.is_link() {
                objects.push(fetch_object_id(directory, &trashed.entry).await?);
            }
        }
        objects.sort();
        client.recorder.finish_operation(id, Outcome::Objects(objects));
        for entry in directory.stream_entries().try_collect::<Vec<_>>().await? {
            if entry.kind == FileKind::Directory && !entry.is_link() {
                let (id, entry) =
                    client.look_up_entry(&parent, Name::from_bytes(&entry.name)).await?;
                pending.push((id, directory.open_directory(&entry).await?));
            }
        }
    }
    Ok(())
}
