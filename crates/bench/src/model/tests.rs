//! The verifier must accept every correct history, and catch each kind of wrong result.

use proptest::prelude::*;

use super::*;
use crate::content::SECTOR_BYTES;

const SECTOR: u64 = SECTOR_BYTES as u64;
const SIZE: u64 = 16 * SECTOR;
const CONTENT: Content = Content { seed: 7 };

/// A model beside the true bytes of every version. Version 1 is at index 0.
struct Fixture {
    model: FileModel,
    versions: Vec<Vec<u8>>,
    write_count: u64,
}

impl Fixture {
    fn new() -> Self {
        Self {
            model: FileModel::new(Version(1), vec![(0..SIZE, Tag::PREPARED)]),
            versions: vec![CONTENT.generate_data(0..SIZE, Tag::PREPARED)],
            write_count: 0,
        }
    }

    fn get_latest_version(&self) -> Version {
        Version(self.versions.len() as u64)
    }

    /// Registers a write of `sectors`, and returns the file's bytes with it applied.
    fn begin_write(&mut self, client_index: usize, sectors: Range<u64>) -> (OperationId, Vec<u8>) {
        self.write_count += 1;
        let (range, tag) = (sectors.start * SECTOR..sectors.end * SECTOR, Tag(self.write_count));
        let mut data = self.versions.last().unwrap().clone();
        data[range.start as usize..range.end as usize]
            .copy_from_slice(&CONTENT.generate_data(range.clone(), tag));
        (self.model.begin_write(client_index, range, tag), data)
    }

    fn commit_write(&mut self, sectors: Range<u64>) {
        let (id, data) = self.begin_write(0, sectors);
        self.versions.push(data);
        self.model.finish_write(id, WriteOutcome::Acknowledged(self.get_latest_version()));
    }

    fn finish_read(&mut self, id: OperationId, version: u64, data: Vec<u8>) {
        let result = ReadResult { version: Version(version), size: SIZE, data: data.into() };
        self.model.finish_read(id, decode_read(CONTENT, SIZE, &(0..SIZE), &result));
    }

    /// Has the model judge a whole-file read, and returns the first violation so far.
    fn judge_read(&mut self, version: u64, data: Vec<u8>) -> Option<Violation> {
        let id = self.model.begin_read();
        self.finish_read(id, version, data);
        self.model.get_verdict().first_violation
    }
}

/// Returns a fixture at version 3, whose versions 2 and 3 both wrote sectors 2 to 5.
fn build_edited_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.commit_write(2..6);
    fixture.commit_write(2..6);
    fixture
}

fn assert_wrong_data(violation: Option<Violation>, sector: u64) {
    let is_expected =
        matches!(violation, Some(Violation::WrongData { offset, .. }) if offset == sector * SECTOR);
    assert!(is_expected, "{violation:?}");
}

#[test]
fn catches_a_flipped_bit_at_every_byte() {
    for index in 0..SIZE {
        let mut fixture = build_edited_fixture();
        let mut data = fixture.versions[2].clone();
        data[index as usize] ^= 1 << (index % 8);
        let expected = Violation::Corrupt { version: Version(3), offset: index / SECTOR * SECTOR };
        assert_eq!(fixture.judge_read(3, data), Some(expected));
    }
}

#[test]
fn catches_zeros_and_short_reads() {
    let violation = Fixture::new().judge_read(1, vec![0; SIZE as usize]);
    assert_eq!(violation, Some(Violation::Corrupt { version: Version(1), offset: 0 }));
    let violation = Fixture::new().judge_read(1, CONTENT.generate_data(0..SECTOR, Tag::PREPARED));
    assert!(matches!(violation, Some(Violation::WrongLength { .. })));
}

#[test]
fn catches_sectors_of_another_offset_or_file() {
    let mut data = Fixture::new().versions.remove(0);
    data.copy_within(..SECTOR_BYTES, 9 * SECTOR_BYTES);
    assert_wrong_data(Fixture::new().judge_read(1, data), 9);
    let data = Content { seed: 8 }.generate_data(0..SIZE, Tag::PREPARED);
    assert_wrong_data(Fixture::new().judge_read(1, data), 0);
}

#[test]
fn catches_a_stale_version() {
    let mut fixture = build_edited_fixture();
    let expected = Violation::StaleRead { version: Version(2), acknowledged: Version(3) };
    assert_eq!(fixture.judge_read(2, fixture.versions[1].clone()), Some(expected));
}

#[test]
fn catches_stale_data_under_the_latest_version() {
    let mut fixture = build_edited_fixture();
    assert_wrong_data(fixture.judge_read(3, fixture.versions[1].clone()), 2);
}

#[test]
fn catches_a_mix_of_two_versions_that_are_both_allowed() {
    for (version, wrong_sector) in [(1, 2), (2, 4)] {
        let mut fixture = Fixture::new();
        let read = fixture.model.begin_read();
        fixture.commit_write(2..6);
        let boundary = 4 * SECTOR_BYTES;
        let data = [&fixture.versions[1][..boundary], &fixture.versions[0][boundary..]].concat();
        fixture.finish_read(read, version, data);
        assert_wrong_data(fixture.model.get_verdict().first_violation, wrong_sector);
    }
}

#[test]
fn judges_a_read_of_an_open_write_by_its_outcome() {
    for (outcome, is_correct) in [
        (WriteOutcome::Acknowledged(Version(2)), true),
        (WriteOutcome::Resolved(Version(2)), true),
        (WriteOutcome::Acknowledged(Version(3)), false),
        (WriteOutcome::NotApplied, false),
    ] {
        let mut fixture = Fixture::new();
        let (write, data) = fixture.begin_write(0, 1..2);
        assert_eq!(fixture.judge_read(2, data), None);
        assert_eq!(fixture.model.get_verdict().unchecked_count, 1);
        fixture.model.finish_write(write, outcome);
        let verdict = fixture.model.get_verdict();
        assert_eq!((verdict.unchecked_count, verdict.violation_count == 0), (0, is_correct));
    }
}

#[test]
fn catches_two_winners_and_a_reused_version() {
    let mut fixture = Fixture::new();
    let writes = [0, 1].map(|client_index| fixture.begin_write(client_index, 0..1).0);
    for write in writes {
        fixture.model.finish_write(write, WriteOutcome::Acknowledged(Version(2)));
    }
    let expected = Violation::TwoWinners { version: Version(2) };
    assert_eq!(fixture.model.get_verdict().first_violation, Some(expected));

    let mut fixture = build_edited_fixture();
    let (write, _) = fixture.begin_write(0, 0..1);
    fixture.model.finish_write(write, WriteOutcome::Acknowledged(Version(3)));
    let expected = Violation::StaleWrite { version: Version(3), acknowledged: Version(3) };
    assert_eq!(fixture.model.get_verdict().first_violation, Some(expected));
}

#[test]
fn generated_bytes_are_evenly_distributed() {
    let mut counts = [0_u32; 256];
    for byte in CONTENT.generate_data(0..1 << 20, Tag::PREPARED) {
        counts[usize::from(byte)] += 1;
    }
    assert!(counts.iter().all(|count| (3700..4500).contains(count)), "{counts:?}");
}

proptest! {
    /// Operations overlap, writes share versions or fail, and results arrive in any order.
    #[test]
    fn accepts_correct_histories_and_retains_only_extents(
        steps in prop::collection::vec((0..7_u8, 0..16_u64, 1..6_u64), 0..120),
    ) {
        let mut fixture = Fixture::new();
        let (mut writes, mut reads, mut read_count) = (Vec::new(), Vec::new(), 0);
        let mut is_version_open = false;
        let draining_steps = [(5, 0, 0), (6, 0, 0)].into_iter().cycle().take(2 * steps.len());
        for (action, position, length) in steps.into_iter().chain(draining_steps) {
            match action {
                0..=2 => {
                    let (id, data) = fixture.begin_write(0, position..16.min(position + length));
                    if action == 2 {
                        writes.push((id, WriteOutcome::NotApplied));
                        continue;
                    }
                    if action == 1 && is_version_open {
                        fixture.versions.pop();
                    }
                    fixture.versions.push(data);
                    writes.push((id, WriteOutcome::Acknowledged(fixture.get_latest_version())));
                }
                3 | 4 => reads.push((fixture.model.begin_read(), fixture.get_latest_version().0)),
                5 if !writes.is_empty() => {
                    let (id, outcome) = writes.remove(position as usize % writes.len());
                    fixture.model.finish_write(id, outcome);
                }
                6 if !reads.is_empty() => {
                    let (id, oldest) = reads.remove(position as usize % reads.len());
                    let version = fixture.get_latest_version().0.min(oldest + length);
                    fixture.finish_read(id, version, fixture.versions[version as usize - 1].clone());
                    read_count += 1;
                }
                _ => {}
            }
            is_version_open = action <= 1;
        }
        let verdict = fixture.model.get_verdict();
        prop_assert_eq!(verdict.first_violation, None);
        prop_assert_eq!(verdict.verified_bytes, read_count * SIZE);
        prop_assert!(fixture.model.recent_writes.is_empty() && fixture.model.floors.is_empty());
    }
}
