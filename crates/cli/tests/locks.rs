//! `truckee lock`, and the commands that meet a lease.

mod common;

use std::time::Duration;

use common::Grid;
use serde_json::{Value, json};
use truckee_client::{Client, LeaseMode};

#[test]
fn refusal_names_the_holder_until_the_lease_is_broken() {
    let grid = Grid::start();
    let capability = &grid.put_data(b"base");
    let read_capability = &grid.run(&["cap", capability, "--read"]).expect_text();
    let list_holders =
        || grid.run(&["lock", "list", read_capability, "--json"]).expect_json::<Value>();
    assert_eq!(list_holders(), json!({ "holders": [] }));

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (holder, _lease) = runtime.block_on(async {
        let client = grid.connect_client();
        let file = client.open_file(&capability.parse().unwrap()).await.unwrap();
        (client.describe_self().unwrap(), file.acquire_lease(LeaseMode::Exclusive).await.unwrap())
    });
    let expected =
        json!({ "credential": holder.credential, "host": holder.host, "mode": "exclusive" });
    assert_eq!(list_holders(), json!({ "holders": [expected] }));
    let write_data = || grid.run_with_input(&["write", capability, "--offset", "0"], b"next");
    write_data().expect_failure(3, &holder.to_string());
    grid.run(&["lock", "break", read_capability]).expect_failure(1, "needs a write capability");
    grid.assert_contents(capability, b"base");

    grid.run(&["lock", "break", capability]).expect_bytes();
    assert_eq!(list_holders(), json!({ "holders": [] }));
    write_data().expect_bytes();
    grid.assert_contents(capability, b"next");
}

#[test]
fn lock_commands_fail_for_a_deleted_file_or_directory() {
    let grid = Grid::start();
    for capability in [grid.put_data(b"base"), grid.run(&["mkdir"]).expect_text()] {
        grid.run(&["delete", &capability]).expect_bytes();
        for action in ["break", "list"] {
            grid.run(&["lock", action, &capability]).expect_failure(1, "deleted");
        }
    }
}

#[test]
fn issued_credential_has_read_leases_only_with_the_option() {
    let grid = Grid::start();
    for arguments in [&["artist", "--read-leases"][..], &["guest"]] {
        let path = grid.run(&[&["admin", "credential", "issue"], arguments].concat()).expect_text();
        let config = truckee_config::ClientConfig::load(&grid.get_path(&path)).unwrap();
        assert_eq!(config.read_leases, arguments.len() == 2);
    }
}

#[tokio::test]
async fn reads_take_cache_leases_only_if_the_configuration_says_so() {
    let grid = Grid::start();
    let capability = grid.put_data(b"base").parse().unwrap();
    let config_path = &grid.get_path("client.toml");
    let load_client = || Client::from_config_file(Some(config_path)).unwrap();
    let default_file = load_client().open_file(&capability).await.unwrap();
    let config = std::fs::read_to_string(config_path).unwrap();
    std::fs::write(config_path, format!("read_leases = true\n{config}")).unwrap();
    let leased_file = load_client().open_file(&capability).await.unwrap();
    let read_until_leased = async {
        while leased_file.get_cached_view().is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
            assert_eq!(leased_file.read(0, 4).await.unwrap().data, "base");
        }
    };
    tokio::time::timeout(Duration::from_secs(300), read_until_leased).await.unwrap();
    default_file.read(0, 4).await.unwrap();
    assert!(default_file.get_cached_view().is_none());
    grid.connect_client().open_file(&capability).await.unwrap().write(0, "next").await.unwrap();
    assert_eq!(leased_file.read(0, 4).await.unwrap().data, "next");
}
