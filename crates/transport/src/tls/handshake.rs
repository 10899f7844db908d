//! Runs rustls's handshake, and continues with its traffic secrets in a [`TlsStream`].

use std::future::poll_fn;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::{fmt, io};

use parking_lot::Mutex;
use rustls::{
    ClientConfig, ClientConnection, Connection, KeyLog, ServerConfig, ServerConnection, Side,
};
use tokio::net::TcpStream;
use zeroize::Zeroizing;

use super::identity::identify_peer;
use super::record::{Opener, Sealer, TrafficSecret};
use super::socket::RecordSocket;
use super::stream::TlsStream;
use crate::Link;
use crate::wire::create_format_error;

/// The client's and the server's first traffic secret. `KeyLog` is the only interface of rustls
/// that gives them to a caller who also needs the exporter. Nothing is logged.
#[derive(Default)]
struct TrafficSecrets(Mutex<[Option<TrafficSecret>; 2]>);

impl fmt::Debug for TrafficSecrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TrafficSecrets")
    }
}

impl KeyLog for TrafficSecrets {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        let labels = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];
        if let Some(index) = labels.iter().position(|expected| *expected == label) {
            self.0.lock()[index] = secret.try_into().ok().map(Zeroizing::new);
        }
    }
}

pub(super) async fn connect_link(config: Arc<ClientConfig>, stream: TcpStream) -> io::Result<Link> {
    let (mut config, secrets) = (Arc::unwrap_or_clone(config), Arc::<TrafficSecrets>::default());
    config.key_log = secrets.clone();
    // The key identifies the server. With an IP address as its name, rustls sends no SNI.
    let connection = ClientConnection::new(config.into(), Ipv4Addr::UNSPECIFIED.into())
        .map_err(io::Error::other)?;
    run_handshake(connection.into(), Side::Client, &secrets, stream).await
}

pub(super) async fn accept_link(config: Arc<ServerConfig>, stream: TcpStream) -> io::Result<Link> {
    let (mut config, secrets) = (Arc::unwrap_or_clone(config), Arc::<TrafficSecrets>::default());
    config.key_log = secrets.clone();
    let connection = ServerConnection::new(config.into()).map_err(io::Error::other)?;
    run_handshake(connection.into(), Side::Server, &secrets, stream).await
}

async fn run_handshake(
    mut connection: Connection,
    side: Side,
    secrets: &TrafficSecrets,
    stream: TcpStream,
) -> io::Result<Link> {
    let mut socket = RecordSocket::new(stream)?;
    loop {
        while connection.wants_write() {
            connection.write_tls(socket.get_output())?;
        }
        poll_fn(|context| socket.poll_send(context)).await?;
        if !connection.is_handshaking() {
            break;
        }
        // One record at a time, so that rustls never sees the application data after the last one.
        let range = poll_fn(|context| socket.poll_record(context)).await?;
        let mut record = &socket.input[range];
        while !record.is_empty() && connection.read_tls(&mut record)? > 0 {}
        connection.process_new_packets().map_err(create_format_error)?;
    }
    let (peer_key, channel_binding) = match &connection {
        Connection::Client(connection) => identify_peer(connection)?,
        Connection::Server(connection) => identify_peer(connection)?,
    };
    if std::env::var_os("TRUCKEE_RUSTLS_RECORDS").is_some() {
        connection.set_buffer_limit(Some(7 << 14));
        let stream = Box::new(super::rustls_stream::RustlsStream { socket, connection });
        return Ok(Link { stream, peer_key, channel_binding });
    }
    let [Some(client_secret), Some(server_secret)] = std::mem::take(&mut *secrets.0.lock()) else {
        return Err(io::Error::other("the TLS handshake produced no traffic secrets"));
    };
    let (own_secret, peer_secret) = match side {
        Side::Client => (client_secret, server_secret),
        Side::Server => (server_secret, client_secret),
    };
    // Both sequence numbers start at 0, because the server is configured to send no session ticket.
    let stream = TlsStream::new(socket, Sealer::new(own_secret), Opener::new(peer_secret));
    Ok(Link { stream: Box::new(stream), peer_key, channel_binding })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use truckee_format::{Entropy, SigningKey};

    use super::*;
    use crate::tls::identity::{create_client_config, create_server_config};

    type RustlsClient = rustls::StreamOwned<ClientConnection, std::net::TcpStream>;

    /// Runs `script` on a thread, as a client whose records rustls protects.
    async fn accept_rustls_client(
        script: impl FnOnce(&mut RustlsClient) + Send + 'static,
    ) -> (Link, std::thread::JoinHandle<()>) {
        let key = SigningKey::generate(&Entropy::from_system());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let connection =
            ClientConnection::new(create_client_config(&key), Ipv4Addr::LOCALHOST.into());
        let mut client = RustlsClient::new(connection.unwrap(), socket);
        let thread = std::thread::spawn(move || {
            client.conn.complete_io(&mut client.sock).unwrap();
            script(&mut client);
        });
        let stream = listener.accept().await.unwrap().0;
        (accept_link(create_server_config(&key), stream).await.unwrap(), thread)
    }

    /// A key seals only five records in tests, so the reply updates it many times.
    #[tokio::test]
    async fn records_key_updates_and_shutdowns_interoperate_with_rustls() {
        let (mut link, thread) = accept_rustls_client(|client| {
            let expected = Vec::from_iter((0..1_000_000_u32).map(|index| (index % 251) as u8));
            for chunk in expected.chunks(70_000) {
                client.write_all(chunk).unwrap();
            }
            client.conn.send_close_notify();
            client.flush().unwrap();
            let mut actual = Vec::new();
            client.read_to_end(&mut actual).unwrap();
            assert!(actual == expected);
        })
        .await;
        let mut data = Vec::new();
        link.stream.read_to_end(&mut data).await.unwrap();
        link.stream.write_all(&data).await.unwrap();
        link.stream.shutdown().await.unwrap();
        thread.join().unwrap();
    }

    #[test]
    fn opener_follows_the_sealers_key_updates() {
        let (mut sealer, mut opener) = (Sealer::new([7; 32].into()), Opener::new([7; 32].into()));
        let (mut records, mut lengths) = (Vec::new(), Vec::new());
        (0..9).for_each(|_| sealer.seal_data(&[0; 3], &mut records));
        while let Some(length) = super::super::record::measure_record(&records).unwrap() {
            lengths.push(opener.open_record(&mut records[..length]).unwrap().unwrap());
            records.drain(..length);
        }
        assert_eq!(lengths, [3, 3, 3, 3, 0, 3, 3, 3, 3, 0, 3]);
    }

    #[tokio::test]
    async fn no_data_follows_an_altered_replayed_or_missing_record() {
        let faults: [fn(&mut [Vec<u8>; 3]); 5] = [
            |records| records[1][0] ^= 1,
            |records| records[1][3] = 0xff,
            |records| records[1][7] ^= 1,
            |records| records[1] = records[0].clone(),
            |records| records[1].clear(),
        ];
        for apply_fault in faults {
            let (mut link, thread) = accept_rustls_client(move |client| {
                let mut records = [b"one", b"two", b"six"].map(|data| {
                    let mut record = Vec::new();
                    client.conn.writer().write_all(data).unwrap();
                    client.conn.write_tls(&mut record).map(|_| record).unwrap()
                });
                apply_fault(&mut records);
                client.sock.write_all(&records.concat()).unwrap();
            })
            .await;
            let mut data = Vec::new();
            let error = link.stream.read_to_end(&mut data).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
            drop(link.stream.read_to_end(&mut data).await);
            assert_eq!(data, b"one");
            thread.join().unwrap();
        }
    }
}
