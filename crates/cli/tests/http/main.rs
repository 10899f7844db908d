//! `truckee http`, driven by curl and by raw sockets, on a grid of processes.

#[path = "../common/mod.rs"]
mod common;
mod conditions;
mod framing;
mod harness;
mod profiles;
mod versions;

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use common::{Grid, generate_data, send_signal, wait_until};
use harness::{Gateway, read_to_end};
use rustix::process::Signal;
use serde_json::{Value, json};

#[test]
fn ranges_and_conditions_follow_rfc_9110() {
    let gateway = Gateway::start(&[]);
    let created = gateway.send_request("POST /cap", &[], b"0123456789").expect_status(201);
    let path = created.get_header("location");
    let send = |method: &str, headers: &[&str], body: &[u8]| {
        gateway.send_request(&format!("{method} {path}"), headers, body)
    };
    assert_eq!(created.get_header("etag"), "\"1\"");

    let partial = send("GET", &["Range: bytes=2-4", "If-Range: \"1\""], &[]).expect_status(206);
    assert_eq!(
        (partial.get_header("content-range"), partial.body),
        ("bytes 2-4/10".into(), b"234".into())
    );
    assert_eq!(send("GET", &["Range: bytes=-3"], &[]).expect_status(206).body, b"789");
    assert_eq!(send("GET", &["Range: bytes=8-"], &[]).expect_status(206).body, b"89");
    let refused = send("GET", &["Range: bytes=10-"], &[]).expect_status(416);
    assert_eq!(refused.get_header("content-range"), "bytes */10");
    send("GET", &["Range: bytes=18446744073709551615-"], &[]).expect_status(416);
    for validator in ["\"7\"", "W/\"1\"", "Wed, 21 Oct 2015 07:28:00 GMT"] {
        let whole = send("GET", &["Range: bytes=2-4", &format!("If-Range: {validator}")], &[]);
        assert_eq!(whole.expect_status(200).body, b"0123456789");
    }
    assert_eq!(
        send("HEAD", &["Range: bytes=2-4"], &[]).expect_status(200).get_header("content-length"),
        "10"
    );
    assert_eq!(
        send("GET", &["If-None-Match: \"9\", W/\"1\""], &[]).expect_status(304).get_header("etag"),
        "\"1\""
    );
    send("GET", &["If-Match: \"2\""], &[]).expect_status(412);

    let patched = send("PATCH", &["Content-Range: bytes 9-11/*", "If-Match: \"5\", \"1\""], b"abc");
    assert_eq!(patched.expect_status(204).get_header("etag"), "\"2\"");
    for condition in ["If-Match: \"1\"", "If-Match: W/\"2\"", "If-Match: 2", "If-None-Match: *"] {
        send("PUT", &[condition], b"lost").expect_status(412);
        send("DELETE", &[condition], &[]).expect_status(412);
    }
    for headers in [&[][..], &["Content-Range: bytes 0-1/*"], &["Content-Range: bytes 0-9/*"]] {
        send("PATCH", headers, b"lost").expect_status(400);
    }
    send("PUT", &["Content-Range: bytes 0-3/*"], b"lost").expect_status(400);
    send("PUT", &["Content-Encoding: gzip"], b"lost").expect_status(415);
    send("PATCH", &["Content-Range: bytes 9999999999999999-9999999999999999/*"], b"x")
        .expect_status(413);
    assert!(send("TRACE", &[], &[]).expect_status(405).get_header("allow").contains("PATCH"));
    gateway.assert_contents(&path, b"012345678abc");
    gateway.send_request(&format!("PATCH {path}?size=2"), &[], &[]).expect_status(204);
    gateway.assert_contents(&path, b"01");

    let statuses: Vec<u16> = std::thread::scope(|scope| {
        let writers: Vec<_> = (0..6)
            .map(|_| scope.spawn(|| send("PUT", &["If-Match: \"3\""], b"x").status))
            .collect();
        writers.into_iter().map(|writer| writer.join().unwrap()).collect()
    });
    assert_eq!(statuses.iter().filter(|status| **status == 412).count(), 5, "{statuses:?}");
    send("DELETE", &["If-Match: \"4\""], &[]).expect_status(204);
    send("GET", &[], &[]).expect_status(410);
}

#[test]
fn directories_are_listed_as_json_and_changed_by_path() {
    let gateway = Gateway::start(&[]);
    let send =
        |line: &str, headers: &[&str], body: &[u8]| gateway.send_request(line, headers, body);
    send("MKCOL /alias/main/shots", &[], &[]).expect_status(201);
    let first =
        send("PUT /alias/main/shots/%3Cb%3E%0A", &["If-None-Match: *"], b"one").expect_status(201);
    send("PUT /alias/main/shots/%FF", &[], b"two").expect_status(201);
    let page = send("GET /alias/main/shots/?limit=1", &[], &[]).expect_status(200).parse_json();
    let entry = json!({ "name": "<b>\n", "encoded_name": "%3Cb%3E%0A", "type": "file", "is_owner": true, "is_writable": true });
    assert_eq!(page, json!({ "entries": [entry], "next": "%3Cb%3E%0A" }));
    let page = send("GET /alias/main/shots?after=%3Cb%3E%0A", &[], &[]).parse_json();
    assert_eq!((&page["entries"][0]["encoded_name"], &page["next"]), (&json!("%FF"), &Value::Null));

    // Another file with the same version number does not match the old tag.
    let condition = format!("If-Match: {}", first.get_header("etag"));
    send("DELETE /alias/main/shots/%3Cb%3E%0A", &[&condition], &[]).expect_status(204);
    send("PUT /alias/main/shots/%3Cb%3E%0A", &[&condition], b"lost").expect_status(412);
    send("PUT /alias/main/shots/%3Cb%3E%0A", &[], b"three").expect_status(201);
    send("PUT /alias/main/shots/%3Cb%3E%0A", &[&condition], b"lost").expect_status(412);

    for (line, status) in [
        ("PUT /alias/main/shots", 409),
        ("DELETE /alias/main/shots", 409),
        ("DELETE /alias/main", 409),
        ("MKCOL /alias/main/shots", 409),
        ("PUT /alias/main/missing/a", 404),
        ("GET /alias/main/shots/../shots", 400),
        ("GET /alias/main/shots%2F%FF", 400),
        ("GET /alias/..%2Fmain", 404),
        ("GET /cap/tk1w-abc", 400),
        ("DELETE /alias/main/shots?recursve=true", 400),
    ] {
        assert_eq!(send(line, &[], &[]).status, status, "{line}");
    }
    let read_capability = gateway.grid.run(&["cap", "main:", "--read"]).expect_text();
    gateway.assert_contents(&format!("/cap/{read_capability}/shots/%FF"), b"two");
    for line in ["PUT /shots/%FF", "PUT /new", "DELETE /shots/%FF", "MKCOL /new"] {
        send(&line.replace(' ', &format!(" /cap/{read_capability}")), &[], &[]).expect_status(403);
    }
    send("DELETE /alias/main/shots?recursive=true", &[], &[]).expect_status(204);
    gateway.grid.run(&["trash", "restore", "main:shots"]).expect_text();
    gateway.assert_contents("/alias/main/shots/%FF", b"two");
}

#[test]
fn browsers_and_other_users_are_refused_and_logs_hold_no_capability() {
    let mut gateway = Gateway::start(&["--allow-host", "gateway.test", "--trash-retention", "1s"]);
    let capability = gateway.grid.put_data(b"<script></script>");
    let path = format!("/cap/{capability}");
    let reply = gateway.run_curl(&path, &[], &[]).expect_status(200);
    assert_eq!(reply.get_header("content-type"), "application/octet-stream");
    assert_eq!(reply.get_header("x-content-type-options"), "nosniff");
    assert!(reply.get_header("content-security-policy").contains("sandbox"));
    assert_eq!(reply.get_header("access-control-allow-origin"), "");
    for (header, status) in [
        ("Origin: null", 403),
        ("Referer: http://page.test/", 403),
        ("Sec-Fetch-Site: same-site", 403),
        ("Host: rebound.test", 421),
        ("Host: localhost.rebound.test", 421),
        ("Host:", 400),
        ("Host: gateway.test:80", 200),
        ("Host: [::1]:80", 200),
    ] {
        assert_eq!(gateway.run_curl(&path, &["-H", header], &[]).status, status, "{header}");
    }
    gateway.run_curl("/alias/main", &[], &[]).expect_status(401);
    gateway.run_curl("/alias/main", &["-H", "Authorization: Bearer wrong"], &[]).expect_status(401);
    gateway.run_curl("/cap", &["-X", "POST"], &[]).expect_status(401);
    assert_eq!(fs::metadata(&gateway.token_path).unwrap().mode() & 0o777, 0o600);
    fs::set_permissions(&gateway.token_path, fs::Permissions::from_mode(0o644)).unwrap();
    let arguments = ["http", "--listen", "127.0.0.1:0", "--token-file", &gateway.token_path];
    gateway.grid.run(&arguments).expect_failure(1, "mode 0644");

    gateway.send_request("PUT /alias/main/expiring", &[], b"text").expect_status(201);
    let expiring = gateway.grid.run(&["cap", "main:expiring", "--read"]).expect_text();
    gateway.send_request("DELETE /alias/main/expiring", &[], &[]).expect_status(204);
    wait_until("the gateway purges the file", || {
        gateway.run_curl(&format!("/cap/{expiring}"), &[], &[]).status == 410
    });

    read_to_end(gateway.open_socket(format!("GET {path} BAD\r\n\r\n").as_bytes()));
    send_signal(gateway.child.id(), Signal::TERM);
    assert!(gateway.child.wait().unwrap().success());
    assert!(!gateway.read_log().contains(&capability[5..25]));
    assert!(!fs::exists(&gateway.token_path).unwrap());
}

#[test]
fn stopping_gateway_leaves_the_token_of_its_successor() {
    let mut gateway = Gateway::start(&[]);
    let line = format!("PUT /cap/{}", gateway.grid.put_data(b"original"));
    let mut upload = gateway.send_head(&line, &["Content-Length: 3", "Expect: 100-continue"]);
    upload.read_exact(&mut [0]).unwrap();
    send_signal(gateway.child.id(), Signal::TERM);
    wait_until("the port is free", || TcpStream::connect(&gateway.address).is_err());
    fs::write(&gateway.token_path, "successor").unwrap();
    upload.write_all(b"new").unwrap();
    assert!(gateway.child.wait().unwrap().success());
    assert_eq!(fs::read_to_string(&gateway.token_path).unwrap(), "successor");
}

#[test]
fn truncated_and_stalled_requests_commit_nothing() {
    let gateway = Gateway::start(&["--header-timeout", "2s", "--stall-timeout", "3s"]);
    let path = format!("/cap/{}", gateway.grid.put_data(b"original"));
    let build_request =
        |header: &str| format!("PUT {path} HTTP/1.1\r\nHost: localhost\r\n{header}\r\n\r\n");
    for (header, prefix, byte_count) in [
        ("Content-Length: 100", "", 99),
        ("Content-Length: 9000000", "", 6 << 20),
        ("Transfer-Encoding: chunked", "5\r\nfirst\r\n", 0),
    ] {
        let request =
            [build_request(header).as_bytes(), prefix.as_bytes(), &generate_data(byte_count)]
                .concat();
        let socket = gateway.open_socket(&request);
        socket.shutdown(Shutdown::Write).unwrap();
        assert!(read_to_end(socket).starts_with("HTTP/1.1 400"), "{header}");
    }
    let slow_headers = gateway.open_socket(b"GET / HTTP/1.1\r\n");
    let slow_body = gateway.open_socket(build_request("Content-Length: 1").as_bytes());
    assert!(read_to_end(slow_body).starts_with("HTTP/1.1 408"));
    assert_eq!(read_to_end(slow_headers), "");
    assert_eq!(gateway.send_request(&format!("HEAD {path}"), &[], &[]).get_header("etag"), "\"1\"");
}

#[test]
fn connections_and_transfers_past_their_limits_are_refused() {
    let gateway = Gateway::start(&[
        "--max-connections",
        "3",
        "--max-transfers",
        "1",
        "--header-timeout",
        "10m",
        "--stall-timeout",
        "10m",
    ]);
    let path = format!("/cap/{}", gateway.grid.put_data(&generate_data(2 << 20)));
    let request = format!(
        "PUT {path} HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 9000000\r\n\r\n"
    );
    let mut upload = gateway.open_socket(request.as_bytes());
    let mut status_line = [0; 12];
    upload.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 100");
    assert_eq!(
        gateway.run_curl(&path, &[], &[]).expect_status(503).parse_json()["error"],
        "overloaded"
    );
    // The gateway may not have released the permit of curl's connection yet.
    let mut idle_sockets = Vec::new();
    wait_until("two idle connections are admitted", || {
        let mut socket = gateway
            .open_socket(format!("HEAD {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").as_bytes());
        if socket.read_exact(&mut status_line).is_ok() && &status_line == b"HTTP/1.1 200" {
            idle_sockets.push(socket);
        }
        idle_sockets.len() == 2
    });
    assert!(read_to_end(gateway.open_socket(b"")).starts_with("HTTP/1.1 503"));
    drop((upload, idle_sockets));
    wait_until("the permits are released", || {
        let request = format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n");
        read_to_end(gateway.open_socket(request.as_bytes())).contains(" 200 OK")
    });
}

#[test]
fn transfers_continue_with_two_racks_killed_and_an_outage_is_503() {
    let gateway = Gateway::start(&["--timeout", "30s"]);
    let (path, mut data) = ("/alias/main/scene", generate_data(9 << 20));
    let token = format!("@{}", gateway.token_path);
    gateway.run_curl(path, &["-H", &token, "-T", "-"], &data).expect_status(201);
    let servers = gateway.grid.list_share_servers("main:scene");
    let capability = gateway.grid.run(&["cap", "main:scene", "--read"]).expect_text();
    gateway.grid.kill_servers(&servers[..2]);

    let patch = generate_data(5 << 20);
    let range = format!("Content-Range: bytes 1001-{}/*", 1000 + patch.len());
    gateway.send_request(&format!("PATCH {path}"), &[&range], &patch).expect_status(204);
    data[1001..][..patch.len()].copy_from_slice(&patch);
    gateway.assert_contents(path, &data);
    let partial = gateway.send_request(&format!("GET {path}"), &["Range: bytes=777-3000000"], &[]);
    assert!(partial.expect_status(206).body == data[777..=3_000_000]);
    gateway.send_request("PUT /alias/main/new", &[], b"text").expect_status(201);

    gateway.grid.kill_servers(&servers[2..7]);
    std::thread::scope(|scope| {
        scope
            .spawn(|| gateway.run_curl(&format!("/cap/{capability}"), &[], &[]).expect_status(503));
        let refused = gateway.send_request(&format!("PUT {path}"), &[], b"lost").expect_status(503);
        assert_eq!(refused.get_header("retry-after"), "1");
    });
    gateway.grid.restart_servers();
    wait_until("the gateway recovers", || {
        gateway.send_request(&format!("HEAD {path}"), &[], &[]).status == 200
    });
    gateway.assert_contents(path, &data);
}

#[test]
fn an_indeterminate_write_is_504_and_can_be_resolved() {
    let gateway = Gateway::start(&["--timeout", "30s"]);
    let capability = gateway.grid.put_data(b"first");
    let (path, servers) =
        (format!("/cap/{capability}"), gateway.grid.list_share_servers(&capability));
    // The gateway then holds a ballot, so its next proposal leaves before it notices the pause.
    gateway.send_request(&format!("PUT {path}"), &[], b"second").expect_status(204);
    gateway.grid.signal_servers(&servers[..5], Signal::STOP);
    let reply = gateway.send_request(&format!("PUT {path}"), &[], b"and the third");
    gateway.grid.signal_servers(&servers[..5], Signal::CONT);
    let pending = reply.expect_status(504).get_header("truckee-pending-write");
    let resolved = gateway.send_request(&format!("POST {path}?resolve={pending}"), &[], &[]);
    let is_applied = resolved.expect_status(200).parse_json()["is_applied"].as_bool().unwrap();
    gateway.assert_contents(&path, if is_applied { b"and the third" } else { b"second" });
}

#[test]
fn a_write_that_loses_a_race_during_its_upload_is_409_or_412() {
    let gateway = Gateway::start(&[]);
    let root = gateway.grid.run(&["alias", "show", "main"]).expect_text();
    let race_upload = |name: &str, header: &str| {
        let request = format!(
            "PUT /cap/{root}/{name} HTTP/1.1\r\nHost: localhost\r\n{header}Connection: close\r\n\
             Expect: 100-continue\r\nContent-Length: 4\r\n\r\n"
        );
        let mut socket = gateway.open_socket(request.as_bytes());
        // The interim response shows that the gateway has evaluated the name and the conditions.
        socket.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
        gateway
            .grid
            .run_with_input(&["put", "-", &format!("main:{name}")], b"winner")
            .expect_text();
        socket.write_all(b"lost").unwrap();
        let status = read_to_end(socket)[9..12].to_string();
        gateway.assert_contents(&format!("/alias/main/{name}"), b"winner");
        status
    };
    assert_eq!(race_upload("first", ""), "409");
    assert_eq!(race_upload("second", "If-None-Match: *\r\n"), "412");
    let tag = gateway.send_request("HEAD /alias/main/first", &[], &[]).get_header("etag");
    assert_eq!(race_upload("first", &format!("If-Match: {tag}\r\n")), "412");
}

#[test]
fn an_upload_to_full_disks_is_507() {
    let grid = Grid::start_with_options(&["--servers", "10", "--capacity", "72MiB"]);
    let gateway = Gateway::start_on_grid(grid, &[]);
    let path = format!("/cap/{}", gateway.grid.put_data(b"original"));
    let reply = gateway.send_request(&format!("PUT {path}"), &[], &generate_data(64 << 20));
    assert_eq!(reply.expect_status(507).parse_json()["error"], "no_space");
    gateway.assert_contents(&path, b"original");
}

#[test]
fn gateway_refuses_after_its_credential_expires_and_resumes_after_a_renewal() {
    let grid = Grid::start();
    grid.install_credential("issue", "20s");
    let gateway = Gateway::start_on_grid(grid, &[]);
    let created = gateway.send_request("POST /cap", &[], b"first").expect_status(201);
    let path = created.get_header("location");
    drop(gateway.grid.run_until(&["ls", "main:"], 4, "the credential expired at"));
    for (method, body) in [("GET", ""), ("PUT", "second")] {
        let reply = gateway.send_request(&format!("{method} {path}"), &[], body.as_bytes());
        let message = String::from_utf8(reply.expect_status(503).body).unwrap();
        assert!(message.contains("the credential expired at"), "{message}");
    }
    gateway.grid.install_credential("renew", "30d");
    wait_until("the gateway has loaded the renewal", || {
        gateway.send_request(&format!("GET {path}"), &[], &[]).status == 200
    });
    gateway.assert_contents(&path, b"first");
}
