//! Retained versions through the gateway.

use rustix::process::Signal;

use crate::common::{Grid, generate_data, send_signal};
use crate::harness::Gateway;

#[test]
fn overwritten_versions_are_listed_and_read() {
    let (gateway, contents) = (Gateway::start(&[]), generate_data(5 << 20));
    let send = |method: &str, query: &str, headers: &[&str], body: &[u8]| {
        gateway.send_request(&format!("{method} /alias/main/scene{query}"), headers, body)
    };
    send("PUT", "", &[], &contents).expect_status(201);
    send("PUT", "", &[], b"second").expect_status(204);
    send("PATCH", "", &["Content-Range: bytes 0-0/*"], b"S").expect_status(204);
    send("PATCH", "?size=2", &[], &[]).expect_status(204);

    let listing = send("GET", "?versions", &[], &[]).expect_status(200).parse_json();
    let versions = listing["versions"].as_array().unwrap();
    assert_eq!(versions.len(), 3, "{listing}");
    for (version, expected) in versions.iter().zip([b"Second", b"second", &contents[..]]) {
        assert_eq!(version["size"], expected.len());
        gateway.assert_contents(
            &format!("/alias/main/scene?version={}", version["version"]),
            expected,
        );
    }
    let partial = send("GET", "?version=1", &["Range: bytes=7-9"], &[]).expect_status(206);
    assert_eq!(
        (partial.get_header("truckee-version"), &partial.body[..]),
        ("1".into(), &contents[7..10])
    );
    let missing = send("GET", "?version=99", &[], &[]).expect_status(404);
    assert_eq!(missing.parse_json()["error"], "version_not_retained");
    for query in ["?version=", "?version=-1", "?versions=1", "?versions&version=1"] {
        send("GET", query, &[], &[]).expect_status(400);
    }
    send("PUT", "?version=1", &[], b"refused").expect_status(400);
    let capability = gateway.grid.run(&["cap", "main:scene", "--read"]).expect_text();
    gateway.send_request(&format!("GET /cap/{capability}?version=1"), &[], &[]).expect_status(403);
}

#[test]
fn download_that_waits_for_a_site_cache_during_a_save_has_one_version() {
    let gateway = Gateway::start_on_grid(Grid::start_with_options(&["--site-caches", "1"]), &[]);
    let (grid, versions) = (&gateway.grid, [(); 2].map(|()| generate_data(512 << 10)));
    let save_version =
        |data: &[u8]| grid.run_with_input(&["put", "-", "main:scene"], data).expect_text();
    save_version(&versions[0]);
    let capability = grid.run(&["cap", "main:scene", "--write"]).expect_text();
    let line = format!("GET /cap/{capability}");
    gateway.send_request(&line, &["Range: bytes=0-65535"], &[]).expect_status(206);
    let status: serde_json::Value = grid.run(&["local", "status", ".", "--json"]).expect_json();
    let cache_pid = status["site_caches"][0]["pid"].as_u64().unwrap() as u32;
    send_signal(cache_pid, Signal::STOP);
    let reply = std::thread::scope(|scope| {
        let download = scope.spawn(|| gateway.send_request(&line, &[], &[]));
        std::thread::sleep(std::time::Duration::from_millis(100));
        grid.run_with_input(&["put", "-", &capability], &versions[1]).expect_text();
        download.join()
    });
    send_signal(cache_pid, Signal::CONT);
    assert!(versions.contains(&reply.unwrap().expect_status(200).body));
}
