//! Accepts clients on a TCP or Unix socket.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, UnixListener, UnixSocket, UnixStream};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use truckee_listener::{accept_tcp_connection, accept_unix_connection};

use crate::peer::check_peer_user;
use crate::tcp_peer::{TcpPeer, read_receive_status};
use crate::{Export, ReceiveQueueProbe, serve_network_connection};

/// The most open connections. A further one is closed at once.
const MAX_CONNECTION_COUNT: usize = 128;
/// How long a shutdown waits for running requests.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const LISTEN_BACKLOG: u32 = 1024;

/// Where to listen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListenAddress {
    /// `HOST:PORT`.
    Tcp(String),
    /// The path of a Unix socket: any text with a slash, without a colon, or after `unix:`.
    Unix(PathBuf),
}

impl FromStr for ListenAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(path) = text.strip_prefix("unix:").filter(|path| !path.is_empty()) {
            return Ok(Self::Unix(path.into()));
        }
        let is_host_or_port = text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        match text.rsplit_once(':') {
            _ if text.contains('/') => Ok(Self::Unix(text.into())),
            Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
                Ok(Self::Tcp(text.into()))
            }
            None if !is_host_or_port => Ok(Self::Unix(text.into())),
            _ => Err("expected HOST:PORT, such as 127.0.0.1:10809, or a socket path".into()),
        }
    }
}

impl std::fmt::Display for ListenAddress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(formatter),
            Self::Unix(path) => path.display().fmt(formatter),
        }
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

enum Socket {
    Tcp {
        /// The first has the address that was asked for.
        listeners: Vec<TcpListener>,
        allowed_user_ids: Vec<u32>,
    },
    Unix(UnixListener, PathBuf),
}

/// A bound socket. Dropping it removes a Unix socket's file.
pub struct Listener(Socket);

/// Returns whether `path` is a socket that a process left behind when it died.
async fn is_stale_socket(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket())
        && UnixStream::connect(path)
            .await
            .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

impl Listener {
    /// Binds a Unix socket that is accessible only to its owner. It replaces a stale one.
    pub async fn bind_unix_socket(path: &Path) -> io::Result<Self> {
        if is_stale_socket(path).await {
            fs::remove_file(path)?;
        }
        let socket = UnixSocket::new_stream()?;
        socket.bind(path)?;
        // Nobody can connect before `listen`, while the mode is still that of the umask.
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
        Ok(Self(Socket::Unix(socket.listen(LISTEN_BACKLOG)?, path.into())))
    }

    /// Accepts clients from `listeners`, which must not be empty. If the first has a loopback
    /// address, only the processes of `allowed_user_ids` are served.
    pub fn from_tcp(listeners: Vec<TcpListener>, allowed_user_ids: Vec<u32>) -> Self {
        Self(Socket::Tcp { listeners, allowed_user_ids })
    }

    /// Returns the export's NBD URI, with the actual port if port 0 was bound.
    pub fn get_uri(&self) -> io::Result<String> {
        Ok(match &self.0 {
            Socket::Tcp { listeners, .. } => format!("nbd://{}", listeners[0].local_addr()?),
            Socket::Unix(_, path) => format!("nbd+unix:///?socket={}", path.display()),
        })
    }

    /// Returns whether only this machine can connect.
    pub fn is_local(&self) -> io::Result<bool> {
        Ok(match &self.0 {
            Socket::Tcp { listeners, .. } => {
                listeners[0].local_addr()?.ip().to_canonical().is_loopback()
            }
            Socket::Unix(..) => true,
        })
    }

    /// An error concerns only the connection that it closes.
    async fn accept_stream(&self) -> io::Result<AcceptedStream> {
        match &self.0 {
            Socket::Tcp { listeners, allowed_user_ids } => {
                let (stream, peer_address) = accept_tcp_connection("nbd", listeners).await;
                if self.is_local()? {
                    check_peer_user(stream.local_addr()?, peer_address, allowed_user_ids).await?;
                }
                let peer = TcpPeer::configure_socket(SockRef::from(&stream).try_clone()?)?;
                let peer = Arc::new(peer);
                Ok((
                    Box::new(stream),
                    Some(peer.clone()),
                    Box::new(move || peer.read_receive_status()),
                ))
            }
            Socket::Unix(listener, _) => {
                let stream = accept_unix_connection("nbd", listener).await;
                let socket = SockRef::from(&stream).try_clone()?;
                Ok((Box::new(stream), None, Box::new(move || read_receive_status(&socket))))
            }
        }
    }

    /// Serves `export` until `shutdown` completes. Then it finishes the running requests and
    /// releases the lease.
    pub async fn serve_export(self, export: Export, shutdown: impl Future<Output = ()>) {
        let (export, tasks, token) =
            (Arc::new(export), TaskTracker::new(), CancellationToken::new());
        let accept_clients = async {
            loop {
                match self.accept_stream().await {
                    Ok(_) if tasks.len() >= MAX_CONNECTION_COUNT => {
                        tracing::warn!("refused a client: {MAX_CONNECTION_COUNT} are connected");
                    }
                    Ok(stream) => {
                        tasks.spawn(serve_client(stream, export.clone(), token.child_token()));
                    }
                    Err(error) if error.kind() == ErrorKind::ConnectionAborted => {
                        tracing::debug!("dropped a client: {error}");
                    }
                    Err(error) => tracing::warn!("refused a client: {error}"),
                }
            }
        };
        tokio::select! {
            () = accept_clients => {}
            () = shutdown => {}
        }
        drop(self);
        token.cancel();
        tasks.close();
        if timeout(DRAIN_TIMEOUT, tasks.wait()).await.is_err() {
            tracing::warn!("some requests were not answered within {DRAIN_TIMEOUT:?}");
        }
        export.release_lease().await;
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Socket::Unix(_, path) = &self.0 {
            // A file that stays is replaced by the next `bind`.
            let _ = fs::remove_file(path);
        }
    }
}

type AcceptedStream = (Box<dyn Stream>, Option<Arc<TcpPeer>>, ReceiveQueueProbe);

async fn serve_client(
    (stream, peer, receive_probe): AcceptedStream,
    export: Arc<Export>,
    token: CancellationToken,
) {
    let build_probe = |peer: Arc<TcpPeer>| Box::new(move || peer.count_unacknowledged_bytes()) as _;
    let silence = OptionFuture::from(peer.as_deref().map(TcpPeer::wait_for_silence));
    let result = tokio::select! {
        biased;
        result = serve_network_connection(stream, peer.clone().map(build_probe), receive_probe, &export, &token) => result,
        Some(error) = silence => Err(error),
    };
    if let Err(error) = result
        && !matches!(
            error.kind(),
            ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe
        )
    {
        tracing::warn!(%error, "closed a client's connection");
    }
}
