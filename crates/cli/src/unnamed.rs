//! Creates a file that no directory owns, and deletes it unless its capability is printed.
//!
//! If the deletion fails too, the capability is kept in the user's configuration directory, and the
//! next such creation repeats the deletion.

use std::time::Duration;

use anyhow::Result;
use futures::stream::{self, StreamExt};
use tokio::time::timeout;
use truckee_client::{Capability, Client, Edit, Encoding, Error, File};

use crate::aliases::AliasStore;
use crate::options::GlobalOptions;
use crate::output::{print_message, print_new_capability};
use crate::session::{Workload, run_client};

/// Keeps the report of an outage, which takes the default 7 s, within 10 s.
const DELETION_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_CONCURRENT_DELETIONS: usize = 16;

async fn delete_file(client: &Client, capability: &Capability) -> Result<()> {
    match async { client.open_file(capability).await?.delete().await }.await {
        Ok(_) | Err(Error::Deleted) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

async fn delete_abandoned_files(client: &Client) -> Result<()> {
    let store = &AliasStore::open_abandoned(client)?;
    let delete_named_file = async |name: String| {
        delete_file(client, &store.load_alias(&name)?).await?;
        store.remove_alias(&name)
    };
    let deletions = stream::iter(store.list_aliases()?).map(delete_named_file);
    timeout(DELETION_TIMEOUT, deletions.buffer_unordered(MAX_CONCURRENT_DELETIONS).count()).await?;
    Ok(())
}

/// Fails if the file is neither deleted nor recorded for a later deletion.
async fn abandon_file(client: &Client, capability: &Capability) -> Result<()> {
    let name = capability.get_file_id().to_string();
    let store = AliasStore::open_abandoned(client)
        .and_then(|store| store.add_alias(&name, capability).map(|()| store));
    match timeout(DELETION_TIMEOUT, delete_file(client, capability)).await {
        Ok(Ok(())) => store.map_or(Ok(()), |store| store.remove_alias(&name)),
        _ => store.map(drop),
    }
}

/// Runs a command that creates a file, commits the result of `stage_edit` as its version 1, and
/// prints its write capability.
pub fn create_unnamed_file(
    options: &GlobalOptions,
    workload: Workload,
    encoding: Encoding,
    stage_edit: impl AsyncFnOnce(&File) -> Result<Edit, Error>,
) -> Result<()> {
    let mut committed_capability = None;
    let result = run_client(options, workload, async |client| {
        let create_file = async {
            let file = client.allocate_file(encoding).await?;
            // Until the commit, servers discard the file by themselves.
            let edit = stage_edit(&file).await?;
            committed_capability = Some(file.get_capability().clone());
            match file.commit(edit).await {
                Err(Error::Indeterminate { cause, .. }) => Err(Error::Unavailable(cause)),
                result => result.map(|_| file),
            }
        };
        let (file, _) = tokio::join!(create_file, delete_abandoned_files(client));
        print_new_capability(file?.get_capability())
    });
    if let (Err(_), Some(capability)) = (&result, &committed_capability)
        && let Err(error) = run_client(options, Workload::Edit, async |client| {
            abandon_file(client, capability).await
        })
    {
        let file_id = capability.get_file_id();
        print_message(format_args!("warning: cannot delete the new file {file_id}: {error}"));
    }
    result
}
