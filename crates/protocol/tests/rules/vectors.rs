//! Checks that the test vectors in `docs/format.md` are the bytes that the code produces.

use data_encoding::HEXLOWER;
use truckee_format::{
    Ballot, Capability, Encoding, Entropy, Hash, Proposal, ProposalBody, ProposalKind,
    SegmentCodec, WriteId, WriteKey, compute_changes, encode_to_vec, fold_tree,
};
use truckee_protocol::{Placement, PlacementCertificate, Role};

use crate::fixtures::*;

const DOCUMENT: &str = include_str!("../../../../docs/format.md");

/// Returns the `name = value` entries of the `vectors` block. An indented line continues a value.
fn parse_vectors() -> Vec<(String, String)> {
    let lines = DOCUMENT.lines().skip_while(|line| *line != "```vectors").skip(1);
    let mut vectors = Vec::<(String, String)>::new();
    for line in lines.take_while(|line| *line != "```") {
        match line.split_once('=') {
            Some((name, value)) => vectors.push((name.trim().into(), value.trim().into())),
            None => vectors.last_mut().unwrap().1.push_str(line.trim()),
        }
    }
    vectors
}

fn compute_vectors() -> Vec<(String, String)> {
    let (encoding, entropy) = (Encoding::default(), Entropy::from_seed([0; 32]));
    let key = WriteKey::from_secret(std::array::from_fn(|index| index as u8));
    let (file_id, signer) = (key.get_file_id(), key.get_signing_key());
    let capability = Capability::Write(key.clone());

    let plaintext: Vec<u8> = (0..4096).map(|index| (index % 251) as u8).collect();
    let codec = SegmentCodec::new(encoding);
    let encoded = codec.encode_segments(key.get_read_key(), &entropy, 5, &plaintext);
    let changes = compute_changes(5, &encoded.leaves);
    let tree_root = fold_tree(&changes, &[Hash::HOLE; 30]).unwrap();
    let body = ProposalBody {
        size: 6 * 4096,
        metadata: key.get_read_key().encrypt_metadata(b"meta", &entropy),
        changes,
        ..ProposalBody::from_parent(file_id, None, WriteId(3), ProposalKind::Legacy)
    };
    let ballot = signer.sign_record(Ballot { counter: 1, writer_id: 2 });
    let proposal = signer.sign_record(Proposal {
        ballot: ballot.clone().into(),
        body: body.clone(),
        is_repeated: false,
    });
    let root = signer.sign_root(body.build_root(encoding, tree_root));
    let placement = Placement { file_id, ..build_default_placement() };
    let placement = signer.sign_record(PlacementCertificate { placement, manager: None });
    let roster = create_authority_key().sign_record(build_roster(1, 1));

    let texts = [
        ("write_capability", capability.expose_text()),
        ("read_capability", capability.to_read().unwrap().expose_text()),
        ("verify_capability", capability.to_verify().expose_text()),
    ];
    let byte_strings: [(_, &[u8]); _] = [
        ("file_id", &file_id.0.0),
        ("segment_salt", &encoded.shares[0][..16]),
        ("block_0_bytes_16_to_48", &encoded.shares[0][16..48]),
        ("block_9_bytes_0_to_32", &encoded.shares[9][..32]),
        ("path_9", &encoded.shares[9][encoding.block_bytes()..]),
        ("segment_hash", &encoded.leaves[0].0),
        ("tree_root", &tree_root.0),
        ("sealed_metadata", &body.metadata.0),
        ("signed_ballot", &encode_to_vec(&ballot)),
        ("proposal_digest", &body.compute_digest().0),
        ("proposal_signature", &proposal.signature.0),
        ("signed_root", &encode_to_vec(&root)),
        ("root_digest", &root.compute_digest().0),
        ("placement_signature", &placement.signature.0),
        ("signed_roster", &encode_to_vec(&roster)),
        ("signed_credential", &encode_to_vec(&issue_credential(Role::Manager))),
    ];
    let hex_texts = byte_strings.map(|(name, bytes)| (name, HEXLOWER.encode(bytes)));
    texts.into_iter().chain(hex_texts).map(|(name, value)| (name.into(), value)).collect()
}

#[test]
fn documented_vectors_equal_the_computed_ones() {
    let (documented, computed) = (parse_vectors(), compute_vectors());
    assert_eq!(documented.len(), computed.len());
    for (documented, computed) in documented.iter().zip(&computed) {
        assert_eq!(documented, computed);
    }
}
