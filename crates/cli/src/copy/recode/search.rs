//! Finds the links and aliases that lead to files. No file records its links, so this walks trees.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use truckee_client::FileId;
use truckee_directory::{Directories, Directory, Entry, Error, FileKind};

use super::join_name;
use crate::aliases::{AliasStore, is_alias_name};
use crate::copy::restore::list_entries;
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
        let search = Search { references, pending_roots: roots.into(), ..Search::default() };
        loop {
            let Some((path, root)) = search.pending_roots.lock().pop() else {
                return Ok(search.references);
            };
            let result = search.visit_directory(&path, &root, &Ancestors::default()).await;
            result.context("the search for links has failed; narrow it with --search")?;
        }
    }
}

#[derive(Default)]
struct Search {
    references: References,
    walk: Walk,
    /// The directories to start from, which include those that links lead to.
    pending_roots: Mutex<Vec<(PathBuf, Directory)>>,
    /// Whether each visited directory was writable. A read-only one is visited again through a write capability.
    visited_directories: Mutex<HashMap<FileId, bool>>,
}

impl Search {
    /// Records a visit of `directory`, and returns whether it can find anything new.
    fn record_visit(&self, directory: &Directory) -> bool {
        let (mut visited, file_id) = (self.visited_directories.lock(), directory.get_file_id());
        let is_new = visited
            .get(&file_id)
            .is_none_or(|was_writable| !was_writable && directory.is_writable());
        if is_new {
            visited.insert(file_id, directory.is_writable());
        }
        is_new
    }

    fn record_link(&self, link: FoundLink) {
        let mut links = self.references.links.lock();
        let links = links.entry(link.entry.file_id).or_default();
        let has_same_entry = |it: &FoundLink| {
            it.parent.get_file_id() == link.parent.get_file_id() && it.entry.name == link.entry.name
        };
        links.retain(|it| !has_same_entry(it));
        links.push(link);
    }

    async fn visit_directory(
        &self,
        path: &Path,
        directory: &Directory,
        ancestors: &Ancestors,
    ) -> Result<()> {
        if !self.record_visit(directory) {
            return Ok(());
        }
        let ancestors = ancestors.enter_directory(&Node::from_directory(directory))?;
        let entries = ignore_deleted(list_entries(directory).await)
            .with_context(|| format!("cannot list '{}'", escape_path(path)))?;
        let mut subdirectories = Vec::new();
        for (name, entry) in entries.into_iter().flatten() {
            if entry.kind == FileKind::Directory {
                subdirectories.push(entry);
            } else if entry.is_link() && entry.kind == FileKind::File {
                self.record_link(FoundLink {
                    path: join_name(path, &name),
                    parent: directory.clone(),
                    entry,
                });
            }
        }
        let visit_child = async |entry: Entry| {
            let path = join_name(path, &entry.name);
            let open_child = async { Ok(directory.open_directory(&entry).await?) };
            let child = ignore_deleted(open_child.await)
                .with_context(|| format!("cannot open '{}'", escape_path(&path)))?;
            match child {
                Some(child) if entry.is_link() => self.pending_roots.lock().push((path, child)),
                Some(child) => Box::pin(self.visit_directory(&path, &child, &ancestors)).await?,
                None => {}
            }
            Ok(())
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
