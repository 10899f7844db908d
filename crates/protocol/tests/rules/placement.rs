//! Server selection, placement validation and the placement register.

use std::collections::BTreeMap;

use proptest::prelude::*;
use truckee_format::{Ballot, Encoding, FileId, PublicKey, SigningKey, hash_record};
use truckee_protocol::{
    CredentialError, Epoch, ManagerBallot, Placement, PlacementCertificate, PlacementError,
    PlacementProposal, PlacementRegister, Refusal, Role, Roster, ServerState, SignedCredential,
    SignedPlacementProposal, rank_servers, select_servers,
};

use crate::fixtures::*;

fn derive_file_id(seed: u32) -> FileId {
    FileId(PublicKey(hash_record("test", &seed).0))
}

fn check_placement(
    placement: Placement,
    manager: Option<SignedCredential>,
    signer: &SigningKey,
) -> Result<(), PlacementError> {
    let signed = signer.sign_record(PlacementCertificate { placement, manager });
    verify_roster(build_roster(10, 10)).check_placement(&get_file_id(), &signed)
}

fn build_next_placement() -> Placement {
    Placement { epoch: Epoch(1), ..build_default_placement() }
}

fn propose_placement(counter: u64, placement: Placement) -> SignedPlacementProposal {
    let key = create_manager_key();
    let ballot = key.sign_record(ManagerBallot {
        file_id: get_file_id(),
        epoch: Epoch(0),
        ballot: Ballot { counter, writer_id: 1 },
        manager: issue_credential(Role::Manager),
    });
    key.sign_record(PlacementProposal { ballot, placement })
}

proptest! {
    #[test]
    fn selection_is_as_even_as_the_racks_allow(
        racks in prop::collection::vec(0..12_u8, 0..40),
        seed: u32,
    ) {
        let mut roster = build_roster(racks.len() as u8, 1);
        for (entry, rack) in roster.servers.iter_mut().zip(&racks) {
            entry.rack = format!("r{rack}");
        }
        let selected = select_servers(&rank_servers(&roster, &derive_file_id(seed)), &[], 10);
        prop_assert_eq!(selected.len(), racks.len().min(10));
        let mut share_counts = BTreeMap::<&str, usize>::new();
        for (index, entry) in selected.iter().enumerate() {
            prop_assert!(!selected[..index].contains(entry));
            *share_counts.entry(&entry.rack).or_default() += 1;
        }
        let fullest = share_counts.values().copied().max().unwrap_or(0);
        for unused in roster.servers.iter().filter(|entry| !selected.contains(entry)) {
            prop_assert!(share_counts.get(unused.rack.as_str()).unwrap_or(&0) + 1 >= fullest);
        }
    }

    #[test]
    fn losing_a_server_keeps_the_order_of_the_others(lost_index in 0..20_usize, seed: u32) {
        let (roster, file_id) = (build_roster(20, 5), derive_file_id(seed));
        let mut changed = roster.clone();
        changed.servers[lost_index].state = ServerState::Lost;
        changed.servers.reverse();
        let mut expected = rank_servers(&roster, &file_id);
        expected.retain(|entry| entry.id != roster.servers[lost_index].id);
        prop_assert_eq!(rank_servers(&changed, &file_id), expected);
    }
}

#[test]
fn replacement_avoids_occupied_racks() {
    let roster = build_roster(10, 3);
    let occupied = [6, 9, 7].map(|index| &roster.servers[index]);
    let selected = select_servers(&Vec::from_iter(&roster.servers[..6]), &occupied, 2);
    assert_eq!(selected, [&roster.servers[2], &roster.servers[1]]);
}

#[test]
fn servers_of_a_rack_receive_shares_in_proportion_to_weight() {
    let mut roster = build_roster(20, 10);
    roster.servers[10..].iter_mut().for_each(|entry| entry.weight = 3);
    let mut share_counts = BTreeMap::<_, u32>::new();
    for seed in 0..4000 {
        for entry in select_servers(&rank_servers(&roster, &derive_file_id(seed)), &[], 10) {
            *share_counts.entry(entry.id).or_default() += 1;
        }
    }
    for entry in &roster.servers {
        // The standard deviation is 27 shares.
        let share_count = share_counts[&entry.id];
        assert!(share_count.abs_diff(1000 * entry.weight) < 120, "{entry:?} has {share_count}");
    }
}

#[test]
fn placement_needs_distinct_servers_in_enough_racks() {
    let (encoding, servers) = (Encoding::default(), build_roster(9, 9).servers);
    let expected = Err(PlacementError::TooFewServers { total: 10, available: 9 });
    assert_eq!(build_placement(encoding, &servers), expected);
    assert_eq!(build_placement(encoding, servers.iter().chain(&servers[..1])), expected);
    let error = build_placement(encoding, &build_roster(10, 3).servers).unwrap_err();
    assert!(error.to_string().starts_with("too few racks"), "{error}");
}

#[test]
fn signed_placement_cannot_misstate_quorums_or_racks() {
    let (mut wrong_quorum, mut wrong_rack) = (build_default_placement(), build_default_placement());
    wrong_quorum.quorums.write -= 1;
    wrong_rack.members[0].rack = "other".into();
    for placement in [wrong_quorum, wrong_rack] {
        let result = check_placement(placement, None, &create_file_key());
        assert_eq!(result, Err(PlacementError::Inconsistent));
    }
}

#[test]
fn file_key_signs_only_epoch_zero_and_managers_only_later_epochs() {
    let (file_key, manager_key) = (create_file_key(), create_manager_key());
    let (first, next) = (build_default_placement(), build_next_placement());
    let manager = Some(issue_credential(Role::Manager));
    assert_eq!(check_placement(first.clone(), None, &file_key), Ok(()));
    assert_eq!(check_placement(next.clone(), manager.clone(), &manager_key), Ok(()));

    let other_file = Placement { file_id: derive_file_id(0), ..next.clone() };
    for result in [
        check_placement(first.clone(), None, &manager_key),
        check_placement(first, manager.clone(), &manager_key),
        check_placement(next.clone(), None, &file_key),
        check_placement(other_file, manager.clone(), &manager_key),
    ] {
        assert_eq!(result, Err(PlacementError::WrongSignature));
    }
    assert!(check_placement(next.clone(), manager, &file_key).is_err());
    let result = check_placement(next, Some(issue_credential(Role::Client)), &manager_key);
    assert_eq!(result, Err(CredentialError::WrongRole.into()));
}

#[test]
fn lost_and_omitted_servers_are_not_live() {
    let mut roster = build_roster(9, 9);
    roster.servers[0].state = ServerState::Lost;
    roster.servers[1].state = ServerState::Draining;
    let roster = verify_roster(Roster { serial: 2, ..roster });
    assert_eq!(build_default_placement().get_live_shares(&roster), collect_shares(1..9));
}

#[test]
fn register_keeps_the_candidate_of_the_highest_ballot() {
    let low = propose_placement(1, build_next_placement());
    let high = propose_placement(2, Placement { roster_serial: 2, ..build_next_placement() });
    let mut registers: [PlacementRegister; 3] = Default::default();
    assert_eq!(PlacementRegister::find_required_placement(&registers), None);
    registers[0].accept_proposal(&high).unwrap();
    registers[1].accept_proposal(&low).unwrap();
    registers[2].promise_ballot(&high.ballot).unwrap();
    for index in [0, 2] {
        let expected = Refusal::RegisterPreempted(Box::new(high.ballot.clone()));
        assert_eq!(registers[index].accept_proposal(&low), Err(expected));
    }
    assert_eq!(PlacementRegister::find_required_placement(&registers), Some(&high.placement));
}

#[test]
fn register_candidate_must_succeed_the_current_placement() {
    let (roster, current) = (verify_roster(build_roster(10, 10)), build_default_placement());
    let is_valid =
        |placement| roster.is_valid_placement_proposal(&current, &propose_placement(1, placement));
    assert!(is_valid(build_next_placement()));
    assert!(!is_valid(Placement { epoch: Epoch(2), ..build_next_placement() }));
    assert!(!is_valid(Placement { file_id: derive_file_id(0), ..build_next_placement() }));
    let encoding = Encoding::new(3, 10, 2, 8192).unwrap();
    assert!(!is_valid(Placement { encoding, ..build_next_placement() }));
    let ballot = propose_placement(1, build_next_placement()).content.ballot;
    assert!(!roster.is_valid_manager_ballot(&build_next_placement(), &ballot));
}
