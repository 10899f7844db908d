//! The limits of a retained list, and the rule for its successor.

use truckee_format::{
    AutomaticRetention, Entropy, Hash, MAX_NAME_BYTES, MAX_RETAINED_VERSIONS, ReadKey,
    RetainedEntry, RetainedList, RetainedListError, SealedName, Stamp, StampRange, Version,
    encode_to_vec,
};

const STAMPS: Option<StampRange> = Some(StampRange { after: Stamp(0), through: Stamp(1) });

fn seal_name(name: &str) -> Option<SealedName> {
    ReadKey::from_secret([1; 32]).seal_name(name, &Entropy::from_seed([1; 32])).ok()
}

fn build_entry(version: u64) -> RetainedEntry {
    RetainedEntry {
        version: Version(version),
        root_digest: Hash([1; 32]),
        size: 1,
        writer_name: None,
        replaced_unix_ms: 1,
        automatic: Some(AutomaticRetention { expiry_unix_ms: 9, ..Default::default() }),
        name: None,
        stamps: None,
    }
}

#[test]
fn each_reason_has_its_own_limit() {
    let build_named =
        |version| RetainedEntry { automatic: None, name: seal_name("a"), ..build_entry(version) };
    let build_stamped =
        |version| RetainedEntry { automatic: None, stamps: STAMPS, ..build_entry(version) };
    let entries: Vec<_> = ((1..=145).map(build_entry))
        .chain((146..=177).map(build_named))
        .chain((178..=305).map(build_stamped))
        .collect();
    assert_eq!(entries.len(), MAX_RETAINED_VERSIONS);
    let list = RetainedList::new(entries.clone()).unwrap();
    assert_eq!(borsh::from_slice::<RetainedList>(&encode_to_vec(&list)).unwrap(), list);
    for extra_entry in [build_entry(306), build_named(306), build_stamped(306)] {
        let result = RetainedList::new([entries.clone(), vec![extra_entry]].concat());
        assert!(matches!(result, Err(RetainedListError::TooManyEntries { .. })), "{result:?}");
    }
}

#[test]
fn decoding_rejects_a_malformed_list() {
    let stamps = Some(StampRange { after: Stamp(1), through: Stamp(1) });
    for entries in [
        vec![build_entry(2), build_entry(1)],
        vec![build_entry(1), build_entry(1)],
        vec![build_entry(0)],
        vec![RetainedEntry { automatic: None, ..build_entry(1) }],
        vec![RetainedEntry { stamps, ..build_entry(1) }],
    ] {
        assert!(borsh::from_slice::<RetainedList>(&encode_to_vec(&entries)).is_err());
    }
}

#[test]
fn successor_adds_only_the_parent() {
    let stamped_entry = RetainedEntry { stamps: STAMPS, ..build_entry(4) };
    let previous = RetainedList::new(vec![build_entry(2), stamped_entry.clone()]).unwrap();
    let check_entries =
        |entries| previous.check_successor(&RetainedList::new(entries).unwrap(), Version(7));
    let renamed_entry = RetainedEntry { automatic: None, name: seal_name("a"), ..build_entry(2) };
    assert_eq!(check_entries(vec![]), Ok(()));
    assert_eq!(check_entries(vec![stamped_entry, build_entry(7)]), Ok(()));
    assert_eq!(check_entries(vec![build_entry(4)]), Ok(()));
    for entry in [
        // A name would postpone the expiry of a version that a share may have freed.
        renamed_entry,
        build_entry(3),
        build_entry(8),
        RetainedEntry { root_digest: Hash([2; 32]), ..build_entry(2) },
        RetainedEntry { stamps: STAMPS, ..build_entry(2) },
    ] {
        let expected = Err(RetainedListError::UnknownVersion(entry.version));
        assert_eq!(check_entries(vec![entry]), expected);
    }
}

#[test]
fn name_or_snapshot_prevents_expiry() {
    assert_eq!(build_entry(1).get_expiry_unix_ms(), Some(9));
    assert_eq!(RetainedEntry { name: seal_name("a"), ..build_entry(1) }.get_expiry_unix_ms(), None);
    assert_eq!(RetainedEntry { stamps: STAMPS, ..build_entry(1) }.get_expiry_unix_ms(), None);
}

#[test]
fn sealed_name_is_bounded_and_needs_its_key() {
    let name = "é".repeat(MAX_NAME_BYTES / 2);
    let sealed = seal_name(&name).unwrap();
    assert_eq!(ReadKey::from_secret([1; 32]).open_name(&sealed).unwrap(), name);
    assert!(ReadKey::from_secret([2; 32]).open_name(&sealed).is_err());
    assert_eq!(seal_name(&(name + "a")), None);
    assert!(borsh::from_slice::<SealedName>(&encode_to_vec(&vec![0u8; 97])).is_err());
}
