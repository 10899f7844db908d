//! Preconditions and modes that must stop a write.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;

use tokio::runtime::Runtime;
use truckee_client::{Edit, LeaseMode};
use truckee_directory::Attributes;

use crate::harness::{Gateway, read_to_end};

const RANGE: &str = "Content-Range: bytes 0-3/*";

#[test]
fn every_method_evaluates_every_precondition() {
    let gateway = Gateway::start(&[]);
    let tag = gateway.send_request("PUT /alias/main/f", &[], b"original").get_header("etag");
    let old_date = "If-Unmodified-Since: Wed, 21 Oct 2015 07:28:00 GMT";
    for (headers, status) in [
        (&[old_date][..], 412),
        (&["If-Match: \"1\""], 412),
        (&["If-None-Match: *", "If-None-Match: *"], 412),
        (&[&format!("If-None-Match: \"a,b\", W/{tag}")], 412),
        (&[&format!("If-None-Match: {}", tag.trim_matches('"'))], 400),
    ] {
        gateway.send_request("PUT /alias/main/f", headers, b"lost").expect_status(status);
        let patch_headers = [headers, &[RANGE]].concat();
        gateway.send_request("PATCH /alias/main/f", &patch_headers, b"lost").expect_status(status);
        let resolve = format!("POST /alias/main/f?resolve=2-{:032}", 0);
        for line in ["PATCH /alias/main/f?size=0", "DELETE /alias/main/f", &resolve] {
            gateway.send_request(line, headers, &[]).expect_status(status);
        }
    }
    gateway.send_request("GET /alias/main/f", &[old_date], &[]).expect_status(412);
    for line in ["MKCOL /alias/main/d", "PUT /alias/main/d", "POST /cap"] {
        gateway.send_request(line, &["If-Match: *"], &[]).expect_status(412);
    }
    gateway.send_request("MKCOL /alias/main/d", &[], b"lost").expect_status(415);
    gateway.send_request("MKCOL /alias/main/d", &["If-None-Match: *"], &[]).expect_status(201);
    gateway.send_request("MKCOL /alias/main/d", &["If-None-Match: *"], &[]).expect_status(412);

    let headers = [old_date, &format!("If-Match: {tag}")];
    gateway.send_request("PUT /alias/main/f", &headers, b"second").expect_status(204);
    let future_date = "If-Unmodified-Since: Fri, 01 Jan 2100 00:00:00 GMT";
    gateway.send_request("PUT /alias/main/f", &[future_date], b"third").expect_status(204);
}

#[test]
fn file_with_a_read_only_mode_is_not_changed() {
    let gateway = Gateway::start(&[]);
    let (grid, path) = (&gateway.grid, gateway.grid.get_path("f"));
    fs::write(&path, "original").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o400)).unwrap();
    grid.run(&["cp", "f", "main:"]).expect_text();
    for (line, headers, body) in [
        ("PUT /alias/main/f", &[][..], "lost"),
        ("PUT /alias/main/f", &["If-Match: \"0\""], "lost"),
        ("PATCH /alias/main/f", &[RANGE], "lost"),
        ("PATCH /alias/main/f?size=0", &[], ""),
    ] {
        let reply = gateway.send_request(line, headers, body.as_bytes()).expect_status(403);
        assert_eq!(reply.parse_json()["error"], "read_only");
    }
    gateway.assert_contents("/alias/main/f", b"original");
    gateway.send_request("DELETE /alias/main/f", &[], &[]).expect_status(204);
}

#[test]
fn write_is_refused_only_while_a_lease_or_a_read_only_mode_lasts() {
    let (gateway, runtime) = (Gateway::start(&[]), Runtime::new().unwrap());
    gateway.send_request("PUT /alias/main/f", &[], b"original").expect_status(201);
    gateway.grid.run(&["alias", "add", "f", "main:f"]).expect_text();
    let capability = gateway.grid.run(&["alias", "show", "f"]).expect_text();
    runtime.block_on(async {
        let client = gateway.grid.connect_client();
        let file = client.open_file(&capability.parse().unwrap()).await.unwrap();
        let lease = file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        let holder = client.describe_self().unwrap().to_string();
        for (line, headers) in [("PUT /alias/main/f", &[][..]), ("PATCH /alias/f", &[RANGE])] {
            let error =
                gateway.send_request(line, headers, b"lost").expect_status(409).parse_json();
            assert!(
                error["error"] == "locked" && error["message"].as_str().unwrap().contains(&holder),
                "{error}"
            );
        }
        gateway.grid.run_with_input(&["put", "-", "main:f"], b"lost").expect_failure(3, &holder);
        lease.release().await;
        for (mode, status) in [(0o444, 403), (0o644, 204)] {
            let edit = Attributes::update_in_edit(Edit::new(), move |stored| stored.mode = mode);
            file.commit(edit).await.unwrap();
            gateway.send_request("PATCH /alias/f", &[RANGE], b"marg").expect_status(status);
        }
    });
    gateway.assert_contents("/alias/main/f", b"marginal");
}

#[test]
fn write_to_a_path_fails_if_the_name_changes_during_its_upload() {
    let gateway = Gateway::start(&[]);
    let grid = &gateway.grid;
    for command in
        [&["mv", "main:f", "main:f.bak"][..], &["mv", "main:g", "main:f"], &["rm", "main:f"]]
    {
        for (method, headers, status) in [
            ("PUT", "If-Match: TAG", "412"),
            ("PUT", "If-Match: *", "412"),
            ("PUT", "Accept: */*", "409"),
            ("PATCH", "If-Match: TAG\r\nContent-Range: bytes 0-3/*", "412"),
        ] {
            gateway.send_request("PUT /alias/main/g", &[], b"other");
            let tag =
                gateway.send_request("PUT /alias/main/f", &[], b"original").get_header("etag");
            let original = grid.run(&["cap", "main:f", "--read"]).expect_text();
            let headers =
                [&*headers.replace("TAG", &tag), "Expect: 100-continue", "Content-Length: 4"];
            let mut socket = gateway.send_head(&format!("{method} /alias/main/f"), &headers);
            // The interim response shows that the gateway has evaluated the name and the conditions.
            socket.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
            grid.run(command).expect_text();
            socket.write_all(b"lost").unwrap();
            assert_eq!(&read_to_end(socket)[9..12], status, "{command:?} during {headers:?}");
            grid.assert_contents(&original, b"original");
        }
    }
}

#[test]
fn upload_fails_if_a_directory_on_its_path_is_renamed_meanwhile() {
    let gateway = Gateway::start(&[]);
    let grid = &gateway.grid;
    for (name, condition, status) in [("f", "If-Match: *", "412"), ("g", "Accept: */*", "409")] {
        grid.run(&["mkdir", "-p", "main:film/shot"]).expect_text();
        gateway.send_request("PUT /alias/main/film/shot/f", &[], b"original").expect_status(201);
        let headers = [condition, "Expect: 100-continue", "Content-Length: 4"];
        let mut socket = gateway.send_head(&format!("PUT /alias/main/film/shot/{name}"), &headers);
        socket.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
        let backup = format!("main:backup-{name}");
        grid.run(&["mv", "main:film", &backup]).expect_text();
        socket.write_all(b"lost").unwrap();
        assert_eq!(&read_to_end(socket)[9..12], status);
        assert_eq!(grid.run(&["ls", &format!("{backup}/shot")]).expect_text(), "f");
        grid.assert_contents(&format!("{backup}/shot/f"), b"original");
    }
}

#[test]
fn racing_puts_to_a_path_all_succeed_unless_they_are_conditional() {
    let gateway = Gateway::start(&[]);
    let race_puts = |headers: &[&str]| {
        let send_put = || gateway.send_request("PUT /alias/main/f", headers, b"text").status;
        let mut statuses = std::thread::scope(|scope| {
            [(); 6].map(|()| scope.spawn(send_put)).map(|thread| thread.join().unwrap())
        });
        statuses.sort();
        statuses
    };
    let tag = gateway.send_request("PUT /alias/main/f", &[], b"original").get_header("etag");
    assert_eq!(race_puts(&[&format!("If-Match: {tag}")]), [204, 412, 412, 412, 412, 412]);
    assert_eq!(race_puts(&[]), [204; 6]);
}

#[test]
fn tag_of_a_listing_validates_and_guards_its_directory() {
    let gateway = Gateway::start(&[]);
    let send_request = |method: &str, header: &str| {
        gateway.send_request(&format!("{method} /alias/main/d"), &[header], &[])
    };
    send_request("MKCOL", "Accept: */*").expect_status(201);
    let tag = send_request("GET", "Accept: */*").get_header("etag");
    send_request("GET", &format!("If-None-Match: {tag}")).expect_status(304);
    gateway.grid.run(&["create", "main:d/f"]).expect_text();
    gateway.grid.run(&["delete", "main:d/f"]).expect_text();
    send_request("DELETE", &format!("If-Match: {tag}")).expect_status(412);
    let reply = send_request("GET", &format!("If-None-Match: {tag}")).expect_status(200);
    send_request("DELETE", &format!("If-Match: {}", reply.get_header("etag"))).expect_status(204);
}

#[test]
fn tag_of_an_alias_does_not_match_the_next_file_of_that_alias() {
    let gateway = Gateway::start(&[]);
    let add_alias = |data: &[u8]| {
        gateway.grid.run(&["alias", "add", "latest", &gateway.grid.put_data(data)]).expect_text()
    };
    add_alias(b"first");
    let tag = gateway.send_request("GET /alias/latest", &[], &[]).get_header("etag");
    gateway.grid.run(&["alias", "remove", "latest"]).expect_text();
    add_alias(b"second");
    for (line, header, status) in [("GET", "If-None-Match", 200), ("PUT", "If-Match", 412)] {
        let (line, header) = (format!("{line} /alias/latest"), format!("{header}: {tag}"));
        gateway.send_request(&line, &[&header], &[]).expect_status(status);
    }
    let tag = gateway.send_request("GET /alias/latest", &[], &[]).get_header("etag");
    let header = format!("If-Match: {tag}");
    gateway.send_request("PUT /alias/latest", &[&header], b"third").expect_status(204);
}

/// Returns a gateway on which `/alias/main/file` is the entry of a tombstoned file.
fn start_with_tombstone() -> Gateway {
    let gateway = Gateway::start(&[]);
    gateway.send_request("PUT /alias/main/file", &[], b"old").expect_status(201);
    let capability = gateway.grid.run(&["cap", "main:file", "--verify"]).expect_text();
    gateway.grid.run(&["admin", "tombstone", &capability, "--force"]).expect_text();
    gateway
}

#[test]
fn entry_of_a_tombstoned_file_can_be_deleted() {
    let gateway = start_with_tombstone();
    gateway.send_request("DELETE /alias/main/file", &[], &[]).expect_status(204);
    gateway.send_request("PUT /alias/main/file", &[], b"new").expect_status(201);
    gateway.assert_contents("/alias/main/file", b"new");
}

#[test]
fn change_with_a_trailing_slash_needs_a_directory() {
    let gateway = Gateway::start(&[]);
    gateway.send_request("PUT /alias/main/file", &[], b"saved").expect_status(201);
    gateway.send_request("DELETE /alias/main/file/?recursive=true", &[], &[]).expect_status(404);
    gateway.send_request("PUT /alias/main/file/", &[], b"new").expect_status(404);
    gateway.grid.run(&["alias", "add", "file", "main:file"]).expect_text();
    gateway.send_request("PUT /alias/file/", &[], b"new").expect_status(404);
    gateway.send_request("DELETE /alias/file/", &[], &[]).expect_status(404);
    gateway.assert_contents("/alias/file", b"saved");
    gateway.assert_contents("/alias/main/file", b"saved");
    gateway.send_request("PUT /alias/main/new/", &[], b"new").expect_status(400);
    gateway.send_request("MKCOL /alias/main/new/", &[], &[]).expect_status(201);
    gateway.send_request("DELETE /alias/main/new/", &[], &[]).expect_status(204);
}

#[test]
fn only_an_unconditional_retry_replaces_a_name_that_was_created_during_its_upload() {
    let gateway = Gateway::start(&[]);
    for (name, query, header, status, expected) in [
        ("a", "", "Accept: */*", "409", b"them"),
        ("b", "?retry=true", "If-None-Match: *", "412", b"them"),
        ("c", "?retry=true", "Accept: */*", "201", b"mine"),
    ] {
        let (path, headers) =
            (format!("/alias/main/{name}"), [header, "Expect: 100-continue", "Content-Length: 4"]);
        let mut socket = gateway.send_head(&format!("PUT {path}{query}"), &headers);
        socket.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
        gateway.send_request(&format!("PUT {path}"), &[], b"them").expect_status(201);
        socket.write_all(b"mine").unwrap();
        assert_eq!(&read_to_end(socket)[9..12], status, "{query} {header}");
        gateway.assert_contents(&path, expected);
    }
}
