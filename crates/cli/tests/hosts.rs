//! Tests hosts that run one server for each disk.

mod common;

use std::collections::{BTreeMap, BTreeSet};

use common::{Grid, build_command, generate_data, run_command, wait_until};
use tempfile::TempDir;
use truckee_config::{GridDirectory, ServerConfig};

#[test]
fn one_row_gives_each_disk_its_own_directory_and_ports() {
    let directory = TempDir::new().unwrap();
    let rows = (1..=9).map(|index| format!("h{index},127.0.{index}.1:7400,r{index},3\n"));
    let inventory = format!("name,address,rack,data_disks\n{}", String::from_iter(rows));
    let run_init = |metrics_option| {
        let mut command =
            build_command(&["admin", "init", "-", "--data-directory=/srv", metrics_option]);
        run_command(command.current_dir(&directory), inventory.as_bytes())
    };
    run_init("--metrics-listen=127.0.0.1:65534").expect_failure(1, "\"h1-d3\" exceeds 65535");
    // The 27 servers count as nine.
    run_init("--metrics-listen=127.0.0.1:9471").expect_failure(0, "coded 3-of-9");
    let path = GridDirectory::new(directory.path()).get_server_path("h2-d3");
    let config = ServerConfig::load(&path).unwrap();
    assert_eq!(config.data_directory.to_str(), Some("/srv/h2-d3"));
    assert_eq!(config.listen_address, "127.0.2.1:7402".parse().ok());
    assert_eq!(config.metrics_address, "127.0.0.1:9473".parse().ok());
}

#[test]
fn no_host_holds_two_shares_after_creations_and_moves() {
    let grid = Grid::start_with_options(&["--servers", "24", "--racks", "6"]);
    let data = generate_data(10_000);
    let mut targets = Vec::from_iter((0..4).map(|_| grid.put_data(&data)));
    let mut hosts = BTreeMap::new();
    for (index, server) in grid.list_servers().into_iter().enumerate() {
        hosts.insert(server.id, format!("host-{}", index % 12));
    }
    let has_distinct_hosts = |target: &String| {
        let servers = grid.list_share_servers(target);
        BTreeSet::from_iter(servers.iter().map(|server| &hosts[&server.id])).len() == 11
    };
    while targets.iter().all(has_distinct_hosts) {
        targets.push(grid.put_data(&data));
    }
    for (name, host) in &hosts {
        grid.run(&["admin", "set", name, "--host", host]).expect_text();
    }
    grid.run(&["admin", "set", "server-01", "--host", "host-1"])
        .expect_failure(1, "different racks");
    for _ in 0..4 {
        targets.push(grid.put_data(&data));
        assert!(targets.last().is_some_and(has_distinct_hosts));
    }
    wait_until("the manager has separated the shares", || targets.iter().all(has_distinct_hosts));

    // Eleven hosts remain, so only its sibling can take the shares of server-02.
    grid.run(&["admin", "drain", "--host", "host-0", "server-02"]).expect_text();
    wait_until("the drained servers hold no share", || {
        assert!(targets.iter().all(has_distinct_hosts));
        let mut servers = targets.iter().flat_map(|target| grid.list_share_servers(target));
        servers.all(|server| hosts[&server.id] != "host-0" && server.id != "server-02")
    });
    targets.iter().for_each(|target| grid.assert_contents(target, &data));

    grid.run(&["admin", "set", "server-01", "--rack", "rack-07"]).expect_text();
    let moved = grid.list_servers().into_iter().filter(|server| server.rack == "rack-07");
    assert_eq!(Vec::from_iter(moved.map(|server| server.id)), ["server-01", "server-13"]);
}
