//! The accept loop. No error ends it, and dropping its future loses no connection.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::time::sleep;

/// The pause after an error such as `EMFILE`, which would otherwise repeat at once.
const RETRY_DELAY: Duration = Duration::from_millis(100);

async fn retry_accept<T, F: Future<Output = io::Result<T>>>(
    service_name: &str,
    mut accept_once: impl FnMut() -> F,
) -> T {
    loop {
        match accept_once().await {
            Ok(connection) => return connection,
            // The peer has reset one queued connection, which says nothing about the next.
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(service = service_name, %error, "cannot accept a connection");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Returns the next connection to any of `listeners`, which must not be empty, and its peer's
/// address. Errors are logged with `service_name`.
pub async fn accept_tcp_connection(
    service_name: &str,
    listeners: &[TcpListener],
) -> (TcpStream, SocketAddr) {
    let accept_once = || {
        let accepts = listeners.iter().map(|listener| Box::pin(listener.accept()));
        select_all(accepts).map(|(result, ..)| result)
    };
    retry_accept(service_name, accept_once).await
}

/// Returns the next connection to `listener`. Errors are logged with `service_name`.
pub async fn accept_unix_connection(service_name: &str, listener: &UnixListener) -> UnixStream {
    retry_accept(service_name, || listener.accept()).await.0
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use rustix::io::Errno;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn accept_pauses_after_each_error_except_an_aborted_connection() {
        let mut errors = [Errno::MFILE, Errno::CONNABORTED, Errno::NOMEM].into_iter();
        let start_time = Instant::now();
        retry_accept("test", || ready(errors.next().map_or(Ok(()), |it| Err(it.into())))).await;
        assert_eq!((errors.len(), start_time.elapsed()), (0, 2 * RETRY_DELAY));
    }
}
