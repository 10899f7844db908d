//! Accepts connections, within their limits.

use std::io::{self, Write};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use truckee_listener::accept_tcp_connection;

use crate::Gateway;

/// The most bytes that a connection buffers, which also bounds a request's headers.
const MAX_BUFFER_BYTES: usize = 256 << 10;
/// How long requests in progress may take after a shutdown begins.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a closing connection discards the rest of a refused request.
const MAX_LINGER_TIME: Duration = Duration::from_secs(600);
const LINGER_BUFFER_BYTES: usize = 64 << 10;
/// The refused connections that linger at once. A further one is closed right after its 503.
const MAX_LINGERING_REFUSALS: usize = 256;
const REFUSAL: &[u8] =
    b"HTTP/1.1 503 Service Unavailable\r\nretry-after: 1\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";

fn configure_socket(socket: &TcpStream, stall_timeout: Duration) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // This also ends a connection whose client has stopped reading its response.
    Ok(set_tcp_user_timeout(socket, stall_timeout.as_millis().min(i32::MAX as u128) as u32)?)
}

/// Ends the output, and discards input until the client closes or is silent for `idle_timeout`.
///
/// Closing with unread input resets the connection, so a client that is still sending its body
/// would get an error in place of the response (RFC 9112, section 9.6).
async fn close_lingering(mut socket: TcpStream, idle_timeout: Duration) -> io::Result<()> {
    socket.shutdown().await?;
    let mut buffer = Vec::with_capacity(LINGER_BUFFER_BYTES);
    let discard_input = async {
        while timeout(idle_timeout, socket.read_buf(&mut buffer)).await?? > 0 {
            buffer.clear();
        }
        Ok(())
    };
    timeout(MAX_LINGER_TIME, discard_input).await?
}

/// Answers a connection over the limit with 503.
fn refuse_connection(
    socket: TcpStream,
    permits: &Arc<Semaphore>,
    idle_timeout: Duration,
) -> io::Result<()> {
    let mut socket = socket.into_std()?;
    // The socket is new and non-blocking, so its send buffer has room.
    socket.write_all(REFUSAL)?;
    if let Ok(permit) = permits.clone().try_acquire_owned() {
        let socket = TcpStream::from_std(socket)?;
        tokio::spawn(async move {
            let _ = close_lingering(socket, idle_timeout).await;
            drop(permit);
        });
    }
    Ok(())
}

impl Gateway {
    /// Serves `listeners`, which must not be empty, until `shutdown` completes. Then it lets
    /// requests in progress finish.
    pub async fn serve_connections(
        self: Arc<Self>,
        listeners: Vec<TcpListener>,
        shutdown: impl Future,
    ) {
        let limits = &self.options.limits;
        let permits = Arc::new(Semaphore::new(limits.max_connections));
        let (refusal_permits, idle_timeout) =
            (Arc::new(Semaphore::new(MAX_LINGERING_REFUSALS)), limits.header_timeout);
        let (mut shutdown, token, tracker) =
            (pin!(shutdown), CancellationToken::new(), TaskTracker::new());
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(limits.header_timeout);
        // A request keeps its connection's permit until it is answered, even if the client leaves.
        builder.max_buf_size(MAX_BUFFER_BYTES).half_close(true);
        loop {
            let (mut socket, _) = tokio::select! {
                biased;
                _ = &mut shutdown => break,
                accepted = accept_tcp_connection("http", &listeners) => accepted,
            };
            if configure_socket(&socket, limits.stall_timeout).is_err() {
                continue;
            }
            let Ok(permit) = permits.clone().try_acquire_owned() else {
                let _ = refuse_connection(socket, &refusal_permits, idle_timeout);
                continue;
            };
            let gateway = self.clone();
            // Its own task finishes a change of several steps even if the connection fails.
            let service =
                service_fn(move |request| tokio::spawn(gateway.clone().handle_request(request)));
            let (builder, token, activity) =
                (builder.clone(), token.child_token(), tracker.token());
            tokio::spawn(async move {
                let mut connection = builder.serve_connection(TokioIo::new(&mut socket), service);
                let result = match token.run_until_cancelled(&mut connection).await {
                    Some(result) => result,
                    None => {
                        Pin::new(&mut connection).graceful_shutdown();
                        (&mut connection).await
                    }
                };
                // A shutdown does not wait for a lingering connection.
                drop((connection, activity));
                if let Err(error) = &result {
                    tracing::debug!("an HTTP connection failed: {error}");
                }
                if !result.is_err_and(|error| error.is_timeout()) {
                    let _ = close_lingering(socket, idle_timeout).await;
                }
                drop(permit);
            });
        }
        drop(listeners);
        token.cancel();
        tracker.close();
        let _ = timeout(SHUTDOWN_TIMEOUT, tracker.wait()).await;
    }
}
