//! The random inputs, and the files that another client has put on the grid.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::random_range;
use tempfile::TempDir;

use crate::interface::Interface;
use crate::library::Library;
use crate::process::Environment;

/// A sector count that is no multiple of the segment size.
pub const LARGE_FILE_BYTES: usize = (200 << 20) + 3 * 512;
pub const MAX_SMALL_FILE_BYTES: usize = 64 << 10;
pub const LARGE_FILE_PATH: &str = "large";
pub const FLAT_DIRECTORY_PATH: &str = "flat";
const FLAT_FILE_COUNT: usize = 1000;
const TREE_FILE_COUNT: usize = 300;
const TREE_DIRECTORY_COUNT: usize = 30;
/// Local files are kept in memory, so that they do not compete for the servers' disk.
const SCRATCH_PARENT: &str = "/dev/shm";

pub fn generate_data(length: usize) -> Vec<u8> {
    let mut data = vec![0; length];
    rand::fill(&mut data[..]);
    data
}

/// Returns 64 B to 64 KiB, with a log-uniform length.
pub fn generate_small_file() -> Vec<u8> {
    generate_data(random_range(6.0..(MAX_SMALL_FILE_BYTES as f64).log2()).exp2() as usize)
}

pub struct Fixtures {
    /// A client that no measurement uses.
    pub reference: Library,
    scratch_directory: TempDir,
    flat_files: Vec<(String, Vec<u8>)>,
    large_data: Option<Vec<u8>>,
}

impl Fixtures {
    pub fn new(environment: &Environment) -> Result<Self> {
        let (reference, scratch_directory) =
            (Library::start(environment)?, TempDir::new_in(SCRATCH_PARENT)?);
        reference.create_sparse_file(LARGE_FILE_PATH, LARGE_FILE_BYTES as u64)?;
        Ok(Self { reference, scratch_directory, flat_files: Vec::new(), large_data: None })
    }

    pub fn get_local_path(&self, name: &str) -> PathBuf {
        self.scratch_directory.path().join(name)
    }

    /// Returns the paths and contents in [`FLAT_DIRECTORY_PATH`], in the order of the names.
    pub fn get_flat_files(&mut self) -> Result<&[(String, Vec<u8>)]> {
        if self.flat_files.is_empty() {
            let generate_file = |index| {
                (format!("{FLAT_DIRECTORY_PATH}/frame.{index:05}.exr"), generate_small_file())
            };
            let files: Vec<_> = (0..FLAT_FILE_COUNT).map(generate_file).collect();
            self.reference.create_directory(FLAT_DIRECTORY_PATH)?;
            self.reference.create_files(&files)?;
            self.flat_files = files;
        }
        Ok(&self.flat_files)
    }

    /// Writes new contents for [`LARGE_FILE_PATH`] to a local file, which the caller must put.
    pub fn renew_large_file(&mut self) -> Result<PathBuf> {
        let path = self.get_local_path("source");
        fs::write(&path, self.large_data.insert(generate_data(LARGE_FILE_BYTES)))?;
        Ok(path)
    }

    /// Returns the expected contents of [`LARGE_FILE_PATH`].
    pub fn get_large_data(&mut self) -> Result<&mut Vec<u8>> {
        if self.large_data.is_none() {
            let source = self.renew_large_file()?;
            self.reference.put_file(&source, LARGE_FILE_PATH)?;
        }
        Ok(self.large_data.get_or_insert_default())
    }
}

/// Makes a local tree of random shape at `root`. Returns its files' relative paths and contents.
pub fn generate_tree(root: &Path) -> Result<Vec<(String, Vec<u8>)>> {
    let mut directories = vec![String::new()];
    for index in 1..TREE_DIRECTORY_COUNT {
        directories.push(format!("{}d{index}/", directories[random_range(0..index)]));
    }
    directories.iter().try_for_each(|directory| fs::create_dir(root.join(directory)))?;
    let write_file = |index| {
        let directory = &directories[random_range(0..TREE_DIRECTORY_COUNT)];
        let (path, data) = (format!("{directory}f{index}"), generate_small_file());
        fs::write(root.join(&path), &data)?;
        Ok((path, data))
    };
    (0..TREE_FILE_COUNT).map(write_file).collect()
}
