//! Requests against a listener on loopback.

use std::net::SocketAddr;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use truckee_metrics::MetricsListener;

async fn send_request(address: SocketAddr, request_line: &str) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(format!("{request_line}\r\nHost: test\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn serves_metrics_and_pages_and_refuses_the_rest() {
    let mut registry = Registry::with_prefix("truckee");
    let requests = Family::<[(&str, String); 1], Counter>::default();
    requests.get_or_create(&[("rack", "a\"b\\c".into())]).inc_by(3);
    registry.register("requests", "Requests", requests);
    let listener = MetricsListener::bind(([127, 0, 0, 1], 0).into(), registry).await.unwrap();
    let address = listener.get_address().unwrap();
    tokio::spawn(listener.with_page("/", "text/plain", || "the page".into()).serve());

    let metrics = send_request(address, "GET /metrics HTTP/1.1").await;
    assert!(metrics.contains(r#"truckee_requests_total{rack="a\"b\\c"} 3"#), "{metrics}");
    assert!(send_request(address, "GET /?query HTTP/1.1").await.ends_with("the page"));
    assert!(send_request(address, "GET /other HTTP/1.1").await.starts_with("HTTP/1.1 404"));
    assert!(send_request(address, "POST / HTTP/1.1").await.starts_with("HTTP/1.1 405"));
    assert!(send_request(address, "not http").await.starts_with("HTTP/1.1 400"));
}
