//! Real programs on a mount, once on a healthy grid and once with two racks killed in the middle.
//!
//! Each script in `programs/` defines `run_workload`, which runs on one mount, and `verify_result`,
//! which then runs on a second mount, whose client has cached nothing.

use std::fs;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use crate::common::{Outcome, wait_until};
use crate::harness::{Mount, is_long_run, start_grid};

fn spawn_function(script: &str, function: &str, mount: &Mount, local: &TempDir) -> Child {
    let scripts = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/mount/programs");
    let mut command = Command::new("bash");
    command.args(["-euo", "pipefail", "-c", "source \"$SCRIPTS/common.sh\"; source \"$0\"; $1"]);
    command.arg(format!("{scripts}/{script}.sh")).arg(function).current_dir(mount.get_path(""));
    command.env("SCRIPTS", scripts).env("LOCAL", local.path());
    command.env("SCALE", if is_long_run() { "16" } else { "1" });
    // A pipe would fill up while the test waits for the workload's marker.
    let output = fs::File::create(local.path().join("output")).unwrap();
    command.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap()
}

fn expect_success(child: Child, local: &TempDir) {
    let exit_code = Outcome::wait_for_child(child).exit_code;
    println!("{}", String::from_utf8_lossy(&fs::read(local.path().join("output")).unwrap()));
    assert_eq!(exit_code, Some(0));
}

fn run_program(script: &str, kills_racks: bool) {
    let (grid, root) = start_grid();
    let local = TempDir::new_in(grid.get_directory()).unwrap();
    let options: &[&str] = if script == "pjdfstest" { &["--allow-other"] } else { &[] };
    let mount = Mount::start(&grid, &root, options);
    // These racks hold shares of the root, and at least one of them of nearly every other file.
    let servers = grid.list_share_servers(&root);
    let mut workload = spawn_function(script, "run_workload", &mount, &local);
    if kills_racks {
        wait_until("the workload is in the middle", || {
            local.path().join("middle").exists() || workload.try_wait().unwrap().is_some()
        });
        grid.kill_servers(&servers[..2]);
    }
    fs::write(local.path().join("resume"), "").unwrap();
    expect_success(workload, &local);
    let observer = Mount::start(&grid, &root, &[]);
    expect_success(spawn_function(script, "verify_result", &observer, &local), &local);
}

macro_rules! define_tests {
    ($($script:ident),*) => {$(
        mod $script {
            #[test]
            fn passes_on_a_healthy_grid() {
                super::run_program(stringify!($script), false);
            }

            #[test]
            fn passes_with_two_racks_killed() {
                super::run_program(stringify!($script), true);
            }
        }
    )*};
}

define_tests!(ext4, fsx, git, pjdfstest, qemu_img, rsync, sqlite, tar);
