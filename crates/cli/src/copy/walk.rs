//! Visits the entries of a tree concurrently, within fixed limits.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use truckee_client::FileId;

use super::Node;

/// The files that are visited at once, in all directories together.
const MAX_CONCURRENT_FILES: usize = 256;
/// The subdirectories that are visited at once, besides one for each directory in progress.
const MAX_EXTRA_DIRECTORIES: usize = 32;
/// Bounds the recursion, which a directory that another user wrote could make endless.
const MAX_DEPTH: usize = 256;

/// The directories above an entry.
#[derive(Clone, Default)]
pub struct Ancestors {
    pub depth: usize,
    /// Their identifiers on a grid.
    pub file_ids: Vec<FileId>,
    /// The top directory of the copy that is being written.
    pub copy: Option<Node>,
}

impl Ancestors {
    /// Returns the ancestors of the children of `directory`. It fails if that has closed a cycle.
    pub fn enter_directory(&self, directory: &Node) -> Result<Self> {
        ensure!(self.depth <= MAX_DEPTH, "the tree is over {MAX_DEPTH} directories deep");
        let mut file_ids = self.file_ids.clone();
        ensure!(
            directory.get_file_id().is_none_or(|file_id| !file_ids.contains(&file_id))
                && !self.copy.as_ref().is_some_and(|copy| copy.is_same_file(directory)),
            "the directory contains itself or its copy"
        );
        file_ids.extend(directory.get_file_id());
        Ok(Self { depth: self.depth + 1, file_ids, copy: self.copy.clone() })
    }
}

/// Runs `visit` on a worker thread, from the first poll until the result is dropped.
pub async fn spawn_visit<T: Send + 'static>(
    visit: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    AbortOnDropHandle::new(tokio::spawn(visit)).await?
}

/// The concurrency limits of one walk.
pub struct Walk {
    file_permits: Semaphore,
    directory_permits: Semaphore,
}

impl Default for Walk {
    fn default() -> Self {
        Self {
            file_permits: Semaphore::new(MAX_CONCURRENT_FILES),
            directory_permits: Semaphore::new(MAX_EXTRA_DIRECTORIES),
        }
    }
}

impl Walk {
    /// Calls `visit` for each of one directory's `files`, until the first error.
    pub async fn visit_files<T>(
        &self,
        files: Vec<T>,
        visit: impl AsyncFn(T) -> Result<()>,
    ) -> Result<()> {
        let visit_with_permit = async |file| {
            let _permit = self.file_permits.acquire().await?;
            Box::pin(visit(file)).await
        };
        let visits = stream::iter(files).map(visit_with_permit);
        visits.buffer_unordered(MAX_CONCURRENT_FILES).try_collect().await
    }

    /// Like [`Walk::visit_files`], for `subdirectories`, whose visits may use this walk.
    pub async fn visit_directories<T>(
        &self,
        subdirectories: Vec<T>,
        visit: impl AsyncFn(T) -> Result<()>,
    ) -> Result<()> {
        // A parent holds its permit while it waits, so one child must be able to run without any.
        let reserved_slot = Mutex::new(());
        let visit_with_permit = async |subdirectory| {
            let _guards = tokio::select! {
                biased;
                guard = reserved_slot.lock() => (Some(guard), None),
                permit = self.directory_permits.acquire() => (None, Some(permit?)),
            };
            Box::pin(visit(subdirectory)).await
        };
        let visits = stream::iter(subdirectories).map(visit_with_permit);
        visits.buffer_unordered(MAX_EXTRA_DIRECTORIES).try_collect().await
    }

    /// Passes each entry below `directory`, whose path is `path`, or the error of its listing to `visit`.
    /// It reads only the directories for which that returns `true`, and follows no link.
    pub async fn scan_tree(
        &self,
        directory: &Node,
        path: &Path,
        ancestors: &Ancestors,
        visit: &dyn Fn(&Path, Result<&Node>) -> Result<bool>,
    ) -> Result<()> {
        let list_directory =
            async { Ok((ancestors.enter_directory(directory)?, directory.fetch_listing().await?)) };
        let (ancestors, listing) = match list_directory.await {
            Ok(listing) => listing,
            Err(error) => return visit(path, Err(error)).map(drop),
        };
        for (name, error) in listing.failures {
            visit(&path.join(name), Err(error))?;
        }
        let mut subdirectories = Vec::new();
        for (name, child) in listing.children {
            let path = path.join(name);
            if visit(&path, Ok(&child))? && child.is_owned_directory() {
                subdirectories.push((path, child));
            }
        }
        let scan_child = async |(path, child): (PathBuf, Node)| {
            Box::pin(self.scan_tree(&child, &path, &ancestors, visit)).await
        };
        self.visit_directories(subdirectories, scan_child).await
    }
}
