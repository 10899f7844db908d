//! The rules of `recode`: one transaction replaces each file by a copy and redirects its links.
//!
//! This file walks a tree and reports the results. `journal/profiles.md` has the design.

mod file_copy;
mod search;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use parking_lot::Mutex;
use truckee_client::File;
use truckee_directory::{BulkOperation, Directories, Directory, Entry, FileKind, Profile};

pub use self::search::SearchOptions;
use self::search::{References, describe_target};
use super::restore::{is_owned_directory, list_entries};
use super::upload::is_weaker_than_default;
use super::{Ancestors, Engine, Node, Omissions};
use crate::directories::purge_expired_trash;
use crate::exit::{AppliedSteps, UsageError, describe_error, ignore_deleted, is_outage};
use crate::output::{escape_path, print_line, print_message};
use crate::profile::resolve_profile;
use crate::progress::Progress;
use crate::target::Target;

/// The state of one `recode` command.
struct Recoder {
    engine: Engine,
    profile: Profile,
    references: References,
    /// The longest retention of any automatic version so far, which the client gives the copied ones.
    version_retention: Mutex<Duration>,
    recoded_count: AtomicU64,
    failure_count: AtomicU64,
    weak_count: AtomicU64,
    steps: AppliedSteps,
}

/// The context of an error that ends the command, instead of failing one entry.
#[derive(Debug, thiserror::Error)]
#[error("the recode has stopped; run it again to resume")]
struct Stopped;

/// Appends `name` to `path`. An alias, which ends with a colon, needs no separator.
fn join_name(path: &Path, name: &[u8]) -> PathBuf {
    let prefix = path.as_os_str().as_bytes();
    match prefix.iter().position(|byte| *byte == b':') {
        Some(index) if index + 1 == prefix.len() => {
            OsStr::from_bytes(&[prefix, name].concat()).into()
        }
        _ => path.join(OsStr::from_bytes(name)),
    }
}

/// Gives the file `target`, or with `is_recursive` its tree, the encodings of `profile`.
pub async fn recode_target(
    (target, directories): (&Target, &Directories),
    profile: Profile,
    search: &SearchOptions,
    is_recursive: bool,
) -> Result<()> {
    let build_error = |message: &str| UsageError(message.into());
    ensure!(
        target.to_local_path().is_none(),
        build_error("the target is local; expected ALIAS:path")
    );
    resolve_profile(profile, directories.get_client(), None)?;
    let directories = &directories.to_bulk(BulkOperation::Recode);
    let (node, name) = Node::open_argument(target, directories).await?;
    let path = describe_target(target)?;
    let (directory_path, directory, entry) = if node.is_directory() {
        ensure!(is_recursive, build_error("the target is a directory; use -r"));
        (path.clone(), target.open_directory(directories).await?, None)
    } else {
        ensure!(
            name.is_some(),
            build_error("the target is a file without a name; use cp --profile")
        );
        let (parent, name) = target.require_parent(directories).await?;
        let entry = parent.get_entry(&name).await?;
        ensure!(!entry.is_link(), "the target is a link; recode the entry that owns its file");
        (path.with_file_name(""), parent, Some(entry))
    };
    ensure!(directory.is_writable(), truckee_client::Error::PermissionDenied { required: "write" });
    let references =
        search.find_references(target, (directory_path, directory.clone()), directories).await?;
    let engine = Engine::new(Progress::start("Recoding", None), Omissions::default(), None);
    let (version_retention, recoded_count, failure_count, steps) = Default::default();
    let recoder = Arc::new(Recoder {
        engine,
        profile,
        references,
        version_retention,
        recoded_count,
        failure_count,
        weak_count: AtomicU64::default(),
        steps,
    });
    let result = match &entry {
        Some(entry) => recoder.recode_file(&path, &directory, entry).await,
        None => recoder.recode_directory(&path, &directory, &Ancestors::default()).await,
    };
    if result.is_ok() {
        purge_expired_trash(&directory).await;
    }
    recoder.report_outcome(result, entry.is_none())
}

impl Recoder {
    async fn recode_file(
        self: &Arc<Self>,
        path: &Path,
        parent: &Directory,
        entry: &Entry,
    ) -> Result<()> {
        if entry.kind == FileKind::Symlink && !entry.is_link() {
            self.report_if_weak(path, parent, &parent.open_file(entry).await?);
        }
        if entry.kind == FileKind::File
            && !entry.is_link()
            && self.replace_file(parent, entry).await?
        {
            self.recoded_count.fetch_add(1, Ordering::Relaxed);
            // A closed standard output must not stop the command.
            _ = self.engine.progress.get_bar().suspend(|| print_line(escape_path(path)));
        }
        Ok(())
    }

    /// Names the directory or symbolic link `file`, which cannot be recoded, if a new one would be more durable.
    fn report_if_weak(&self, path: &Path, directory: &Directory, file: &File) {
        if is_weaker_than_default(directory.get_directories().get_client(), file.get_encoding()) {
            self.weak_count.fetch_add(1, Ordering::Relaxed);
            let message = format!(
                "error: '{}' stays weak, because it is not a regular file",
                escape_path(path)
            );
            self.engine.progress.get_bar().suspend(|| print_message(message));
        }
    }

    /// Recodes all that `directory` owns. The profile is set before the listing, so that it also
    /// applies to the files that the listing misses.
    async fn recode_directory(
        self: &Arc<Self>,
        path: &Path,
        directory: &Directory,
        ancestors: &Ancestors,
    ) -> Result<()> {
        let ancestors = ancestors.enter_directory(&Node::from_directory(directory))?;
        if directory.fetch_profile().await? != self.profile {
            self.steps.record_step();
            directory.set_profile(self.profile).await?;
        }
        self.report_if_weak(path, directory, directory.get_file());
        let recode_entry = async |entry: Entry| {
            let path = join_name(path, &entry.name);
            let recode = async {
                if !is_owned_directory(&entry) {
                    return self.recode_file(&path, directory, &entry).await;
                }
                let child = directory.open_directory(&entry).await?;
                Box::pin(self.recode_directory(&path, &child, &ancestors)).await
            };
            self.report_entry(&path, directory, recode.await).await
        };
        let entries = list_entries(directory).await?.into_values();
        let (subdirectories, files) = entries.partition(is_owned_directory);
        tokio::try_join!(
            self.engine.walk.visit_files(files, &recode_entry),
            self.engine.walk.visit_directories(subdirectories, &recode_entry)
        )?;
        Ok(())
    }

    /// Prints the error of the entry at `path`. It fails only if the root of `parent` is unavailable too.
    async fn report_entry(
        &self,
        path: &Path,
        parent: &Directory,
        result: Result<()>,
    ) -> Result<()> {
        let Err(error) = ignore_deleted(result) else { return Ok(()) };
        if error.is::<Stopped>() {
            return Err(error);
        }
        let error = error.context(format!("cannot recode '{}'", escape_path(path)));
        if is_outage(&error) && Box::pin(parent.get_root().get_file().get_status()).await.is_err() {
            return Err(error.context(Stopped));
        }
        self.failure_count.fetch_add(1, Ordering::Relaxed);
        let print_error = || print_message(format_args!("error: {}", describe_error(&error)));
        self.engine.progress.get_bar().suspend(print_error);
        Ok(())
    }

    /// Prints the summary, and returns the result of the command.
    fn report_outcome(&self, result: Result<()>, is_tree: bool) -> Result<()> {
        let byte_count = ByteSize(self.engine.progress.get_bar().position());
        let [file_count, failure_count] =
            [&self.recoded_count, &self.failure_count].map(|count| count.load(Ordering::Relaxed));
        self.engine.progress.hide_bar();
        if result.is_ok() || file_count > 0 {
            print_message(format_args!("recoded files: {file_count}, copied: {byte_count}"));
        }
        result
            .map_err(|error| if is_tree { self.steps.convert_error(error, true) } else { error })?;
        ensure!(
            failure_count == 0,
            "the recode is incomplete; run it again to resume; failed entries: {failure_count}"
        );
        let weak_count = self.weak_count.load(Ordering::Relaxed);
        ensure!(
            weak_count == 0,
            "the regular files are recoded; create the others again, or copy the tree with `cp -r`; weak entries: {weak_count}"
        );
        Ok(())
    }
}
