//! A gateway process, and requests to it through curl and raw sockets.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use serde_json::Value;

use crate::common::{Grid, run_command, wait_until};

pub struct Reply {
    pub status: u16,
    pub headers: Value,
    pub body: Vec<u8>,
}

impl Reply {
    #[track_caller]
    pub fn expect_status(self, expected: u16) -> Self {
        let body = String::from_utf8_lossy(&self.body[..self.body.len().min(500)]);
        assert_eq!(self.status, expected, "{body}");
        self
    }

    pub fn get_header(&self, name: &str) -> String {
        self.headers[name][0].as_str().unwrap_or_default().into()
    }

    pub fn parse_json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }
}

/// A gateway process and its grid, which has the alias `main`.
pub struct Gateway {
    pub child: Child,
    pub address: String,
    pub token_path: String,
    pub grid: Grid,
}

impl Gateway {
    pub fn start(options: &[&str]) -> Self {
        Self::start_on_grid(Grid::start(), options)
    }

    pub fn start_on_grid(grid: Grid, options: &[&str]) -> Self {
        grid.run(&["alias", "create", "main"]).expect_text();
        let mut command =
            grid.build_command(&[&["http", "--listen", "127.0.0.1:0"], options].concat());
        command
            .env("TRUCKEE_LOG", "trace")
            .stderr(fs::File::create(grid.get_path("http.log")).unwrap());
        let child = command.spawn().unwrap();
        let mut gateway = Self { child, address: String::new(), token_path: String::new(), grid };
        wait_until("the gateway listens", || gateway.read_log().contains(".token)"));
        let log = gateway.read_log();
        let address = log.split_once("http://").unwrap().1.split_once(' ').unwrap().0;
        let name = format!("user-config/truckee/http-{}.token", address.split_once(':').unwrap().1);
        gateway.token_path = gateway.grid.get_path(&name).display().to_string();
        gateway.address = address.into();
        gateway
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.grid.get_path("http.log")).unwrap()
    }

    pub fn run_curl(&self, path: &str, arguments: &[&str], input: &[u8]) -> Reply {
        let mut command = Command::new("curl");
        command.args([
            "-q",
            "-sS",
            "--noproxy",
            "*",
            "--path-as-is",
            "-w",
            "%{stderr}%{http_code}%{header_json}",
        ]);
        command.args(arguments).arg(format!("http://{}{path}", self.address));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let outcome = run_command(&mut command, input);
        let summary = outcome.stderr.clone();
        let body = outcome.expect_bytes();
        Reply {
            status: summary[..3].parse().unwrap(),
            headers: serde_json::from_str(&summary[3..]).unwrap(),
            body,
        }
    }

    /// Sends a request with the token. `line` is the method and the path.
    pub fn send_request(&self, line: &str, headers: &[&str], body: &[u8]) -> Reply {
        let (method, path) = line.split_once(' ').unwrap();
        let token = format!("@{}", self.token_path);
        let mut arguments = if method == "HEAD" { vec!["-I"] } else { vec!["-X", method] };
        headers.iter().chain([&token.as_str()]).for_each(|header| arguments.extend(["-H", header]));
        if !body.is_empty() {
            arguments.extend(["--data-binary", "@-"]);
        }
        self.run_curl(path, &arguments, body)
    }

    #[track_caller]
    pub fn assert_contents(&self, path: &str, expected: &[u8]) {
        let reply = self.send_request(&format!("GET {path}"), &[], &[]).expect_status(200);
        assert!(reply.body == expected, "the contents differ");
    }

    /// Sends the head of a request with the token. `line` is the method and the path.
    pub fn send_head(&self, line: &str, headers: &[&str]) -> TcpStream {
        let token = fs::read_to_string(&self.token_path).unwrap();
        let headers = [headers, &["Host: localhost", token.trim()]].concat().join("\r\n");
        self.open_socket(format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes())
    }

    pub fn open_socket(&self, request: &[u8]) -> TcpStream {
        let mut socket = TcpStream::connect(&self.address).unwrap();
        socket.write_all(request).unwrap();
        socket
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub fn read_to_end(mut socket: TcpStream) -> String {
    let mut bytes = Vec::new();
    // A reset after the response also ends it.
    let _ = socket.read_to_end(&mut bytes);
    String::from_utf8_lossy(&bytes).into()
}
