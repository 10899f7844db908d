//! Finds the links and aliases that lead to files. No file records its links, so this walks trees.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use truckee_client::FileId;
use truckee_directory::{Directories, Directory, Entry, Error, FileKind};

use super::join_name;
use crate::aliases::{AliasStore, is_alias_name};
use crate::copy::restore::{is_owned_directory, list_entries};
use crate::copy::{Ancestors, Node, Walk};
use crate::directories::check_directory;
use crate::exit::{find_cause, ignore_deleted};
use crate::output::escape_path;
use crate::target::Target;

/// Where `recode` looks for links to the files that it replaces.
#[derive(clap::Args)]
pub struct SearchOptions {
    /// Looks for links only below the target and this directory. It can be repeated [default: all your
    /// aliases, and the capability in TARGET]
    #[arg(long, value_name = "DIRECTORY")]
    search: Vec<Target>,
}

struct FoundLink {
    path: PathBuf,
    parent: Directory,
    entry: Entry,
}

/// The links and aliases of regular files.
#[derive(Default)]
pub(super) struct References {
    links: Mutex<HashMap<FileId, Vec<FoundLink>>>,
    aliases: HashMap<FileId, String>,
}

/// Returns `target` as messages name it, which is without any capability.
pub(super) fn describe_target(target: &Target) -> Result<PathBuf> {
    let origin = String::from_utf8_lossy(target.to_origin().expose_bytes()).into_owned();
    let is_alias = origin.strip_suffix(':').is_some_and(is_alias_name);
    let origin = PathBuf::from(if is_alias { &origin } else { "." });
    Ok(target.list_names()?.iter().fold(origin, |path, name| join_name(&path, name)))
}

impl SearchOptions {
    /// Searches the chosen directories, and `directory`, which is `target` or its parent.
    pub(super) async fn find_references(
        &self,
        target: &Target,
        directory: (PathBuf, Directory),
        directories: &Directories,
    ) -> Result<References> {
        let (mut references, mut roots) = (References::default(), Vec::new());
        let mut default_targets = vec![target.to_origin()];
        let aliases = AliasStore::open(directories.get_client())?;
        for name in aliases.list_aliases()? {
            let capability = aliases.load_alias(&name)?;
            if capability.get_read_key().is_some() {
                default_targets.push(Target::from(OsString::from(format!("{name}:"))));
            }
            references.aliases.insert(capability.get_file_id(), name);
        }
        let is_default = self.search.is_empty();
        for target in if is_default { &default_targets } else { &self.search } {
            let open_root = async {
                let root = target.open_directory(directories).await?;
                check_directory(&root).await.map(|()| root)
            };
            let root = match open_root.await {
                result if !is_default => Some(result?),
                Err(error) if matches!(find_cause(&error), Some(Error::NotDirectory)) => None,
                result => ignore_deleted(result)?,
            };
            let path = describe_target(target)?;
            roots.extend(root.map(|root| (path, root)));
        }
        roots.push(directory);
        // A directory below two roots is searched through the first.
        roots.sort_by_key(|(_, root)| !root.is_writable());
        let search = Search { references, walk: Walk::default(), visited_ids: Mutex::default() };
        for (path, root) in &roots {
            let result = search.visit_directory(path, root, &Ancestors::default()).await;
            result.context("the search for links has failed; narrow it with --search")?;
        }
        Ok(search.references)
    }
}

struct Search {
    references: References,
    walk: Walk,
    visited_ids: Mutex<HashSet<FileId>>,
}

impl Search {
    async fn visit_directory(
        &self,
        path: &Path,
        directory: &Directory,
        ancestors: &Ancestors,
    ) -> Result<()> {
        if !self.visited_ids.lock().insert(directory.get_file_id()) {
            return Ok(());
        }
        let ancestors = ancestors.enter_directory(&Node::from_directory(directory))?;
        let entries = ignore_deleted(list_entries(directory).await)
            .with_context(|| format!("cannot list '{}'", escape_path(path)))?;
        let mut subdirectories = Vec::new();
        for (name, entry) in entries.into_iter().flatten() {
            if is_owned_directory(&entry) {
                subdirectories.push(entry);
            } else if entry.is_link() && entry.kind == FileKind::File {
                let link =
                    FoundLink { path: join_name(path, &name), parent: directory.clone(), entry };
                self.references.links.lock().entry(link.entry.file_id).or_default().push(link);
            }
        }
        let visit_child = async |entry: Entry| {
            let open_child = async { Ok(directory.open_directory(&entry).await?) };
            let Some(child) = ignore_deleted(open_child.await)? else { return Ok(()) };
            Box::pin(self.visit_directory(&join_name(path, &entry.name), &child, &ancestors)).await
        };
        self.walk.visit_directories(subdirectories, visit_child).await
    }
}

impl References {
    /// Returns the links to `file_id`, each with its directory. It fails if a link or an alias would keep
    /// leading to that file after its replacement.
    pub(super) fn list_links(&self, file_id: FileId) -> Result<Vec<(Directory, Entry)>> {
        if let Some(name) = self.aliases.get(&file_id) {
            bail!(
                "the alias '{name}' has its capability; remove the alias, and add it again afterwards"
            );
        }
        let convert_link = |FoundLink { path, parent, entry }: &FoundLink| {
            ensure!(
                parent.is_writable(),
                "its link '{}' is in a read-only directory",
                escape_path(path)
            );
            Ok((parent.clone(), entry.clone()))
        };
        self.links.lock().get(&file_id).into_iter().flatten().map(convert_link).collect()
    }
}
