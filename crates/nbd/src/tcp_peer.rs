//! What the kernel knows of the other end of a TCP connection, and of a socket's queues.

#![expect(unsafe_code, reason = "no library wraps SIOCOUTQ, SO_MEMINFO or TCP_INFO")]

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::{Socket, TcpKeepalive};
use tokio::time::sleep;

use crate::ReceiveStatus;

/// Frees the connection of an idle client that vanished without a FIN or RST after 50 s of silence.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(20))
    .with_interval(Duration::from_secs(5))
    .with_retries(6);
/// The same for a client with unacknowledged output, which gets no keepalive probes.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(50);
const SILENCE_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct TcpPeer(Socket);

/// Returns whether the peer has left data or window probes unanswered for [`SILENCE_TIMEOUT`].
/// `TCP_USER_TIMEOUT` would also end the connection of a stopped process, whose kernel answers probes.
fn is_silent(info: &libc::tcp_info) -> bool {
    Duration::from_millis(info.tcpi_last_ack_recv.into()) >= SILENCE_TIMEOUT
        && (info.tcpi_unacked > 0 || info.tcpi_probes > 1)
}

/// Implements [`crate::ReceiveQueueProbe`] for a `socket` whose peer has no separate send buffer.
pub(crate) fn read_receive_status(socket: &Socket) -> Option<ReceiveStatus> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: the descriptor is open, and the request writes one `c_int`.
    let status = unsafe { libc::ioctl(socket.as_raw_fd(), libc::FIONREAD, &raw mut byte_count) };
    (status == 0)
        .then_some(ReceiveStatus { unread_bytes: byte_count as u64, is_flow_controlled: false })
}

impl TcpPeer {
    pub(crate) fn configure_socket(socket: Socket) -> io::Result<Self> {
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        Ok(Self(socket))
    }

    /// Implements [`crate::SendQueueProbe`].
    pub(crate) fn count_unacknowledged_bytes(&self) -> io::Result<u64> {
        // A socket that was reset has no peer.
        self.0.peer_addr().map_err(|_| ErrorKind::ConnectionReset)?;
        let mut byte_count: libc::c_int = 0;
        // SAFETY: the descriptor is open, and the request, which equals SIOCOUTQ, writes one `c_int`.
        match unsafe { libc::ioctl(self.0.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) } {
            0 => Ok(byte_count as u64),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Implements [`crate::ReceiveQueueProbe`]. Linux closes the receive window only after half of
    /// the buffer is allocated, so it is open below a quarter.
    pub(crate) fn read_receive_status(&self) -> Option<ReceiveStatus> {
        let mut values = [0_u32; 2];
        let mut length = size_of_val(&values) as libc::socklen_t;
        let (descriptor, pointer) = (self.0.as_raw_fd(), values.as_mut_ptr().cast());
        // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes of `values`.
        let status = unsafe {
            libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &mut length)
        };
        let [allocated_bytes, buffer_bytes] = values;
        let is_flow_controlled = status != 0 || allocated_bytes >= buffer_bytes / 4;
        Some(ReceiveStatus { is_flow_controlled, ..read_receive_status(&self.0)? })
    }

    fn read_info(&self) -> io::Result<libc::tcp_info> {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the structure has only integers, and the kernel writes at most `length` bytes of it.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (descriptor, pointer) = (self.0.as_raw_fd(), (&raw mut info).cast());
            match libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, pointer, &mut length)
            {
                0 => Ok(info),
                _ => Err(io::Error::last_os_error()),
            }
        }
    }

    /// Completes once the peer has vanished with output unacknowledged.
    pub(crate) async fn wait_for_silence(&self) -> io::Error {
        loop {
            sleep(SILENCE_POLL_INTERVAL).await;
            match self.read_info() {
                // After a reset, the requests that the client has sent are still carried out.
                Ok(info) if is_silent(&info) && self.0.peer_addr().is_ok() => {
                    return ErrorKind::TimedOut.into();
                }
                Ok(_) => {}
                Err(error) => return error,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    fn connect_sockets() -> (TcpStream, TcpPeer) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (client, TcpPeer::configure_socket(listener.accept().unwrap().0.into()).unwrap())
    }

    #[test]
    fn receive_status_reports_flow_control() {
        let (mut client, peer) = connect_sockets();
        client.write_all(b"data").unwrap();
        peer.0.peek(&mut [std::mem::MaybeUninit::uninit()]).unwrap();
        let expected = ReceiveStatus { unread_bytes: 4, is_flow_controlled: false };
        assert_eq!(peer.read_receive_status(), Some(expected));
        client.set_write_timeout(Some(Duration::from_millis(300))).unwrap();
        while client.write(&[0; 1 << 16]).is_ok() {}
        let status = peer.read_receive_status().unwrap();
        assert!(status.is_flow_controlled && status.unread_bytes > 4, "{status:?}");
    }

    #[test]
    fn only_unanswered_output_is_silence() {
        let (_client, peer) = connect_sockets();
        assert_eq!(peer.0.tcp_user_timeout().unwrap(), None);
        let mut info = peer.read_info().unwrap();
        for (silence_ms, segment_count, probe_count, expected) in [
            (49_000, 1, 0, false),
            (50_000, 1, 0, true),
            (120_000, 0, 1, false),
            (120_000, 0, 2, true),
        ] {
            (info.tcpi_last_ack_recv, info.tcpi_unacked) = (silence_ms, segment_count);
            info.tcpi_probes = probe_count;
            assert_eq!(is_silent(&info), expected, "{silence_ms} {segment_count} {probe_count}");
        }
    }

    #[test]
    fn only_an_open_socket_acknowledges_output() {
        let (client, peer) = connect_sockets();
        let send_byte = || {
            peer.0.send(b"x").unwrap();
            let mut counts = std::iter::repeat_with(|| peer.count_unacknowledged_bytes().ok());
            counts.find(|count| *count != Some(1)).flatten()
        };
        assert_eq!(send_byte(), Some(0));
        client.shutdown(Shutdown::Both).unwrap();
        assert_eq!(send_byte(), None);
    }
}
