//! The disk cache and site caches, through mounts and `prefetch`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;

use rustix::process::Signal;
use serde_json::Value;

use crate::common::{Grid, generate_data, send_signal, wait_until};
use crate::harness::{Mount, start_grid};

const ASSET_BYTES: usize = 32 << 20;

fn fetch_metric(address: &str, name: &str) -> f64 {
    let (mut stream, mut text) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

/// Stores `studio:assets/big` and a small file beside it, and returns the former's contents.
fn create_asset(grid: &Grid, root: &str) -> Vec<u8> {
    let data = generate_data(ASSET_BYTES);
    grid.run(&["alias", "add", "studio", root]).expect_text();
    grid.run(&["mkdir", "studio:assets"]).expect_text();
    grid.run_with_input(&["put", "-", "studio:assets/big"], &data).expect_text();
    grid.run_with_input(&["put", "-", "studio:assets/small"], b"small").expect_text();
    data
}

/// Reads the asset through a new mount, and returns the received bytes as a multiple of its size.
fn measure_remount(grid: &Grid, expected: &[u8], options: &[&str]) -> f64 {
    let mount =
        Mount::start(grid, "studio:", &[&["--metrics-listen", "127.0.0.1:0"], options].concat());
    assert!(fs::read(mount.get_path("assets/big")).unwrap() == expected);
    let log = mount.read_log();
    let address = log.split("address=").nth(1).unwrap().split_whitespace().next().unwrap();
    let ratio = fetch_metric(address, "truckee_client_received_bytes_total") / ASSET_BYTES as f64;
    println!("{options:?}: {ratio:.4}");
    ratio
}

#[test]
fn remount_after_a_colleagues_edit_moves_one_percent() {
    let (grid, root) = start_grid();
    let mut data = create_asset(&grid, &root);
    assert!(measure_remount(&grid, &data, &["--cache-size", "0"]) > 1.0);
    assert!(!grid.get_path("user-cache").exists());
    assert!(measure_remount(&grid, &data, &[]) > 1.0);
    assert!(measure_remount(&grid, &data, &[]) < 0.01);
    for (offset, options) in [(5_000_000, &[][..]), (20_000_000, &["--pin"])] {
        data[offset..][..4].copy_from_slice(b"edit");
        let arguments = ["write", "studio:assets/big", "--offset", &offset.to_string()];
        grid.run_with_input(&arguments, b"edit").expect_text();
        assert!(measure_remount(&grid, &data, options) < 0.01);
    }
}

#[test]
fn prefetch_fills_the_cache_of_a_mount_or_says_why_not() {
    let (grid, root) = start_grid();
    let data = create_asset(&grid, &root);
    grid.run(&["prefetch", "studio:", "--cache-directory", "warm"])
        .expect_failure(0, "1 files, 32");
    assert!(measure_remount(&grid, &data, &["--cache-directory", "warm"]) < 0.01);
    for (option, value, exit_code, message) in [
        ("--cache-size", "16MiB", 1, "only a part is cached"),
        ("--cache-size", "10", 2, "at least 1MiB"),
        ("--cache-size", "0", 2, "no site cache"),
        ("--cache-directory", "client.toml", 1, "cannot use the cache directory client.toml"),
    ] {
        grid.run(&["prefetch", "studio:assets/big", option, value])
            .expect_failure(exit_code, message);
    }
    grid.run(&["mount", "studio:", "warm", "--cache-directory", "warm/new"])
        .expect_failure(1, "inside the mount point");
}

#[test]
fn prefetch_succeeds_only_if_the_disk_cache_has_kept_the_data() {
    let (grid, root) = start_grid();
    grid.run(&["alias", "add", "studio", &root]).expect_text();
    let data = generate_data(12 << 20);
    grid.run_with_input(&["put", "-", "studio:asset"], &data).expect_text();
    // The estimate fits into this size, but concurrent stores can cause an eviction.
    for index in 0..8 {
        let name = format!("cache-{index}");
        let result =
            grid.run(&["prefetch", "studio:", "--cache-size", "16MiB", "--cache-directory", &name]);
        let directories = fs::read_dir(grid.get_path(&name)).unwrap();
        let entries = directories.filter_map(|it| fs::read_dir(it.unwrap().path()).ok()).flatten();
        let stored_bytes: u64 =
            entries.map(|it| it.unwrap().metadata().unwrap().blocks() * 512).sum();
        assert!(stored_bytes > 0);
        if stored_bytes < data.len() as u64 {
            result.expect_failure(1, "only a part is cached");
        }
    }
}

#[test]
fn prefetch_fails_if_a_site_cache_is_down() {
    let grid = Grid::start_with_options(&["--site-caches", "1"]);
    create_asset(&grid, &grid.run(&["mkdir"]).expect_text());
    let arguments = ["prefetch", "studio:", "--cache-size", "0"];
    grid.run(&arguments).expect_failure(0, "1 files, 32");
    let status: Value = grid.run(&["local", "status", ".", "--json"]).expect_json();
    send_signal(status["site_caches"][0]["pid"].as_u64().unwrap() as u32, Signal::KILL);
    grid.run(&arguments).expect_failure(1, "the site cache at");
}

#[test]
fn local_site_caches_serve_mounts_and_survive_a_kill() {
    let grid = Grid::start_with_options(&["--site-caches", "2"]);
    let data = create_asset(&grid, &grid.run(&["mkdir"]).expect_text());
    let list_caches = || {
        let status: Value = grid.run(&["local", "status", ".", "--json"]).expect_json();
        status["site_caches"].as_array().unwrap().clone()
    };
    let sum_ratios = |name| -> f64 {
        let fetch_value =
            |cache: &Value| fetch_metric(cache["metrics_address"].as_str().unwrap(), name);
        list_caches().iter().map(fetch_value).sum::<f64>() / ASSET_BYTES as f64
    };
    // On a loaded machine, a client rightly goes to the servers now and then.
    wait_until("the caches have sent the asset three times", || {
        measure_remount(&grid, &data, &["--cache-size", "0"]);
        sum_ratios("truckee_cache_sent_bytes_total") > 3.0
    });
    assert!(sum_ratios("truckee_cache_received_bytes_total") < 2.0);

    let caches = list_caches();
    caches
        .iter()
        .for_each(|cache| send_signal(cache["pid"].as_u64().unwrap() as u32, Signal::KILL));
    grid.assert_contents("studio:assets/big", &data);
    grid.restart_servers();
    wait_until("the restarted caches have hits", || {
        grid.assert_contents("studio:assets/big", &data);
        sum_ratios("truckee_cache_hits_total") > 0.0
    });
    grid.stop_servers();
    assert_eq!(list_caches().iter().filter(|cache| cache["pid"].is_null()).count(), 2);
}

#[test]
fn reads_continue_while_the_file_system_of_the_cache_hangs() {
    let (grid, root) = start_grid();
    let data = create_asset(&grid, &root);
    let cache_mount = Mount::start(&grid, &grid.run(&["mkdir"]).expect_text(), &[]);
    let cache_directory = cache_mount.get_path("cache");
    let mount =
        Mount::start(&grid, "studio:", &["--cache-directory", cache_directory.to_str().unwrap()]);
    cache_mount.signal_process(Signal::STOP);
    let result = fs::read(mount.get_path("assets/big"));
    cache_mount.signal_process(Signal::CONT);
    assert!(result.unwrap() == data);
    wait_until("the mount warns", || {
        mount.read_log().contains("a read of the disk cache timed out")
    });
}
