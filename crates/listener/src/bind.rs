//! Binds TCP addresses.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::sockopt::set_ipv6_v6only;
use tokio::net::{TcpListener, TcpSocket};

const LISTEN_BACKLOG: u32 = 4096;
const BIND_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The free ports that are tried for port 0, until one is free on both loopback addresses.
const MAX_PORT_ATTEMPTS: usize = 16;

/// Returns the address of `localhost` that a socket bound to `bound` does not receive.
fn find_other_loopback(bound: IpAddr) -> Option<IpAddr> {
    match bound.to_canonical() {
        IpAddr::V4(Ipv4Addr::LOCALHOST | Ipv4Addr::UNSPECIFIED) => Some(Ipv6Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::LOCALHOST) => Some(Ipv4Addr::LOCALHOST.into()),
        _ => None,
    }
}

async fn bind_with_other_loopback(address: &str) -> io::Result<Vec<TcpListener>> {
    let first = TcpListener::bind(address).await?;
    let bound = first.local_addr()?;
    let Some(other_ip) = find_other_loopback(bound.ip()) else { return Ok(vec![first]) };
    let other = SocketAddr::new(other_ip, bound.port());
    match TcpListener::bind(other).await {
        Ok(second) => Ok(vec![first, second]),
        Err(error) => match Errno::from_io_error(&error) {
            // The machine lacks that address, so no other process can listen on it.
            Some(Errno::ADDRNOTAVAIL | Errno::AFNOSUPPORT) => Ok(vec![first]),
            _ => Err(io::Error::new(error.kind(), format!("localhost is also {other}: {error}"))),
        },
    }
}

/// Binds `address`, which is `HOST:PORT`, as the first listener.
///
/// If `localhost` reaches it, a second listener holds the port on the other loopback address.
/// Clients try both, and would give their token and data to any process that listens there.
pub async fn bind_listeners(address: &str) -> io::Result<Vec<TcpListener>> {
    for _ in 1..MAX_PORT_ATTEMPTS {
        match bind_with_other_loopback(address).await {
            Err(error) if error.kind() == ErrorKind::AddrInUse && address.ends_with(":0") => {}
            result => return result,
        }
    }
    bind_with_other_loopback(address).await
}

/// Binds `address` for a service with thousands of callers. `[::]` stands for all interfaces in both
/// families, also on a kernel without IPv6.
pub fn bind_service_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address.is_ipv6().then(TcpSocket::new_v6) {
        None => TcpSocket::new_v4()?,
        Some(Ok(socket)) => set_ipv6_v6only(&socket, false).map(|()| socket)?,
        Some(Err(error))
            if address.ip().is_unspecified()
                && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) =>
        {
            return bind_service_listener((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        Some(Err(error)) => return Err(error),
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Calls `bind_once` each second until it succeeds, for a listener that a service can run without. It
/// logs each new kind of error with `address`.
pub async fn retry_bind<T, F: Future<Output = io::Result<T>>>(
    address: SocketAddr,
    mut bind_once: impl FnMut() -> F,
) -> T {
    let mut logged_kind = None;
    loop {
        match bind_once().await {
            Ok(listener) => return listener,
            Err(error) if logged_kind.replace(error.kind()) == Some(error.kind()) => {}
            Err(error) => tracing::warn!(%address, %error, "cannot listen; retrying each second"),
        }
        tokio::time::sleep(BIND_RETRY_DELAY).await;
    }
}
