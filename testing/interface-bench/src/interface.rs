//! The operations that are timed.

use std::path::{Path, PathBuf};

use anyhow::Result;

/// The error of an operation that an interface does not have.
#[derive(Debug, thiserror::Error)]
#[error("the interface does not have this operation")]
pub struct Unsupported;

/// One client of the grid. A `&str` argument is a path below the benchmark's root directory, and a
/// `&Path` is local. A change is durable when its method returns.
pub trait Interface {
    /// Keeps `path` open for `write_range` and `read_range`.
    fn open_file(&mut self, path: &str) -> Result<()>;
    fn write_range(&mut self, offset: u64, data: &[u8]) -> Result<()>;
    fn read_range(&mut self, offset: u64, length: usize) -> Result<Vec<u8>>;
    /// Replaces the contents of the existing file `path`, which has the size of `source`.
    fn put_file(&mut self, source: &Path, path: &str) -> Result<()>;
    fn get_file(&mut self, path: &str, destination: &Path) -> Result<()>;

    fn get_mounted_path(&self, _path: &str) -> Result<PathBuf> {
        Err(Unsupported.into())
    }
    fn create_file(&mut self, _path: &str, _data: &[u8]) -> Result<()> {
        Err(Unsupported.into())
    }
    fn read_file(&mut self, _path: &str) -> Result<Vec<u8>> {
        Err(Unsupported.into())
    }
    fn get_size(&mut self, _path: &str) -> Result<u64> {
        Err(Unsupported.into())
    }
    fn create_directory(&mut self, _path: &str) -> Result<()> {
        Err(Unsupported.into())
    }
    fn rename_file(&mut self, _path: &str, _new_path: &str) -> Result<()> {
        Err(Unsupported.into())
    }
    fn remove_file(&mut self, _path: &str) -> Result<()> {
        Err(Unsupported.into())
    }
    fn list_names(&mut self, _path: &str) -> Result<Vec<String>> {
        Err(Unsupported.into())
    }
    /// Returns the size of each entry, in the order of the names.
    fn list_sizes(&mut self, _path: &str) -> Result<Vec<u64>> {
        Err(Unsupported.into())
    }
    fn upload_tree(&mut self, _source: &Path, _path: &str) -> Result<()> {
        Err(Unsupported.into())
    }
    fn download_tree(&mut self, _path: &str, _destination: &Path) -> Result<()> {
        Err(Unsupported.into())
    }
    fn remove_tree(&mut self, _path: &str) -> Result<()> {
        Err(Unsupported.into())
    }
}
