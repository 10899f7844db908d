//! Bad input and bad set-ups give a clear error and lose nothing.

mod common;

use std::fs;

use common::{Grid, build_command, generate_data, run_command};
use truckee_format::{Capability, Entropy, WriteKey};

fn generate_key() -> WriteKey {
    WriteKey::generate(&Entropy::from_system())
}

#[test]
fn no_error_repeats_a_capability() {
    let grid = Grid::start_with_options(&["--servers", "1"]);
    let capability = &Capability::Write(generate_key()).expose_text();
    let last_digit = if capability.ends_with('a') { 'b' } else { 'a' };
    let mistyped = &format!("{}{last_digit}", &capability[..capability.len() - 1]);
    let cases: [(&[&str], _, _); 11] = [
        (&["stat", mistyped], 1, "checksum does not match"),
        (&["stat", &capability[..40]], 1, "40 characters"),
        (&["cap", &capability[1..], "--read"], 1, "expected the prefix"),
        (&["stat", &format!("@{capability}")], 1, "No such file"),
        (&["stat", "@roster.toml"], 1, "malformed capability"),
        (&["put", capability], 1, "No such file"),
        (&["stat", "x", "--config", &capability[2..]], 1, "No such file"),
        (&[capability], 2, "unrecognized subcommand"),
        (&["stat", "x", capability], 2, "unexpected argument"),
        (&["truncate", "x", "--size", capability], 2, "expected a size"),
        (&["resolve", "x", capability], 2, "malformed pending write"),
    ];
    for (arguments, exit_code, message) in cases {
        let stderr = grid.run(arguments).expect_failure(exit_code, message);
        assert!(!stderr.contains(&capability[10..30]), "{stderr}");
    }
}

#[test]
fn invalid_arguments_are_usage_errors() {
    let cases: [(&[&str], _); 8] = [
        (&["create", "-k", "10"], "invalid encoding 10-of-10"),
        (&["create", "--segment-size", "5000"], "power of two"),
        (&["create", "--timeout", "0s"], "above 0s"),
        (&["put", "-", "x", "-k", "2"], "cannot be used with"),
        (&["put", "-", "--if-version", "2"], "required"),
        (&["write", "x", "--offset", "0", "--retry", "--if-version", "1"], "cannot be used with"),
        (&["cap", "x"], "required"),
        (&["server"], "--config"),
    ];
    for (arguments, message) in cases {
        run_command(&mut build_command(arguments), &[]).expect_failure(2, message);
    }
}

#[test]
fn missing_configuration_lists_the_three_locations() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(&["create"]);
    run_command(command.env("XDG_CONFIG_HOME", directory.path()), &[])
        .expect_failure(1, "pass --config FILE, set TRUCKEE_CONFIG, or create");
}

#[test]
fn wrong_key_reads_nothing() {
    let grid = Grid::start();
    let capability = &grid.put_data(b"original");
    let file_id = capability.parse::<Capability>().unwrap().get_file_id();
    let wrong_reader =
        &Capability::Read(file_id, generate_key().get_read_key().clone()).expose_text();
    fs::write(grid.get_path("output"), "old").unwrap();
    grid.run(&["get", wrong_reader, "output"]).expect_failure(1, "wrong key");
    grid.run(&["read", wrong_reader, "--length", "8"]).expect_failure(1, "wrong key");
    assert_eq!(fs::read(grid.get_path("output")).unwrap(), b"old");

    let unknown_writer = &Capability::Write(generate_key()).expose_text();
    grid.run(&["write", unknown_writer, "--offset", "0"]).expect_failure(4, "12 of 12");
    grid.assert_contents(capability, b"original");
}

#[test]
fn bad_roster_is_refused_by_clients_and_servers() {
    let (grid, other_grid) = (Grid::start(), Grid::start_with_options(&["--servers", "1"]));
    let capability = &grid.put_data(b"original");
    let paths = ["roster.toml", "servers/server-01/roster.toml"].map(|name| grid.get_path(name));
    let original = fs::read_to_string(&paths[0]).unwrap();
    grid.kill_servers(&grid.list_servers()[..1]);
    for (text, message) in [
        (original.replace("rack-02", "rack-01"), "edited after signing"),
        (fs::read_to_string(other_grid.get_path("roster.toml")).unwrap(), "this grid's authority"),
        (format!("{original}\n[[servers"), "roster.toml: line"),
        (String::new(), "missing field"),
    ] {
        fs::write(&paths[0], &text).unwrap();
        grid.run(&["truncate", capability, "--size", "0"]).expect_failure(1, message);
        fs::write(&paths[0], &original).unwrap();
        fs::write(&paths[1], &text).unwrap();
        grid.run(&["local", "up", "."]).expect_failure(1, message);
    }
    fs::write(&paths[1], &original).unwrap();
    grid.restart_servers();
    grid.assert_contents(capability, b"original");
}

#[test]
fn foreign_credential_is_refused() {
    let (grid, other_grid) = (Grid::start(), Grid::start_with_options(&["--servers", "1"]));
    let capability = &grid.put_data(b"original");
    let mut config = truckee_config::ClientConfig::load(&grid.get_path("client.toml")).unwrap();
    let foreign = truckee_config::ClientConfig::load(&other_grid.get_path("client.toml")).unwrap();

    let text = fs::read_to_string(other_grid.get_path("client.toml")).unwrap();
    let text = text.replace(&foreign.authority.to_string(), &config.authority.to_string());
    fs::write(grid.get_path("foreign.toml"), text).unwrap();
    grid.run(&["truncate", capability, "--size", "0", "--config", "foreign.toml"])
        .expect_failure(1, "credential is not signed by authority");

    // Loading a configuration checks the credential, so only the library can present this one.
    (config.private_key, config.credential) = (foreign.private_key, foreign.credential);
    common::wait_until("all servers answer within the timeout", || {
        let error = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let pool = config.connect_pool().unwrap();
            let client =
                truckee_client::Client::new(pool, Entropy::from_system(), Default::default());
            client.open_file(&capability.parse().unwrap()).await.err().unwrap().to_string()
        });
        error.contains("12 of 12") && error.contains("credential")
    });
    grid.assert_contents(capability, b"original");
}

#[test]
fn too_few_racks_or_servers_refuse_creation() {
    let grid = Grid::start_with_options(&["--racks", "3"]);
    grid.run(&["create"]).expect_failure(1, "rack");
    grid.run_with_input(&["put", "-"], b"data").expect_failure(1, "rack");
    grid.run(&["create", "-n", "13"]).expect_failure(1, "13");
}

#[test]
fn full_disks_refuse_writes_until_a_deletion_frees_space() {
    // The log takes 64 MiB of each quota, which leaves room for about 85 MiB of file data.
    let grid = Grid::start_with_options(&["--servers", "10", "--capacity", "96MiB"]);
    let mut data = generate_data(1 << 20);
    let (capability, filler) = (&grid.put_data(&data), &grid.put_data(&generate_data(24 << 20)));
    let oversized = generate_data(100 << 20);
    grid.run_with_input(&["put", "-", capability], &oversized).expect_failure(1, "full disk");
    grid.run_with_input(&["put", "-"], &oversized).expect_failure(1, "full disk");
    grid.assert_contents(capability, &data);

    let append_chunk = |data: &mut Vec<u8>| {
        let chunk = generate_data(2 << 20);
        let arguments = ["write", capability, "--offset", &data.len().to_string()];
        let outcome = grid.run_with_input(&arguments, &chunk);
        if outcome.exit_code != Some(0) {
            outcome.expect_failure(1, "full disk");
            return false;
        }
        data.extend(chunk);
        true
    };
    while append_chunk(&mut data) {
        assert!(data.len() < oversized.len(), "the capacity is not enforced");
    }
    grid.assert_contents(capability, &data);

    grid.run(&["delete", filler]).expect_text();
    common::wait_until("the space is free", || append_chunk(&mut data));
    grid.assert_contents(capability, &data);
}
