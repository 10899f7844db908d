//! The protection of TLS 1.3 records with AES-128-GCM (RFC 8446, sections 5.2 and 5.3).
//!
//! rustls allocates for each record and copies it three times: see journal/transport-buffers.md.

use std::io;

use aws_lc_rs::aead;
use aws_lc_rs::aead::{
    AES_128_GCM, Aad, NONCE_LEN, Nonce, TlsProtocolId, TlsRecordOpeningKey, TlsRecordSealingKey,
};
use aws_lc_rs::error::Unspecified;
use rustls::ConnectionTrafficSecrets;
use zeroize::Zeroizing;

use crate::wire::create_format_error;

pub(super) const HEADER_BYTES: usize = 5;
pub(super) const MAX_CONTENT_BYTES: usize = 1 << 14;
/// The header, the content type and the tag.
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + 16;
/// The tag has a fixed length, so this also limits the content and its padding (RFC 8446, section 5.4).
const MAX_CIPHERTEXT_BYTES: usize = MAX_CONTENT_BYTES + OVERHEAD_BYTES - HEADER_BYTES;
/// The records that one key may seal (RFC 8446, section 5.5).
const MAX_RECORDS_PER_KEY: u64 = if cfg!(test) { 5 } else { 1 << 24 };

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const CLOSE_NOTIFY: &[u8] = &[1, 0];
/// A `KeyUpdate` message that requests no update from the peer.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];

/// The next sequence number of one direction, and its key.
type TrafficKey = (u64, ConnectionTrafficSecrets);
/// Returns the key that follows a key update.
type KeySchedule = Box<dyn FnMut() -> Result<TrafficKey, rustls::Error> + Send>;
type KeyConstructor<K> =
    fn(&'static aead::Algorithm, TlsProtocolId, &[u8]) -> Result<K, Unspecified>;

/// Returns the key and the initialization vector.
pub(super) fn split_secrets(secrets: &ConnectionTrafficSecrets) -> [&[u8]; 2] {
    let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
        unreachable!("AES-128-GCM is the only cipher suite")
    };
    [&key.as_ref()[..AES_128_GCM.key_len()], iv.as_ref()]
}

/// The key and the sequence number of one direction.
pub(super) struct RecordCipher<K> {
    key: K,
    initialization_vector: Zeroizing<[u8; NONCE_LEN]>,
    sequence_number: u64,
    key_schedule: KeySchedule,
    create_key: KeyConstructor<K>,
}

pub(super) type Sealer = RecordCipher<TlsRecordSealingKey>;
pub(super) type Opener = RecordCipher<TlsRecordOpeningKey>;

impl<K> RecordCipher<K> {
    fn from_key(
        (sequence_number, secrets): TrafficKey,
        key_schedule: KeySchedule,
        create_key: KeyConstructor<K>,
    ) -> Self {
        let (key, initialization_vector) = Self::load_secrets(&secrets, create_key);
        Self { key, initialization_vector, sequence_number, key_schedule, create_key }
    }

    fn load_secrets(
        secrets: &ConnectionTrafficSecrets,
        create_key: KeyConstructor<K>,
    ) -> (K, Zeroizing<[u8; NONCE_LEN]>) {
        let [key, vector] = split_secrets(secrets);
        let key =
            create_key(&AES_128_GCM, TlsProtocolId::TLS13, key).expect("AES-128 takes 16 bytes");
        (key, Zeroizing::new(vector.try_into().expect("the vector is as long as a nonce")))
    }

    fn update_key(&mut self) {
        let (sequence_number, secrets) = (self.key_schedule)().expect("TLS 1.3 has key updates");
        (self.key, self.initialization_vector) = Self::load_secrets(&secrets, self.create_key);
        self.sequence_number = sequence_number;
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = *self.initialization_vector;
        let counter = self.sequence_number.to_le_bytes();
        nonce.iter_mut().rev().zip(counter).for_each(|(byte, mask)| *byte ^= mask);
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

impl Sealer {
    pub(super) fn new(key: TrafficKey, key_schedule: KeySchedule) -> Self {
        Self::from_key(key, key_schedule, TlsRecordSealingKey::new)
    }

    fn append_record(&mut self, content_type: u8, content: &[u8], output: &mut Vec<u8>) {
        let length = ((content.len() + OVERHEAD_BYTES - HEADER_BYTES) as u16).to_be_bytes();
        let (header, nonce) = ([APPLICATION_DATA, 3, 3, length[0], length[1]], self.take_nonce());
        output.extend_from_slice(&header);
        (self.key.seal_out_of_place_append(
            nonce,
            Aad::from(header),
            content,
            &[content_type],
            output,
        ))
        .expect("the nonce is the next in sequence");
    }

    /// Appends a record with `content`, of at most `MAX_CONTENT_BYTES`, to `output`.
    pub(super) fn seal_data(&mut self, content: &[u8], output: &mut Vec<u8>) {
        if self.sequence_number + 1 == MAX_RECORDS_PER_KEY {
            self.append_record(HANDSHAKE, KEY_UPDATE, output);
            self.update_key();
        }
        self.append_record(APPLICATION_DATA, content, output);
    }

    pub(super) fn seal_close_notify(&mut self, output: &mut Vec<u8>) {
        self.append_record(ALERT, CLOSE_NOTIFY, output);
    }
}

impl Opener {
    pub(super) fn new(key: TrafficKey, key_schedule: KeySchedule) -> Self {
        Self::from_key(key, key_schedule, TlsRecordOpeningKey::new)
    }

    /// Decrypts `record` in place. Returns the length of the application data that follows its header,
    /// or `None` if the peer has closed the stream.
    pub(super) fn open_record(&mut self, record: &mut [u8]) -> io::Result<Option<usize>> {
        let ((header, ciphertext), nonce) = (record.split_at_mut(HEADER_BYTES), self.take_nonce());
        let plaintext = (self.key.open_in_place(nonce, Aad::from(header), ciphertext))
            .map_err(|_| create_format_error("a TLS record fails authentication"))?;
        let type_index = plaintext.iter().rposition(|byte| *byte != 0);
        match type_index.map(|index| (plaintext[index], &plaintext[..index])) {
            Some((APPLICATION_DATA, data)) => Ok(Some(data.len())),
            Some((ALERT, CLOSE_NOTIFY)) => Ok(None),
            Some((HANDSHAKE, KEY_UPDATE)) => {
                self.update_key();
                Ok(Some(0))
            }
            // No peer sends session tickets or requests an update.
            _ => Err(create_format_error(
                "expected TLS application data, a key update or close_notify",
            )),
        }
    }
}

/// Returns the length of the record at the start of `input`, if all of it is there.
pub(super) fn measure_record(input: &[u8]) -> io::Result<Option<usize>> {
    let Some(&[.., high, low]) = input.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let length = usize::from(u16::from_be_bytes([high, low]));
    if length > MAX_CIPHERTEXT_BYTES {
        return Err(create_format_error(format!(
            "TLS record of {length} bytes, limit {MAX_CIPHERTEXT_BYTES}"
        )));
    }
    Ok(Some(HEADER_BYTES + length).filter(|record_bytes| *record_bytes <= input.len()))
}

/// Returns the two ends of one direction, whose keys repeat the bytes 0, 1, 2 and so on.
#[cfg(test)]
pub(super) fn create_test_ciphers() -> (Sealer, Opener) {
    fn build_key(byte: u8) -> TrafficKey {
        (
            0,
            ConnectionTrafficSecrets::Aes128Gcm {
                key: [byte; 32].into(),
                iv: [byte; NONCE_LEN].into(),
            },
        )
    }
    let mut bytes = 1..;
    let key_schedule = Box::new(move || Ok(build_key(bytes.next().unwrap())));
    (Sealer::new(build_key(0), key_schedule.clone()), Opener::new(build_key(0), key_schedule))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::tls::socket::RecordSocket;
    use crate::tls::stream::TlsStream;

    /// Sends `records` and closes the socket. Returns the byte count that a `TlsStream` reads.
    async fn read_records(records: &[(u8, &[u8])]) -> Result<usize, io::ErrorKind> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = RecordSocket::new(listener.accept().await.unwrap().0).unwrap();
        let ((mut sealer, opener), mut bytes) = (create_test_ciphers(), Vec::new());
        for (content_type, content) in records {
            sealer.append_record(*content_type, content, &mut bytes);
            if *content_type == HANDSHAKE {
                sealer.update_key();
            }
        }
        tokio::spawn(async move { sender.write_all(&bytes).await });
        let mut stream = TlsStream::new(socket, sealer, opener);
        let result = stream.read_to_end(&mut Vec::new()).await.map_err(|error| error.kind());
        let next_result = stream.read(&mut [0]).await.map_err(|error| error.kind());
        assert_eq!(next_result, result.map(|_| 0));
        result
    }

    #[tokio::test]
    async fn stream_ends_cleanly_only_with_close_notify_and_within_the_limits() {
        let (data, close) = ((APPLICATION_DATA, &[1][..]), (ALERT, CLOSE_NOTIFY));
        let invalid = Err(io::ErrorKind::InvalidData);
        assert_eq!(read_records(&[data]).await, Err(io::ErrorKind::UnexpectedEof));
        assert_eq!(read_records(&[data, close, data]).await, Ok(1));
        assert_eq!(read_records(&[(0, &[]), close]).await, invalid);
        let content = [1; MAX_CONTENT_BYTES + 1];
        assert_eq!(read_records(&[(APPLICATION_DATA, &content), close]).await, invalid);
        for empty in [(APPLICATION_DATA, &[][..]), (HANDSHAKE, KEY_UPDATE)] {
            let records = [&[empty; 32][..], &[data], &[empty; 32], &[data, close]].concat();
            assert_eq!(read_records(&records).await, Ok(2));
            assert_eq!(read_records(&[&[empty], &records[..]].concat()).await, invalid);
        }
    }
}
