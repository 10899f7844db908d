//! Accepts connections, within their limits.

use std::io::Write;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::Gateway;

/// The most bytes that a connection buffers, which also bounds a request's headers.
const MAX_BUFFER_BYTES: usize = 256 << 10;
/// How long requests in progress may take after a shutdown begins.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after a failed `accept`, which usually lacks a file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const REFUSAL: &[u8] =
    b"HTTP/1.1 503 Service Unavailable\r\nretry-after: 1\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";

fn configure_socket(socket: &TcpStream, stall_timeout: Duration) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    // This also ends a connection whose client has stopped reading its response.
    Ok(set_tcp_user_timeout(socket, stall_timeout.as_millis().min(i32::MAX as u128) as u32)?)
}

impl Gateway {
    /// Serves `listener` until `shutdown` completes, then lets requests in progress finish.
    pub async fn serve_connections(self: Arc<Self>, listener: TcpListener, shutdown: impl Future) {
        let limits = &self.options.limits;
        let permits = Arc::new(Semaphore::new(limits.max_connections));
        let (mut shutdown, graceful) = (pin!(shutdown), GracefulShutdown::new());
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(limits.header_timeout);
        // A request keeps its connection's permit until it is answered, even if the client leaves.
        builder.max_buf_size(MAX_BUFFER_BYTES).half_close(true);
        loop {
            let accepted = tokio::select! {
                biased;
                _ = &mut shutdown => break,
                accepted = listener.accept() => accepted,
            };
            let socket = match accepted {
                Ok((socket, _)) if configure_socket(&socket, limits.stall_timeout).is_ok() => {
                    socket
                }
                Ok(_) => continue,
                Err(error) => {
                    tracing::warn!("cannot accept an HTTP connection: {error}");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let Ok(permit) = permits.clone().try_acquire_owned() else {
                // The socket is new and non-blocking, so its send buffer has room.
                let _ = socket.into_std().and_then(|mut socket| socket.write(REFUSAL));
                continue;
            };
            let gateway = self.clone();
            // Its own task finishes a change of several steps even if the connection fails.
            let service =
                service_fn(move |request| tokio::spawn(gateway.clone().handle_request(request)));
            let connection =
                graceful.watch(builder.serve_connection(TokioIo::new(socket), service));
            tokio::spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!("an HTTP connection failed: {error}");
                }
                drop(permit);
            });
        }
        drop(listener);
        let _ = timeout(SHUTDOWN_TIMEOUT, graceful.shutdown()).await;
    }
}
