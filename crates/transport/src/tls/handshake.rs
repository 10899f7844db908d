//! Runs rustls's handshake, and continues with its keys in a [`TlsStream`].
//!
//! `rustls::kernel` is the library's interface for an external record layer. It keeps the key schedule.

use std::future::poll_fn;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use aws_lc_rs::digest;
use parking_lot::Mutex;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, UnbufferedConnectionCommon, UnbufferedStatus};
use rustls::{ClientConfig, ExtractedSecrets, ServerConfig, Side};
use tokio::net::TcpStream;
use truckee_format::PublicKey;

use super::identity::identify_peer;
use super::record::{MAX_CONTENT_BYTES, OVERHEAD_BYTES, Opener, Sealer, split_secrets};
use super::socket::RecordSocket;
use super::stream::TlsStream;
use crate::Link;
use crate::wire::create_format_error;

/// rustls has a separate `process_tls_records` for each side.
type RecordProcessor<Data> = for<'c, 'i> fn(
    &'c mut UnbufferedConnectionCommon<Data>,
    &'i mut [u8],
) -> UnbufferedStatus<'c, 'i, Data>;

pub(super) async fn connect_link(config: Arc<ClientConfig>, stream: TcpStream) -> io::Result<Link> {
    // The key identifies the server. With an IP address as its name, rustls sends no SNI.
    let mut connection = UnbufferedClientConnection::new(config, Ipv4Addr::UNSPECIFIED.into())
        .map_err(io::Error::other)?;
    let processor = UnbufferedConnectionCommon::<ClientConnectionData>::process_tls_records;
    let (socket, peer_key) = run_handshake(&mut connection, processor, stream).await?;
    let keys = connection.dangerous_into_kernel_connection().map_err(io::Error::other)?;
    Ok(build_link(socket, peer_key, Side::Client, keys))
}

pub(super) async fn accept_link(config: Arc<ServerConfig>, stream: TcpStream) -> io::Result<Link> {
    let mut connection = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
    let processor = UnbufferedConnectionCommon::<ServerConnectionData>::process_tls_records;
    let (socket, peer_key) = run_handshake(&mut connection, processor, stream).await?;
    let keys = connection.dangerous_into_kernel_connection().map_err(io::Error::other)?;
    Ok(build_link(socket, peer_key, Side::Server, keys))
}

async fn run_handshake<Data>(
    connection: &mut UnbufferedConnectionCommon<Data>,
    process_records: RecordProcessor<Data>,
    stream: TcpStream,
) -> io::Result<(RecordSocket, PublicKey)> {
    let (mut socket, mut input) = (RecordSocket::new(stream)?, Vec::new());
    loop {
        let UnbufferedStatus { discard, state } = process_records(connection, &mut input);
        let needs_input = match state.map_err(create_format_error)? {
            ConnectionState::EncodeTlsData(mut record) => {
                let mut bytes = [0; MAX_CONTENT_BYTES + OVERHEAD_BYTES];
                let length = record.encode(&mut bytes).map_err(io::Error::other)?;
                socket.get_output().extend_from_slice(&bytes[..length]);
                false
            }
            ConnectionState::TransmitTlsData(transmission) => {
                transmission.done();
                false
            }
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => true,
            _ => return Err(create_format_error("expected a TLS handshake message")),
        };
        input.drain(..discard);
        if needs_input {
            poll_fn(|context| socket.poll_send(context)).await?;
            if !connection.is_handshaking() {
                return Ok((socket, identify_peer(connection)?));
            }
            // The unbuffered interface leaves this limit to its caller. All messages take under 1 KiB.
            if input.len() > MAX_CONTENT_BYTES {
                return Err(create_format_error(format!(
                    "a TLS handshake message takes over {MAX_CONTENT_BYTES} bytes"
                )));
            }
            // One record at a time, so that rustls never sees the application data after the last one.
            let range = poll_fn(|context| socket.poll_record(context)).await?;
            input.extend_from_slice(&socket.input[range]);
        }
    }
}

/// The first traffic keys derive from the same master secret and transcript as the exporter (RFC 8446,
/// section 7.1), which an unbuffered connection lacks. So only the two ends of one link share their hash.
fn compute_channel_binding(secrets: &ExtractedSecrets, side: Side) -> [u8; 32] {
    let mut parts = [split_secrets(&secrets.tx.1), split_secrets(&secrets.rx.1)];
    if side == Side::Server {
        parts.reverse();
    }
    let mut hasher = digest::Context::new(&digest::SHA256);
    hasher.update(b"truckee channel binding");
    parts.as_flattened().iter().for_each(|part| hasher.update(part));
    hasher.finish().as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn build_link<Data: Send + 'static>(
    socket: RecordSocket,
    peer_key: PublicKey,
    side: Side,
    (secrets, key_schedule): (ExtractedSecrets, KernelConnection<Data>),
) -> Link {
    let channel_binding = compute_channel_binding(&secrets, side);
    let sealer_schedule = Arc::new(Mutex::new(key_schedule));
    let opener_schedule = sealer_schedule.clone();
    let sealer =
        Sealer::new(secrets.tx, Box::new(move || sealer_schedule.lock().update_tx_secret()));
    let opener =
        Opener::new(secrets.rx, Box::new(move || opener_schedule.lock().update_rx_secret()));
    Link { stream: Box::new(TlsStream::new(socket, sealer, opener)), peer_key, channel_binding }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use rustls::ClientConnection;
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

    #[tokio::test]
    async fn only_the_two_ends_of_a_link_share_a_channel_binding() {
        let key = SigningKey::generate(&Entropy::from_system());
        let (listener, mut bindings) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), Vec::new());
        for _ in 0..2 {
            let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (client, server) = tokio::try_join!(
                connect_link(create_client_config(&key), stream),
                accept_link(create_server_config(&key), listener.accept().await.unwrap().0),
            )
            .unwrap();
            assert_eq!(client.channel_binding, server.channel_binding);
            bindings.push(client.channel_binding);
        }
        assert_ne!(bindings[0], bindings[1]);
    }

    #[tokio::test]
    async fn overlong_handshake_message_is_refused() {
        let config = create_server_config(&SigningKey::generate(&Entropy::from_system()));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (header, fragment) = ([22, 3, 3, 0, 4, 1, 0, 0xff, 0], [22, 3, 3, 0, 1, 0]);
        stream.write_all(&[&header[..], &fragment.repeat(3000)].concat()).await.unwrap();
        let error = accept_link(config, listener.accept().await.unwrap().0).await.err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }

    #[test]
    fn opener_follows_the_sealers_key_updates() {
        let (mut sealer, mut opener) = crate::tls::record::create_test_ciphers();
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
