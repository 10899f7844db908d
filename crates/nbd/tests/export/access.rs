//! Who can connect to a loopback port.

use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use truckee_client::Encoding;
use truckee_nbd::{Export, ExportOptions, Listener};
use truckee_testkit::{GridOptions, SimulatedGrid};

#[tokio::test]
async fn loopback_port_serves_only_the_allowed_users() {
    let own_user_id = procfs::process::Process::myself().unwrap().uid().unwrap();
    let grid = SimulatedGrid::start(GridOptions::default());
    let client = grid.create_client();
    let file = client.create_file(Encoding::default(), 1).await.unwrap();
    for (allowed_user_id, expected) in [(own_user_id, "NBDMAGIC"), (own_user_id + 1, "")] {
        let options = ExportOptions { is_read_only: true, outage_timeout: Duration::from_secs(60) };
        let export = Export::open(&client, file.clone(), options).await.unwrap();
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(socket.local_addr().unwrap()).await.unwrap();
        let mut greeting = String::new();
        let read_greeting =
            async { _ = stream.take(8).read_to_string(&mut greeting).await.unwrap() };
        Listener::from_tcp(vec![socket], vec![allowed_user_id])
            .serve_export(export, read_greeting)
            .await;
        assert_eq!(greeting, expected);
    }
}

#[tokio::test]
async fn idle_connection_has_a_keepalive_timer() {
    let own_user_id = procfs::process::Process::myself().unwrap().uid().unwrap();
    let grid = SimulatedGrid::start(GridOptions::default());
    let client = grid.create_client();
    let file = client.create_file(Encoding::default(), 1).await.unwrap();
    let options = ExportOptions { is_read_only: true, outage_timeout: Duration::from_secs(60) };
    let export = Export::open(&client, file, options).await.unwrap();
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut stream = TcpStream::connect(socket.local_addr().unwrap()).await.unwrap();
    let ports = [stream.peer_addr(), stream.local_addr()].map(|address| address.unwrap().port());
    // State 01 is ESTABLISHED, both queues are empty, and timer 02 is the keepalive timer.
    let expected = format!(":{:04X} 0100007F:{:04X} 01 00000000:00000000 02:", ports[0], ports[1]);
    let wait_for_timer = async {
        stream.read_exact(&mut [0; 18]).await.unwrap();
        for _ in 0..500 {
            if std::fs::read_to_string("/proc/net/tcp").unwrap().contains(&expected) {
                return;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        panic!("/proc/net/tcp has no row with {expected:?}");
    };
    Listener::from_tcp(vec![socket], vec![own_user_id]).serve_export(export, wait_for_timer).await;
}
