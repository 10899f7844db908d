//! `truckee trash`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::time::SystemTime;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use truckee_directory::{Directory, Entry, FileKind, TrashId, TrashedEntry, escape_name};

use crate::directories::build_directories;
use crate::options::GlobalOptions;
use crate::output::{format_time, print_json, print_message, print_table};
use crate::session::{Workload, run_client};
use crate::target::Target;

const MAX_CONCURRENT_PURGES: usize = 32;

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
    /// Puts back the entry that was last removed from a path
    Restore {
        /// The path that it had, as ALIAS:path/name
        target: Target,
        /// Restores the entry with this identifier instead of the last one
        #[arg(long)]
        id: Option<TrashId>,
        /// Gives it another name in the same directory
        #[arg(long = "as", value_name = "NAME")]
        new_name: Option<OsString>,
        /// Also restores each free name inside a directory, which undoes `rm -r` through a mount
        #[arg(long, short)]
        recursive: bool,
    },
    /// Frees the expired trash of a directory and of the directories that it owns
    Purge {
        /// A directory's write capability, @FILE or ALIAS:path
        target: Target,
        /// Also frees what has not expired. This cannot be undone
        #[arg(long)]
        all: bool,
    },
}

/// A trash entry, with the directory that holds it and that directory's path.
struct Item {
    directory: Directory,
    prefix: Vec<u8>,
    trashed: TrashedEntry,
}

impl Item {
    fn format_path(&self) -> String {
        escape_name(&[&self.prefix[..], &self.trashed.entry.name].concat())
    }
}

async fn list_owned_directories(directory: &Directory) -> Result<Vec<Entry>> {
    let is_owned =
        |entry: &Entry| std::future::ready(entry.kind == FileKind::Directory && entry.is_owner);
    Ok(directory.stream_entries().try_filter(is_owned).try_collect().await?)
}

/// Returns the trash below `root`. With `enters_trash`, also that inside removed directories.
async fn collect_trash(root: Directory, enters_trash: bool) -> Result<Vec<Item>> {
    let (mut items, mut visited) = (Vec::new(), BTreeSet::from([root.get_file_id()]));
    let mut pending = vec![(root, Vec::new())];
    while let Some((directory, prefix)) = pending.pop() {
        let trash = match directory.list_trash().await {
            Err(error) if error.is_deleted() && !prefix.is_empty() => continue,
            result => result?,
        };
        let mut children = list_owned_directories(&directory).await?;
        let removed = trash.iter().filter(|trashed| enters_trash && !trashed.is_purging);
        children.extend(removed.map(|trashed| trashed.entry.clone()));
        for entry in children {
            if entry.kind == FileKind::Directory && visited.insert(entry.file_id) {
                let prefix = [&prefix[..], &entry.name, b"/"].concat();
                pending.push((directory.open_directory(&entry).await?, prefix));
            }
        }
        let build_item =
            |trashed| Item { directory: directory.clone(), prefix: prefix.clone(), trashed };
        items.extend(trash.into_iter().map(build_item));
    }
    Ok(items)
}

fn print_trash(mut items: Vec<Item>, is_json: bool) -> Result<()> {
    items.sort_by_cached_key(|item| (item.format_path(), item.trashed.get_removal_time()));
    let rows = items.iter().map(|item| {
        let times = [item.trashed.get_removal_time(), item.trashed.get_expiry_time()];
        let [removal_time, expiry_time] = times.map(format_time);
        [item.trashed.id.to_string(), removal_time, expiry_time, item.format_path()]
    });
    if !is_json {
        return print_table(["ID", "REMOVED", "EXPIRES", "PATH"], rows);
    }
    let describe_item = |(item, [id, removal_time, expiry_time, path]): (&Item, [String; 4])| {
        let kind = item.trashed.entry.kind;
        json!({ "id": id, "path": path, "type": kind, "removal_time": removal_time, "expiry_time": expiry_time })
    };
    print_json(&json!({ "entries": items.iter().zip(rows).map(describe_item).collect::<Vec<_>>() }))
}

/// Returns the entries that can be restored, the last removed first.
async fn list_restorable(directory: &Directory) -> Result<Vec<TrashedEntry>> {
    let mut trash = directory.list_trash().await?;
    trash.retain(|trashed| !trashed.is_purging);
    trash.sort_by_key(|trashed| std::cmp::Reverse(trashed.get_removal_time()));
    Ok(trash)
}

async fn restore_subtree(root: Directory) -> Result<()> {
    let (mut visited, mut pending) = (BTreeSet::from([root.get_file_id()]), vec![root]);
    while let Some(directory) = pending.pop() {
        for TrashedEntry { id, entry, .. } in list_restorable(&directory).await? {
            if directory.find_entry(&entry.name).await?.is_none() {
                directory.restore_entry(id, &entry.name).await?;
            }
        }
        for entry in list_owned_directories(&directory).await? {
            if visited.insert(entry.file_id) {
                pending.push(directory.open_directory(&entry).await?);
            }
        }
    }
    Ok(())
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Edit, async |client| {
            let directories = build_directories(client);
            match self.action {
                Action::List { target, json } => print_trash(
                    collect_trash(target.open_directory(&directories).await?, true).await?,
                    json,
                ),
                Action::Restore { target, id, new_name, recursive } => {
                    let (parent, name) = target.require_parent(&directories).await?;
                    let is_match = |trashed: &TrashedEntry| {
                        trashed.entry.name == name && id.is_none_or(|id| id == trashed.id)
                    };
                    let trashed = list_restorable(&parent).await?.into_iter().find(is_match);
                    let trashed = trashed.with_context(|| {
                        format!("the directory's trash has no such entry '{}'", escape_name(&name))
                    })?;
                    let new_name = new_name.as_ref().map_or(&name[..], |name| name.as_bytes());
                    let entry = parent.restore_entry(trashed.id, new_name).await?;
                    if recursive && entry.kind == FileKind::Directory {
                        restore_subtree(parent.open_directory(&entry).await?).await?;
                    }
                    Ok(())
                }
                Action::Purge { target, all } => {
                    let mut items =
                        collect_trash(target.open_directory(&directories).await?, false).await?;
                    items.retain(|item| all || item.trashed.get_expiry_time() <= SystemTime::now());
                    let purges = stream::iter(&items).map(async |item| {
                        let result = item.directory.purge_entry(item.trashed.id).await;
                        result.with_context(|| format!("cannot purge '{}'", item.format_path()))
                    });
                    let results: Vec<_> = purges.buffered(MAX_CONCURRENT_PURGES).collect().await;
                    let purged_count =
                        results.iter().filter(|result| matches!(result, Ok(true))).count();
                    print_message(format_args!("purged {purged_count} of {} entries", items.len()));
                    results.into_iter().try_for_each(|result| result.map(drop))
                }
            }
        })
    }
}
