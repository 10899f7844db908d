//! Services whose log or metrics address is unusable.

mod common;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Child;

use common::{Grid, wait_until};
use truckee_config::ServerConfig;

/// The first server of a grid, with its most verbose log in a pipe. Dropping it kills it.
struct PipedServer(Child);

impl PipedServer {
    /// Restarts the server with `settings` added to its configuration.
    fn start(grid: &Grid, settings: &str) -> Self {
        let servers = grid.list_servers();
        grid.kill_servers(&servers[..1]);
        let path = grid.get_path(CONFIG_PATH);
        fs::write(&path, fs::read_to_string(&path).unwrap() + settings).unwrap();
        let mut command = grid.build_command(&["server", "--config", CONFIG_PATH]);
        let mut server = Self(command.env("TRUCKEE_LOG", "trace").spawn().unwrap());
        wait_until("the server listens", || {
            assert_eq!(server.0.try_wait().unwrap(), None);
            TcpStream::connect(&servers[0].address).is_ok()
        });
        server
    }
}

impl Drop for PipedServer {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

const CONFIG_PATH: &str = "servers/server-01/server.toml";

#[tokio::test]
async fn server_answers_while_its_log_is_blocked_and_then_counts_the_dropped_lines() {
    let grid = Grid::start_with_options(&["--servers", "1", "--no-manager"]);
    let (mut server, address) =
        (PipedServer::start(&grid, ""), grid.list_servers().remove(0).address);
    // Each failed handshake logs one line. Together they exceed the pipe and the queue.
    for _ in 0..6000 {
        let mut stream = TcpStream::connect(&address).unwrap();
        stream.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
        stream.write_all(b"plaintext").unwrap();
        let error = stream.read_to_end(&mut Vec::new()).err().map(|error| error.kind());
        assert_ne!(error, Some(std::io::ErrorKind::WouldBlock), "the server is blocked");
    }
    let server_id = ServerConfig::load(&grid.get_path(CONFIG_PATH)).unwrap().get_server_id();
    grid.connect_client().get_pool().probe(server_id).await.unwrap().unwrap();
    let mut lines = BufReader::new(server.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("dropped log lines")));
}

#[test]
fn server_runs_without_its_metrics_address_and_binds_it_later() {
    let grid = Grid::start_with_options(&["--servers", "2", "--no-manager"]);
    // The second server's port stays reserved for this grid.
    let other_server = grid.list_servers().remove(1);
    grid.kill_servers(std::slice::from_ref(&other_server));
    let occupant = TcpListener::bind(&other_server.address).unwrap();
    let _server =
        PipedServer::start(&grid, &format!("metrics_address = {:?}", other_server.address));
    drop(occupant);
    wait_until("metrics are served", || TcpStream::connect(&other_server.address).is_ok());
}
