//! Tests the configuration files in temporary directories.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use truckee_config::*;
use truckee_format::Entropy;
use truckee_protocol::{Role, ServerState, SignedRoster, VerifiedRoster};

fn create_spec(name: &str, address: &str) -> ServerSpec {
    ServerSpec {
        name: name.into(),
        address: address.into(),
        rack: "rack \"é\"".into(),
        weight: 2,
        disk: None,
    }
}

fn create_test_grid() -> (TempDir, GridDirectory) {
    let directory = TempDir::new().unwrap();
    let servers = [
        create_spec("local", "127.0.0.1:7001"),
        create_spec("named", "storage.invalid:7002"),
        create_spec("ipv6", "[2001:db8::1]:7003"),
    ];
    let grid = create_grid(&directory.path().join("grid"), &servers, &Entropy::from_system());
    (directory, grid.unwrap())
}

fn edit_file(path: &Path, edit: impl FnOnce(String) -> String) {
    fs::write(path, edit(fs::read_to_string(path).unwrap())).unwrap();
}

fn sign_next_roster(grid: &GridDirectory, serial: u64) -> SignedRoster {
    let authority = Authority::load(&grid.get_authority_path()).unwrap();
    let current = load_roster(&grid.get_roster_path(), authority.get_public_key()).unwrap();
    let mut roster = current.get_signed().content.clone();
    roster.serial = serial;
    roster.servers[0].state = ServerState::Lost;
    roster.servers[1].state = ServerState::Draining;
    roster.revoked_keys.push(authority.get_public_key());
    authority.sign_roster(roster).unwrap()
}

#[test]
fn grid_directory_loads_after_it_is_moved() {
    let (directory, _) = create_test_grid();
    fs::rename(directory.path().join("grid"), directory.path().join("moved")).unwrap();
    let grid = GridDirectory::new(directory.path().join("moved"));
    for (path, role) in
        [(grid.get_client_path(), Role::Client), (grid.get_manager_path(), Role::Manager)]
    {
        let config = ClientConfig::load(&path).unwrap();
        assert_eq!(config.credential.role, role);
        assert_eq!(config.load_roster().unwrap().check_credential(&config.credential), Ok(()));
    }
    for (name, expected) in
        [("local", "127.0.0.1:7001"), ("named", "[::]:7002"), ("ipv6", "[::]:7003")]
    {
        let path = grid.get_server_path(name);
        let config = ServerConfig::load(&path).unwrap();
        let address = config.get_listen_address(&config.load_roster().unwrap()).unwrap();
        assert_eq!(address.to_string(), expected);
        assert_eq!(config.data_directory, path.with_file_name("data"));
    }
}

#[test]
fn secret_files_are_private() {
    let (_directory, grid) = create_test_grid();
    for path in [grid.get_authority_path(), grid.get_client_path(), grid.get_server_path("local")] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn bom_crlf_and_blank_lines_are_accepted() {
    let (_directory, grid) = create_test_grid();
    for path in [grid.get_client_path(), grid.get_roster_path()] {
        edit_file(&path, |text| format!("\u{feff}{}", text.replace('\n', "\r\n\r\n")));
    }
    let roster = ClientConfig::load(&grid.get_client_path()).unwrap().load_roster().unwrap();
    assert_eq!(roster.servers.len(), 3);
}

#[test]
fn errors_name_the_path_and_cause_but_not_the_key() {
    let (_directory, grid) = create_test_grid();
    let path = grid.get_server_path("named");
    let secret = ServerConfig::load(&path).unwrap().private_key.expose_text();
    let original = fs::read_to_string(&path).unwrap();
    for (text, expected) in [
        (original.replace("private_key", "privatekey"), "line 3: unknown field `privatekey`"),
        (original.replace(&secret, &secret[1..]), "line 3: expected 64 hexadecimal digits"),
        (original.replace(&format!("\"{secret}\""), &secret), "line 3"),
        (original.replace(&format!("{secret}\""), &secret), "line 3"),
        (original.replace("data_directory", "#"), "missing field `data_directory`"),
        (format!("{original}{secret} = 1"), "line 7: unknown field `<redacted>`"),
        (format!("{original}capacity = \"{secret}\""), "line 7"),
        (format!("{original}capacity = -1"), "line 7"),
        (format!("{original}capacity = 0"), "capacity must be above 0"),
        (format!("{original}move_rate = 0"), "move_rate must be above 0"),
        (format!("{original}log_size = \"1 MiB\""), "log_size must be from 9 MiB"),
        (format!("{original}sweep_interval = \"0s\""), "sweep_interval must be from 100ms"),
        (format!("{original}capacity = \"9\""), "capacity is only 9 bytes; give a unit"),
        (format!("{original}move_rate = 50"), "move_rate is only 50 bytes; give a unit"),
        (format!("{original}capacity = \"9 MB\""), "more than the 64.0 MiB of a server's log"),
        (format!("{original}capacity = \"1 GB\"\nlog_size = \"1 GiB\""), "more than the 1.0 GiB"),
        (
            format!("{original}capacity = \"9.000 GB\""),
            "line 7: invalid size \"9.000 GB\": the '.'",
        ),
        (format!("{original}move_rate = \"100 Mb\""), "\"Mb\" is a unit of bits"),
        (format!("{original}sweep_interval = \"5M\""), "line 7: invalid interval \"5M\""),
        (format!("{original}listen_address = \"0.0.0.0:0\""), "listen_address has port 0"),
        (original.replace("\"data\"", "'~/data'"), "data_directory \"~/data\" is not expanded"),
        (original.replace("\"data\"", "'$HOME/data'"), "is not expanded"),
        (original.replace("\"data\"", "'D:\\data'"), "is no absolute path"),
        (original.replace("\"data\"", "' /srv'"), "has an outer space"),
        (original.replace("\"data\"", "''"), "data_directory \"\" is empty"),
        (original.replace("\"roster", "\"~/roster"), "roster \"~/roster.toml\" is not expanded"),
        (format!("{original}scrub_interval = 60"), "line 7"),
        (format!("{original}listen_address = \"7000\""), "line 7: invalid socket address"),
    ] {
        fs::write(&path, text).unwrap();
        let error = ServerConfig::load(&path).unwrap_err();
        let message = format!("{error} {error:?}");
        assert!(
            message.starts_with(path.to_str().unwrap()) && message.contains(expected),
            "{message}"
        );
        assert!(!message.contains(&secret[20..40]), "{message}");
    }
}

#[test]
fn server_settings_survive_a_save() {
    let (_directory, grid) = create_test_grid();
    let path = grid.get_server_path("named");
    edit_file(&path, |text| text + "capacity = \"9 TiB\"\nmetrics_address = \"127.0.0.1:9100\"");
    edit_file(&path, |text| text + "\nscrub_interval = \"7days\"\nmove_rate = \"50 MiB\"");
    edit_file(&path, |text| text + "\nlog_size = \"9 MiB\"");
    let mut config = ServerConfig::load(&path).unwrap();
    assert_eq!(config.log_bytes, Some(9 << 20));
    assert_eq!(config.maintenance.scrub_interval, Some(Duration::from_secs(7 * 86400)));
    assert_eq!(config.maintenance.move_bytes_per_second, Some(50 << 20));
    assert_eq!(config.capacity_bytes, Some(9 << 40));
    config.capacity_bytes = Some(1_234_567_891);
    config.save(&path).unwrap();
    assert_eq!(format!("{:?}", ServerConfig::load(&path).unwrap()), format!("{config:?}"));
    assert!(fs::read_to_string(&path).unwrap().contains("data_directory = \"data\""));
}

#[test]
fn edited_roster_and_credential_are_refused() {
    let (_directory, grid) = create_test_grid();
    let config = ClientConfig::load(&grid.get_client_path()).unwrap();
    edit_file(&grid.get_roster_path(), |text| text.replace("weight = 2", "weight = 3"));
    assert!(config.load_roster().unwrap_err().to_string().contains("edited after signing"));
    edit_file(&grid.get_client_path(), |text| {
        text.replace("role = \"client\"", "role = \"manager\"")
    });
    let error = ClientConfig::load(&grid.get_client_path()).unwrap_err();
    assert!(error.to_string().contains("edited after signing"));
}

#[test]
fn existing_keys_are_never_replaced() {
    let (directory, grid) = create_test_grid();
    let (entropy, original) =
        (Entropy::from_system(), fs::read(grid.get_authority_path()).unwrap());
    assert!(create_grid(&directory.path().join("grid"), &[], &entropy).is_err());
    assert!(Authority::generate(&entropy).save(&grid.get_authority_path()).is_err());
    assert_eq!(fs::read(grid.get_authority_path()).unwrap(), original);
}

#[test]
fn invalid_servers_create_no_file() {
    let directory = TempDir::new().unwrap();
    for (name, address) in [("../b", "b:1"), ("a", "b:1"), ("b", "a:1"), ("b", "no-port")] {
        let servers = [create_spec("a", "a:1"), create_spec(name, address)];
        assert!(create_grid(directory.path(), &servers, &Entropy::from_system()).is_err());
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}

#[tokio::test]
async fn pool_saves_newer_rosters_and_the_file_never_rolls_back() {
    let (_directory, grid) = create_test_grid();
    let config = ClientConfig::load(&grid.get_client_path()).unwrap();
    let (second, third) = (sign_next_roster(&grid, 2), sign_next_roster(&grid, 3));
    let pool = config.connect_pool().unwrap();
    assert_eq!(pool.get_roster_cell().offer_roster(third.clone()), Ok(true));
    while config.load_roster().unwrap().get_signed() != &third {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let second = VerifiedRoster::new(config.authority, second).unwrap();
    assert!(!save_roster_if_newer(&config.roster_path, &second).unwrap());
    assert_eq!(config.load_roster().unwrap().serial, 3);

    let lost_server = ServerConfig::load(&grid.get_server_path("local")).unwrap();
    assert!(lost_server.get_listen_address(&second).unwrap_err().to_string().contains("lost"));
}
