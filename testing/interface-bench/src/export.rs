//! The NBD export: `nbdcopy` for transfers, and one request at a time otherwise.

use std::io::{Read, Seek, SeekFrom, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use nbd::client::{NbdClient, handshake};
use tempfile::TempDir;

use crate::interface::Interface;
use crate::process::{Daemon, Environment, run_command};

pub struct Export {
    environment: Environment,
    connection: Option<(NbdClient<UnixStream>, Daemon)>,
    socket_directory: TempDir,
}

impl Export {
    pub fn start(environment: &Environment) -> Result<Self> {
        let socket_directory = TempDir::new()?;
        Ok(Self { environment: environment.clone(), connection: None, socket_directory })
    }

    fn get_socket_path(&self) -> String {
        self.socket_directory.path().join("socket").display().to_string()
    }

    fn build_uri(&self) -> String {
        format!("nbd+unix:///?socket={}", self.get_socket_path())
    }

    fn seek_client(&mut self, offset: u64) -> Result<&mut NbdClient<UnixStream>> {
        let (client, _) = self.connection.as_mut().context("no file is open")?;
        client.seek(SeekFrom::Start(offset))?;
        Ok(client)
    }
}

impl Interface for Export {
    fn open_file(&mut self, path: &str) -> Result<()> {
        self.connection = None;
        let (target, socket_path) = (self.environment.build_target(path), self.get_socket_path());
        let mut command =
            self.environment.build_command(&["nbd", &target, "--listen", &socket_path]);
        let (daemon, _) = Daemon::start(&mut command, "listening on ")?;
        let mut socket = UnixStream::connect(socket_path)?;
        let export = handshake(&mut socket, b"")?;
        self.connection = Some((NbdClient::new(socket, &export), daemon));
        Ok(())
    }

    fn write_range(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        Ok(self.seek_client(offset)?.write_all(data)?)
    }

    fn read_range(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut buffer = vec![0; length];
        self.seek_client(offset)?.read_exact(&mut buffer)?;
        Ok(buffer)
    }

    fn put_file(&mut self, source: &Path, path: &str) -> Result<()> {
        self.open_file(path)?;
        run_command(Command::new("nbdcopy").arg(source).arg(self.build_uri()), b"").map(drop)
    }

    fn get_file(&mut self, path: &str, destination: &Path) -> Result<()> {
        self.open_file(path)?;
        run_command(Command::new("nbdcopy").arg(self.build_uri()).arg(destination), b"").map(drop)
    }
}
