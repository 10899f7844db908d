//! Runs programs that share large files on mounts, whose network is that of the first clients.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};

use futures::executor::block_on;
use truckee_filesystem_simulation::large_files::{Ledger, Program, Role};
use truckee_filesystem_simulation::workload::Random;

use crate::aio::AioContext;
use crate::common::{build_command, run_command, wait_until};
use crate::mount_calls::MountCalls;
use crate::process::Process;

/// Dropping it unmounts, and then kills the process.
struct Mount {
    mount_point: PathBuf,
    process: Process,
}

fn build_client_command(config_path: &Path, arguments: &[&str]) -> Command {
    let mut command = build_command(arguments);
    command
        .env("TRUCKEE_CONFIG", config_path)
        .env("XDG_DATA_HOME", config_path.with_extension("data"));
    command
}

impl Mount {
    fn start(config_path: &Path, root: &str) -> Self {
        let mount_point = config_path.with_extension("mount");
        std::fs::create_dir(&mount_point).unwrap();
        let mut command = build_client_command(config_path, &["mount", root]);
        let mut process =
            Process::start(command.arg(&mount_point), config_path.with_extension("mount-log"));
        wait_until("the directory is mounted", || {
            process.assert_running();
            process.read_log().contains("mounted at")
        });
        Self { mount_point, process }
    }

    fn create_program(&self, ledger: &Arc<Ledger>) -> Program<MountCalls> {
        let calls =
            MountCalls { mount_point: self.mount_point.clone(), context: AioContext::new().into() };
        Program::new(calls, ledger.clone(), Random::from_seed(rand::random()))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        _ = Command::new("fusermount3").arg("-uz").arg(&self.mount_point).status();
    }
}

/// Runs `task` on a thread with its own table of descriptors, which has only the standard streams. A child
/// of another thread would close its copies, and so commit a part of a save.
#[expect(unsafe_code, reason = "rustix has no close_range")]
fn spawn_isolated(task: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    thread::spawn(move || {
        // SAFETY: the call closes no descriptor of another thread, and `task` owns none yet.
        let result =
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
        assert_eq!(result, 0, "close_range failed: {}", std::io::Error::last_os_error());
        task();
    })
}

pub struct MountWorkload {
    mounts: Vec<Mount>,
    ledger: Arc<Ledger>,
    /// The thread of each program, and its number of successful steps.
    programs: Vec<(JoinHandle<()>, Arc<AtomicUsize>)>,
    is_stopping: Arc<AtomicBool>,
}

impl MountWorkload {
    pub fn start(config_paths: &[PathBuf]) -> Self {
        let root = run_command(
            &mut build_client_command(&config_paths[0], &["mkdir", "--timeout=60s"]),
            &[],
        )
        .expect_text();
        let mounts = Vec::from_iter(
            config_paths[..Role::MOUNT_COUNT].iter().map(|it| Mount::start(it, &root)),
        );
        let (ledger, is_stopping) = (Arc::default(), Arc::<AtomicBool>::default());
        let creator = mounts[0].create_program(&ledger);
        spawn_isolated(move || block_on(creator.create_files()).unwrap()).join().unwrap();
        let programs = Role::ASSIGNMENTS.map(|(role, index)| {
            let (mut program, success_count) =
                (mounts[index].create_program(&ledger), Arc::<AtomicUsize>::default());
            let (is_stopping, count) = (is_stopping.clone(), success_count.clone());
            let run_steps = move || {
                while !is_stopping.load(Ordering::Relaxed) {
                    thread::sleep(std::time::Duration::from_millis(rand::random_range(0..60)));
                    count.fetch_add(
                        block_on(program.run_step(role)).is_ok().into(),
                        Ordering::Relaxed,
                    );
                }
            };
            (spawn_isolated(run_steps), success_count)
        });
        Self { mounts, ledger, programs: programs.into(), is_stopping }
    }

    /// Waits until each program has finished a further step.
    pub fn wait_for_progress(&mut self) {
        for (thread, success_count) in &self.programs {
            let old_count = success_count.load(Ordering::Relaxed);
            wait_until("each program on a mount makes progress", || {
                self.mounts.iter_mut().for_each(|mount| mount.process.assert_running());
                assert!(!thread.is_finished(), "a program has panicked");
                success_count.load(Ordering::Relaxed) > old_count
            });
        }
    }

    /// Stops the programs once they have made each category of reads, and checks those.
    pub fn finish_and_check(mut self) {
        let get_counts = || self.ledger.get_check_counts().unwrap();
        wait_until("each category of reads has succeeded", || {
            get_counts().len() == Role::CATEGORY_COUNT
        });
        self.is_stopping.store(true, Ordering::Relaxed);
        self.programs.drain(..).for_each(|(thread, _)| thread.join().unwrap());
        println!("reads on mounts: {:?}", get_counts());
    }
}

impl Drop for MountWorkload {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}
