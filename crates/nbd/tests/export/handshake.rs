//! Options, valid and malformed.

use truckee_testkit::run_simulation;

use crate::fixture::*;

const ERR_UNSUPPORTED: u32 = 0x8000_0001;
const ERR_INVALID: u32 = 0x8000_0003;
const ERR_UNKNOWN: u32 = 0x8000_0006;

#[test]
fn lists_and_describes_the_default_export() {
    run_simulation(async {
        let fixture = Fixture::start_shared(0x10_0000).await;
        let mut client = fixture.start_handshake(3).await;
        assert_eq!(client.exchange_option(3, &[]).await, [(2, vec![0; 4]), (1, vec![])]);
        let export = vec![0, 0, 0, 0, 0, 0, 0, 0x10, 0, 0, 0x09, 0x6d];
        let block_sizes = vec![0, 3, 0, 0, 0, 1, 0, 0, 0x10, 0, 2, 0, 0, 0];
        let replies = client.exchange_option(6, &[0, 0, 0, 0, 0, 2, 0, 3, 9, 9]).await;
        assert_eq!(replies, [(3, export), (3, block_sizes), (1, vec![])]);
        for (queries, context_count) in [(&[][..], 1), (&["base:"], 1), (&["qemu:", "base:x"], 0)] {
            let replies = client.exchange_option(9, &encode_queries(queries)).await;
            assert_eq!(replies.len(), context_count + 1, "{queries:?}");
        }
        assert_eq!(client.exchange_option(2, b"ignored").await, [(1, vec![])]);
        assert_eq!(client.wait_for_close().await, Ok(()));
    });
}

#[test]
fn export_name_is_padded_unless_the_client_declines() {
    run_simulation(async {
        let fixture = Fixture::start_shared(4096).await;
        for (client_flags, padding_bytes) in [(0, 124), (1, 124), (3, 0)] {
            let mut client = fixture.start_handshake(client_flags).await;
            client.send_option(1, b"").await;
            assert_eq!(client.read_bytes(10).await, [0, 0, 0, 0, 0, 0, 0x10, 0, 0x09, 0x6d]);
            assert_eq!(client.read_bytes(padding_bytes).await, vec![0; padding_bytes]);
            assert_eq!(client.read_range(4090, 6).await, Ok(vec![0; 6]));
        }
    });
}

#[test]
fn invalid_options_get_errors_and_the_handshake_continues() {
    run_simulation(async {
        let fixture = Fixture::start(4096).await;
        let mut client = fixture.start_handshake(3).await;
        let selection = encode_queries(&["base:allocation"]);
        for (option, data, expected) in [
            (5, &b""[..], ERR_UNSUPPORTED),
            (11, b"", ERR_UNSUPPORTED),
            (u32::MAX, b"data", ERR_UNSUPPORTED),
            (3, b"x", ERR_INVALID),
            (8, b"x", ERR_INVALID),
            (7, b"", ERR_INVALID),
            (7, b"\xff\xff\xff\xff\0\0", ERR_INVALID),
            (7, b"\0\0\0\0\0\x01", ERR_INVALID),
            (7, b"\0\0\0\x01x\0\0", ERR_UNKNOWN),
            (9, b"\0\0\0\0\xff\xff\xff\xff", ERR_INVALID),
            (9, b"\0\0\0\x01x\0\0\0\0", ERR_UNKNOWN),
            (10, &selection, ERR_INVALID),
        ] {
            assert_eq!(client.exchange_option(option, data).await[0].0, expected, "{option}");
        }
        // A selection that fails clears the previous one.
        client.exchange_option(8, &[]).await;
        assert_eq!(client.exchange_option(10, &selection).await.len(), 2);
        assert_eq!(client.exchange_option(10, b"x").await[0].0, ERR_INVALID);
        client.exchange_option(7, &[0; 6]).await;
        assert_eq!(client.run_command(BLOCK_STATUS, 0, 0, 4096).await, Err(EINVAL));
    });
}

#[test]
fn violations_close_the_connection_with_their_cause() {
    run_simulation(async {
        let fixture = Fixture::start(4096).await;
        for (client_flags, bytes, cause) in [
            (4, &b""[..], "client flags"),
            (3, b"GET / HTTP/1.1\r\n", "option magic"),
            (3, b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff", "option length"),
            (3, b"IHAVEOPT\0\0\0\x01\0\0\0\x01x", "unknown export"),
            (3, b"IHAVE", "did not finish"),
        ] {
            let mut client = fixture.start_handshake(client_flags).await;
            client.send_bytes(bytes).await;
            let message = client.wait_for_close().await.unwrap_err();
            assert!(message.contains(cause), "{message}");
        }
    });
}
