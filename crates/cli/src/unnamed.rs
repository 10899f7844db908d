//! Creates a file that no directory owns, and deletes it unless its capability is printed.
//!
//! If the deletion fails too, the capability is kept in the user's configuration directory, and the
//! next such creation repeats the deletion. A killed command leaves its capability there too. It may
//! have printed it, so only the user can decide to delete that file.

use std::time::Duration;

use anyhow::Result;
use futures::stream::{self, StreamExt};
use tokio::time::timeout;
use truckee_client::{Capability, Client, Edit, Encoding, Error, File};
use truckee_directory::{Attributes, Directories, DirectoryOptions, FileKind, Profile};

use crate::aliases::AliasStore;
use crate::options::GlobalOptions;
use crate::output::{print_message, print_new_capability};
use crate::profile::resolve_profile;
use crate::session::{Workload, run_client};

/// Keeps the report of an outage, which takes the default 7 s, within 10 s.
const DELETION_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_CONCURRENT_DELETIONS: usize = 16;
/// A younger unconfirmed capability may belong to a command that is still running.
const MIN_UNCONFIRMED_AGE: Duration = Duration::from_secs(600);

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

/// Warns of each capability that a killed process has left in `store`.
pub fn report_unconfirmed_files(store: &AliasStore) {
    for path in store.list_aliases().iter().flatten().flat_map(|name| store.get_path(name)) {
        let creation_time = path.metadata().and_then(|metadata| metadata.modified());
        if creation_time.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > MIN_UNCONFIRMED_AGE))
        {
            let path = path.display();
            print_message(format_args!(
                "warning: a killed process may not have delivered the capability in {path}; \
                 run `truckee delete @{path}` if its file is unused, and then remove that path"
            ));
        }
    }
}

/// Runs a command that creates a file, commits the result of `stage_edit` as its version 1, and
/// prints its write capability.
pub fn create_unnamed_file(
    options: &GlobalOptions,
    workload: Workload,
    choose_encoding: impl FnOnce(&Client) -> Result<Encoding>,
    stage_edit: impl AsyncFnOnce(&File) -> Result<Edit, Error>,
) -> Result<()> {
    let stage_file = async |client: &Client| {
        let file = client.allocate_file(choose_encoding(client)?).await?;
        let edit = stage_edit(&file).await?;
        Ok((file, edit))
    };
    run_creation(options, workload, stage_file, print_new_capability)
}

/// Runs a command that creates a root directory, and passes its write capability to `deliver`.
pub fn create_root_directory(
    options: &GlobalOptions,
    settings: DirectoryOptions,
    profile: Profile,
    deliver: impl FnOnce(&Capability) -> Result<()>,
) -> Result<()> {
    let stage_file = async |client: &Client| {
        resolve_profile(profile, client, None)?;
        let directories = Directories::new(client.clone(), settings);
        Ok(directories
            .stage_root(Attributes { profile, ..Attributes::new(FileKind::Directory) })
            .await?)
    };
    run_creation(options, Workload::Edit, stage_file, deliver)
}

fn run_creation(
    options: &GlobalOptions,
    workload: Workload,
    stage_file: impl AsyncFnOnce(&Client) -> Result<(File, Edit)>,
    deliver: impl FnOnce(&Capability) -> Result<()>,
) -> Result<()> {
    let mut commit = None;
    let result = run_client(options, workload, async |client| {
        let mut deliver = Some(deliver);
        let unconfirmed = AliasStore::open_unconfirmed(client).inspect(report_unconfirmed_files);
        let create_file = async {
            // Until the commit, servers discard the file by themselves.
            let (file, edit) = stage_file(client).await?;
            let record = unconfirmed.and_then(|store| store.add_temporary(file.get_capability()));
            // Without a record, only an early delivery keeps a kill from losing the capability.
            if let Some(deliver) = deliver.take_if(|_| record.is_err()) {
                deliver(file.get_capability())?;
            }
            commit = Some((file.get_capability().clone(), record));
            #[expect(clippy::disallowed_methods, reason = "no directory owns the new file")]
            file.commit(edit).await.map_err(Error::into_definite)?;
            anyhow::Ok(file)
        };
        let (file, _) = tokio::join!(create_file, delete_abandoned_files(client));
        let file = file?;
        deliver.map_or(Ok(()), |deliver| deliver(file.get_capability()))
    });
    if let (Err(_), Some((capability, _record))) = (&result, &commit)
        && let Err(error) = run_client(options, Workload::Edit, async |client| {
            abandon_file(client, capability).await
        })
    {
        let file_id = capability.get_file_id();
        print_message(format_args!("warning: cannot delete the new file {file_id}: {error}"));
    }
    result
}
