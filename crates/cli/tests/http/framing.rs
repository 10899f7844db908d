//! Message framing, early responses and the listening addresses.

use std::io::{ErrorKind, Write};
use std::net::{Ipv6Addr, Shutdown, TcpListener};

use crate::common::generate_data;
use crate::harness::{Gateway, read_to_end};

/// More than the buffers of a loopback connection hold.
const LARGE_BODY_BYTES: usize = 24 << 20;

#[test]
fn body_in_an_unknown_coding_or_without_a_length_is_not_stored() {
    let gateway = Gateway::start(&[]);
    gateway.send_request("PUT /alias/main/f", &[], b"original").expect_status(201);
    for (headers, status) in [
        (&["Transfer-Encoding: gzip, chunked"][..], "501"),
        (&["Transfer-Encoding: deflate", "Transfer-Encoding: chunked"], "501"),
        (&["Transfer-Encoding: chunked, chunked"], "501"),
        (&["Transfer-Encoding: gzip"], "400"),
        (&["Transfer-Encoding: chunked", "Content-Encoding: identity, br"], "415"),
        (&["Transfer-Encoding: chunked", "Expect: 200-ok"], "417"),
        (&["Content-Length: 3", "Content-Length: 4"], "400"),
        (&[], "411"),
        (&["Transfer-Encoding: Chunked", "Content-Encoding: Identity"], "204"),
    ] {
        gateway.assert_contents("/alias/main/f", b"original");
        let mut socket =
            gateway.send_head("PUT /alias/main/f", &[headers, &["Connection: close"]].concat());
        socket.write_all(b"3\r\nnew\r\n0\r\n\r\n").unwrap();
        assert_eq!(&read_to_end(socket)[9..12], status, "{headers:?}");
    }
    let ranges = ["Content-Range: bytes 0-0/*", "Content-Range: bytes 1-1/*"];
    gateway.send_request("PATCH /alias/main/f", &ranges, b"x").expect_status(400);
    gateway.send_request("PATCH /alias/main/f?size=9&size=0", &[], &[]).expect_status(400);
    gateway.assert_contents("/alias/main/f", b"new");
}

#[test]
fn early_error_reaches_a_client_that_sends_its_whole_body_first() {
    let gateway = Gateway::start(&["--max-connections", "32", "--header-timeout", "10m"]);
    gateway.grid.run_with_input(&["put", "-", "main:f"], b"original").expect_text();
    let (body, length) =
        (generate_data(LARGE_BODY_BYTES), format!("Content-Length: {LARGE_BODY_BYTES}"));
    let check_response = |line: &str, header: &str, status: &str| {
        let mut socket = gateway.send_head(line, &[header, &length]);
        socket.write_all(&body).expect(status);
        let response = read_to_end(socket);
        assert!(&response[9..12] == status && response.contains("connection: close"), "{response}");
        // A client that waits is refused without being asked for the body.
        let socket = gateway.send_head(line, &[header, &length, "Expect: 100-continue"]);
        assert_eq!(&read_to_end(socket)[9..12], status);
    };
    let idle_sockets: Vec<_> = (0..32).map(|_| gateway.open_socket(b"")).collect();
    check_response("PUT /alias/main/f", "Accept: */*", "503");
    for socket in idle_sockets {
        socket.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_to_end(socket), "");
    }
    check_response("PUT /alias/main/f", "If-Match: \"0\"", "412");
    check_response("PUT /alias/main/f", "Authorization: Bearer wrong", "401");
    check_response("PUT /alias/main/f", "Content-Encoding: gzip", "415");
    check_response("PUT /alias/main/f", "malformed header", "400");
    check_response("PUT /alias/main/missing/f", "Accept: */*", "404");
    check_response("PUT /alias/main", "Accept: */*", "409");
}

#[test]
fn no_other_process_can_listen_on_the_port_of_localhost() {
    let gateway = Gateway::start(&[]);
    let port = gateway.address.split_once(':').unwrap().1.parse().unwrap();
    let error = TcpListener::bind((Ipv6Addr::LOCALHOST, port)).unwrap_err();
    // Any other error means that the machine has no IPv6.
    if error.kind() == ErrorKind::AddrInUse {
        let mut gateway = gateway;
        gateway.address = format!("[::1]:{port}");
        gateway.send_request("GET /alias/main", &[], &[]).expect_status(200);

        let other_listener = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).unwrap();
        let address = format!("127.0.0.1:{}", other_listener.local_addr().unwrap().port());
        gateway.grid.run(&["http", "--listen", &address]).expect_failure(1, "in use");
        gateway.grid.run(&["nbd", "main:", "--listen", &address]).expect_failure(1, "in use");
    }
}
