//! The exact model of one file, which judges every read and write result.
//!
//! It holds tags and no data. A read can return a version whose writes are not acknowledged yet, so
//! its check waits until every write that began before the read ended has an outcome. Writes that no
//! open operation can precede are folded into one map of extents.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rangemap::RangeMap;
use truckee_client::{ReadResult, Version};

use crate::content::{Content, Tag, TagRuns};
use crate::snapshot::Snapshot;

/// Numbers a file's operations in the order in which they began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OperationId(u64);

/// A result that breaks one of the grid's promises.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Violation {
    #[error("corrupt data: no write produced the sector at offset {offset} of version {version}")]
    Corrupt { version: Version, offset: u64 },
    #[error("stale read: it returned version {version} after {acknowledged} was acknowledged")]
    StaleRead { version: Version, acknowledged: Version },
    #[error("stale write: it became version {version} after {acknowledged} was acknowledged")]
    StaleWrite { version: Version, acknowledged: Version },
    #[error(
        "wrong data: offset {offset} of version {version} has tag {:x}, expected {:x}",
        actual.0, expected.0
    )]
    WrongData { version: Version, offset: u64, expected: Tag, actual: Tag },
    #[error("wrong length: version {version} returned {length} bytes and file size {size}")]
    WrongLength { version: Version, length: usize, size: u64 },
    #[error("two clients both won version {version}")]
    TwoWinners { version: Version },
}

/// How a write ended.
#[derive(Clone, Copy, Debug)]
pub(crate) enum WriteOutcome {
    Acknowledged(Version),
    /// It was indeterminate, and turned out to be applied.
    Resolved(Version),
    NotApplied,
}

impl WriteOutcome {
    pub(crate) fn get_version(self) -> Option<Version> {
        match self {
            Self::Acknowledged(version) | Self::Resolved(version) => Some(version),
            Self::NotApplied => None,
        }
    }
}

struct Write {
    range: Range<u64>,
    tag: Tag,
    client_index: usize,
}

/// What a read returned, kept until the writes that it may have seen have outcomes.
struct Observation {
    read: OperationId,
    /// The first operation that began after the read ended.
    barrier: OperationId,
    version: Version,
    runs: TagRuns,
}

pub(crate) struct FileModel {
    /// The content after all folded writes.
    extents: RangeMap<u64, Tag>,
    /// Applied writes that are not folded. Those of one version apply in the order of their start.
    recent_writes: BTreeMap<(Version, OperationId), Write>,
    open_writes: BTreeMap<OperationId, Write>,
    /// For each unfinished or unchecked operation, the acknowledged version when it began.
    floors: BTreeMap<OperationId, Version>,
    observations: VecDeque<Observation>,
    acknowledged: Version,
    next_id: u64,
    verdict: Verdict,
}

/// What a model has established so far.
#[derive(Clone, Debug, Default)]
pub(crate) struct Verdict {
    pub(crate) verified_bytes: u64,
    pub(crate) violation_count: u64,
    pub(crate) first_violation: Option<Violation>,
    /// The reads that still wait for the outcome of a write.
    pub(crate) unchecked_count: u64,
}

/// Checks what needs no model, so that the model's lock is not held for the cost of the bytes.
pub(crate) fn decode_read(
    content: Content,
    file_size: u64,
    range: &Range<u64>,
    result: &ReadResult,
) -> Result<(Version, TagRuns), Violation> {
    let (version, length, size) = (result.version, result.data.len(), result.size);
    if size != file_size || length as u64 != range.end - range.start {
        return Err(Violation::WrongLength { version, length, size });
    }
    let runs = content.decode_tags(range.start, &result.data);
    Ok((version, runs.map_err(|offset| Violation::Corrupt { version, offset })?))
}

impl FileModel {
    /// Starts from `version`, whose content is `runs`, from offset 0 to the end of the file.
    pub(crate) fn new(version: Version, runs: TagRuns) -> Self {
        Self {
            extents: runs.into_iter().collect(),
            recent_writes: BTreeMap::new(),
            open_writes: BTreeMap::new(),
            floors: BTreeMap::new(),
            observations: VecDeque::new(),
            acknowledged: version,
            next_id: 0,
            verdict: Verdict::default(),
        }
    }

    pub(crate) fn get_verdict(&self) -> Verdict {
        Verdict { unchecked_count: self.observations.len() as u64, ..self.verdict.clone() }
    }

    pub(crate) fn get_acknowledged_version(&self) -> Version {
        self.acknowledged
    }

    /// Returns the content after all applied writes, or `None` if a write's outcome is unknown.
    pub(crate) fn take_snapshot(&self) -> Option<Snapshot> {
        let (mut extents, mut version) = (self.extents.clone(), self.acknowledged);
        for ((write_version, _), write) in &self.recent_writes {
            extents.insert(write.range.clone(), write.tag);
            version = version.max(*write_version);
        }
        let snapshot = Snapshot { version: version.0, runs: extents.into_iter().collect() };
        self.open_writes.is_empty().then_some(snapshot)
    }

    /// Registers a read. Call it before the request is issued.
    pub(crate) fn begin_read(&mut self) -> OperationId {
        self.begin_operation()
    }

    /// Registers a write. One client must issue its writes in the order of these calls.
    pub(crate) fn begin_write(
        &mut self,
        client_index: usize,
        range: Range<u64>,
        tag: Tag,
    ) -> OperationId {
        let id = self.begin_operation();
        self.open_writes.insert(id, Write { range, tag, client_index });
        id
    }

    fn begin_operation(&mut self) -> OperationId {
        let id = OperationId(self.next_id);
        self.next_id += 1;
        self.floors.insert(id, self.acknowledged);
        id
    }

    /// Forgets a read that failed.
    pub(crate) fn cancel_read(&mut self, read: OperationId) {
        self.floors.remove(&read);
    }

    /// Judges a read, given the result of [`decode_read`].
    pub(crate) fn finish_read(
        &mut self,
        read: OperationId,
        decoded: Result<(Version, TagRuns), Violation>,
    ) {
        let acknowledged = self.floors[&read];
        let violation = match decoded {
            Ok((version, runs)) if version >= acknowledged => {
                let barrier = OperationId(self.next_id);
                self.observations.push_back(Observation { read, barrier, version, runs });
                return self.check_observations();
            }
            Ok((version, _)) => Violation::StaleRead { version, acknowledged },
            Err(violation) => violation,
        };
        self.floors.remove(&read);
        self.record_violation(violation);
    }

    /// Records a write's final outcome.
    pub(crate) fn finish_write(&mut self, id: OperationId, outcome: WriteOutcome) {
        let write = self.open_writes.remove(&id).expect("the write is open");
        let acknowledged = self.floors.remove(&id).expect("the write is open");
        if let Some(version) = outcome.get_version() {
            let mut peers = self.recent_writes.range((version, OperationId(0))..);
            if version <= acknowledged {
                self.record_violation(Violation::StaleWrite { version, acknowledged });
            } else if peers.next().is_some_and(|((peer_version, _), peer)| {
                *peer_version == version && peer.client_index != write.client_index
            }) {
                self.record_violation(Violation::TwoWinners { version });
            }
            self.recent_writes.insert((version, id), write);
        }
        if let WriteOutcome::Acknowledged(version) = outcome {
            self.acknowledged = self.acknowledged.max(version);
        }
        self.check_observations();
    }

    fn record_violation(&mut self, violation: Violation) {
        self.verdict.violation_count += 1;
        self.verdict.first_violation.get_or_insert(violation);
    }

    fn check_observations(&mut self) {
        let oldest_write = self.open_writes.first_key_value().map(|(id, _)| *id);
        let is_decidable =
            |observation: &mut Observation| oldest_write.is_none_or(|id| id >= observation.barrier);
        while let Some(observation) = self.observations.pop_front_if(is_decidable) {
            self.fold_writes();
            match self.compare_content(&observation) {
                Ok(byte_count) => self.verdict.verified_bytes += byte_count,
                Err(violation) => self.record_violation(violation),
            }
            self.floors.remove(&observation.read);
        }
        self.fold_writes();
    }

    /// Folds the writes that every open operation must already see.
    fn fold_writes(&mut self) {
        let horizon = self.floors.first_key_value().map_or(self.acknowledged, |(_, floor)| *floor);
        while let Some(entry) = self.recent_writes.first_entry()
            && entry.key().0 <= horizon
        {
            let Write { range, tag, .. } = entry.remove();
            self.extents.insert(range, tag);
        }
    }

    /// Returns the observation's byte count if it is exactly the content of its version.
    fn compare_content(&self, observation: &Observation) -> Result<u64, Violation> {
        let Observation { version, runs, barrier, .. } = observation;
        let range = runs[0].0.start..runs[runs.len() - 1].0.end;
        let folded = self.extents.overlapping(&range).map(|(range, tag)| (range, *tag));
        let recent = self.recent_writes.range(..=(*version, OperationId(u64::MAX)));
        // A write that began after the read ended cannot be in it, whatever version it reports.
        let recent = recent.filter(|((_, id), _)| id < barrier);
        let mut expected_tags = RangeMap::new();
        for (written, tag) in folded.chain(recent.map(|(_, write)| (&write.range, write.tag))) {
            let overlap = written.start.max(range.start)..written.end.min(range.end);
            if !overlap.is_empty() {
                expected_tags.insert(overlap, tag);
            }
        }
        for (run, actual) in runs {
            if let Some((extent, expected)) =
                expected_tags.overlapping(run).find(|(_, expected)| *expected != actual)
            {
                return Err(Violation::WrongData {
                    version: *version,
                    offset: extent.start.max(run.start),
                    expected: *expected,
                    actual: *actual,
                });
            }
        }
        Ok(range.end - range.start)
    }
}

#[cfg(test)]
mod tests;
