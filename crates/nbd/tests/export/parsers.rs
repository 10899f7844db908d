//! The pure parsers on arbitrary input.

use proptest::prelude::*;
use truckee_nbd::ListenAddress;
use truckee_nbd::wire::{Command, ExportInfo, Handshake, Request, Session};

use crate::fixture::encode_request;

proptest! {
    #[test]
    fn every_option_ends_with_one_final_reply(
        options in prop::collection::vec(
            (2..13_u32, prop::collection::vec(prop_oneof![8 => Just(0), 2 => 0..4_u8, 1 => any::<u8>()], 0..20)),
            1..6,
        ),
    ) {
        let mut handshake = Handshake::new(ExportInfo::default(), 3).unwrap();
        for (option, data) in options {
            let mut output = Vec::new();
            handshake.handle_option(option, &data, &mut output).unwrap();
            let (mut remaining, mut final_flags) = (&output[..], Vec::new());
            while let Some((header, rest)) = remaining.split_first_chunk::<20>() {
                let [_, _, _, reply_type, length] = header.as_chunks::<4>().0 else { unreachable!() };
                final_flags.push(!(2..=4).contains(&u32::from_be_bytes(*reply_type)));
                remaining = &rest[u32::from_be_bytes(*length) as usize..];
            }
            prop_assert!(remaining.is_empty());
            prop_assert_eq!(final_flags.iter().position(|flag| *flag), Some(final_flags.len() - 1));
        }
    }

    #[test]
    fn valid_request_stays_within_the_export_and_its_access(
        (command, flags) in (0..9_u16, prop_oneof![Just(0), 0..64_u16]),
        offset in prop_oneof![0..2000_u64, u64::MAX - 2000..=u64::MAX],
        length in prop_oneof![0..2000_u32, any::<u32>()],
        is_read_only: bool,
    ) {
        let export = ExportInfo { size: 2000, is_read_only, preferred_block_bytes: 4096, ..Default::default() };
        let session = Session { export, has_structured_replies: true, has_allocation_context: true };
        let header = encode_request(command, flags, 0, offset, length).try_into().unwrap();
        if let Ok(Ok(command)) = Request::parse(&header).map(|request| request.validate(&session)) {
            prop_assert!(u128::from(offset) + u128::from(length) <= 2000);
            let is_query = matches!(command, Command::Read | Command::Flush | Command::GetBlockStatus { .. });
            prop_assert!(is_query || !is_read_only);
        }
    }
}

#[test]
fn listen_address_is_a_socket_address_or_a_path() {
    for text in ["127.0.0.1:10809", "[::1]:0", "localhost:1"] {
        assert_eq!(text.parse(), Ok(ListenAddress::Tcp(text.into())));
    }
    for (text, path) in [("/run/a:1", "/run/a:1"), ("a.sock", "a.sock"), ("unix:a", "a")] {
        assert_eq!(text.parse(), Ok(ListenAddress::Unix(path.into())));
    }
    for text in ["", "10809", ":10809", "127.0.0.1", "localhost:70000", "localhost:", "unix:"] {
        assert!(text.parse::<ListenAddress>().is_err(), "{text}");
    }
}
