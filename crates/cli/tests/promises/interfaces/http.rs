//! One long-lived `truckee http` process.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;

use parking_lot::Mutex;
use serde_json::Value;

use super::{ClientSettings, Interface, ReadReply, WriteFailure, WriteRequest};
use crate::history::WriteOutcome;
use crate::process::Process;

pub struct HttpGateway {
    address: String,
    capabilities: Vec<String>,
    process: Mutex<Option<Process>>,
}

struct Response {
    status: u16,
    head: String,
    body: Vec<u8>,
}

impl Response {
    fn get_header(&self, name: &str) -> &str {
        let mut headers = self.head.lines().filter_map(|line| line.split_once(": "));
        headers.find(|header| header.0.eq_ignore_ascii_case(name)).expect(&self.head).1
    }

    fn get_version(&self) -> Option<u64> {
        Some(self.get_header("Truckee-Version").parse().unwrap())
    }

    fn describe_failure(&self) -> String {
        format!("status {}: {}", self.status, String::from_utf8_lossy(&self.body))
    }
}

impl HttpGateway {
    pub fn start(settings: ClientSettings) -> Self {
        let mut command = settings.build_command(&["http", "--listen=127.0.0.1:0"]);
        let mut process = Process::start(&mut command, settings.config_path.with_extension("log"));
        let address = process.wait_for_address();
        Self { address, capabilities: settings.capabilities, process: Mutex::new(Some(process)) }
    }

    /// Each line of `headers` ends in CRLF.
    fn send_request(
        &self,
        (method, file_index, query): (&str, usize, &str),
        headers: &str,
        body: &[u8],
    ) -> Response {
        let head = format!(
            "{method} /cap/{}{query} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
             Content-Length: {}\r\n{headers}\r\n",
            self.capabilities[file_index],
            body.len()
        );
        let (mut stream, mut bytes) = (TcpStream::connect(&self.address).unwrap(), Vec::new());
        // After an early error response, the gateway resets the connection.
        let _ = stream.write_all(&[head.as_bytes(), body].concat());
        let _ = stream.read_to_end(&mut bytes);
        let head_length = bytes.windows(4).position(|window| window == b"\r\n\r\n");
        let body = bytes.split_off(head_length.expect("the gateway sends a response") + 4);
        let head = String::from_utf8(bytes).unwrap();
        Response { status: head.split(' ').nth(1).unwrap().parse().unwrap(), head, body }
    }
}

impl Interface for HttpGateway {
    fn read_range(&self, file_index: usize, bytes: Range<usize>) -> Result<ReadReply, String> {
        let (method, headers) = match bytes.is_empty() {
            true => ("HEAD", String::new()),
            false => ("GET", format!("Range: bytes={}-{}\r\n", bytes.start, bytes.end - 1)),
        };
        let response = self.send_request((method, file_index, ""), &headers, &[]);
        match response.status {
            206 if response.body.len() < response.get_header("Content-Length").parse().unwrap() => {
                Err("the body is shorter than Content-Length".into())
            }
            200 | 206 => Ok(ReadReply { version: response.get_version(), data: response.body }),
            503 => Err(response.describe_failure()),
            _ => panic!("unexpected response to {method}: {}", response.describe_failure()),
        }
    }

    fn write_range(&self, request: WriteRequest) -> Result<WriteOutcome, WriteFailure> {
        let WriteRequest { file_index, offset, data, base_version, retries_conflicts } = request;
        let mut headers =
            format!("Content-Range: bytes {offset}-{}/*\r\n", offset + data.len() - 1);
        headers.extend(base_version.map(|base| format!("If-Match: \"{base}\"\r\n")));
        let query = if retries_conflicts && base_version.is_none() { "?retry=true" } else { "" };
        let response = self.send_request(("PATCH", file_index, query), &headers, &data);
        match response.status {
            204 => Ok(WriteOutcome::Applied { version: response.get_version() }),
            409 | 412 => Ok(WriteOutcome::Conflict),
            503 => Err(WriteFailure::Unavailable { message: response.describe_failure() }),
            504 => Err(WriteFailure::Indeterminate {
                pending_write: response.get_header("Truckee-Pending-Write").into(),
                message: response.describe_failure(),
            }),
            _ => panic!("unexpected response to PATCH: {}", response.describe_failure()),
        }
    }

    fn resolve_write(&self, file_index: usize, pending_write: &str) -> Option<bool> {
        let query = format!("?resolve={pending_write}");
        let response = self.send_request(("POST", file_index, &query), "", &[]);
        let parse_body = || serde_json::from_slice::<Value>(&response.body).unwrap();
        match response.status {
            200 => Some(parse_body()["is_applied"].as_bool().unwrap()),
            504 => None,
            _ => panic!("unexpected response to POST: {}", response.describe_failure()),
        }
    }

    fn kill_process(&self) {
        *self.process.lock() = None;
    }
}
