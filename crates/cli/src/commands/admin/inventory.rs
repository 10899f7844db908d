//! Reads a list of servers from CSV, as people type it and spreadsheets save it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::net::{Ipv6Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use truckee_config::ServerSpec;

use crate::transfer::STANDARD_STREAM_PATH;

const MAX_INVENTORY_BYTES: u64 = 16 << 20;
const DELIMITERS: [u8; 4] = *b",;\t|";
const COLUMN_NAMES: [&str; 4] = ["name", "address", "rack", "weight"];
/// All columns but `weight`.
const REQUIRED_COLUMN_COUNT: usize = 3;

/// A record and its line number.
type Row = (usize, StringRecord);

/// The field index of each of [`COLUMN_NAMES`].
type Columns = [Option<usize>; 4];

/// Reads the inventory at `path`, where `-` is standard input.
pub fn load_inventory(path: &Path) -> Result<Vec<ServerSpec>> {
    let read_servers = || {
        let source: Box<dyn Read> = match path == STANDARD_STREAM_PATH {
            true => Box::new(io::stdin()),
            false => Box::new(File::open(path)?),
        };
        let mut bytes = Vec::new();
        source.take(MAX_INVENTORY_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= MAX_INVENTORY_BYTES, "over {MAX_INVENTORY_BYTES} bytes");
        parse_inventory(&bytes)
    };
    read_servers().with_context(|| format!("inventory {}", path.display()))
}

fn parse_inventory(bytes: &[u8]) -> Result<Vec<ServerSpec>> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    ensure!(!is_malformed && !text.contains('\0'), "not UTF-8 text; save it as \"CSV UTF-8\"");
    let (header, columns, rows) = find_table(&text)?;
    let mut servers = Vec::new();
    let (mut name_lines, mut address_lines) = (BTreeMap::new(), BTreeMap::new());
    for (line, record) in &rows {
        let mut parse_row = || {
            let field_count = header.as_ref().map_or(COLUMN_NAMES.len(), StringRecord::len);
            ensure!(
                record.iter().skip(field_count).all(str::is_empty),
                "expected at most {field_count} fields, found {}",
                record.len()
            );
            let server = parse_server(record, &columns)?;
            for (column, value, lines) in [
                ("name", &server.name, &mut name_lines),
                ("address", &server.address, &mut address_lines),
            ] {
                if let Some(first_line) = lines.insert(value.to_lowercase(), *line) {
                    bail!("{column} {value:?} is also on line {first_line}");
                }
            }
            Ok(server)
        };
        // Concatenated exports repeat the header.
        if header.as_ref() != Some(record) {
            servers.push(parse_row().with_context(|| format!("line {line}"))?);
        }
    }
    // Beside a weight such as 12, the default of 1 would leave a server almost empty.
    if servers.iter().any(|server| server.weight > 1)
        && let Some((line, _)) = rows.iter().find(|row| get_fields(&row.1, &columns)[3].is_empty())
    {
        bail!("line {line}: weight is empty, although other rows have one");
    }
    ensure!(!servers.is_empty(), "no servers; expected rows of name,address,rack[,weight]");
    Ok(servers)
}

/// Returns the header, the columns and the rows below the header. Rows above it are titles.
///
/// Without a header, the columns are in the order of [`COLUMN_NAMES`].
fn find_table(text: &str) -> Result<(Option<StringRecord>, Columns, Vec<Row>)> {
    let mut headerless_rows = None;
    for delimiter in DELIMITERS {
        let mut rows = read_rows(text, delimiter)?;
        let has_address =
            |record: &StringRecord| record.iter().any(|field| parse_address(field).is_ok());
        // A header below a server would turn that server into a title.
        for (index, (line, record)) in
            rows.iter().take_while(|row| !has_address(&row.1)).enumerate()
        {
            if let Some(columns) = parse_header(record).with_context(|| format!("line {line}"))? {
                let body = rows.split_off(index + 1);
                return Ok((rows.pop().map(|row| row.1), columns, body));
            }
        }
        if rows.first().is_none_or(|row| row.1.get(1).is_some_and(|field| field.contains(':'))) {
            headerless_rows.get_or_insert(rows);
        }
    }
    let rows = headerless_rows.context(
        "no header row with the columns name, address and rack, and the first row is not \
         name,host:port,rack[,weight]",
    )?;
    Ok((None, [0, 1, 2, 3].map(Some), rows))
}

/// Returns the rows that are neither blank nor comments.
fn read_rows(text: &str, delimiter: u8) -> Result<Vec<Row>> {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).trim(Trim::All).delimiter(delimiter);
    let (mut rows, mut line, mut counted_bytes) = (Vec::new(), 1, 0);
    for record in builder.from_reader(text.as_bytes()).into_records() {
        let record = record?;
        // The reader's position precedes the blank lines that it skips.
        let position = record.position().map_or(0, |position| position.byte() as usize);
        let start = text.len() - text[position..].trim_start_matches(['\r', '\n']).len();
        line += text[counted_bytes..start].matches('\n').count();
        counted_bytes = start;
        let is_comment = text[start..].starts_with('#')
            && record.get(0).is_some_and(|field| field != "#" && !is_error_value(field));
        if !is_comment && record.iter().any(|field| !field.is_empty()) {
            rows.push((line, record));
        }
    }
    Ok(rows)
}

/// Returns the columns that `record` names, or `None` if a required one is missing.
fn parse_header(record: &StringRecord) -> Result<Option<Columns>> {
    let mut columns = Columns::default();
    for (index, field) in record.iter().enumerate() {
        let position = COLUMN_NAMES.iter().position(|name| field.eq_ignore_ascii_case(name));
        if let Some(position) = position {
            ensure!(columns[position].replace(index).is_none(), "column {field:?} appears twice");
        }
    }
    Ok(columns[..REQUIRED_COLUMN_COUNT].iter().all(Option::is_some).then_some(columns))
}

fn get_fields<'a>(record: &'a StringRecord, columns: &Columns) -> [&'a str; 4] {
    columns.map(|index| index.and_then(|index| record.get(index)).unwrap_or_default())
}

/// Returns whether `field` is a spreadsheet's error value, such as `#N/A` or `#REF!`.
fn is_error_value(field: &str) -> bool {
    field == "#N/A"
        || (field.starts_with('#') && field.ends_with(['!', '?']) && !field.contains(' '))
}

fn parse_server(record: &StringRecord, columns: &Columns) -> Result<ServerSpec> {
    let fields = get_fields(record, columns);
    for (column, field) in COLUMN_NAMES.iter().zip(fields).take(REQUIRED_COLUMN_COUNT) {
        ensure!(!field.is_empty(), "{column} is empty");
        ensure!(!is_error_value(field), "{column} is the error value {field}");
        ensure!(!field.contains('"'), "{column} {field:?} has a quote; remove the space before it");
    }
    let [name, address, rack, weight] = fields;
    Ok(ServerSpec {
        name: name.into(),
        address: parse_address(address).with_context(|| format!("address {address:?}"))?,
        rack: rack.into(),
        weight: parse_weight(weight).with_context(|| format!("weight {weight:?}"))?,
    })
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
    Ok(text.into())
}

/// An empty field is 1. A spreadsheet may append zero decimals, but three could be a thousands group.
fn parse_weight(text: &str) -> Result<u32> {
    let integer = match text.split_once(['.', ',']) {
        _ if text.is_empty() => "1",
        Some((integer, "0" | "00")) => integer,
        _ => text,
    };
    let weight = integer.parse().ok().filter(|weight| *weight > 0);
    weight.context("expected a whole number of at least 1, without separators or a unit")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_spec(name: &str, address: &str, rack: &str, weight: u32) -> ServerSpec {
        ServerSpec { name: name.into(), address: address.into(), rack: rack.into(), weight }
    }

    #[test]
    fn spreadsheet_forms_give_the_same_servers() {
        let expected = [build_spec("a", "h1:7", "Süd 1", 1), build_spec("b", "[::1]:8", "007", 12)];
        let plain = "name,address,rack,weight\na,h1:7,Süd 1,1\nb,[::1]:8,007,12\n";
        let utf16 = format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let texts = [
            plain.into(),
            plain.replace(',', "\t"),
            format!("\u{feff}{}", plain.replace('\n', "\r\n,,,\r\n\r\n")),
            format!("Servers, March\n\n{}", plain.replace(',', ";").replace("12", "12,00")),
            "# Typed\na, h1:7 , Süd 1,1\n#c,h3:7,r\nb,[::1]:8,007,12.0".into(),
            "#,Rack,Notes,NAME,Weight,Address\n1,Süd 1,\"x,\ny\",a,1,h1:7\n2,007,,b,12,[::1]:8"
                .into(),
        ];
        for bytes in texts.map(String::into_bytes).into_iter().chain([utf16]) {
            let text = String::from_utf8_lossy(&bytes);
            assert_eq!(parse_inventory(&bytes).expect(&text), expected, "{text}");
        }
    }

    #[test]
    fn errors_name_the_line_and_the_value() {
        for (text, expected) in [
            (&b""[..], "no servers"),
            (b"name,address,rack\n", "no servers"),
            (b"name,adress,rack\na,h:1,r", "no header row"),
            (b"name,address,rack,rack\na,h:1,r,r", "line 1: column \"rack\" appears twice"),
            (b"name,address,rack\r\n\r\na,h,r", "line 3: address \"h\": expected host:port"),
            (b"a,h:1,r\nname,address,rack\nb,h:2,r", "line 2: address \"address\""),
            (b"a,10.0.0.256:1,r", "line 1: address"),
            (b"a,http://h:1,r", "line 1: address"),
            (b"a,h:1,", "line 1: rack is empty"),
            (b"a,h:1,r,1.000", "line 1: weight \"1.000\""),
            (b"a,h:1,r,8\nb,h:2,r,", "line 2: weight is empty"),
            (b"a,h:1,#N/A", "line 1: rack is the error value"),
            (b"#REF!,h:1,r", "line 1: name is the error value"),
            (b"a,h:1,r,1,5", "line 1: expected at most 4 fields"),
            (b"a,h:1,r\nA,h:2,r", "line 2: name \"A\" is also on line 1"),
            (b"a,h:1,r\nb,h:1,r", "line 2: address \"h:1\" is also on line 1"),
            (b"a,h:1,S\xfcd", "not UTF-8"),
        ] {
            let message = format!("{:#}", parse_inventory(text).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
