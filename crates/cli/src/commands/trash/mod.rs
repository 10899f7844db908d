//! `truckee trash`.

mod list;
mod walk;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use truckee_directory::{
    Directories, Directory, Error, FileKind, Owner, TrashId, TrashedEntry, escape_name,
};

use self::list::print_trash;
use self::walk::{Item, collect_trash, list_owned_directories, open_child};
use crate::directories::build_directories;
use crate::exit::AppliedSteps;
use crate::options::GlobalOptions;
use crate::output::print_message;
use crate::session::{Workload, run_client};
use crate::target::Target;

const MAX_CONCURRENT_FILES: usize = 32;

/// Lists, restores and purges removed files
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Lists the trash of a directory and of the directories that it owns
    List {
        /// A directory's write capability, @FILE or ALIAS:path
        target: Target,
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Puts back the entry that was last removed from a path, with the tree that was removed with it
    Restore {
        /// The path that it had, as ALIAS:path/name
        target: Target,
        /// Restores the entry with this identifier instead of the last one
        #[arg(long)]
        id: Option<TrashId>,
        /// Gives it another name in the same directory
        #[arg(long = "as", value_name = "NAME")]
        new_name: Option<OsString>,
        /// Also restores what was removed inside a directory earlier. The directory may exist
        #[arg(long, short)]
        recursive: bool,
    },
    /// Frees the expired trash below a directory, and the files of interrupted commands
    Purge {
        /// A directory's write capability, @FILE or ALIAS:path
        target: Target,
        /// Also frees what has not expired. This cannot be undone
        #[arg(long)]
        all: bool,
        /// Frees only this entry, expired or not. TARGET may also be the path that it had
        #[arg(long, conflicts_with = "all")]
        id: Option<TrashId>,
    },
}

/// Restores the last entry of each free name below `root`, whenever it was removed.
async fn restore_subtree(root: Directory, steps: &AppliedSteps) -> Result<()> {
    let (mut visited, mut pending) = (BTreeSet::from([root.get_file_id()]), vec![root]);
    while let Some(directory) = pending.pop() {
        // This reopens a directory that an interrupted restore has left closed.
        directory.check_active().await?;
        for TrashedEntry { id, entry, .. } in directory.list_removed_entries().await? {
            if directory.find_entry(&entry.name).await?.is_none() {
                directory.restore_entry(id, &entry.name).await?;
                steps.record_step();
            }
        }
        for entry in list_owned_directories(&directory).await? {
            if visited.insert(entry.file_id) {
                pending.extend(open_child(&directory, &entry).await?);
            }
        }
    }
    Ok(())
}

/// Returns the entries that were removed from the path of `target`.
async fn list_removed_items(directories: &Directories, target: &Target) -> Result<Vec<Item>> {
    let Some((parent, name)) = target.open_parent(directories).await? else {
        return Ok(Vec::new());
    };
    let mut trash = parent.list_trash().await?;
    trash.retain(|trashed| trashed.entry.name == name);
    let build_item = |trashed| Item { directory: parent.clone(), prefix: Vec::new(), trashed };
    Ok(trash.into_iter().map(build_item).collect())
}

/// Finds the entry `id`, which was removed from the path of `target` or from below it.
async fn find_item(directories: &Directories, target: &Target, id: TrashId) -> Result<Item> {
    let has_id = |item: &Item| item.trashed.id == id;
    if let Some(item) = list_removed_items(directories, target).await?.into_iter().find(has_id) {
        return Ok(item);
    }
    let search = async { collect_trash(target.open_directory(directories).await?, true).await };
    let describe_failure = || format!("cannot find the trash entry {id}");
    search
        .await
        .with_context(describe_failure)?
        .0
        .into_iter()
        .find(has_id)
        .with_context(describe_failure)
}

/// Unless `includes_unexpired`, it skips an entry with a change within its retention period.
async fn purge_items(items: &[Item], includes_unexpired: bool, steps: &AppliedSteps) -> Result<()> {
    let purges = stream::iter(items).map(async |item| {
        let result = match includes_unexpired {
            true => item.directory.purge_entry(item.trashed.id).await,
            false => match item.directory.purge_expired_entry(item.trashed.id).await {
                Err(Error::InUse) => Ok(false),
                result => result,
            },
        };
        if result.as_ref().map_or_else(Error::is_indeterminate, |is_purged| *is_purged) {
            steps.record_step();
        }
        result.with_context(|| format!("cannot purge '{}'", item.format_path()))
    });
    let results: Vec<_> = purges.buffered(MAX_CONCURRENT_FILES).collect().await;
    let purged_count = results.iter().filter(|result| matches!(result, Ok(true))).count();
    print_message(format_args!("purged {purged_count} of {} entries", items.len()));
    results.into_iter().try_for_each(|result| result.map(drop))
}

/// Purges the trash below `root`, and frees the files of dead creators.
async fn purge_tree(root: Directory, includes_unexpired: bool, steps: &AppliedSteps) -> Result<()> {
    let now = root.fetch_grid_time().await?;
    let (mut items, directories) = collect_trash(root.clone(), false).await?;
    items.retain(|item| includes_unexpired || item.trashed.get_expiry_time() <= now);
    let purge_result = purge_items(&items, includes_unexpired, steps).await;
    // Each reclamation waits for renewals, so all run at once, on the few directories that need one.
    let candidates = stream::iter(directories).map(async |directory| {
        let files = directory.list_owned_files().await?;
        anyhow::Ok(files.iter().any(|file| file.owner == Owner::Creation).then_some(directory))
    });
    let candidates: Vec<_> = candidates.buffered(MAX_CONCURRENT_FILES).try_collect().await?;
    let counts =
        try_join_all(candidates.iter().flatten().map(Directory::reclaim_creations)).await?;
    if let freed_count @ 1.. = counts.iter().sum::<usize>() {
        print_message(format_args!("freed {freed_count} files of interrupted commands"));
    }
    // Other commands leave the schedule after 3 s, which may not finish an interrupted removal or restore.
    if purge_result.is_ok() {
        root.purge_expired_trash().await;
    }
    purge_result
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let steps = &AppliedSteps::default();
        let result = run_client(options, Workload::Edit, async |client| {
            let directories = build_directories(client);
            match self.action {
                Action::List { target, json } => {
                    print_trash(target.open_directory(&directories).await?, json).await
                }
                Action::Restore { target, id, new_name, recursive } => {
                    let (parent, name) = target.require_parent(&directories).await?;
                    // This resumes a restore that was interrupted.
                    if recursive
                        && id.is_none()
                        && new_name.is_none()
                        && let Some(entry) = parent.find_entry(&name).await?
                        && entry.kind == FileKind::Directory
                        && entry.is_owner
                    {
                        let is_name_trashed =
                            !list_removed_items(&directories, &target).await?.is_empty();
                        if is_name_trashed {
                            print_message(format_args!(
                                "warning: a removed '{}' stays in the trash, because that name exists; restore it with --as",
                                escape_name(&name)
                            ));
                        }
                        restore_subtree(parent.open_directory(&entry).await?, steps).await?;
                        ensure!(!is_name_trashed || steps.has_step(), "nothing was restored");
                        return Ok(());
                    }
                    let trashed = parent.find_restorable_entry(&name, id).await?;
                    let trashed = trashed.with_context(|| {
                        format!("the directory's trash has no such entry '{}'", escape_name(&name))
                    })?;
                    let new_name = new_name.as_ref().map_or(&name[..], |name| name.as_bytes());
                    let entry = parent.restore_tree(trashed.id, new_name).await?;
                    steps.record_step();
                    if recursive && entry.kind == FileKind::Directory && entry.is_owner {
                        restore_subtree(parent.open_directory(&entry).await?, steps).await?;
                    }
                    Ok(())
                }
                Action::Purge { target, id: Some(id), .. } => {
                    purge_items(&[find_item(&directories, &target, id).await?], true, steps).await
                }
                Action::Purge { target, all, id: None } => {
                    purge_tree(target.open_directory(&directories).await?, all, steps).await
                }
            }
        });
        result.map_err(|error| steps.convert_error(error, false))
    }
}
