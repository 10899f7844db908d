//! Follows names, with all round trips of a cached path in parallel.
//!
//! A read below a cached entry starts while its directory is validated. If the directory still has
//! the cached version, the entry was current from before that read began, so the result is the one
//! that a lookup followed by the read could have had. Any other version discards the result.
//! An entry with an intent can change without a new version, so it starts no such read.

mod salvage;

use std::future::ready;
use std::pin::pin;

use futures::future::{BoxFuture, maybe_done};
use truckee_client::{Capability, File};

use crate::{Attributes, Directories, Directory, Entry, Error, FileKind, Result, validate_name};

/// The names that are followed at once, which bounds the recursion.
const MAX_PARALLEL_NAMES: usize = 16;

impl Directories {
    /// Like [`Directory::check_trailing_slash`], for a path that has no name after `capability`. A verify
    /// capability passes, because it can neither read the file's kind nor change its contents.
    pub async fn check_trailing_slash(&self, capability: &Capability) -> Result<()> {
        if capability.get_read_key().is_none() {
            return Ok(());
        }
        let status = self.get_client().open_file(capability).await?.get_status().await?;
        match Attributes::from_metadata(&status.metadata).kind {
            FileKind::Directory => Ok(()),
            _ => Err(Error::NotDirectory),
        }
    }
}

impl Directory {
    /// Returns the result of `read` for the entry with `name`, or [`Error::NotFound`].
    ///
    /// `read` must change nothing: it may first run on a stale entry, and be cancelled.
    pub async fn follow_entry<T, E, F>(
        &self,
        name: &[u8],
        read: impl Fn(Entry) -> F,
    ) -> Result<T, E>
    where
        E: From<Error>,
        F: Future<Output = Result<T, E>>,
    {
        validate_name(name)?;
        let store = &self.shared.store;
        let mut lookup = pin!(self.read_versioned_tree(|tree| tree.get_entry(name)));
        let stored = match store.read_cached_tree(|tree| tree.get_entry(name)) {
            Some((cached_version, Some(cached))) => {
                let entry = self.build_found_entry(name, cached)?;
                let mut speculation = Box::pin(maybe_done(read(entry)));
                let (version, stored) = tokio::select! {
                    biased;
                    result = &mut lookup => result?,
                    () = &mut speculation => lookup.await?,
                };
                if version == cached_version {
                    speculation.as_mut().await;
                    return speculation.as_mut().take_output().expect("the read has finished");
                }
                stored
            }
            _ => lookup.await?.1,
        };
        let stored = stored.ok_or_else(|| Error::NotFound(name.to_vec()))?;
        Box::pin(read(self.build_found_entry(name, stored)?)).await
    }

    /// Returns the result of `read` for the directory that `names` lead to. Symbolic links are not
    /// followed. `read` has the restrictions of [`Directory::follow_entry`].
    fn follow_path<'a, T, E, F>(
        &'a self,
        names: &'a [Vec<u8>],
        read: &'a (impl Fn(Self) -> F + Sync),
    ) -> BoxFuture<'a, Result<T, E>>
    where
        T: Send,
        E: From<Error> + Send,
        F: Future<Output = Result<T, E>> + Send,
    {
        Box::pin(async move {
            let (prefix, names) = names.split_at(names.len().saturating_sub(MAX_PARALLEL_NAMES));
            let directory = self.open_path(prefix).await?;
            let Some((name, rest)) = names.split_first() else { return read(directory).await };
            let parent = &directory;
            let follow_rest = |entry| async move {
                parent.open_directory(&entry).await?.follow_path(rest, read).await
            };
            parent.follow_entry(name, follow_rest).await
        })
    }

    /// Returns the result of `read` for the file `name` in the directory at `parent_names`.
    /// `read` has the restrictions of [`Directory::follow_entry`].
    pub async fn follow_file<T, E, F>(
        &self,
        (parent_names, name): (&[Vec<u8>], &[u8]),
        read: impl Fn(File) -> F + Sync,
    ) -> Result<T, E>
    where
        T: Send,
        E: From<Error> + Send,
        F: Future<Output = Result<T, E>> + Send,
    {
        let read_file = &|entry| {
            let read = &read;
            async move { read(self.open_file(&entry).await?).await }
        };
        let read_entry = |parent: Self| async move { parent.follow_entry(name, read_file).await };
        self.follow_path(parent_names, &read_entry).await
    }

    /// Fails with [`Error::EntryChanged`] unless `names` still lead from the root to this directory.
    pub async fn check_path(&self, names: &[Vec<u8>]) -> Result<()> {
        match self.get_root().open_path(names).await {
            Ok(directory) if directory.get_file_id() == self.get_file_id() => Ok(()),
            Ok(_) | Err(Error::NotFound(_) | Error::NotDirectory) => {
                Err(Error::EntryChanged(names.join(&b'/')))
            }
            Err(error) => Err(error),
        }
    }

    /// Fails with [`Error::NotDirectory`] if `name` exists and is not a directory. A path that ends with
    /// a slash requires this of its last name.
    pub async fn check_trailing_slash(&self, name: &[u8]) -> Result<()> {
        match self.find_entry(name).await? {
            Some(entry) if entry.kind != FileKind::Directory => Err(Error::NotDirectory),
            _ => Ok(()),
        }
    }

    /// Opens the directory that `names` lead to. Symbolic links are not followed.
    pub async fn open_path(&self, names: &[Vec<u8>]) -> Result<Self> {
        let mut directory = self.clone();
        for chunk in names.chunks(MAX_PARALLEL_NAMES) {
            directory = directory.follow_path(chunk, &accept_directory).await?;
        }
        Ok(directory)
    }
}

fn accept_directory(directory: Directory) -> impl Future<Output = Result<Directory>> {
    ready(Ok(directory))
}
