//! Prints the time that the access log adds to a request: `cargo run --release --example request_cost`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use truckee_access_log::AccessLog;
use truckee_config::AccessLogConfig;
use truckee_format::{FileId, PublicKey};
use truckee_protocol::{ConnectionId, FileRequest, HeadRequest, Reply, Request, Role};
use truckee_transport::{Caller, Handler, Outcome};

const REQUEST_COUNT: u64 = 5_000_000;

/// Answers with a future, which is the log's more expensive case.
struct EmptyHandler;

impl Handler for EmptyHandler {
    fn handle_request(&self, _: &Caller, _: Request) -> Outcome {
        Outcome::Pending(async { Ok(Reply::Done) }.boxed())
    }
}

fn measure_request_ns(handler: &dyn Handler, file_count: u64) -> f64 {
    let (key, start_time) = (PublicKey([1; 32]), Instant::now());
    let caller =
        Caller { role: Role::Client, key, is_writer: false, connection_id: ConnectionId(0) };
    for index in 0..REQUEST_COUNT {
        let mut file_id = FileId(key);
        file_id.0.0[..8].copy_from_slice(&(index % file_count).to_le_bytes());
        let request = Request::File(file_id, FileRequest::ReadHead(HeadRequest::default()));
        if let Outcome::Pending(future) = black_box(handler).handle_request(&caller, request) {
            black_box(future.now_or_never());
        }
    }
    start_time.elapsed().as_nanos() as f64 / REQUEST_COUNT as f64
}

fn main() -> std::io::Result<()> {
    for file_count in [100, 20_000, REQUEST_COUNT].repeat(3) {
        let directory = tempfile::tempdir()?;
        let config = AccessLogConfig { directory: directory.path().into(), size_bytes: 64 << 20 };
        let log = AccessLog::start_thread(config)?;
        let logged_ns = measure_request_ns(&*log.wrap_handler(Arc::new(EmptyHandler)), file_count);
        let added_ns = logged_ns - measure_request_ns(&EmptyHandler, file_count);
        println!("{file_count} files: {added_ns:.0} ns for each request");
    }
    Ok(())
}
