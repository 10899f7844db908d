//! The FUSE mount, through system calls and coreutils.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::interface::Interface;
use crate::process::{Daemon, Environment, run_command};

/// The fields are dropped in this order, so the unmount precedes the mount point's removal.
pub struct Mount {
    file: Option<File>,
    _daemon: Daemon,
    mount_point: TempDir,
}

fn copy_path(source: &Path, destination: &Path) -> Result<()> {
    run_command(Command::new("cp").arg("-r").args([source, destination]), b"").map(drop)
}

impl Mount {
    pub fn start(environment: &Environment) -> Result<Self> {
        let mount_point = TempDir::new()?;
        let mut command = environment.build_command(&["mount", &environment.root_capability]);
        command.arg(mount_point.path()).env("TRUCKEE_LOG", "info");
        Ok(Self { file: None, _daemon: Daemon::start(&mut command, "mounted at")?.0, mount_point })
    }

    fn get_path(&self, path: &str) -> PathBuf {
        self.mount_point.path().join(path)
    }

    fn get_open_file(&self) -> Result<&File> {
        self.file.as_ref().context("no file is open")
    }
}

impl Interface for Mount {
    fn open_file(&mut self, path: &str) -> Result<()> {
        self.file = Some(File::options().read(true).write(true).open(self.get_path(path))?);
        Ok(())
    }

    fn write_range(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        self.get_open_file()?.write_all_at(data, offset)?;
        Ok(self.get_open_file()?.sync_all()?)
    }

    fn read_range(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut buffer = vec![0; length];
        self.get_open_file()?.read_exact_at(&mut buffer, offset)?;
        Ok(buffer)
    }

    fn put_file(&mut self, source: &Path, path: &str) -> Result<()> {
        copy_path(source, &self.get_path(path))
    }

    fn get_file(&mut self, path: &str, destination: &Path) -> Result<()> {
        copy_path(&self.get_path(path), destination)
    }

    fn get_mounted_path(&self, path: &str) -> Result<PathBuf> {
        Ok(self.get_path(path))
    }

    fn create_file(&mut self, path: &str, data: &[u8]) -> Result<()> {
        let mut file = File::create(self.get_path(path))?;
        file.write_all(data)?;
        Ok(file.sync_all()?)
    }

    fn read_file(&mut self, path: &str) -> Result<Vec<u8>> {
        Ok(fs::read(self.get_path(path))?)
    }

    fn get_size(&mut self, path: &str) -> Result<u64> {
        Ok(self.get_path(path).metadata()?.len())
    }

    fn create_directory(&mut self, path: &str) -> Result<()> {
        Ok(fs::create_dir(self.get_path(path))?)
    }

    fn rename_file(&mut self, path: &str, new_path: &str) -> Result<()> {
        Ok(fs::rename(self.get_path(path), self.get_path(new_path))?)
    }

    fn remove_file(&mut self, path: &str) -> Result<()> {
        Ok(fs::remove_file(self.get_path(path))?)
    }

    fn list_names(&mut self, path: &str) -> Result<Vec<String>> {
        let entries = fs::read_dir(self.get_path(path))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    fn list_sizes(&mut self, path: &str) -> Result<Vec<u64>> {
        fs::read_dir(self.get_path(path))?.map(|entry| Ok(entry?.metadata()?.len())).collect()
    }

    fn upload_tree(&mut self, source: &Path, path: &str) -> Result<()> {
        copy_path(source, &self.get_path(path))
    }

    fn download_tree(&mut self, path: &str, destination: &Path) -> Result<()> {
        copy_path(&self.get_path(path), destination)
    }

    fn remove_tree(&mut self, path: &str) -> Result<()> {
        run_command(Command::new("rm").arg("-r").arg(self.get_path(path)), b"").map(drop)
    }
}
