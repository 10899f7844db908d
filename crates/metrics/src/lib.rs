//! A small HTTP listener that serves `GET /metrics` from a Prometheus registry, and optional pages.
//!
//! It has no authentication, so bind it to loopback or to a private network.

mod histogram;
mod samples;

pub use histogram::LatencyHistogram;
pub use samples::{Sample, register_samples};

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{ALLOW, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use truckee_listener::{accept_tcp_connection, retry_bind};

/// The most open connections. Any further one is closed at once.
const MAX_CONNECTIONS: usize = 64;
/// The lifetime of a connection, which carries one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REQUEST_BYTES: usize = 16 << 10;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

struct Page {
    content_type: &'static str,
    render: Box<dyn Fn() -> String + Send + Sync>,
}

type Pages = BTreeMap<&'static str, Page>;

/// A bound socket and the pages that it serves.
pub struct MetricsListener {
    listener: TcpListener,
    pages: Pages,
}

impl MetricsListener {
    /// Binds `address` to serve `registry` at `/metrics`.
    pub async fn bind(address: SocketAddr, registry: Registry) -> io::Result<Self> {
        let render_metrics = move || {
            let mut text = String::new();
            encode(&mut text, &registry).expect("writing to a String cannot fail");
            text
        };
        let listener = Self { listener: TcpListener::bind(address).await?, pages: Pages::new() };
        Ok(listener.with_page("/metrics", METRICS_CONTENT_TYPE, render_metrics))
    }

    /// Also serves the result of `render` at `path`. A page may have inline styles but no scripts.
    pub fn with_page(
        mut self,
        path: &'static str,
        content_type: &'static str,
        render: impl Fn() -> String + Send + Sync + 'static,
    ) -> Self {
        self.pages.insert(path, Page { content_type, render: Box::new(render) });
        self
    }

    /// Returns the bound address, with the chosen port if the requested one was 0.
    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves until the future is dropped.
    pub async fn serve(self) -> Infallible {
        let (pages, mut connections) = (Arc::new(self.pages), JoinSet::new());
        let listeners = [self.listener];
        loop {
            let (stream, _) = accept_tcp_connection("metrics", &listeners).await;
            while connections.try_join_next().is_some() {}
            if connections.len() < MAX_CONNECTIONS {
                connections.spawn(serve_connection(stream, pages.clone()));
            }
        }
    }
}

/// Serves the result of `build_registry` at `address`, from whenever that can be bound until the future
/// is dropped.
pub async fn serve_metrics(address: SocketAddr, build_registry: impl Fn() -> Registry) {
    let listener = retry_bind(address, || MetricsListener::bind(address, build_registry())).await;
    tracing::info!(address = %listener.get_address().unwrap_or(address), "serving metrics");
    listener.serve().await;
}

async fn serve_connection(stream: TcpStream, pages: Arc<Pages>) {
    let service = service_fn(|request| std::future::ready(build_response(&pages, &request)));
    let connection = http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(MAX_REQUEST_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    if let Ok(Err(error)) = timeout(CONNECTION_TIMEOUT, connection).await {
        tracing::debug!(%error, "a metrics connection failed");
    }
}

fn build_response(
    pages: &Pages,
    request: &Request<Incoming>,
) -> hyper::http::Result<Response<Full<Bytes>>> {
    let response = Response::builder();
    match pages.get(request.uri().path()) {
        None => response.status(StatusCode::NOT_FOUND).body("no such page\n".into()),
        Some(page) if matches!(*request.method(), Method::GET | Method::HEAD) => response
            .header(CONTENT_TYPE, page.content_type)
            .header(CACHE_CONTROL, "no-store")
            .header(CONTENT_SECURITY_POLICY, "default-src 'none'; style-src 'unsafe-inline'")
            .body((page.render)().into()),
        Some(_) => response
            .status(StatusCode::METHOD_NOT_ALLOWED)
            .header(ALLOW, "GET, HEAD")
            .body("expected GET or HEAD\n".into()),
    }
}
