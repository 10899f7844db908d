//! Orders a file's writes and observations by version, for the replay.

use std::collections::{BTreeMap, BTreeSet};

use crate::data::CHUNK_BYTES;
use crate::order::{Timeline, get_reported_version};
use crate::{Operation, ReadOutcome, WriteOutcome};

/// The versions that a write may hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Domain {
    /// It is not applied.
    Never,
    /// It holds this version.
    Exactly(u64),
    /// It holds this version, or is not applied.
    Possibly(u64),
    /// It holds any version from this one on, or is not applied.
    From(u64),
}

#[derive(Clone, Copy)]
pub(crate) enum EventKind {
    Write,
    OptionalWrite,
    ReadSize(u64),
    ReadChunk { start: u64, end: u64, hash: u64 },
}

#[derive(Clone, Copy)]
pub(crate) struct Event {
    pub(crate) version: u64,
    pub(crate) operation_index: usize,
    pub(crate) kind: EventKind,
}

/// Returns the versions that each operation's outcome allows it to hold.
///
/// A rejected write for which `may_apply_rejected` holds is treated like one with no outcome.
pub(crate) fn compute_domains(
    operations: &[&Operation],
    may_apply_rejected: impl Fn(&WriteOutcome) -> bool,
) -> Vec<Domain> {
    let reported = Timeline::from_operations(operations, |_| true);
    let compute_domain = |operation: &&Operation| {
        let Some(write) = operation.get_write() else { return Domain::Never };
        if let Some((version, _)) = operation.get_acknowledgement() {
            return Domain::Exactly(version);
        }
        if write.is_rejected() && !may_apply_rejected(&write.outcome) {
            return Domain::Never;
        }
        let highest =
            reported.find_highest_before(operation.get_earliest_start()).map_or(0, |entry| entry.0);
        let named_version = match write.outcome {
            WriteOutcome::Indeterminate { version, .. } => version,
            _ => None,
        };
        match write.base_version.map(|base| base.saturating_add(1)).or(named_version) {
            Some(version) if version > highest => Domain::Possibly(version),
            Some(_) => Domain::Never,
            None => Domain::From(highest.saturating_add(1)),
        }
    };
    operations.iter().map(compute_domain).collect()
}

/// Lists the versions at which a write without a known version is tried.
///
/// Consecutive versions that no operation names are interchangeable, so `open_count` of them are
/// enough for `open_count` such writes.
fn list_versions(named_versions: &BTreeSet<u64>, open_count: u64) -> Vec<u64> {
    let mut versions = Vec::new();
    let mut previous = 0u64;
    for &version in named_versions {
        versions.extend((previous.saturating_add(1)..version).take(open_count as usize));
        versions.push(version);
        previous = version;
    }
    versions
}

/// Returns the writes of `domains` and the reads that `is_checked` accepts by their index.
///
/// Within a version the writes come first, in issue order.
pub(crate) fn build_schedule(
    operations: &[&Operation],
    domains: &[Domain],
    is_checked: impl Fn(usize) -> bool,
) -> Vec<Event> {
    let mut events = Vec::with_capacity(operations.len() * 2);
    let mut open_writes = Vec::new();
    let mut owners = BTreeMap::new();
    let mut last_version = 0;
    for (operation_index, (operation, domain)) in operations.iter().zip(domains).enumerate() {
        let mut add_event = |version, kind| events.push(Event { version, operation_index, kind });
        match *domain {
            Domain::Never => {}
            Domain::Exactly(version) => {
                owners.insert(version, operation.client);
                add_event(version, EventKind::Write);
            }
            Domain::Possibly(version) => add_event(version, EventKind::OptionalWrite),
            Domain::From(version) => open_writes.push((operation_index, version)),
        }
        if let Some((read, _)) =
            operation.get_returned_read().filter(|_| is_checked(operation_index))
            && let ReadOutcome::Returned { version, size, data } = &read.outcome
        {
            add_event(*version, EventKind::ReadSize(*size));
            for (&hash, start) in
                data.chunk_hashes.iter().zip((read.offset..).step_by(CHUNK_BYTES as usize))
            {
                let end = start.saturating_add(CHUNK_BYTES).min(read.offset + data.length);
                add_event(*version, EventKind::ReadChunk { start, end, hash });
            }
        }
        if is_checked(operation_index) {
            last_version =
                last_version.max(get_reported_version(operation).map_or(0, |entry| entry.0));
        }
    }
    if !open_writes.is_empty() {
        let versions = list_versions(
            &events.iter().map(|event| event.version).collect(),
            open_writes.len() as u64,
        );
        let (owned_versions, free_versions): (Vec<u64>, Vec<u64>) =
            versions.into_iter().partition(|version| owners.contains_key(version));
        for (operation_index, first_version) in open_writes {
            let operation = operations[operation_index];
            let skip_earlier =
                |versions: &[u64]| versions.partition_point(|version| *version < first_version);
            let shared_versions = owned_versions[skip_earlier(&owned_versions)..]
                .iter()
                .filter(|version| owners[version] == operation.client);
            for &version in shared_versions.chain(&free_versions[skip_earlier(&free_versions)..]) {
                events.push(Event { version, operation_index, kind: EventKind::OptionalWrite });
            }
        }
    }
    events.retain(|event| match event.kind {
        EventKind::OptionalWrite => {
            let client = operations[event.operation_index].client;
            event.version <= last_version
                && owners.get(&event.version).is_none_or(|owner| *owner == client)
        }
        _ => event.version <= last_version,
    });
    events.sort_by_key(|event| {
        let is_read = matches!(event.kind, EventKind::ReadSize(_) | EventKind::ReadChunk { .. });
        (event.version, is_read, event.operation_index)
    });
    events
}
