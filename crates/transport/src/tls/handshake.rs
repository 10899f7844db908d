//! Runs rustls's handshake, and continues with its keys in a [`TlsStream`].

use std::future::poll_fn;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use tokio::net::TcpStream;

use super::identity::identify_peer;
use super::record::{Opener, Sealer};
use super::socket::RecordSocket;
use super::stream::TlsStream;
use crate::Link;
use crate::wire::create_format_error;

pub(super) async fn connect_link(config: Arc<ClientConfig>, stream: TcpStream) -> io::Result<Link> {
    // The key identifies the server. With an IP address as its name, rustls sends no SNI.
    let connection = ClientConnection::new(config, Ipv4Addr::UNSPECIFIED.into());
    run_handshake(connection.map_err(io::Error::other)?.into(), stream).await
}

pub(super) async fn accept_link(config: Arc<ServerConfig>, stream: TcpStream) -> io::Result<Link> {
    run_handshake(ServerConnection::new(config).map_err(io::Error::other)?.into(), stream).await
}

async fn run_handshake(mut connection: Connection, stream: TcpStream) -> io::Result<Link> {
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
    // This is rustls's interface for an external record layer.
    let keys = connection.dangerous_extract_secrets().map_err(io::Error::other)?;
    let stream = TlsStream::new(socket, Sealer::new(keys.tx), Opener::new(keys.rx));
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

    #[tokio::test]
    async fn records_and_shutdowns_interoperate_with_rustls() {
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
    async fn channel_binding_is_the_tls_exporter_value_of_rfc_9266() {
        let (sender, receiver) = std::sync::mpsc::channel();
        let (link, thread) = accept_rustls_client(move |client| {
            let label = b"EXPORTER-Channel-Binding";
            sender.send(client.conn.export_keying_material([0; 32], label, None)).unwrap();
        })
        .await;
        thread.join().unwrap();
        assert_eq!(receiver.recv().unwrap(), Ok(link.channel_binding));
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
        // The header announces a message of 65,536 bytes.
        stream.write_all(&[22, 3, 3, 0, 4, 1, 1, 0, 0]).await.unwrap();
        let error = accept_link(config, listener.accept().await.unwrap().0).await.err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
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
