//! Capabilities, signatures, limits, and the decoding of malformed bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use proptest::prelude::*;
use truckee_format::{
    Ballot, BallotRecord, Capability, CapabilityError, Change, DecryptionError,
    EXTENDED_ATTRIBUTE_OFFSET, Encoding, EncryptedMetadata, Entropy, Hash, MAX_CHANGE_COUNT,
    MAX_EXTENDED_ATTRIBUTE_BYTES, MAX_FILE_BYTES, MAX_METADATA_BYTES, MAX_NAME_BYTES,
    MAX_ROOT_BYTES, NodeId, Payload, Proposal, ProposalBody, ProposalError, ProposalKind,
    RangeData, RetainedEntry, RetainedList, RetainedUpdate, Root, SEGMENT_LIMIT, SegmentRange,
    Signable, Signed, SignedBallot, SignedProposal, SignedRoot, Stamp, Version, WriteId, WriteKey,
    encode_to_vec,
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
        size: MAX_FILE_BYTES,
        metadata: key.get_read_key().encrypt_metadata(&[5; MAX_METADATA_BYTES], &entropy),
        changes: build_changes([1, 2]),
        ..ProposalBody::from_parent(key.get_file_id(), None, WriteId(7), ProposalKind::Fast)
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
        Root { size: EXTENDED_ATTRIBUTE_OFFSET + 1, extended_attribute_bytes: 1, ..build_root() },
        Root {
            size: 0,
            extended_attribute_bytes: MAX_EXTENDED_ATTRIBUTE_BYTES + 1,
            ..build_root()
        },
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

#[test]
fn largest_root_has_max_root_bytes() {
    let name = "n".repeat(MAX_NAME_BYTES);
    let writer_name =
        create_key().get_read_key().seal_name(&name, &Entropy::from_seed([0; 32])).ok();
    let root = Root {
        writer_name,
        withdrawn_digest: Some(Hash::HOLE),
        content_root: Some(Hash::HOLE),
        written_size: Some(0),
        ..build_root()
    };
    assert_eq!(encode_to_vec(&sign_record(root)).len(), MAX_ROOT_BYTES);
}

#[test]
fn repeated_v1_proposal_keeps_its_kind_and_root() {
    for (prefix, kind) in [
        (0xfa_57c0_de02, ProposalKind::Fast),
        (0xc1_a551_c002, ProposalKind::Classic),
        (5, ProposalKind::Legacy),
    ] {
        let body = ProposalBody { write_id: WriteId(prefix << 88), kind, ..build_body() };
        let ballot: SignedBallot = sign_record(Ballot { counter: 1, writer_id: 2 }).into();
        for (is_repeated, expected_version) in [(false, 1), (true, 2)] {
            let bytes = encode_to_vec(&Proposal {
                ballot: ballot.clone(),
                body: body.clone(),
                is_repeated,
            });
            let decoded = borsh::from_slice::<Proposal>(&bytes).unwrap();
            assert_eq!(
                (bytes[0], &decoded.body, decoded.is_repeated),
                (expected_version, &body, is_repeated)
            );
            assert_eq!(
                encode_to_vec(&decoded.body.build_root(Encoding::default(), Hash::HOLE))[0],
                1
            );
        }
    }
}

#[test]
fn v1_write_id_names_its_withdrawn_digest() {
    let digest = Hash(std::array::from_fn(|index| index as u8 + 1));
    let write_id = WriteId(0xfa_57c0_de02 << 88 | 0x09_0807_0605_0403_0201 << 16 | 0xabcd);
    let body = ProposalBody { write_id, ..build_body() };
    assert!(body.is_withdrawal_of(&digest) && !body.is_withdrawal_of(&Hash([1; 32])));
}

#[test]
fn decoding_rejects_version_2_of_a_v1_record() {
    let mut bytes = encode_to_vec(&Root { kind: ProposalKind::Legacy, ..build_root() });
    assert_eq!(std::mem::replace(&mut bytes[0], 2), 1);
    for (stamp, expected) in [(0_u64, false), (1, true)] {
        let added_bytes = encode_to_vec(&(
            ProposalKind::Legacy,
            0_u8,
            stamp,
            Hash::HOLE,
            0_u8,
            0_u32,
            0_u8,
            0_u8,
        ));
        assert_eq!(
            borsh::from_slice::<Root>(&[&bytes[..], &added_bytes].concat()).is_ok(),
            expected
        );
    }
    assert!(!is_decodable::<BallotRecord>((2_u8, Ballot { counter: 1, writer_id: 2 }, 0_u8)));
}

#[test]
fn signature_covers_ballot_priority() {
    let ballot = Ballot { counter: 1, writer_id: 2 };
    let signed = SignedBallot::from(sign_record(BallotRecord { ballot, priority: 3 }));
    assert_eq!(borsh::from_slice::<SignedBallot>(&encode_to_vec(&signed)).unwrap(), signed);
    for priority in [0, 3, 4] {
        let modified = SignedBallot { priority, ..signed.clone() };
        assert_eq!(modified.is_signed_by(&create_key().get_file_id().0), priority == 3);
    }
}

#[test]
fn body_must_agree_with_its_parent() {
    let parent = Root { stamp: Stamp(2), retained_digest: Hash([4; 32]), ..build_root() };
    let parent = SignedRoot::from(sign_record(parent));
    let child =
        ProposalBody::from_parent(parent.file_id, Some(&parent), WriteId(1), ProposalKind::Fast);
    let entry = RetainedEntry {
        automatic: Some(Default::default()),
        ..RetainedEntry::from_root(&parent, 1)
    };
    let retain_entry = |entry| ProposalBody {
        retained: RetainedUpdate::Replaced(RetainedList::new(vec![entry]).unwrap().into()),
        ..child.clone()
    };
    for (body, is_retaining) in [(child.clone(), false), (retain_entry(entry.clone()), true)] {
        assert_eq!(body.check_against_parent(Some(&parent)), Ok(()));
        assert_eq!(body.retains_parent(), is_retaining);
        assert_eq!(ProposalBody { deleted: true, ..body }.discards_contents(), !is_retaining);
    }
    for body in [
        ProposalBody { stamp: Stamp(1), ..child.clone() },
        ProposalBody { retained: RetainedUpdate::Unchanged(Hash::HOLE), ..child.clone() },
        retain_entry(RetainedEntry { version: Version(2), ..entry.clone() }),
        retain_entry(RetainedEntry { root_digest: Hash::HOLE, ..entry.clone() }),
        retain_entry(RetainedEntry { size: 0, ..entry.clone() }),
    ] {
        assert!(body.check_against_parent(Some(&parent)).is_err(), "{body:?}");
    }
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
        let proposal = sign_record(Proposal { ballot: ballot.into(), body: build_body(), is_repeated: false });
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
