//! Replays a schedule on the model, searching for outcomes of the optional writes that explain it.
//!
//! The search is depth-first. An optional write that can change the size is decided at its
//! version. Any other is deferred until a read covers it, so writes that no read observes cost
//! nothing, and a wrong decision is usually refuted by the read that forced it. No write up to a
//! version that a later write restores is deferred.

use imbl::{OrdMap, OrdSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::extents::{Extents, Source};
use crate::schedule::{Event, EventKind};
use crate::{Operation, Step, ViolationKind, Write, WriteOutcome};

/// The events that a search may process after backtracking, beyond 16 for each in the schedule.
const BASE_SEARCH_STEPS: usize = 2_000_000;

/// The failure that the search found at the latest event that it reached.
pub(crate) struct Mismatch {
    pub(crate) event: Event,
    pub(crate) kind: ViolationKind,
    pub(crate) description: String,
    pub(crate) is_search_complete: bool,
}

/// The file under one set of decisions.
#[derive(Clone, Default)]
struct Branch {
    event_index: usize,
    size: u64,
    deletion_version: Option<u64>,
    extents: Extents,
    /// The operation indexes of the optional writes that are applied.
    applied_writes: OrdSet<usize>,
    /// The operation index of an optional write that holds each version.
    version_owners: OrdMap<u64, usize>,
    /// Maps the start and event index of each range of a deferred write to the range's end.
    deferred_ranges: OrdMap<(u64, usize), u64>,
    max_deferred_length: u64,
    /// The highest version that any write restores.
    max_restored_version: u64,
    /// The size and contents after each applied write up to that version.
    restorable_versions: OrdMap<u64, (u64, Extents)>,
}

struct Search<'a> {
    operations: &'a [&'a Operation],
    events: &'a [Event],
    /// Whether the sizes in acknowledgements are compared.
    checks_write_sizes: bool,
    alternatives: Vec<Branch>,
    buffer: Vec<u8>,
}

type Failure = (ViolationKind, String);

/// Returns the range that `step` sets, if it leaves a file of `size` bytes at that size.
fn get_in_place_range(step: &Step, size: u64) -> Option<(u64, u64)> {
    match *step {
        Step::Write { offset, length, .. } => {
            Some((offset, offset.saturating_add(length))).filter(|range| range.1 <= size)
        }
        Step::Zero { offset, length } => Some((offset, offset.saturating_add(length).min(size))),
        _ => None,
    }
}

impl Branch {
    /// Applies the steps to the extents, and returns the size that a file of `size` bytes gets.
    fn apply_steps(&mut self, steps: &[Step], sequence: usize, mut size: u64) -> u64 {
        for step in steps {
            let (start, length, seed) = match *step {
                Step::Write { offset, length, seed } => (offset, length, Some(seed)),
                Step::Append { length, seed } => (size, length, Some(seed)),
                Step::Zero { offset, length } => (offset, length, None),
                Step::SetSize { size: new_size } => {
                    size = new_size;
                    (size, u64::MAX, None)
                }
                Step::Restore { version } => {
                    let restored = self.restorable_versions.get_prev(&version);
                    (size, self.extents) =
                        restored.map(|(_, file)| file.clone()).unwrap_or_default();
                    self.deferred_ranges.clear();
                    continue;
                }
                Step::Delete => {
                    size = 0;
                    (0, u64::MAX, None)
                }
            };
            let end = start.saturating_add(length);
            if seed.is_some() && length > 0 {
                size = size.max(end);
            }
            self.extents.insert_range(
                start,
                end,
                Source { sequence, stream: seed.map(|seed| (seed, start)) },
            );
        }
        size
    }

    /// Applies the write of the current event.
    fn apply_write(&mut self, write: &Write, version: u64) {
        self.size = self.apply_steps(&write.steps, self.event_index + 1, self.size);
        if write.steps.contains(&Step::Delete) {
            self.deletion_version = Some(version);
        }
        if version <= self.max_restored_version {
            self.restorable_versions.insert(version, (self.size, self.extents.clone()));
        }
    }

    fn mark_applied(&mut self, event: &Event) {
        self.applied_writes.insert(event.operation_index);
        self.version_owners.insert(event.version, event.operation_index);
    }

    fn check_size(&self, reported_size: u64) -> Result<(), Failure> {
        if self.size == reported_size {
            return Ok(());
        }
        Err((
            ViolationKind::WrongSize,
            format!("expected size {}, found {reported_size}", self.size),
        ))
    }

    fn check_not_deleted(&self) -> Result<(), Failure> {
        match self.deletion_version {
            None => Ok(()),
            Some(version) => {
                Err((ViolationKind::Resurrection, format!("version {version} deleted the file")))
            }
        }
    }
}

impl<'a> Search<'a> {
    fn get_write(&self, operation_index: usize) -> &'a Write {
        self.operations[operation_index].get_write().expect("only writes have a domain")
    }

    /// Returns whether an optional write is still unapplied and may share its version.
    fn can_apply(&self, branch: &Branch, event: &Event) -> bool {
        let can_share = |owner_index: &usize| {
            self.operations[*owner_index].client == self.operations[event.operation_index].client
                && [*owner_index, event.operation_index]
                    .iter()
                    .all(|index| self.get_write(*index).base_version.is_none())
        };
        !branch.applied_writes.contains(&event.operation_index)
            && branch.version_owners.get(&event.version).is_none_or(can_share)
    }

    fn handle_optional_write(&mut self, branch: &mut Branch, event: &Event) {
        if branch.deletion_version.is_some() || !self.can_apply(branch, event) {
            return;
        }
        let write = self.get_write(event.operation_index);
        let ranges: Option<Vec<_>> =
            write.steps.iter().map(|step| get_in_place_range(step, branch.size)).collect();
        if let Some(ranges) = ranges.filter(|_| event.version > branch.max_restored_version) {
            for (start, end) in ranges.into_iter().filter(|(start, end)| start < end) {
                let stored_end =
                    branch.deferred_ranges.entry((start, branch.event_index)).or_insert(end);
                *stored_end = end.max(*stored_end);
                branch.max_deferred_length = branch.max_deferred_length.max(end - start);
            }
            return;
        }
        let mut alternative = branch.clone();
        alternative.apply_write(write, event.version);
        alternative.mark_applied(event);
        alternative.event_index += 1;
        self.alternatives.push(alternative);
        if matches!(write.outcome, WriteOutcome::Acknowledged { version, .. } if version == event.version)
            && !self.has_later_winner(branch.event_index)
        {
            self.prefer_last_alternative(branch);
        }
    }

    /// Returns whether another client's later write was acknowledged with the version of that event.
    /// After a rollback, the following versions normally descend from the later one.
    fn has_later_winner(&self, event_index: usize) -> bool {
        let event = self.events[event_index];
        let later_events =
            self.events[event_index..].iter().take_while(|it| it.version == event.version);
        later_events.map(|it| self.operations[it.operation_index]).any(|other| {
            other.client != self.operations[event.operation_index].client
                && other.get_acknowledgement().is_some_and(|(version, _)| version == event.version)
        })
    }

    /// Continues with the alternative that was just pushed, which is past the current event.
    fn prefer_last_alternative(&mut self, branch: &mut Branch) {
        let alternative = self.alternatives.last_mut().expect("an alternative was pushed");
        std::mem::swap(branch, alternative);
        std::mem::swap(&mut branch.event_index, &mut alternative.event_index);
    }

    /// Decides the deferred writes that could set a byte of `start..end`, latest first.
    fn decide_deferred_writes(&mut self, branch: &mut Branch, start: u64, end: u64) {
        let first_key = (start.saturating_sub(branch.max_deferred_length), 0);
        let mut ranges: Vec<_> = branch
            .deferred_ranges
            .range(first_key..(end, 0))
            .filter(|(_, range_end)| **range_end > start)
            .map(|(&(range_start, event_index), &range_end)| (event_index, range_start, range_end))
            .collect();
        ranges.sort_unstable();
        for (event_index, range_start, range_end) in ranges.into_iter().rev() {
            let event = self.events[event_index];
            let is_open = branch.deferred_ranges.contains_key(&(range_start, event_index));
            if !is_open
                || !self.can_apply(branch, &event)
                || !branch.extents.is_visible(
                    range_start.max(start),
                    range_end.min(end),
                    event_index + 1,
                )
            {
                continue;
            }
            let write = self.get_write(event.operation_index);
            for (step_start, _) in
                write.steps.iter().filter_map(|step| get_in_place_range(step, u64::MAX))
            {
                branch.deferred_ranges.remove(&(step_start, event_index));
            }
            let mut alternative = branch.clone();
            alternative.apply_steps(&write.steps, event_index + 1, u64::MAX);
            alternative.mark_applied(&event);
            self.alternatives.push(alternative);
            if matches!(write.outcome, WriteOutcome::Acknowledged { version, .. } if version == event.version)
            {
                let alternative = self.alternatives.last_mut().expect("an alternative was pushed");
                std::mem::swap(branch, alternative);
            }
        }
    }

    fn handle_event(&mut self, branch: &mut Branch, event: &Event) -> Result<(), Failure> {
        match event.kind {
            EventKind::OptionalWrite => self.handle_optional_write(branch, event),
            EventKind::Write => {
                branch.check_not_deleted()?;
                let write = self.get_write(event.operation_index);
                branch.apply_write(write, event.version);
                if let WriteOutcome::Acknowledged { size, .. } = write.outcome
                    && self.checks_write_sizes
                {
                    branch.check_size(size)?;
                }
            }
            EventKind::ReadSize(size) => {
                branch.check_not_deleted()?;
                branch.check_size(size)?;
            }
            EventKind::ReadChunk { start, end, hash } => {
                if !branch.deferred_ranges.is_empty() {
                    self.decide_deferred_writes(branch, start, end);
                }
                self.buffer.resize((end - start) as usize, 0);
                branch.extents.read_range(start, &mut self.buffer);
                if xxh3_64(&self.buffer) != hash {
                    let description =
                        format!("bytes {start}..{end} are not those of version {}", event.version);
                    return Err((ViolationKind::WrongData, description));
                }
            }
        }
        Ok(())
    }
}

/// Succeeds if some choice of the optional writes explains every event.
pub(crate) fn replay_schedule(
    operations: &[&Operation],
    events: &[Event],
    checks_write_sizes: bool,
) -> Result<(), Mismatch> {
    let mut search = Search {
        operations,
        events,
        checks_write_sizes,
        alternatives: Vec::new(),
        buffer: Vec::new(),
    };
    let mut remaining_steps = BASE_SEARCH_STEPS + 16 * events.len();
    let steps = operations.iter().filter_map(|it| it.get_write()).flat_map(|write| &write.steps);
    let restored_versions = steps.filter_map(|step| match step {
        Step::Restore { version } => Some(*version),
        _ => None,
    });
    let mut branch =
        Branch { max_restored_version: restored_versions.max().unwrap_or(0), ..Branch::default() };
    let mut latest_failure: Option<(usize, Failure)> = None;
    while let Some(event) = events.get(branch.event_index) {
        remaining_steps = remaining_steps.saturating_sub(1);
        let Err(failure) = search.handle_event(&mut branch, event) else {
            branch.event_index += 1;
            continue;
        };
        let (event_index, (kind, description)) = match latest_failure.take() {
            Some(latest) if latest.0 >= branch.event_index => latest,
            _ => (branch.event_index, failure),
        };
        match search.alternatives.pop() {
            Some(alternative) if remaining_steps > 0 => branch = alternative,
            alternative => {
                return Err(Mismatch {
                    event: events[event_index],
                    kind,
                    description,
                    is_search_complete: alternative.is_none(),
                });
            }
        }
        latest_failure = Some((event_index, (kind, description)));
    }
    Ok(())
}
