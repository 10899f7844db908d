//! The quorum table, and the intersection properties of every encoding.

use truckee_format::{Encoding, MAX_SHARE_COUNT, ShareIndex};
use truckee_protocol::{QuorumError, Quorums};

use crate::fixtures::collect_shares;

/// Computes the quorums for shares that are spread evenly over `rack_count` racks.
fn compute_quorums(encoding: &Encoding, rack_count: usize) -> Result<Quorums, QuorumError> {
    const LABELS: &str = "abcdefghijklmnopqrstuvwxyz012345";
    let racks = (0..encoding.total_shares()).map(|index| &LABELS[index % rack_count..][..1]);
    Quorums::compute(encoding, racks)
}

#[test]
fn default_encoding_matches_the_quorum_table() {
    for (rack_counts, [two_rack_shares, write, read]) in
        [(10..=12, [2, 7, 6]), (9..=9, [3, 8, 5]), (5..=8, [4, 8, 5]), (4..=4, [6, 9, 4])]
    {
        for rack_count in rack_counts {
            let expected = Quorums { write, read, two_rack_shares };
            assert_eq!(compute_quorums(&Encoding::default(), rack_count), Ok(expected));
        }
    }
    for rack_count in 1..=3 {
        let result = compute_quorums(&Encoding::default(), rack_count);
        assert!(matches!(result, Err(QuorumError::RackTooFull { limit: 3, .. })), "{result:?}");
    }
}

#[test]
fn write_quorum_of_all_shares_is_refused() {
    let result = compute_quorums(&Encoding::new(8, 10, 2, 4096).unwrap(), 10);
    assert!(matches!(result, Err(QuorumError::WriteQuorumTooLarge { write: 10, .. })));
}

#[test]
fn quorums_of_every_encoding_intersect_and_survive_two_racks() {
    let mut accepted_count = 0;
    for total in 2..=MAX_SHARE_COUNT {
        let parameters = (1..total).flat_map(|needed| (0..total).map(move |liars| (needed, liars)));
        for (needed, liars) in parameters {
            let Ok(encoding) = Encoding::new(needed, total, liars, 4096) else { continue };
            for rack_count in 1..=total {
                let Ok(quorums) = compute_quorums(&encoding, rack_count.into()) else { continue };
                let Quorums { write, read, two_rack_shares } = quorums;
                let context = (encoding, quorums);
                let lost_count = (0..total).filter(|index| index % rack_count < 2).count();
                assert_eq!(usize::from(two_rack_shares), lost_count, "{context:?}");
                assert!(write < total, "one failed server blocks writes: {context:?}");
                assert!(2 * write > total + liars, "W and W share no honest server: {context:?}");
                assert!(
                    write + read > total + liars,
                    "W and R share no honest server: {context:?}"
                );
                assert!(write >= two_rack_shares + needed, "two racks lose data: {context:?}");
                assert!(read + two_rack_shares <= total, "two racks block reads: {context:?}");
                accepted_count += 1;
            }
        }
    }
    assert!(accepted_count > 10_000, "only {accepted_count} configurations were checked");
}

#[test]
fn predicates_change_exactly_at_their_thresholds() {
    let encoding = Encoding::default();
    let [ten_racks, five_racks] = [10, 5].map(|count| compute_quorums(&encoding, count).unwrap());
    for count in 0..=10 {
        let shares = collect_shares(0..count);
        assert_eq!(ten_racks.is_write_quorum(shares), count >= 7);
        assert_eq!(ten_racks.is_read_quorum(shares), count >= 6);
        assert_eq!(ten_racks.is_sync_quorum(shares), count >= 5);
        assert_eq!(
            ten_racks.is_recovery_quorum(&encoding, shares, collect_shares(0..10)),
            count >= 7
        );
        assert_eq!(ten_racks.is_recovery_quorum(&encoding, shares, shares), count >= 6);
        for (live_count, min_count) in [(8, 8), (7, 5), (6, 5), (5, 5)] {
            let live = collect_shares(0..live_count);
            let is_quorum =
                five_racks.is_recovery_quorum(&encoding, shares.intersection(live), live);
            assert_eq!(is_quorum, count >= min_count);
        }
        let four_racks = compute_quorums(&encoding, 4).unwrap();
        let live = collect_shares(0..8);
        assert_eq!(
            four_racks.is_recovery_quorum(&encoding, shares.intersection(live), live),
            count >= 7
        );
    }
}

#[test]
fn share_set_holds_the_highest_index() {
    let (mut first, second) = (collect_shares([0, 5, 31]), collect_shares([5, 6]));
    assert_eq!(Vec::from_iter(first.iter()), [0, 5, 31].map(ShareIndex));
    assert_eq!(first.union(second), collect_shares([0, 5, 6, 31]));
    assert_eq!(first.intersection(second), collect_shares([5]));
    first.remove(ShareIndex(5));
    assert_eq!(first, collect_shares([0, 5, 31]).difference(second));
    assert_eq!(first.count_shares(), 2);
}
