//! Checks one file's operations against promises 1 to 3.
//!
//! `truckee-checker` needs the version of every result, which NBD and `truckee read` do not report.
//! This checker needs only a total order of each sector's writes. The workload provides it: the
//! concurrent writes of one client never overlap, and a file without versions has one writer.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Instant;

use crate::history::{Action, Operation, Tag, WriteOutcome};

/// Returns a description of the first violation unless `condition` holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

struct AppliedWrite<'a> {
    operation: &'a Operation,
    tag: Tag,
    version: Option<u64>,
    is_conditional: bool,
    /// Every operation that starts after this time must observe the write.
    visible_time: Option<Instant>,
}

/// The highest version that was reported up to each time.
struct Timeline(Vec<(Instant, u64)>);

impl Timeline {
    fn from_reports(mut reports: Vec<(Instant, u64)>) -> Self {
        reports.sort_unstable();
        reports.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(reports)
    }

    fn get_version_before(&self, time: Instant) -> u64 {
        let count = self.0.partition_point(|report| report.0 < time);
        self.0[..count].last().map_or(0, |report| report.1)
    }
}

struct FileModel<'a> {
    /// In the order of application.
    writes: Vec<AppliedWrite<'a>>,
    write_indexes: HashMap<Tag, usize>,
    /// The ascending indexes of each sector's writes.
    sector_writes: Vec<Vec<usize>>,
}

fn find_earliest(first: Option<Instant>, second: Option<Instant>) -> Option<Instant> {
    first.into_iter().chain(second).min()
}

/// Returns the writes that were reported as applied, and those of killed writers that were read.
fn list_applied_writes<'a>(operations: &[&'a Operation]) -> Result<Vec<AppliedWrite<'a>>, String> {
    let mut first_read_times = HashMap::<Tag, Instant>::new();
    for operation in operations {
        let Action::Read { runs, .. } = &operation.action else { continue };
        for (tag, _) in runs {
            let time = first_read_times.entry(*tag).or_insert(operation.end_time);
            *time = operation.end_time.min(*time);
        }
    }
    let mut writes = Vec::new();
    for &operation in operations {
        let Action::Write { tag, base_version, ref outcome, .. } = operation.action else {
            continue;
        };
        let read_time = first_read_times.get(&tag).copied();
        let expected_version = base_version.map(|base| base + 1);
        let (version, reported_time) = match *outcome {
            WriteOutcome::Applied { version } => (version, Some(operation.end_time)),
            _ if read_time.is_none() => continue,
            WriteOutcome::Unknown => (expected_version, None),
            _ => return Err(format!("promises 3 and 4: a rejected write was read: {operation:?}")),
        };
        let is_conditional = base_version.is_some();
        require!(
            !is_conditional || version == expected_version,
            "promise 3: the version does not follow base_version: {operation:?}"
        );
        let visible_time = find_earliest(reported_time, read_time);
        writes.push(AppliedWrite { operation, tag, version, is_conditional, visible_time });
    }
    Ok(writes)
}

impl<'a> FileModel<'a> {
    fn from_writes(mut writes: Vec<AppliedWrite<'a>>, sector_count: usize) -> Self {
        writes.sort_by_key(|write| (write.version.unwrap_or(u64::MAX), write.operation.start_time));
        // A write is visible as soon as one that overwrites a part of it is.
        let mut successor_times = vec![None; sector_count];
        for write in writes.iter_mut().rev() {
            let times = &mut successor_times[write.operation.sectors.clone()];
            write.visible_time = times.iter().copied().fold(write.visible_time, find_earliest);
            times.fill(write.visible_time);
        }
        let mut sector_writes = vec![Vec::new(); sector_count];
        for (index, write) in writes.iter().enumerate() {
            write.operation.sectors.clone().for_each(|sector| sector_writes[sector].push(index));
        }
        let write_indexes = writes.iter().map(|write| write.tag).zip(0..).collect();
        Self { writes, write_indexes, sector_writes }
    }

    fn list_observed_writes(&self, read: &Operation) -> Result<HashSet<usize>, String> {
        let Action::Read { runs, .. } = &read.action else { return Ok(HashSet::new()) };
        let indexes = runs.iter().map(|(tag, _)| self.write_indexes.get(tag).copied());
        let indexes: Option<_> = indexes.collect();
        indexes.ok_or_else(|| format!("promise 2: no write produced a sector of {read:?}"))
    }

    /// Returns the lowest version that the file has according to `operation`.
    fn get_reported_version(&self, operation: &Operation) -> Result<Option<u64>, String> {
        Ok(match operation.action {
            Action::Read { version: None, .. } => {
                let observed = self.list_observed_writes(operation)?;
                observed.into_iter().filter_map(|index| self.writes[index].version).max()
            }
            Action::Read { version, .. }
            | Action::Write { outcome: WriteOutcome::Applied { version }, .. } => version,
            Action::Write { outcome: WriteOutcome::Conflict, base_version, .. } => {
                base_version.map(|base| base + 1)
            }
            Action::Write { .. } | Action::FailedRead => None,
        })
    }

    fn check_write_versions(&self, timeline: &Timeline) -> Result<(), String> {
        let mut winners = BTreeMap::new();
        for write in &self.writes {
            let (operation, Some(version)) = (write.operation, write.version) else { continue };
            let earlier_version = timeline.get_version_before(operation.start_time);
            require!(
                version > earlier_version,
                "promise 3: version {earlier_version} was reported before {operation:?}"
            );
            let Some(other) = winners.insert(version, write) else { continue };
            require!(
                other.operation.client_index == operation.client_index
                    && !other.is_conditional
                    && !write.is_conditional,
                "promise 3: version {version} has two winners: {operation:?} and {:?}",
                other.operation
            );
        }
        Ok(())
    }

    /// Checks that each sector of `read` holds the last write of one prefix of the file's writes.
    fn check_read(&self, read: &Operation, timeline: &Timeline) -> Result<(), String> {
        let Action::Read { version, runs } = &read.action else { return Ok(()) };
        let earlier_version = timeline.get_version_before(read.start_time);
        require!(
            version.is_none_or(|version| version >= earlier_version),
            "promise 1: version {earlier_version} was reported before {read:?}"
        );
        require!(
            runs.iter().map(|run| run.1).sum::<usize>() == read.sectors.len(),
            "promise 2: wrong length in {read:?}"
        );
        let observed = self.list_observed_writes(read)?;
        let min_version = earlier_version.max(self.get_reported_version(read)?.unwrap_or(0));
        let mut min_time = read.start_time;
        for write in observed.iter().map(|index| &self.writes[*index]) {
            min_time = min_time.max(write.operation.start_time);
            require!(
                write.operation.start_time < read.end_time
                    && version.is_none_or(|version| write.version <= Some(version)),
                "promise 2: {read:?} has data of the later {:?}",
                write.operation
            );
        }
        let write_indexes = runs
            .iter()
            .flat_map(|(tag, count)| std::iter::repeat_n(self.write_indexes[tag], *count));
        for (sector, write_index) in read.sectors.clone().zip(write_indexes) {
            let indexes = &self.sector_writes[sector];
            let Ok(position) = indexes.binary_search(&write_index) else {
                return Err(format!("promise 2: sector {sector} is outside its write in {read:?}"));
            };
            let Some(next_index) = indexes.get(position + 1) else { continue };
            let next = &self.writes[*next_index];
            require!(
                !observed.contains(next_index)
                    && next.version.is_none_or(|version| version > min_version)
                    && next.visible_time.is_none_or(|time| time >= min_time),
                "promises 1 and 2: sector {sector} of {read:?} lacks {:?}",
                next.operation
            );
        }
        Ok(())
    }
}

/// Returns the first violation. A read or a conflict also obliges later
/// operations to observe its version.
pub fn check_file(operations: &[&Operation]) -> Result<(), String> {
    let sector_count = operations.iter().map(|operation| operation.sectors.end).max().unwrap_or(0);
    let writes = list_applied_writes(operations)?;
    let model = FileModel::from_writes(writes, sector_count);
    let mut reports = Vec::new();
    for operation in operations {
        let version = model.get_reported_version(operation)?;
        reports.extend(version.map(|version| (operation.end_time, version)));
    }
    let timeline = Timeline::from_reports(reports);
    model.check_write_versions(&timeline)?;
    operations.iter().try_for_each(|operation| model.check_read(operation, &timeline))
}

mod tests {
    use std::ops::Range;
    use std::sync::LazyLock;
    use std::time::Duration;

    use super::*;
    use crate::history::CORRUPT_TAG;

    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

    fn build_operation(seconds: Range<u64>, sectors: Range<usize>, action: Action) -> Operation {
        let [start_time, end_time] =
            [seconds.start, seconds.end].map(|count| *ORIGIN + Duration::from_secs(count));
        let (client_index, failure) = (seconds.start as usize, None);
        Operation { client_index, file_index: 0, sectors, start_time, end_time, action, failure }
    }

    fn build_write(
        seconds: Range<u64>,
        sectors: Range<usize>,
        tag: Tag,
        base_version: Option<u64>,
        outcome: WriteOutcome,
    ) -> Operation {
        let action = Action::Write { tag, base_version, outcome, was_indeterminate: false };
        build_operation(seconds, sectors, action)
    }

    fn build_read(seconds: Range<u64>, version: Option<u64>, tags: [Tag; 2]) -> Operation {
        build_operation(
            seconds,
            0..2,
            Action::Read { version, runs: tags.map(|it| (it, 1)).into() },
        )
    }

    fn build_applied(version: Option<u64>) -> WriteOutcome {
        WriteOutcome::Applied { version }
    }

    /// Checks `operations` after a first version whose two sectors have tag 1.
    #[track_caller]
    fn assert_verdict(operations: &[&Operation], expected_violation: Option<&str>) {
        let first = build_write(0..1, 0..2, 1, None, build_applied(Some(1)));
        match (check_file(&[&[&first], operations].concat()), expected_violation) {
            (Ok(()), None) => {}
            (Err(violation), Some(expected)) if violation.contains(expected) => {}
            (verdict, expected) => panic!("expected {expected:?}, got {verdict:?}"),
        }
    }

    #[test]
    fn checker_rejects_stale_mixed_and_corrupt_reads() {
        for version in [Some(2), None] {
            let write = &build_write(10..20, 0..2, 2, None, build_applied(version));
            for (read, expected) in [
                (build_read(11..12, None, [1, 1]), None),
                (build_read(11..12, version, [2, 2]), None),
                (build_read(21..22, None, [1, 1]), Some("lacks")),
                (build_read(11..12, None, [2, 1]), Some("lacks")),
                (build_read(5..6, None, [2, 2]), Some("promise")),
                (build_read(11..12, None, [2, CORRUPT_TAG]), Some("no write produced")),
            ] {
                assert_verdict(&[write, &read], expected);
            }
            let reads = [build_read(11..12, None, [2, 2]), build_read(13..14, None, [1, 1])];
            assert_verdict(&[write, &reads[0], &reads[1]], Some("lacks"));
            let first = &build_write(10..12, 0..1, 2, None, build_applied(version));
            let second = &build_write(13..15, 1..2, 3, None, build_applied(version.map(|_| 3)));
            assert_verdict(&[first, second, &build_read(5..20, None, [1, 3])], Some("lacks"));
        }
        let write = &build_write(10..20, 0..2, 2, None, build_applied(Some(2)));
        assert_verdict(&[write, &build_read(21..22, Some(1), [1, 1])], Some("promise 1"));
        assert_verdict(&[write, &build_read(11..12, Some(2), [1, 1])], Some("lacks"));
        assert_verdict(&[write, &build_read(11..12, Some(1), [2, 2])], Some("later"));
    }

    #[test]
    fn checker_rejects_wrong_write_outcomes() {
        let winner = &build_write(10..20, 0..1, 2, None, build_applied(Some(2)));
        let read = &build_read(30..31, None, [2, 3]);
        for (seconds, base_version, outcome, expected) in [
            (11..21, None, build_applied(Some(3)), None),
            (11..21, Some(2), WriteOutcome::Unknown, None),
            (11..21, None, build_applied(Some(2)), Some("two winners")),
            (11..21, Some(1), WriteOutcome::Unknown, Some("two winners")),
            (21..22, None, build_applied(Some(2)), Some("was reported before")),
            (11..21, Some(1), build_applied(Some(3)), Some("base_version")),
            (11..21, None, WriteOutcome::Conflict, Some("rejected write")),
            (11..21, None, WriteOutcome::NotApplied, Some("rejected write")),
        ] {
            let rival = build_write(seconds, 1..2, 3, base_version, outcome);
            assert_verdict(&[winner, &rival, read], expected);
        }
        let loser = &build_write(10..20, 0..1, 2, Some(1), WriteOutcome::Conflict);
        assert_verdict(&[loser, &build_read(21..22, Some(1), [1, 1])], Some("promise 1"));
    }
}
