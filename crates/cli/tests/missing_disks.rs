//! A server starts only on the store that it last used, unless the operator confirms a replaced disk.

mod common;

use std::fs;
use std::path::PathBuf;

use common::{Grid, Outcome, wait_until};
use rustix::process::Signal;

/// A stopped server of a running grid.
struct StoppedServer {
    grid: Grid,
    server: common::Server,
    config_path: PathBuf,
}

impl StoppedServer {
    fn create() -> Self {
        let grid = Grid::start();
        let server = grid.list_servers().remove(0);
        grid.kill_servers(std::slice::from_ref(&server));
        Self { config_path: server.data_directory.with_file_name("server.toml"), grid, server }
    }

    fn detach_disk(&self, name: &str) {
        fs::rename(&self.server.data_directory, self.grid.get_path(name)).unwrap();
    }

    fn attach_disk(&self, name: &str) {
        fs::rename(self.grid.get_path(name), &self.server.data_directory).unwrap();
    }

    /// Runs the server until it listens or exits.
    fn run_server(&self) -> Outcome {
        let arguments = ["server", "--config", self.config_path.to_str().unwrap()];
        let mut child = self.grid.build_command(&arguments).spawn().unwrap();
        wait_until("the server listens or has exited", || {
            let is_listening = std::net::TcpStream::connect(&self.server.address).is_ok();
            if is_listening {
                common::send_signal(child.id(), Signal::TERM);
            }
            is_listening || child.try_wait().unwrap().is_some()
        });
        Outcome::wait_for_child(child)
    }

    #[track_caller]
    fn expect_refusal(&self, message: &str) {
        let stderr = self.run_server().expect_failure(1, message);
        assert!(stderr.contains(self.server.data_directory.to_str().unwrap()), "{stderr}");
    }

    fn confirm_disk(&self) {
        let path = self.config_path.to_str().unwrap();
        self.grid.run(&["server", "--config", path, "--confirm-replaced-disk"]).expect_text();
    }
}

#[test]
fn server_refuses_a_missing_disk_and_continues_on_the_real_one() {
    let stopped = StoppedServer::create();
    let data_directory = &stopped.server.data_directory;
    // A needless confirmation admits no later disk.
    stopped.confirm_disk();
    stopped.detach_disk("disk");
    stopped.expect_refusal("has no store");
    fs::create_dir(data_directory).unwrap();
    stopped.expect_refusal("has no store");
    assert_eq!(fs::read_dir(data_directory).unwrap().count(), 0);
    stopped.attach_disk("disk");
    stopped.run_server().expect_text();
}

#[test]
fn confirmation_admits_one_replaced_disk() {
    let stopped = StoppedServer::create();
    stopped.detach_disk("old");
    stopped.confirm_disk();
    stopped.run_server().expect_text();
    stopped.run_server().expect_text();
    stopped.detach_disk("new");
    stopped.expect_refusal("has no store");
    stopped.attach_disk("old");
    stopped.expect_refusal("another store");
    stopped.grid.restart_servers();
}

#[test]
fn server_of_an_earlier_release_refuses_a_missing_disk() {
    let stopped = StoppedServer::create();
    let text = fs::read_to_string(&stopped.config_path).unwrap();
    let (head, tail) = text.split_once("initialize_at_first_start = true\n").unwrap();
    fs::write(&stopped.config_path, [head, tail].concat()).unwrap();
    for directory in [stopped.config_path.parent().unwrap(), &stopped.server.data_directory] {
        let mut entries = fs::read_dir(directory).unwrap().flatten();
        let entry = entries.find(|it| it.file_name().to_string_lossy().starts_with("store-id"));
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    for _ in 0..2 {
        stopped.detach_disk("disk");
        stopped.expect_refusal("has no store");
        stopped.attach_disk("disk");
        stopped.run_server().expect_text();
    }
}
