//! Identifies the user at the other end of a loopback TCP connection.
//!
//! NBD has no authentication of its own, and every user of a machine can reach a loopback port.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use procfs::ProcError;
use tokio::task::spawn_blocking;

/// The kernel lists sockets in several steps, and can omit one while others open or close.
const MAX_LOOKUP_COUNT: usize = 5;

/// An IPv6 socket lists an IPv4 connection with mapped addresses.
fn is_same_address(left: SocketAddr, right: SocketAddr) -> bool {
    left.port() == right.port() && left.ip().to_canonical() == right.ip().to_canonical()
}

/// Returns the owner of the socket that is connected from `peer_address` to `local_address`.
fn find_peer_user(local_address: SocketAddr, peer_address: SocketAddr) -> io::Result<u32> {
    for list_sockets in [procfs::net::tcp, procfs::net::tcp6].repeat(MAX_LOOKUP_COUNT) {
        let sockets = match list_sockets() {
            // A kernel without IPv6 has no such table.
            Err(ProcError::NotFound(Some(path))) if path.ends_with("tcp6") => continue,
            result => result.map_err(io::Error::other)?,
        };
        // A socket that its process has closed has inode 0, and can be listed as root's.
        if let Some(socket) = sockets.iter().find(|socket| {
            socket.inode != 0
                && is_same_address(socket.local_address, peer_address)
                && is_same_address(socket.remote_address, local_address)
        }) {
            return Ok(socket.uid);
        }
    }
    let message = format!("no process in this network namespace has {peer_address} open");
    Err(io::Error::new(ErrorKind::ConnectionAborted, message))
}

/// Fails with [`ErrorKind::PermissionDenied`] unless the peer's user is in `allowed_user_ids`, and
/// with [`ErrorKind::ConnectionAborted`] if the peer has closed its socket.
pub(crate) async fn check_peer_user(
    local_address: SocketAddr,
    peer_address: SocketAddr,
    allowed_user_ids: &[u32],
) -> io::Result<()> {
    let user_id = spawn_blocking(move || find_peer_user(local_address, peer_address)).await??;
    if !allowed_user_ids.contains(&user_id) {
        let message = format!("user {user_id} needs --allow-user");
        return Err(io::Error::new(ErrorKind::PermissionDenied, message));
    }
    Ok(())
}
