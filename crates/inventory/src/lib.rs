//! Reads a list of servers from CSV, as people type it and spreadsheets save it.

mod labels;
mod table;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr};

use anyhow::{Context, Result, bail, ensure};
use truckee_config::{HostDisk, ServerSpec};
use truckee_protocol::MAX_ROSTER_SERVERS;

use labels::{RackLabels, compute_address_key, fold_text, is_invisible};
pub use labels::{check_new_labels, list_spelling_conflicts};
use table::{COLUMN_NAMES, REQUIRED_COLUMN_COUNT, Row, Table, is_error_value};

/// The most data disks in one row.
const MAX_DISK_COUNT: u32 = 128;

/// The servers of one file.
#[derive(Debug)]
pub struct Inventory {
    /// The servers, in the order of their rows.
    pub servers: Vec<ServerSpec>,
    /// Whether the file gives the weights. Otherwise each is 1.
    pub has_weights: bool,
    /// A description of each part of the file that has data and was not used.
    pub omissions: Vec<String>,
    /// The line number of each of `servers`.
    line_numbers: Vec<usize>,
}

impl Inventory {
    /// Returns the result of `check` for all servers. An error names the line of the first server
    /// with which `check` fails, so it must also fail for every longer prefix.
    pub fn check_servers<T>(&self, check: impl Fn(&[ServerSpec]) -> Result<T>) -> Result<T> {
        check(&self.servers).map_err(|error| {
            let indexes = Vec::from_iter(0..self.servers.len() - 1);
            let index = indexes.partition_point(|index| check(&self.servers[..=*index]).is_ok());
            let error = check(&self.servers[..=index]).err().unwrap_or(error);
            error.context(format!("line {}", self.line_numbers[index]))
        })
    }
}

/// Parses a file's `bytes`. An error names the line and the value.
pub fn parse_inventory(bytes: &[u8]) -> Result<Inventory> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    if let Some(offset) =
        text.find(|it| it == '\0' || (is_malformed && it == char::REPLACEMENT_CHARACTER))
    {
        let line_number = text[..offset].split('\n').count();
        bail!("line {line_number}: not UTF-8 text; save it as \"CSV UTF-8\"");
    }
    let table = Table::parse_text(&text)?;
    let (mut servers, mut racks) = (Vec::new(), RackLabels::default());
    let (mut name_lines, mut address_lines) = (BTreeMap::new(), BTreeMap::new());
    let mut line_numbers = Vec::new();
    for row in &table.rows {
        let mut parse_row = || {
            table.check_field_count(row)?;
            let server = parse_server(table.get_fields(row))?;
            let disk_count = table.get_fields(row)[4];
            let row_servers = list_disk_servers(&server, disk_count)
                .with_context(|| format!("data_disks {disk_count:?}"))?;
            for ServerSpec { name, address, .. } in [&server].into_iter().chain(&row_servers) {
                for (column, value, key, lines) in [
                    ("name", name, fold_text(name), &mut name_lines),
                    ("address", address, compute_address_key(address), &mut address_lines),
                ] {
                    let first_line = *lines.entry(key).or_insert(row.line);
                    ensure!(
                        first_line == row.line,
                        "{column} {value:?} is also on line {first_line}"
                    );
                }
            }
            racks.add_label(&server.rack).map(|()| row_servers)
        };
        servers.extend(parse_row().with_context(|| format!("line {}", row.line))?);
        line_numbers.resize(servers.len(), row.line);
        ensure!(
            servers.len() <= MAX_ROSTER_SERVERS,
            "line {}: over {MAX_ROSTER_SERVERS} servers",
            row.line
        );
    }
    let lacks_weight = |row: &Row| table.get_fields(row)[3].is_empty();
    // Beside a weight such as 12, the default of 1 would leave a server almost empty.
    if servers.iter().any(|server| server.weight > 1)
        && let Some(row) = table.rows.iter().find(|row| lacks_weight(row))
    {
        bail!("line {}: weight is empty, although other rows have one", row.line);
    }
    ensure!(!servers.is_empty(), "no servers; expected rows of name,address,rack[,weight]");
    let has_weights = !table.rows.iter().all(lacks_weight);
    let omissions = describe_omissions(&table, has_weights);
    Ok(Inventory { servers, has_weights, omissions, line_numbers })
}

fn describe_omissions(table: &Table, has_weights: bool) -> Vec<String> {
    let (mut omissions, columns) = (Vec::new(), table.list_ignored_columns());
    if !columns.is_empty() {
        let consequence =
            if has_weights { "" } else { "; without a weight column, every weight is 1" };
        omissions.push(format!("ignored the columns {columns:?}{consequence}"));
    }
    if !table.commented_lines.is_empty() {
        let lines = &table.commented_lines;
        omissions.push(format!("skipped the servers on lines {lines:?}, which start with '#'"));
    }
    omissions
}

fn parse_server(fields: [&str; 5]) -> Result<ServerSpec> {
    for (column, field) in COLUMN_NAMES.iter().zip(fields).take(REQUIRED_COLUMN_COUNT) {
        ensure!(!field.is_empty(), "{column} is empty");
        ensure!(!is_error_value(field), "{column} is the error value {field}");
        ensure!(!field.contains('"'), "{column} {field:?} has a quote; remove the space before it");
    }
    let [name, address, rack, weight, _] = fields;
    ensure!(
        !name.contains(is_invisible),
        "name \"{}\" has an invisible character",
        name.escape_default()
    );
    // In a row that mixes separators, the weight would become part of the rack.
    ensure!(!rack.contains([';', '\t', '|']), "rack {rack:?} contains a field separator");
    Ok(ServerSpec {
        name: name.into(),
        address: parse_address(address).with_context(|| format!("address {address:?}"))?,
        rack: rack.into(),
        weight: parse_count(weight).with_context(|| format!("weight {weight:?}"))?,
        disk: None,
    })
}

/// Returns one server for each of the `disk_count` disks of `host`, or `host` if that field is empty.
fn list_disk_servers(host: &ServerSpec, disk_count: &str) -> Result<Vec<ServerSpec>> {
    if disk_count.is_empty() {
        return Ok(vec![host.clone()]);
    }
    let disk_count = parse_count(disk_count)?;
    ensure!(disk_count <= MAX_DISK_COUNT, "the limit is {MAX_DISK_COUNT}");
    let (host_address, port) = host.address.rsplit_once(':').context("the address has no port")?;
    let first_port: u16 = port.parse()?;
    let build_server = |index: u16| {
        let port = first_port.checked_add(index).context("the last disk's port exceeds 65535")?;
        Ok(ServerSpec {
            name: format!("{}-d{}", host.name, index + 1),
            address: format!("{host_address}:{port}"),
            disk: Some(HostDisk { host: host.name.clone(), index }),
            ..host.clone()
        })
    };
    (0..disk_count as u16).map(build_server).collect()
}

/// Checks the form `host:port`, without resolving the host.
pub fn parse_address(text: &str) -> Result<String> {
    let is_valid_host = |host: &str| match host.strip_prefix('[') {
        Some(rest) => rest.strip_suffix(']').is_some_and(|ip| ip.parse::<Ipv6Addr>().is_ok()),
        None if host.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') => {
            text.parse::<SocketAddr>().is_ok()
        }
        None => host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)),
    };
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        is_valid_host(host) && port.parse::<u16>().is_ok_and(|port| port > 0)
    });
    ensure!(is_valid, "expected host:port, such as 10.0.0.1:7400 or [2001:db8::1]:7400");
    ensure!(
        !text.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()),
        "expected the address at which other machines reach the server, not a wildcard"
    );
    Ok(text.into())
}

/// An empty field is 1. A spreadsheet may append zero decimals, but three could be a thousands group.
fn parse_count(text: &str) -> Result<u32> {
    let integer = match text.split_once(['.', ',']) {
        _ if text.is_empty() => "1",
        Some((integer, "0" | "00")) => integer,
        _ => text,
    };
    let weight = integer.parse().ok().filter(|weight| *weight > 0);
    weight.context("expected a whole number of at least 1, without separators or a unit")
}
