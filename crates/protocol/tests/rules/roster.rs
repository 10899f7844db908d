//! Validation of rosters and credentials.

use truckee_format::{PublicKey, encode_to_vec};
use truckee_protocol::{
    CredentialError, MAX_FEATURE_LEVEL, MAX_ROSTER_SERVERS, Role, Roster, RosterError, ServerEntry,
    ServerState, SignedRoster, VerifiedRoster,
};

use crate::fixtures::*;

fn validate_edited(edit: impl FnOnce(&mut ServerEntry)) -> Result<(), RosterError> {
    let mut roster = build_roster(3, 3);
    edit(&mut roster.servers[2]);
    roster.validate()
}

#[test]
fn roster_needs_the_authority_signature_and_valid_content() {
    let authority = create_authority_key();
    let get_error = |signed| VerifiedRoster::new(authority.get_public_key(), signed).unwrap_err();
    let foreign = create_manager_key().sign_record(build_roster(3, 3));
    assert_eq!(get_error(foreign), RosterError::WrongSignature);
    let mut edited = authority.sign_record(build_roster(3, 3));
    edited.content.servers[0].rack = "other".into();
    assert_eq!(get_error(edited), RosterError::WrongSignature);

    let mut oversized = build_roster(1, 1);
    oversized.servers.resize(MAX_ROSTER_SERVERS + 1, oversized.servers[0].clone());
    assert_eq!(get_error(authority.sign_record(oversized)), RosterError::TooLarge);
}

#[test]
fn invalid_fields_are_rejected() {
    let mut results = vec![validate_edited(|entry| entry.weight = 0)];
    for label in ["", " r", "r\r", "r\u{1b}r", &"r".repeat(65)] {
        results.push(validate_edited(|entry| entry.name = label.into()));
        results.push(validate_edited(|entry| entry.rack = label.into()));
    }
    for address in ["", "s.test", "s.test:", "s.test:0", "s.test:65536"] {
        results.push(validate_edited(|entry| entry.address = address.into()));
    }
    for result in results {
        assert!(matches!(result, Err(RosterError::InvalidField { .. })), "{result:?}");
    }
    assert_eq!(validate_edited(|entry| entry.address = "[::1]:7000".into()), Ok(()));
}

#[test]
fn duplicates_are_rejected_except_the_address_of_a_lost_server() {
    let first = build_roster(1, 1).servers.remove(0);
    let build_error =
        |server: &str, field| Err(RosterError::Duplicate { server: server.into(), field });
    assert_eq!(validate_edited(|entry| entry.id = first.id), build_error("s2", "key"));
    assert_eq!(validate_edited(|entry| entry.name = first.name), build_error("s0", "name"));
    let result = validate_edited(|entry| entry.address.clone_from(&first.address));
    assert_eq!(result, build_error("s2", "address"));
    let result =
        validate_edited(|entry| (entry.address, entry.state) = (first.address, ServerState::Lost));
    assert_eq!(result, Ok(()));
}

#[test]
fn credentials_need_the_authority_a_grantable_role_and_no_revocation() {
    let check_credential = |revoked_keys: Vec<PublicKey>, credential| {
        verify_roster(Roster { revoked_keys, ..build_roster(1, 1) }).check_credential(credential)
    };
    let (client, server) = (issue_credential(Role::Client), issue_credential(Role::Server));
    let self_signed = create_manager_key().sign_record(client.content.clone());
    assert_eq!(check_credential(vec![], &client), Ok(()));
    assert_eq!(check_credential(vec![client.key], &client), Err(CredentialError::Revoked));
    assert_eq!(check_credential(vec![], &server), Err(CredentialError::WrongRole));
    assert_eq!(check_credential(vec![], &self_signed), Err(CredentialError::WrongAuthority));
}

#[test]
fn host_and_feature_level_are_signed_in_record_version_2() {
    let (authority, released) = (create_authority_key(), build_roster(3, 3));
    let mut with_host = released.clone();
    with_host.servers[1].host = Some("host-1".into());
    let with_level = Roster { feature_level: 1, ..released.clone() };
    for (roster, expected_version) in [(released.clone(), 1), (with_host, 2), (with_level, 2)] {
        let bytes = encode_to_vec(&authority.sign_record(roster.clone()));
        let mut decoded: SignedRoster = borsh::from_slice(&bytes).unwrap();
        assert_eq!((bytes[0], &decoded.content), (expected_version, &roster));
        assert!(decoded.is_signed_by(&authority.get_public_key()));
        decoded.content = released.clone();
        assert_eq!(decoded.is_signed_by(&authority.get_public_key()), expected_version == 1);
    }
    assert!(validate_edited(|entry| entry.host = Some(String::new())).is_err());
}

#[test]
fn roster_with_an_unsupported_feature_level_is_rejected() {
    let feature_level = MAX_FEATURE_LEVEL + 1;
    let result = Roster { feature_level, ..build_roster(3, 3) }.validate();
    assert_eq!(result, Err(RosterError::UnsupportedFeatureLevel(feature_level)));
}
