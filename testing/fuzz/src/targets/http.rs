//! An HTTP client's bytes to the real gateway, over an in-memory stream.

use std::convert::Infallible;

use futures::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use truckee_http::{Gateway, GatewayOptions, Limits};

use super::{STREAM_BUFFER_BYTES, exchange_bytes};
use crate::Verdict;
use crate::fixture::{TREE, open_directories, run_with_timeout};

pub(super) fn build_corpus() -> Vec<Vec<u8>> {
    let file_url = format!("GET /cap/{}", TREE.file_capability.expose_text());
    let id = &TREE.file_capability.get_file_id().to_string()[..16];
    let requests = [
        ("GET /alias/r/file", "Range: bytes=10-5000\r\n\r\n"),
        ("GET /alias/f", &format!("Range: bytes=-100\r\nIf-Range: \"1-{id}\"\r\n\r\n")),
        ("HEAD /alias/f", "Range: bytes=19999-\r\nIf-None-Match: W/\"7\", \"8\"\r\n\r\n"),
        (&file_url, "If-Match: *\r\n\r\n"),
        ("GET /alias/r?limit=5&after=1%32", "\r\n"),
        ("PATCH /alias/f", "Content-Range: bytes 4094-4097/*\r\nContent-Length: 4\r\n\r\ndata"),
        ("PATCH /alias/f?size=70000", &format!("If-Match: \"1-{id}\", \"2-{id}\"\r\n\r\n")),
        ("PUT /alias/r/directory/a%20b", "If-None-Match: *\r\nContent-Length: 2\r\n\r\nab"),
        ("PUT /alias/f", "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n"),
        ("MKCOL /alias/r/new", "\r\n"),
        ("DELETE /alias/r/directory?recursive=true", "\r\n"),
        ("POST /cap", "Content-Length: 1\r\n\r\na"),
        ("POST /alias/f?resolve=1-00000000000000000000000000000001", "\r\n"),
    ];
    let common = "HTTP/1.1\r\nHost: [::1]\r\nAuthorization: Bearer t\r\n";
    requests.map(|(target, rest)| format!("{target} {common}{rest}").into()).into()
}

/// Accepted if the first response has a 2xx status.
pub(super) fn serve_stream(bytes: &[u8]) -> Verdict {
    run_with_timeout(async {
        let grid = TREE.image.start_grid();
        let resolve_alias = Box::new(|alias: &str| match alias {
            "r" => Some(TREE.capability.clone()),
            "f" => Some(TREE.file_capability.clone()),
            _ => None,
        });
        let (token, limits) = ("t".into(), Limits::default());
        let record_capability = std::sync::Arc::new(|_: &_| std::sync::Arc::new(()) as _);
        let options = GatewayOptions {
            token,
            resolve_alias,
            record_capability,
            allowed_hosts: Vec::new(),
            limits,
        };
        let gateway = Gateway::new(open_directories(&grid), options);
        let service =
            service_fn(|request| gateway.clone().handle_request(request).map(Ok::<_, Infallible>));
        let (peer, stream) = tokio::io::duplex(STREAM_BUFFER_BYTES);
        let serve =
            http1::Builder::new().half_close(true).serve_connection(TokioIo::new(stream), service);
        let serve = async move { drop(serve.await) };
        let ((), output) = tokio::join!(biased; serve, exchange_bytes(peer, bytes));
        output.starts_with(b"HTTP/1.1 2").into()
    })
}
