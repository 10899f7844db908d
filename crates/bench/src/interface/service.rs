//! Starts and stops the child processes that serve a run: mounts, or one export for each file.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use truckee_client::Capability;

use super::mount::{LinkDirectory, MountedFile};
use super::nbd::NbdConnection;
use super::{Interface, ServiceCommand, UnversionedFile};
use crate::Workers;
use crate::scan::Subject;

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Dropping it stops the processes and waits for them, before it removes what they use.
pub(crate) struct Services {
    children: Vec<Child>,
    /// The grid directory of the mount. Exports have none.
    link_directory: Option<LinkDirectory>,
    /// Whether the mount's files are opened with `O_DSYNC`.
    is_synchronous: bool,
    /// Holds capabilities, which must not appear in command lines, and sockets or the mount point.
    private_directory: TempDir,
}

/// The local name of a served file.
pub(crate) enum Endpoint {
    MountedPath { path: PathBuf, is_synchronous: bool },
    NbdSocket(PathBuf),
}

impl Endpoint {
    pub(crate) async fn open_file(&self) -> Result<UnversionedFile> {
        Ok(match self {
            Self::MountedPath { path, is_synchronous } => {
                UnversionedFile::Mount(MountedFile::open_path(path, *is_synchronous).await?)
            }
            Self::NbdSocket(path) => {
                UnversionedFile::Nbd(NbdConnection::connect_socket(path).await?)
            }
        })
    }
}

async fn wait_until_ready(child: &mut Child, is_ready: impl Fn() -> bool) -> Result<()> {
    while !is_ready() {
        if let Some(status) = child.try_wait()? {
            bail!("the process ended with {status}");
        }
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
    Ok(())
}

impl Services {
    fn create_directory() -> Result<Self> {
        let mut builder = tempfile::Builder::new();
        builder.prefix("truckee-bench-").permissions(Permissions::from_mode(0o700));
        Ok(Self {
            children: Vec::new(),
            link_directory: None,
            is_synchronous: false,
            private_directory: builder.tempdir()?,
        })
    }

    /// Starts `mount_count` mounts of the directory `root`.
    pub(crate) async fn start_root_mounts(
        template: &ServiceCommand,
        root: &Capability,
        mount_count: usize,
    ) -> Result<Self> {
        let mut services = Self::create_directory()?;
        for _ in 0..mount_count {
            services.add_mount(template, root).await?;
        }
        Ok(services)
    }

    /// Serves `subjects` through `interface`. The library needs no process.
    pub(crate) async fn start_processes(
        workers: &Workers,
        interface: &Interface,
        subjects: &[Arc<Subject>],
    ) -> Result<Option<Self>> {
        let (Interface::Mount(command) | Interface::MountDsync(command) | Interface::Nbd(command)) =
            interface
        else {
            return Ok(None);
        };
        let mut services = Self::create_directory()?;
        services.is_synchronous = matches!(interface, Interface::MountDsync(_));
        if let Interface::Mount(_) | Interface::MountDsync(_) = interface {
            services.start_mount(workers, command, subjects).await?;
        } else {
            services.start_exports(command, subjects).await?;
        }
        Ok(Some(services))
    }

    pub(crate) fn get_mount_point(&self, mount_index: usize) -> PathBuf {
        self.private_directory.path().join(format!("mount{mount_index}"))
    }

    fn get_socket_path(&self, file_index: usize) -> PathBuf {
        self.private_directory.path().join(format!("{file_index}.socket"))
    }

    pub(crate) fn get_endpoint(&self, file_index: usize) -> Endpoint {
        match self.link_directory {
            Some(_) => Endpoint::MountedPath {
                path: self.get_mount_point(0).join(file_index.to_string()),
                is_synchronous: self.is_synchronous,
            },
            None => Endpoint::NbdSocket(self.get_socket_path(file_index)),
        }
    }

    /// Returns `truckee SUBCOMMAND @FILE`, where the file holds `capability`.
    fn build_command(
        &self,
        template: &ServiceCommand,
        subcommand: &str,
        capability: &Capability,
    ) -> Result<Command> {
        let path = self.private_directory.path().join(capability.get_file_id().to_string());
        fs::write(&path, capability.expose_text())
            .with_context(|| format!("cannot write {}", path.display()))?;
        let mut command = Command::new(&template.program);
        // An earlier run's disk cache would change the result.
        command.env("XDG_CACHE_HOME", self.private_directory.path());
        command.arg(subcommand).args(&template.arguments).arg(format!("@{}", path.display()));
        command.stdin(Stdio::null()).stdout(Stdio::null());
        Ok(command)
    }

    async fn start_mount(
        &mut self,
        workers: &Workers,
        template: &ServiceCommand,
        subjects: &[Arc<Subject>],
    ) -> Result<()> {
        let (runtime, create_client) = (workers.get_runtime(0), workers.create_client.clone());
        let links =
            LinkDirectory::create_links(runtime.clone(), move || create_client(), subjects).await?;
        let capability = self.link_directory.insert(links).get_capability().clone();
        self.add_mount(template, &capability).await
    }

    async fn add_mount(
        &mut self,
        template: &ServiceCommand,
        capability: &Capability,
    ) -> Result<()> {
        let (mut command, mount_index) =
            (self.build_command(template, "mount", capability)?, self.children.len());
        let mount_point = self.get_mount_point(mount_index);
        fs::create_dir(&mount_point)?;
        let local_device = mount_point.metadata()?.dev();
        self.children.push(command.arg(&mount_point).spawn().context("cannot start the mount")?);
        let is_mounted = || mount_point.metadata().is_ok_and(|it| it.dev() != local_device);
        wait_until_ready(&mut self.children[mount_index], is_mounted)
            .await
            .context("cannot mount the files")
    }

    async fn start_exports(
        &mut self,
        template: &ServiceCommand,
        subjects: &[Arc<Subject>],
    ) -> Result<()> {
        let describe_failure =
            |subject: &Subject| format!("cannot export file {}", subject.file_index);
        for subject in subjects {
            let mut command = self.build_command(template, "nbd", &subject.capability)?;
            command.args(["--shared", "--listen"]).arg(self.get_socket_path(subject.file_index));
            self.children.push(command.spawn().with_context(|| describe_failure(subject))?);
        }
        for (index, subject) in subjects.iter().enumerate() {
            let path = self.get_socket_path(subject.file_index);
            let is_listening = || UnixStream::connect(&path).is_ok();
            let result = wait_until_ready(&mut self.children[index], is_listening).await;
            result.with_context(|| describe_failure(subject))?;
        }
        Ok(())
    }

    /// Returns the CPU time that the processes have used.
    pub(crate) fn measure_cpu_seconds(&self) -> Result<f64> {
        let mut tick_count = 0;
        for child in &self.children {
            let status = procfs::process::Process::new(child.id() as i32)?.stat()?;
            tick_count += status.utime + status.stime;
        }
        Ok(tick_count as f64 / procfs::ticks_per_second() as f64)
    }
}

impl Drop for Services {
    fn drop(&mut self) {
        for child in &self.children {
            _ = kill_process(Pid::from_child(child), Signal::TERM);
        }
        for child in &mut self.children {
            _ = child.wait();
        }
    }
}
