//! `truckee bench farm` on a grid of processes.

mod common;

use std::num::NonZeroUsize;
use std::time::Duration;

use common::Grid;
use serde_json::Value;
use truckee_bench::{FarmOptions, Workers, create_farm_root, run_farm};
use truckee_client::Client;
use truckee_directory::{Attributes, Directory, Precondition, Result, split_path};

#[test]
fn each_load_is_verified_through_each_interface() {
    let grid = Grid::start();
    for interface in ["library", "mount"] {
        let command = format!(
            "bench farm metadata:1 files:2 frames:2 assets:1 --interface {interface} --duration 1s --asset-size 1500KiB --json"
        );
        let report: Value = grid.run(&Vec::from_iter(command.split(' '))).expect_json();
        for load in report["loads"].as_array().unwrap() {
            let creates_files = load["kind"] == "files" || load["kind"] == "frames";
            let expected_count =
                load["latency"]["count"].as_u64().unwrap() * u64::from(creates_files);
            assert_eq!(load["rechecked_file_count"], expected_count, "{load}");
        }
    }
    for (load, message) in [
        ("files", "KIND:CLIENTS"),
        ("tiles:1", "the kind"),
        ("files:0", "clients"),
        ("files:1@nan", "a rate"),
    ] {
        grid.run(&["bench", "farm", load]).expect_failure(2, message);
    }
}

/// Removes the busiest library file, overwrites the start of the asset, and adds an output.
async fn damage_tree(root: &Directory) -> Result<bool> {
    let library = root.open_path(&split_path(b"farm/library")?).await?;
    let asset = library.open_file(&library.get_entry(b"asset.0").await?).await?;
    if asset.get_status().await?.size == 0 {
        return Ok(false);
    }
    asset.write(0, "damage").await?;
    library.remove_file(b"texture.0", Precondition::Any).await?;
    let output = root.open_path(&split_path(b"farm/output.0")?).await?;
    output.create_file(b"extra", Attributes::default(), "").await.map(|_| true)
}

#[tokio::test]
async fn missing_corrupt_and_extra_files_are_violations() {
    let grid = Grid::start();
    let config_path = grid.get_path("client.toml");
    let create_client = move || Client::from_config_file(Some(&config_path)).unwrap();
    let workers = Workers::start_threads(NonZeroUsize::MIN, create_client).unwrap();
    // A run ends by the clock, so it is repeated until the damage falls within one.
    for duration in [1, 4, 16, 64].map(Duration::from_secs) {
        let options = FarmOptions {
            loads: ["metadata:1", "assets:1"].map(|text| text.parse().unwrap()).into(),
            mount_command: None,
            duration,
            request_timeout: duration,
            directory_count: NonZeroUsize::MIN,
            file_bytes: 0,
            frame_bytes: 0,
            asset_count: NonZeroUsize::MIN,
            asset_bytes: 4096,
        };
        let root = create_farm_root(&workers).await.unwrap();
        let damage = async { while !matches!(damage_tree(&root).await, Ok(true)) {} };
        let (report, ()) =
            tokio::join!(Box::pin(run_farm(&workers, &root, &options)), Box::pin(damage));
        let report = report.unwrap();
        let messages =
            ["texture.0 has size None", "asset.0 has wrong bytes", "extra should not exist"];
        if messages.iter().all(|message| report.to_string().contains(message)) {
            return assert!(report.check_verdict().is_err());
        }
    }
    panic!("no run has reported all three violations");
}
