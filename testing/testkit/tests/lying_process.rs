//! Two colluding liars in a real process, among eight honest servers on TLS and real disks.

use std::process::Stdio;
use std::time::Duration;

use clap::ValueEnum;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};
use truckee_client::{Client, ClientOptions, Encoding, ShareState};
use truckee_config::{ClientConfig, GridDirectory, ServerSpec, create_grid};
use truckee_format::Entropy;
use truckee_testkit::{Lie, Random};

const LIAR_COUNT: usize = 2;

/// Binds a loopback port without listening, so that only a server of this test can take it.
fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

/// Starts `servers` in one process, and waits until all of them listen.
async fn start_liars(grid: &GridDirectory, servers: &[ServerSpec], arguments: [&str; 2]) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_truckee-lying-server"));
    for server in servers {
        command.arg("--config").arg(grid.get_server_path(&server.name));
    }
    let mut child =
        command.args(arguments).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    for _ in servers {
        assert!(lines.next_line().await.unwrap().unwrap().starts_with("listening on "));
    }
    child
}

fn create_client(grid: &GridDirectory) -> Client {
    let pool = ClientConfig::load(&grid.get_client_path()).unwrap().connect_pool().unwrap();
    Client::new(pool, Entropy::from_system(), ClientOptions { timeout: Duration::from_secs(60) })
}

#[tokio::test]
async fn colluding_liars_in_a_process_change_no_answer() {
    let directory = tempfile::tempdir().unwrap();
    let sockets: Vec<_> = (0..10).map(|_| reserve_port()).collect();
    let build_spec = |(index, socket): (usize, &TcpSocket)| ServerSpec {
        name: format!("server-{index}"),
        address: socket.local_addr().unwrap().to_string(),
        rack: format!("rack-{index}"),
        weight: 1,
        disk: None,
    };
    let servers: Vec<_> = sockets.iter().enumerate().map(build_spec).collect();
    let grid = create_grid(directory.path(), &servers, &Entropy::from_system()).unwrap();
    let (liars, honest_servers) = servers.split_at(LIAR_COUNT);
    let _honest_process = start_liars(&grid, honest_servers, ["--percent", "0"]).await;
    let mut process = start_liars(&grid, liars, ["--percent", "0"]).await;
    let mut random = Random::from_seed(0);
    let mut model = random.generate_bytes(64 << 10);
    let file = create_client(&grid).allocate_file(Encoding::default()).await.unwrap();
    file.write(0, model.clone()).await.unwrap();

    for lie in Lie::list_all() {
        process.kill().await.unwrap();
        process =
            start_liars(&grid, liars, ["--lies", lie.to_possible_value().unwrap().get_name()])
                .await;
        let (offset, data) = (random.generate_index(50_000), random.generate_bytes(9000));
        model[offset..][..data.len()].copy_from_slice(&data);
        let writer = create_client(&grid).open_file(file.get_capability()).await.unwrap();
        let receipt = writer.write(offset as u64, data).await.unwrap();
        let reader = create_client(&grid).open_file(file.get_capability()).await.unwrap();
        let read = reader.read(0, 1 << 20).await.unwrap();
        assert!(read.version == receipt.version && read.data == model, "{lie:?}");
        if *lie == Lie::CorruptBlocks {
            let report = reader.verify(|_, _| {}).await.unwrap();
            let is_liar = |name: &str| liars.iter().any(|liar| liar.name == name);
            for share in report.shares.iter().filter(|share| is_liar(&share.location.server)) {
                assert_ne!(share.state, ShareState::Current);
            }
        }
    }
}
