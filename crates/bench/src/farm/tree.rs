//! The temporary tree of a farm run, in which each file's contents are a function of its path.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use truckee_directory::{Attributes, Directory, FileKind, Precondition, escape_name, split_path};

use super::FarmOptions;
use super::file_system::FileSystem;
use super::report::LoadReport;
use crate::content::{Content, SECTOR_BYTES, Tag};

const TOP_NAME: &str = "farm";
/// The small files that metadata calls find. The size of each is its index.
pub(super) const LIBRARY_FILE_COUNT: u64 = 64;
const ASSET_WRITE_BYTES: u64 = 16 << 20;
const MAX_CONCURRENT_FILES: usize = 32;

pub(super) fn build_library_path(file_index: u64) -> String {
    format!("{TOP_NAME}/library/texture.{file_index}")
}

pub(super) fn build_asset_path(asset_index: usize) -> String {
    format!("{TOP_NAME}/library/asset.{asset_index}")
}

pub(super) fn build_output_path(directory_index: usize) -> String {
    format!("{TOP_NAME}/output.{directory_index}")
}

/// Returns the bytes of `path` in `range`, which starts at a sector.
pub(super) fn generate_data(path: &str, range: Range<u64>) -> Vec<u8> {
    let content = Content { seed: BuildHasherDefault::<DefaultHasher>::new().hash_one(path) };
    let sectors = range.start..range.end.next_multiple_of(SECTOR_BYTES as u64);
    let mut data = content.generate_data(sectors, Tag::PREPARED);
    data.truncate((range.end - range.start) as usize);
    data
}

/// Opens the directory of `path`, and returns it with the last name.
pub(super) async fn open_parent(root: &Directory, path: &str) -> Result<(Directory, Vec<u8>)> {
    let (mut names, mut directory) = (split_path(path.as_bytes())?, root.clone());
    let last_name = names.pop().expect("a generated path has a name");
    for name in names {
        directory =
            directory.open_directory(&directory.to_cached().get_entry(&name).await?).await?;
    }
    Ok((directory, last_name))
}

async fn create_directory(root: &Directory, path: String) -> Result<()> {
    let (parent, name) = open_parent(root, &path).await?;
    Ok(parent.create_directory(&name, Attributes::new(FileKind::Directory)).await.map(drop)?)
}

async fn create_input(root: &Directory, path: String, size: u64) -> Result<()> {
    let (parent, name) = open_parent(root, &path).await?;
    let (_, file, _) = parent.create_file(&name, Attributes::new(FileKind::File), "").await?;
    for offset in (0..size).step_by(ASSET_WRITE_BYTES as usize) {
        file.write(offset, generate_data(&path, offset..size.min(offset + ASSET_WRITE_BYTES)))
            .await?;
    }
    Ok(())
}

/// Creates the directories, the library and `asset_count` assets.
pub(super) async fn fill_tree(
    root: &Directory,
    options: &FarmOptions,
    asset_count: usize,
) -> Result<()> {
    create_directory(root, TOP_NAME.into()).await?;
    let outputs = (0..options.directory_count.get()).map(build_output_path);
    stream::iter(outputs.chain([format!("{TOP_NAME}/library")]).map(Ok))
        .try_for_each_concurrent(MAX_CONCURRENT_FILES, |path| create_directory(root, path))
        .await?;
    let files = (0..LIBRARY_FILE_COUNT).map(|index| (build_library_path(index), index));
    let assets = (0..asset_count).map(|index| (build_asset_path(index), options.asset_bytes));
    stream::iter(files.chain(assets).map(Ok))
        .try_for_each_concurrent(MAX_CONCURRENT_FILES, |(path, size)| {
            create_input(root, path, size)
        })
        .await
}

/// Returns the paths in all output directories.
pub(super) async fn list_outputs(
    root: &Directory,
    options: &FarmOptions,
) -> Result<BTreeSet<String>> {
    let mut paths = BTreeSet::new();
    for path in (0..options.directory_count.get()).map(build_output_path) {
        let mut entries = root.open_path(&split_path(path.as_bytes())?).await?.stream_entries();
        while let Some(entry) = entries.try_next().await? {
            paths.insert(format!("{path}/{}", escape_name(&entry.name)));
        }
    }
    Ok(paths)
}

/// Reads each file that the clients of `report` have created, and removes their paths from `listed_paths`.
pub(super) async fn verify_outputs(
    root: &Directory,
    listed_paths: &mut BTreeSet<String>,
    report: &mut LoadReport,
) -> Result<()> {
    let file_system = &FileSystem::Library(root.clone());
    report.failed_paths.iter().for_each(|path| _ = listed_paths.remove(path));
    let checks = std::mem::take(&mut report.created_files).into_iter().map(|(path, size)| {
        let is_listed = listed_paths.remove(&path);
        async move {
            let is_intact = is_listed
                && file_system.read_range(&path, 0..size + 1).await?
                    == generate_data(&path, 0..size);
            anyhow::Ok((!is_intact).then_some(path))
        }
    });
    let mut results = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_FILES);
    while let Some(damaged_path) = results.try_next().await? {
        match damaged_path {
            Some(path) => report.record_violation(format!("{path} is missing or has wrong bytes")),
            None => report.rechecked_file_count += 1,
        }
    }
    Ok(())
}

/// Frees `root` with all its files.
pub(super) async fn delete_tree(root: &Directory) -> Result<()> {
    if root.find_entry(TOP_NAME.as_bytes()).await?.is_some() {
        root.remove_tree(TOP_NAME.as_bytes(), Precondition::Any).await?;
    }
    for trashed in root.list_trash().await? {
        root.purge_entry(trashed.id).await?;
    }
    Ok(root.delete_root(root.get_file().get_status().await?.version).await?)
}
