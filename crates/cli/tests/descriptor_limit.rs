//! Servers that are offered more connections than they have file descriptors.

mod common;

use std::fs;

use common::{Grid, Server, generate_data, wait_until};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::net::TcpSocket;

const DESCRIPTOR_LIMIT: u64 = 200;
/// The other servers are one short of a write quorum.
const LIMITED_SERVER_COUNT: usize = 4;

#[tokio::test]
async fn excess_connections_leave_descriptors_to_the_store() {
    let grid = Grid::start_with_options(&["--servers", "10"]);
    // A write of this size is staged, so each server opens a file and a directory for it.
    let (capability, data) = (grid.put_data(b"old"), generate_data(12 << 20));
    let file = grid.connect_client().open_file(&capability.parse().unwrap()).await.unwrap();
    file.write(0, vec![1; data.len()]).await.unwrap();

    let (servers, mut connections) = (grid.list_servers(), Vec::new());
    for server in &servers[..LIMITED_SERVER_COUNT] {
        let pid = Pid::from_raw(server.pid.unwrap().cast_signed());
        let limit = Some(DESCRIPTOR_LIMIT);
        prlimit(pid, Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
        // One source address would meet its own limit first.
        for host_index in 1..=DESCRIPTOR_LIMIT as u8 {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host_index], 0).into()).unwrap();
            connections.push(socket.connect(server.address.parse().unwrap()).await.unwrap());
        }
    }
    file.write(0, data.clone()).await.unwrap();
    let read_log = |server: &Server| {
        fs::read_to_string(server.data_directory.with_file_name("server.log")).unwrap()
    };
    for server in &servers[..LIMITED_SERVER_COUNT] {
        wait_until("the server refuses", || read_log(server).contains("too many connections"));
    }
    drop(connections);

    grid.assert_contents(&capability, &data);
    assert_eq!(grid.list_servers(), servers);
    for server in &servers[..LIMITED_SERVER_COUNT] {
        let log = read_log(server);
        assert!(!log.contains("Too many open files"), "{log}");
    }
}
