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
/// The AES blocks that one key may encrypt: those of 2^24 full records (RFC 8446, section 5.5). rustls cannot
/// update an extracted key, so a caller replaces its connection long before this.
const MAX_BLOCKS_PER_KEY: u64 = 1 << 34;

const ALERT: u8 = 21;
const APPLICATION_DATA: u8 = 23;
const CLOSE_NOTIFY: &[u8] = &[1, 0];

/// The next sequence number of one direction, and its key.
type TrafficKey = (u64, ConnectionTrafficSecrets);
type KeyConstructor<K> =
    fn(&'static aead::Algorithm, TlsProtocolId, &[u8]) -> Result<K, Unspecified>;

/// The key and the sequence number of one direction.
struct RecordCipher<K> {
    key: K,
    initialization_vector: Zeroizing<[u8; NONCE_LEN]>,
    sequence_number: u64,
}

impl<K> RecordCipher<K> {
    fn new((sequence_number, secrets): TrafficKey, create_key: KeyConstructor<K>) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("AES-128-GCM is the only cipher suite")
        };
        let key_bytes = &key.as_ref()[..AES_128_GCM.key_len()];
        let vector = iv.as_ref().try_into().expect("the vector is as long as a nonce");
        Self {
            key: create_key(&AES_128_GCM, TlsProtocolId::TLS13, key_bytes)
                .expect("AES-128 takes 16 bytes"),
            initialization_vector: Zeroizing::new(vector),
            sequence_number,
        }
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = *self.initialization_vector;
        let counter = self.sequence_number.to_le_bytes();
        nonce.iter_mut().rev().zip(counter).for_each(|(byte, mask)| *byte ^= mask);
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

pub(super) struct Sealer {
    cipher: RecordCipher<TlsRecordSealingKey>,
    /// The AES blocks that the key has encrypted.
    block_count: u64,
}

pub(super) struct Opener(RecordCipher<TlsRecordOpeningKey>);

impl Sealer {
    pub(super) fn new(key: TrafficKey) -> Self {
        Self { cipher: RecordCipher::new(key, TlsRecordSealingKey::new), block_count: 0 }
    }

    fn append_record(&mut self, content_type: u8, content: &[u8], output: &mut Vec<u8>) {
        let length = ((content.len() + OVERHEAD_BYTES - HEADER_BYTES) as u16).to_be_bytes();
        let (header, nonce) =
            ([APPLICATION_DATA, 3, 3, length[0], length[1]], self.cipher.take_nonce());
        // The tag takes one more block.
        self.block_count += (content.len() as u64 + 1).div_ceil(16) + 1;
        output.extend_from_slice(&header);
        (self.cipher.key.seal_out_of_place_append(
            nonce,
            Aad::from(header),
            content,
            &[content_type],
            output,
        ))
        .expect("the nonce is the next in sequence");
    }

    /// Appends a record with `content`, of at most `MAX_CONTENT_BYTES`, to `output`. Fails once the key has
    /// reached its usage limit.
    pub(super) fn seal_data(&mut self, content: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        if self.block_count >= MAX_BLOCKS_PER_KEY {
            return Err(io::Error::other(format!(
                "the TLS key has reached its limit of {MAX_BLOCKS_PER_KEY} AES blocks"
            )));
        }
        self.append_record(APPLICATION_DATA, content, output);
        Ok(())
    }

    pub(super) fn seal_close_notify(&mut self, output: &mut Vec<u8>) {
        self.append_record(ALERT, CLOSE_NOTIFY, output);
    }
}

impl Opener {
    pub(super) fn new(key: TrafficKey) -> Self {
        Self(RecordCipher::new(key, TlsRecordOpeningKey::new))
    }

    /// Decrypts `record` in place. Returns the length of the application data that follows its header,
    /// or `None` if the peer has closed the stream.
    pub(super) fn open_record(&mut self, record: &mut [u8]) -> io::Result<Option<usize>> {
        let ((header, ciphertext), nonce) =
            (record.split_at_mut(HEADER_BYTES), self.0.take_nonce());
        let plaintext = (self.0.key.open_in_place(nonce, Aad::from(header), ciphertext))
            .map_err(|_| create_format_error("a TLS record fails authentication"))?;
        let type_index = plaintext.iter().rposition(|byte| *byte != 0);
        match type_index.map(|index| (plaintext[index], &plaintext[..index])) {
            Some((APPLICATION_DATA, data)) => Ok(Some(data.len())),
            Some((ALERT, CLOSE_NOTIFY)) => Ok(None),
            // No peer sends session tickets or updates its key.
            _ => Err(create_format_error("expected TLS application data or close_notify")),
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::tls::socket::RecordSocket;
    use crate::tls::stream::TlsStream;

    /// Returns the two ends of one direction.
    fn create_test_ciphers() -> (Sealer, Opener) {
        let build_key = || {
            (
                0,
                ConnectionTrafficSecrets::Aes128Gcm {
                    key: [7; 32].into(),
                    iv: [8; NONCE_LEN].into(),
                },
            )
        };
        (Sealer::new(build_key()), Opener::new(build_key()))
    }

    #[test]
    fn key_seals_no_data_past_its_usage_limit() {
        let ((mut sealer, _), mut output) = (create_test_ciphers(), Vec::new());
        // 16 bytes and the content type take two blocks, and the tag a third.
        sealer.block_count = MAX_BLOCKS_PER_KEY - 6;
        let results = [(); 4].map(|()| sealer.seal_data(&[0; 16], &mut output).is_ok());
        assert_eq!(results, [true, true, false, false]);
        assert_eq!(output.len(), 2 * (16 + OVERHEAD_BYTES));
    }

    /// Open: journal/stateless-entropy.md. Two sealers with one state stand for two copies of a virtual machine.
    #[test]
    #[should_panic(expected = "the ciphertexts reveal the XOR of the plaintexts")]
    fn copies_of_a_connection_use_different_key_streams() {
        let [first, second] = [0, 0xff].map(|byte| {
            let ((mut sealer, _), mut output) = (create_test_ciphers(), Vec::new());
            sealer.seal_data(&[byte; 16], &mut output).unwrap();
            output[HEADER_BYTES..][..16].to_vec()
        });
        let is_revealed = first.iter().zip(second).all(|(left, right)| left ^ right == 0xff);
        assert!(!is_revealed, "the ciphertexts reveal the XOR of the plaintexts");
    }

    /// Sends `records` and closes the socket. Returns the byte count that a `TlsStream` reads.
    async fn read_records(records: &[(u8, &[u8])]) -> Result<usize, io::ErrorKind> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = RecordSocket::new(listener.accept().await.unwrap().0).unwrap();
        let ((mut sealer, opener), mut bytes) = (create_test_ciphers(), Vec::new());
        for (content_type, content) in records {
            sealer.append_record(*content_type, content, &mut bytes);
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
        let (key_update, empty) = ((22, &[24, 0, 0, 1, 0][..]), (APPLICATION_DATA, &[][..]));
        assert_eq!(read_records(&[key_update, data, close]).await, invalid);
        let records = [&[empty; 32][..], &[data], &[empty; 32], &[data, close]].concat();
        assert_eq!(read_records(&records).await, Ok(2));
        assert_eq!(read_records(&[&[empty], &records[..]].concat()).await, invalid);
    }
}
