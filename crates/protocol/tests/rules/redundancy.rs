//! The check that authorizes freeing a former share.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{Encoding, Hash, Version};
use truckee_protocol::machine::repair::{FreeingReason, RedundancyCheck, RedundancyVerdict};
use truckee_protocol::machine::share::{MemoryShare, ShareHost};
use truckee_protocol::{PlacementCertificate, ShareReport, SyncState};

use crate::fixtures::*;

/// Judges a 9-of-15 file with `live_count` members that are not lost. `change_report` is applied to all
/// but `holder_count` of them.
fn judge_archived_file(
    live_count: u8,
    holder_count: u8,
    change_report: fn(&mut ShareReport),
) -> RedundancyVerdict {
    let encoding = Encoding::new(9, 15, 2, 4096).unwrap();
    let placement = build_placement(encoding, &build_roster(15, 15).servers).unwrap();
    let certificate = PlacementCertificate { placement, manager: None };
    let placement = Arc::new(create_file_key().sign_record(certificate));
    let root = build_body(None, 1).build_root(encoding, Hash([1; 32]));
    let root = Arc::new(create_file_key().sign_root(root));
    let live_shares = collect_shares(0..live_count);
    let reports = BTreeMap::from_iter(live_shares.iter().map(|index| {
        let mut share = MemoryShare::new(&placement, index);
        share.apply_root(&root, Arc::default());
        let mut report = share.build_report();
        if index.0 >= holder_count {
            change_report(&mut report);
        }
        (index, (report, SyncState::Synced))
    }));
    let mut check = RedundancyCheck::new(placement, live_shares, FreeingReason::Unusable);
    assert_eq!(check.judge_round(Some(&root), &reports), RedundancyVerdict::Repeat);
    check.judge_round(Some(&root), &reports)
}

#[test]
fn former_share_is_needed_while_too_few_members_can_decode_the_file() {
    use RedundancyVerdict::{Needed, Redundant};
    let lag: fn(&mut ShareReport) = |report| report.acceptor.applied_version = Version(0);
    let damage: fn(&mut ShareReport) =
        |report| report.retention.missing_versions = vec![Version(1)];
    for (live_count, holder_count, expected) in [
        (7, 7, Needed),
        (10, 8, Needed),
        (9, 9, Redundant),
        (12, 10, Needed),
        (12, 11, Redundant),
        (15, 13, Redundant),
    ] {
        for change_report in [lag, damage] {
            let verdict = judge_archived_file(live_count, holder_count, change_report);
            assert_eq!(verdict, expected, "{holder_count} holders of {live_count} live members");
        }
    }
}
