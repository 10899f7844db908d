//! An anonymous SMB 2.1 connection, for the byte-range locks and flushes that `smbclient` cannot request.
//!
//! The structures are those of [MS-SMB2] section 2.2 and [MS-NLMP] section 2.2.1.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

const NEGOTIATE: u16 = 0;
const SESSION_SETUP: u16 = 1;
const TREE_CONNECT: u16 = 3;
const CREATE: u16 = 5;
const FLUSH: u16 = 7;
const WRITE: u16 = 9;
const LOCK: u16 = 10;
const HEADER_BYTES: usize = 64;
const STATUS_PENDING: u32 = 0x103;

pub struct SmbClient {
    stream: TcpStream,
    message_id: u64,
    /// The header's `TreeId` and `SessionId`.
    identifiers: [u8; 12],
}

/// Returns `length` zeros, with each `(offset, value)` of `fields` in as few bytes as it needs.
fn encode_fields(length: usize, fields: &[(usize, u64)]) -> Vec<u8> {
    let mut bytes = vec![0; length];
    for &(offset, value) in fields {
        let byte_count = 8 - value.leading_zeros() as usize / 8;
        bytes[offset..][..byte_count].copy_from_slice(&value.to_le_bytes()[..byte_count]);
    }
    bytes
}

fn encode_name(name: &str) -> Vec<u8> {
    name.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

impl SmbClient {
    /// Connects to the share `truckee` on loopback.
    pub fn connect(port: u16) -> Self {
        let stream = TcpStream::connect(("127.0.0.1", port)).unwrap();
        let mut client = Self { stream, message_id: 0, identifiers: [0; 12] };
        client.send_request(NEGOTIATE, &encode_fields(38, &[(0, 36), (2, 1), (4, 1), (36, 0x210)]));
        let (signature, flags) = ((0, u64::from_le_bytes(*b"NTLMSSP\0")), 0xa01);
        let mut authentication = vec![signature, (8, 3), (60, flags)];
        authentication.extend((0..6).map(|index| (16 + 8 * index, 64)));
        for token in [
            encode_fields(32, &[signature, (8, 1), (12, flags)]),
            encode_fields(64, &authentication),
        ] {
            let fields = encode_fields(24, &[(0, 25), (3, 1), (12, 88), (14, token.len() as u64)]);
            client.send_request(SESSION_SETUP, &[fields, token].concat());
        }
        let share = encode_name(r"\\127.0.0.1\truckee");
        let fields = encode_fields(8, &[(0, 9), (4, 72), (6, share.len() as u64)]);
        assert_eq!(client.send_request(TREE_CONNECT, &[fields, share].concat()).0, 0);
        client
    }

    /// Returns the status and the body of the final response.
    fn send_request(&mut self, command: u16, body: &[u8]) -> (u32, Vec<u8>) {
        let magic = u32::from_le_bytes(*b"\xfeSMB").into();
        let fields =
            [(0, magic), (4, 64), (6, 1), (12, command.into()), (14, 8), (24, self.message_id)];
        let mut header = encode_fields(HEADER_BYTES, &fields);
        header[36..48].copy_from_slice(&self.identifiers);
        self.message_id += 1;
        let length = ((HEADER_BYTES + body.len()) as u32).to_be_bytes();
        self.stream.write_all(&[&length[..], &header, body].concat()).unwrap();
        loop {
            let mut length = [0; 4];
            if let Err(error) = self.stream.read_exact(&mut length) {
                panic!("command {command} has no response: {:?}", error.kind());
            }
            let mut response = vec![0; u32::from_be_bytes(length) as usize];
            self.stream.read_exact(&mut response).unwrap();
            let status = u32::from_le_bytes(response[8..12].try_into().unwrap());
            if matches!(command, SESSION_SETUP | TREE_CONNECT) {
                self.identifiers.copy_from_slice(&response[36..48]);
            }
            if status != STATUS_PENDING {
                return (status, response.split_off(HEADER_BYTES));
            }
        }
    }

    /// Returns the `FileId` of the open file.
    fn open_file(&mut self, name: &str, access_mask: u64, disposition: u64) -> Vec<u8> {
        let (name, share_all) = (encode_name(name), (32, 7));
        let location = [(44, 120), (46, name.len() as u64)];
        let fields = [
            [(0, 57), (4, 2)],
            [(24, access_mask), share_all],
            [(36, disposition), (40, 0x40)],
            location,
        ];
        let request = [encode_fields(56, fields.as_flattened()), name].concat();
        let (status, response) = self.send_request(CREATE, &request);
        assert_eq!(status, 0);
        response[64..80].to_vec()
    }

    /// Empties `name` and writes `data`. Returns the `FileId` of the file, which stays open.
    pub fn begin_overwrite(&mut self, name: &str, data: &[u8]) -> Vec<u8> {
        let (generic_write, overwrite) = (0x4000_0000, 4);
        let file_id = self.open_file(name, generic_write, overwrite);
        let mut request = encode_fields(48, &[(0, 49), (2, 112), (4, data.len() as u64)]);
        request[16..32].copy_from_slice(&file_id);
        assert_eq!(self.send_request(WRITE, &[&request, data].concat()).0, 0);
        file_id
    }

    /// Returns the status of the flush. It panics if the server is silent for `timeout`.
    pub fn flush_file(&mut self, file_id: &[u8], timeout: Option<Duration>) -> u32 {
        self.stream.set_read_timeout(timeout).unwrap();
        self.send_request(FLUSH, &[&encode_fields(8, &[(0, 24)]), file_id].concat()).0
    }

    /// Opens `name` for reading, and returns the status of an exclusive lock on its first 10 bytes.
    pub fn lock_read_only_file(&mut self, name: &str) -> u32 {
        let (generic_read, open_existing) = (0x8000_0000, 1);
        let file_id = self.open_file(name, generic_read, open_existing);
        let exclusive_without_wait = (40, 0x12);
        let mut request = encode_fields(48, &[(0, 48), (2, 1), (32, 10), exclusive_without_wait]);
        request[8..24].copy_from_slice(&file_id);
        self.send_request(LOCK, &request).0
    }
}
