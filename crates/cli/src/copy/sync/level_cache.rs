//! Keeps one level of the hash tree of each large source, in the user's cache directory.
//!
//! The next sync compares it with the source's new tree. Without it, that sync reads both files.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;
use truckee_client::{MAX_UNSTAGED_BYTES, TreeLevel};
use truckee_directory::SourceFingerprint;
use truckee_format::encode_to_vec;

use super::destination::{DestinationDirectory, History, Location};
use super::file::compute_fingerprint;
use crate::copy::node::{Description, NodeVersion};
use crate::output::print_message;

/// It covers 13 TB of sources.
const MAX_CACHE_BYTES: u64 = 4 << 30;

#[derive(Default)]
pub struct LevelCache {
    has_grown: AtomicBool,
    has_warned: AtomicBool,
}

/// The result of a comparison of hash trees.
pub struct Candidates {
    /// The source equals its earlier copy outside these ranges.
    pub ranges: Vec<Range<u64>>,
    /// The level of that copy's source.
    obsolete_path: Option<PathBuf>,
}

impl Candidates {
    /// Frees the previous level, once the copy is up to date.
    pub fn delete_obsolete_level(self) {
        let _ = self.obsolete_path.map(fs::remove_file);
    }
}

fn get_cache_directory() -> Option<PathBuf> {
    Some(dirs::cache_dir()?.join("truckee-sync"))
}

/// Returns the path of the level of `source`, as a copy in `parent` needs it.
fn get_level_path(parent: &DestinationDirectory, source: SourceFingerprint) -> Option<PathBuf> {
    let key = match &parent.location {
        Location::Local(directory) => {
            encode_to_vec(&(source, directory.path.as_os_str().as_bytes()))
        }
        Location::Grid(directory) => encode_to_vec(&(source, directory.get_file_id())),
        Location::Missing => return None,
    };
    Some(get_cache_directory()?.join(&blake3::hash(&key).to_hex()[..32]))
}

fn load_level(path: PathBuf) -> Option<TreeLevel> {
    let bytes = fs::read(path).ok()?;
    let (checksum, content) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    borsh::from_slice(content).ok().filter(|_| blake3::hash(content) == *checksum)
}

fn store_level(path: PathBuf, level: &TreeLevel) -> Result<()> {
    let (directory, content) = (path.with_file_name(""), encode_to_vec(level));
    let write_file = || {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let mut file = NamedTempFile::new_in(&directory)?;
        file.write_all(blake3::hash(&content).as_bytes())?;
        file.write_all(&content)?;
        anyhow::Ok(file.persist(&path).map(drop)?)
    };
    write_file().with_context(|| format!("cannot write to {}", directory.display()))
}

impl LevelCache {
    /// Returns where `source` may differ from its copy in `parent`, which has `history`. Unless
    /// `is_dry_run`, it stores the level of `source` now, so that a kill after the commit loses nothing.
    pub async fn find_candidates(
        &self,
        parent: &DestinationDirectory,
        source: &Description,
        history: History,
        is_dry_run: bool,
    ) -> Result<Candidates> {
        let mut candidates =
            Candidates { ranges: Vec::from_iter(Some(0..source.size)), obsolete_path: None };
        let (NodeVersion::Grid(_, view), Some(path), true) = (
            &source.version,
            get_level_path(parent, compute_fingerprint(source)),
            source.size > MAX_UNSTAGED_BYTES as u64,
        ) else {
            return Ok(candidates);
        };
        let previous_path = match history {
            History::Unmodified(fingerprint) => get_level_path(parent, fingerprint),
            History::Unrecorded | History::Modified => None,
        };
        candidates.obsolete_path = previous_path.clone().filter(|it| *it != path && !is_dry_run);
        let previous = spawn_blocking(move || load_level(previous_path?)).await?;
        if is_dry_run && previous.is_none() {
            return Ok(candidates);
        }
        let level = view.fetch_tree_level(previous.as_ref()).await?;
        if let Some(previous) = previous {
            candidates.ranges = level.list_changed_ranges(&previous, source.size);
        }
        if !is_dry_run {
            self.has_grown.store(true, Ordering::Relaxed);
            if let Err(error) = spawn_blocking(move || store_level(path, &level)).await?
                && !self.has_warned.swap(true, Ordering::Relaxed)
            {
                print_message(format_args!(
                    "warning: the next sync will read changed files whole: {error:#}"
                ));
            }
        }
        Ok(candidates)
    }

    /// Shrinks the cache to [`MAX_CACHE_BYTES`].
    pub fn evict_oldest_levels(&self) {
        let directory = get_cache_directory().filter(|_| self.has_grown.load(Ordering::Relaxed));
        let describe_entry = |entry: fs::DirEntry| {
            let metadata = entry.metadata().ok()?;
            Some((metadata.modified().ok()?, metadata.len(), entry.path()))
        };
        let entries = directory.into_iter().flat_map(fs::read_dir).flatten().flatten();
        let mut files = Vec::from_iter(entries.filter_map(describe_entry));
        files.sort();
        let mut total_bytes = 0;
        for (_, size, path) in files.into_iter().rev() {
            total_bytes += size;
            if total_bytes > MAX_CACHE_BYTES {
                let _ = fs::remove_file(path);
            }
        }
    }
}
