//! Binds the TCP address of a gateway.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use rustix::io::Errno;
use tokio::net::TcpListener;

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
