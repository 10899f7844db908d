//! Capabilities, signatures, limits, and the decoding of malformed bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use proptest::prelude::*;
use truckee_format::{
    Ballot, Capability, CapabilityError, Change, DecryptionError, Encoding, EncryptedMetadata,
    Entropy, Hash, MAX_CHANGE_COUNT, MAX_FILE_BYTES, MAX_METADATA_BYTES, NodeId, Payload, Proposal,
    ProposalBody, ProposalError, RangeData, Root, SEGMENT_LIMIT, SegmentRange, Signable, Signed,
    SignedProposal, SignedRoot, Version, WriteId, WriteKey, encode_to_vec,
};

fn create_key() -> WriteKey {
    WriteKey::from_secret([3; 32])
}

fn list_capabilities() -> [Capability; 3] {
    let write = Capability::Write(create_key());
    [write.to_verify(), write.to_read().unwrap(), write]
}

fn build_changes(indexes: impl IntoIterator<Item = u64>) -> Vec<Change> {
    let nodes = indexes.into_iter().map(NodeId::from_segment);
    nodes.map(|node| Change { node, hash: Hash([1; 32]) }).collect()
}

fn build_body() -> ProposalBody {
    let (key, entropy) = (create_key(), Entropy::from_seed([0; 32]));
    ProposalBody {
        file_id: key.get_file_id(),
        version: Version(1),
        parent: Hash::HOLE,
        write_id: WriteId(7),
        size: MAX_FILE_BYTES,
        deleted: false,
        metadata: key.get_read_key().encrypt_metadata(&[5; MAX_METADATA_BYTES], &entropy),
        changes: build_changes([1, 2]),
    }
}

fn build_root() -> Root {
    build_body().build_root(Encoding::default(), Hash([2; 32]))
}

fn sign_record<T: Signable>(content: T) -> Signed<T> {
    create_key().get_signing_key().sign_record(content)
}

fn is_decodable<T: BorshDeserialize>(value: impl BorshSerialize) -> bool {
    borsh::from_slice::<T>(&encode_to_vec(&value)).is_ok()
}

/// Checks that `bytes` either fail to decode or are the only encoding of their value.
fn assert_canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) {
    if let Ok(value) = borsh::from_slice::<T>(bytes) {
        assert_eq!(encode_to_vec(&value), bytes);
    }
}

#[test]
fn capabilities_parse_and_attenuate() {
    let [verify, read, write] = list_capabilities();
    for capability in [&verify, &read, &write] {
        let text = capability.expose_text();
        assert_eq!(format!("\u{feff} {text}\r\n\r\n").parse().as_ref(), Ok(capability));
        assert_eq!(capability.to_verify(), verify);
        assert!(!format!("{capability:?}").contains(&text[5..12]));
    }
    assert!(read.get_write_key().is_none() && verify.to_read().is_none());
    assert_eq!(read.get_read_key(), write.get_read_key());
}

#[test]
fn mistyped_capabilities_are_rejected() {
    for text in list_capabilities().map(|capability| capability.expose_text()) {
        for offset in 0..text.len() {
            for replacement in "abcdefghijklmnopqrstuvwxyz234567-0é".chars() {
                let mistyped = format!("{}{replacement}{}", &text[..offset], &text[offset + 1..]);
                assert_eq!(mistyped.parse::<Capability>().is_ok(), mistyped == text);
            }
        }
        let expected = CapabilityError::WrongLength { actual: 20, expected: text.len() };
        assert_eq!(text[..20].parse::<Capability>(), Err(expected));
    }
    assert_eq!("".parse::<Capability>(), Err(CapabilityError::UnknownPrefix));
}

#[test]
fn metadata_opens_only_with_its_key() {
    let (key, metadata) = (create_key(), build_body().metadata);
    assert_eq!(key.get_read_key().decrypt_metadata(&metadata), Ok(vec![5; MAX_METADATA_BYTES]));
    let other_key = WriteKey::from_secret([4; 32]);
    assert_eq!(other_key.get_read_key().decrypt_metadata(&metadata), Err(DecryptionError));
    for length in 0..metadata.0.len() {
        let truncated = EncryptedMetadata(metadata.0[..length].to_vec());
        assert_eq!(key.get_read_key().decrypt_metadata(&truncated), Err(DecryptionError));
    }
}

#[test]
fn signature_covers_every_byte_of_a_root() {
    let (file_id, root) = (create_key().get_file_id(), SignedRoot::from(sign_record(build_root())));
    assert!(root.is_valid_for(&file_id));
    assert!(!root.is_valid_for(&WriteKey::from_secret([4; 32]).get_file_id()));
    let bytes = encode_to_vec(&root);
    for offset in 0..bytes.len() {
        let mut corrupted = bytes.clone();
        corrupted[offset] ^= 1;
        let decoded = borsh::from_slice::<SignedRoot>(&corrupted);
        assert!(!decoded.is_ok_and(|root| root.is_valid_for(&file_id)), "offset {offset}");
    }
}

/// A root's digest covers its signature, so a second valid signature would fork the parent chain.
#[test]
fn signature_is_not_malleable() {
    let group_order = [0x14def9dea2f79cd6_5812631a5cf5d3ed_u128, 1 << 124].map(u128::to_le_bytes);
    let mut root = sign_record(build_root());
    assert_eq!(root, sign_record(build_root()));
    let mut carry = false;
    for (byte, addend) in root.signature.0[32..].iter_mut().zip(group_order.as_flattened()) {
        (*byte, carry) = byte.carrying_add(*addend, carry);
    }
    assert!(!SignedRoot::from(root).is_valid_for(&create_key().get_file_id()));
}

#[test]
fn signature_does_not_transfer_to_another_domain() {
    #[derive(BorshSerialize)]
    struct OtherRecord(Ballot);
    impl Signable for OtherRecord {
        const DOMAIN: &'static str = "other";
    }
    let ballot = sign_record(Ballot { counter: 1, writer_id: 2 });
    let other = Signed::from_parts(OtherRecord(ballot.content), ballot.signature);
    let public_key = create_key().get_file_id().0;
    assert!(ballot.is_signed_by(&public_key) && !other.is_signed_by(&public_key));
}

#[test]
fn signed_roots_over_the_limits_are_invalid() {
    for root in [
        Root { size: MAX_FILE_BYTES + 1, ..build_root() },
        Root { version: Version(0), ..build_root() },
        Root { metadata: EncryptedMetadata(vec![0; 161]), ..build_root() },
    ] {
        assert!(!SignedRoot::from(sign_record(root)).is_valid_for(&create_key().get_file_id()));
    }
}

#[test]
fn proposal_limits_are_enforced() {
    let validate_changes = |changes| ProposalBody { changes, ..build_body() }.validate();
    assert_eq!(validate_changes(build_changes(0..MAX_CHANGE_COUNT as u64)), Ok(()));
    assert_eq!(
        validate_changes(build_changes(0..=MAX_CHANGE_COUNT as u64)),
        Err(ProposalError::TooManyChanges(MAX_CHANGE_COUNT + 1))
    );
    for indexes in [[2, 1], [1, 1]] {
        assert_eq!(validate_changes(build_changes(indexes)), Err(ProposalError::UnorderedChanges));
    }
    let oversized = ProposalBody { size: MAX_FILE_BYTES + 1, ..build_body() };
    let (size, metadata_bytes) = (oversized.size, oversized.metadata.0.len());
    assert_eq!(oversized.validate(), Err(ProposalError::TooLarge { size, metadata_bytes }));
}

#[test]
fn decoding_rejects_values_out_of_range() {
    assert!(is_decodable::<NodeId>((30_u8, 0_u64)));
    for node in [(31_u8, 0), (255, 0), (30, 1), (0, SEGMENT_LIMIT)] {
        assert!(!is_decodable::<NodeId>(node));
    }
    assert!(is_decodable::<SegmentRange>((0_u64, SEGMENT_LIMIT)));
    for range in [(2_u64, 1), (0, SEGMENT_LIMIT + 1)] {
        assert!(!is_decodable::<SegmentRange>(range));
    }
    assert!(is_decodable::<Encoding>(([3_u8, 10, 4], 1_u32 << 20)));
    for counts in [[0_u8, 10, 2], [10, 10, 2], [3, 33, 2], [3, 10, 5]] {
        assert!(!is_decodable::<Encoding>((counts, 4096_u32)));
    }
    for segment_bytes in [0_u32, 2048, 5000, 2 << 20] {
        assert!(!is_decodable::<Encoding>(([3_u8, 10, 2], segment_bytes)));
    }
    assert!(is_decodable::<EncryptedMetadata>(vec![0_u8; 160]));
    assert!(!is_decodable::<EncryptedMetadata>(vec![0_u8; 161]));
    // A length prefix alone must not allocate its 128 GiB of hashes.
    assert!(!is_decodable::<RangeData>(u32::MAX));
}

proptest! {
    #[test]
    fn mutated_records_decode_canonically(
        mutations in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..4),
    ) {
        let mutate_bytes = |mut bytes: Vec<u8>| {
            mutations.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
            bytes
        };
        let ballot = sign_record(Ballot { counter: 1, writer_id: 2 });
        let proposal = sign_record(Proposal { ballot, body: build_body() });
        assert_canonical::<SignedProposal>(&mutate_bytes(encode_to_vec(&proposal)));
        assert_canonical::<SignedRoot>(&mutate_bytes(encode_to_vec(&sign_record(build_root()))));
        assert_canonical::<Payload>(&mutate_bytes(encode_to_vec(&Payload::default())));
        assert_canonical::<RangeData>(&mutate_bytes(encode_to_vec(&RangeData::default())));
    }

    #[test]
    fn arbitrary_text_is_not_a_capability(text in "(tk1[wrv]-)?(.{0,120}|.{56})") {
        prop_assert!(text.parse::<Capability>().is_err());
    }
}
