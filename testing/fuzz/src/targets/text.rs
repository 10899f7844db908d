//! The text formats: capabilities, names, configuration files, inventories and benchmark inputs.

use std::fs;
use std::io::Write;
use std::path::Path;

use tempfile::{NamedTempFile, TempDir};
use truckee_bench::{FarmLoad, Manifest, Part, SizeMix};
use truckee_client::PendingWrite;
use truckee_config::{
    Authority, ClientConfig, ServerConfig, ServerSpec, SiteCacheConfig, create_grid,
    load_credentials, load_roster,
};
use truckee_directory::{Attributes, FileKind, TrashId, encode_name, escape_name, split_path};
use truckee_format::{Capability, Entropy, FileId, WriteKey};

use crate::Verdict;

fn create_capability(seed: u8) -> Capability {
    Capability::Write(WriteKey::from_secret([seed; 32]))
}

pub(super) fn build_capabilities() -> Vec<Vec<u8>> {
    let write = create_capability(1);
    let capabilities = [write.to_read().unwrap(), write.to_verify(), write];
    capabilities.map(|capability| capability.expose_text().into()).into()
}

pub(super) fn parse_capability(bytes: &[u8]) -> Verdict {
    let text = String::from_utf8_lossy(bytes);
    let Ok(capability) = text.parse::<Capability>() else { return Verdict::Rejected };
    let canonical_text = capability.expose_text();
    assert!(text.to_ascii_lowercase().contains(&canonical_text), "{text:?} is an alias");
    Verdict::Accepted
}

pub(super) fn build_names() -> Vec<Vec<u8>> {
    let file_id = create_capability(1).get_file_id().to_string();
    let texts = [&file_id, "12-0123456789abcdef0123456789abcdef", &file_id[..32], "a/é b/c.txt"];
    let attributes =
        Attributes { kind: FileKind::Directory, user_id: Some(7), ..Default::default() };
    let metadata = attributes.to_metadata();
    texts.map(Vec::from).into_iter().chain([metadata]).collect()
}

/// Parses identifiers, paths and a file's attributes.
pub(super) fn parse_name(bytes: &[u8]) -> Verdict {
    let (text, attributes) = (String::from_utf8_lossy(bytes), Attributes::from_metadata(bytes));
    assert_eq!(Attributes::from_metadata(&attributes.to_metadata()), attributes);
    assert!(!(escape_name(bytes) + &encode_name(bytes)).contains(['\n', '\x1b']));
    let results = [
        text.parse::<FileId>().is_ok(),
        text.parse::<PendingWrite>().is_ok(),
        text.parse::<TrashId>().is_ok(),
        split_path(bytes).is_ok(),
        attributes.kind == FileKind::Directory,
    ];
    results.contains(&true).into()
}

pub(super) fn use_as_file<T>(bytes: &[u8], load_file: impl FnOnce(&Path) -> T) -> T {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    load_file(file.path())
}

fn create_entropy() -> Entropy {
    Entropy::from_seed([1; 32])
}

pub(super) fn build_config_files() -> Vec<Vec<u8>> {
    let (directory, address) = (TempDir::new().unwrap(), "server.invalid:1".into());
    let server =
        ServerSpec { name: "a".into(), address, rack: "rack".into(), weight: 1, disk: None };
    let grid = create_grid(&directory.path().join("grid"), &[server], &create_entropy()).unwrap();
    let paths = [
        grid.get_server_path("a"),
        grid.get_client_path(),
        grid.get_roster_path(),
        grid.get_authority_path(),
        grid.get_credentials_path(),
    ];
    let mut files = paths.map(|path| fs::read(path).unwrap());
    files[0].extend(b"capacity = \"1.5 TiB\"\nsweep_interval = \"5m 3s\"\nmove_rate = 10000\n");
    let cache_file = "client_config = \"client.toml\"\nlisten_address = \"127.0.0.1:1\"\ndirectory = \"data\"\n\
        size = \"1 TiB\"\naccess_log_size = \"2 MiB\"\naccess_log_directory = \"log\"\n";
    let mut config = ClientConfig::load(&grid.get_client_path()).unwrap();
    config.credential.content.expiry_unix_seconds = Some(1 << 32);
    let authority = Authority::load(&grid.get_authority_path()).unwrap();
    config.credential = authority.get_signing_key().sign_record(config.credential.content);
    config.save(&grid.get_client_path()).unwrap();
    files
        .into_iter()
        .chain([cache_file.into(), fs::read(grid.get_client_path()).unwrap()])
        .collect()
}

/// Loads `bytes` as each kind of file. It opens no path and no address that the file names.
pub(super) fn load_config_file(bytes: &[u8]) -> Verdict {
    let authority = Authority::generate(&create_entropy()).get_public_key();
    let errors = use_as_file(bytes, |path| {
        [
            ServerConfig::load(path).err(),
            ClientConfig::load(path).err(),
            SiteCacheConfig::load(path).err(),
            Authority::load(path).err(),
            load_roster(path, authority).err(),
            load_credentials(path).err(),
        ]
    });
    assert!(errors.iter().flatten().all(|error| !error.to_string().is_empty()));
    errors.iter().any(Option::is_none).into()
}

pub(super) fn build_inventories() -> Vec<Vec<u8>> {
    let plain = "name,address,rack,weight\na,h.invalid:7,Süd 1,1\nb,[::1]:8,\"0,7\",12.0\n";
    let utf16 = format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let titled = "\u{feff}Servers\r\n\r\n#;Rack;NAME;Address\r\n1;é;a;192.0.2.1:7\r\n";
    vec![plain.into(), utf16, titled.into(), "# Typed\na\th.invalid:7\tr\n".into()]
}

pub(super) fn load_inventory(bytes: &[u8]) -> Verdict {
    truckee_inventory::parse_inventory(bytes).is_ok().into()
}

pub(super) fn build_bench_inputs() -> Vec<Vec<u8>> {
    let manifest = [1, 2].map(|seed| format!("{} {seed}\n", create_capability(seed).expose_text()));
    vec![manifest.concat().into(), "1/4".into(), "4k/90:1MiB/10,512".into(), "frames:8@2.5".into()]
}

pub(super) fn parse_bench_input(bytes: &[u8]) -> Verdict {
    let text = String::from_utf8_lossy(bytes);
    let manifest = text.parse::<Manifest>().map(|manifest| manifest.expose_text());
    if let Ok(canonical_text) = &manifest {
        assert_eq!(canonical_text.parse::<Manifest>().unwrap().expose_text(), *canonical_text);
    }
    let is_option = text.parse::<Part>().is_ok()
        | text.parse::<SizeMix>().is_ok()
        | text.parse::<FarmLoad>().is_ok();
    (manifest.is_ok() | is_option).into()
}
