//! The share counts that the default encoding gets on each shape of grid.

use truckee_format::Encoding;
use truckee_protocol::{PlacementError, RackLayout};

fn build_layout(rack_sizes: &[usize]) -> RackLayout {
    let labels: Vec<_> = (0..rack_sizes.len()).map(|index| index.to_string()).collect();
    let racks = labels.iter().zip(rack_sizes).flat_map(|(label, size)| vec![label.as_str(); *size]);
    RackLayout::from_racks(racks)
}

#[test]
fn default_matches_the_documented_table() {
    for (server_count, rack_counts, expected) in [
        (600, 9..=600, "3-of-10"),
        (10, 9..=10, "3-of-10"),
        (9, 9..=9, "3-of-9"),
        (600, 6..=8, "3-of-11"),
        (11, 6..=8, "3-of-11"),
        (10, 8..=8, "2-of-8"),
        (10, 5..=7, "2-of-10"),
        (600, 5..=5, "3-of-14"),
        (13, 5..=5, "2-of-10"),
        (600, 4..=4, "3-of-15"),
        (12, 4..=4, "2-of-12"),
        (10, 4..=4, "1-of-8"),
        (6, 6..=6, "1-of-6"),
    ] {
        for rack_count in rack_counts {
            let layout = RackLayout::from_counts(server_count, rack_count);
            let encoding = layout.resolve_encoding(Encoding::default()).unwrap();
            assert_eq!(encoding.format_counts(), expected, "{layout:?}");
            assert!(!encoding.is_adaptive());
        }
    }
}

/// Every grid of up to six racks with up to four servers each, and one rack that may be far larger.
#[test]
fn default_survives_two_racks_and_two_liars_or_is_refused() {
    for code in 0..5_usize.pow(7) {
        let mut sizes: Vec<_> = (0..7).map(|digit| code / 5_usize.pow(digit) % 5).collect();
        if !sizes.is_sorted() {
            continue;
        }
        sizes[6] *= sizes[6];
        let layout = build_layout(&sizes);
        let is_possible = layout.count_racks() >= 4 && sizes[..5].iter().sum::<usize>() >= 4;
        match layout.resolve_encoding(Encoding::default()) {
            Ok(encoding) => {
                let quorums = layout.compute_quorums(&encoding).unwrap();
                let holder_count = usize::from(quorums.write - quorums.two_rack_shares);
                assert!(is_possible && holder_count >= encoding.needed_shares() + 2, "{sizes:?}");
            }
            Err(PlacementError::NoDurableEncoding { .. }) => assert!(!is_possible, "{sizes:?}"),
            Err(error) => panic!("{sizes:?}: {error}"),
        }
    }
}

#[test]
fn only_adaptive_counts_are_replaced() {
    let layout = RackLayout::from_counts(20, 5);
    let explicit = Encoding::new(3, 10, 2, 4096).unwrap();
    assert_eq!(layout.resolve_encoding(explicit), Ok(explicit));
    let large_segments = Encoding::default().with_segment_bytes(65536).unwrap();
    assert_eq!(layout.resolve_encoding(large_segments).ok(), Encoding::new(3, 14, 2, 65536).ok());
}
