//! The checks that need only versions and times. `operations` is one file's, sorted by start time.

use std::collections::BTreeMap;

use crate::data::CHUNK_BYTES;
use crate::{
    Action, Level, Operation, Read, ReadOutcome, Step, Violation, ViolationKind, Write,
    WriteOutcome,
};

/// Answers which is the highest version that was reported before a given time.
#[derive(Default)]
pub(crate) struct Timeline<'a> {
    /// Time, version and witness. The first two both increase.
    entries: Vec<(u64, u64, &'a Operation)>,
}

impl<'a> Timeline<'a> {
    fn new(mut entries: Vec<(u64, u64, &'a Operation)>) -> Self {
        entries.sort_by_key(|entry| entry.0);
        entries.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self { entries }
    }

    /// Uses the common clock, and the operations that `filter` accepts.
    pub(crate) fn from_operations(
        operations: &[&'a Operation],
        filter: impl Fn(&Operation) -> bool,
    ) -> Self {
        let build_entry = |operation: &&'a Operation| {
            let (version, time_ns) =
                get_reported_version(operation).filter(|_| filter(operation))?;
            Some((time_ns.saturating_add(operation.clock_error_ns), version, *operation))
        };
        Self::new(operations.iter().filter_map(build_entry).collect())
    }

    pub(crate) fn find_highest_before(&self, time_ns: u64) -> Option<(u64, &'a Operation)> {
        let count = self.entries.partition_point(|entry| entry.0 < time_ns);
        self.entries[..count].last().map(|entry| (entry.1, entry.2))
    }
}

/// Returns the version that an operation reported to its client, and when.
pub(crate) fn get_reported_version(operation: &Operation) -> Option<(u64, u64)> {
    let read = operation.get_returned_read().map(|(_, version)| (version, operation.end_ns));
    read.or_else(|| operation.get_acknowledgement())
}

fn reports_deletion(operation: &Operation) -> bool {
    matches!(
        operation.action,
        Action::Read(Read { outcome: ReadOutcome::Deleted, .. })
            | Action::Write(Write { outcome: WriteOutcome::Deleted, .. })
    )
}

fn get_latest_read_version(operation: &Operation) -> Option<u64> {
    let (read, version) = operation.get_returned_read()?;
    read.pinned_version.is_none().then_some(version)
}

/// Checks what holds for each result however many servers lie.
pub(crate) fn check_results(operations: &[&Operation]) -> Result<(), Violation> {
    let first_deletion_ns = operations
        .iter()
        .filter(|operation| {
            operation.get_write().is_some_and(|write| write.steps.contains(&Step::Delete))
        })
        .map(|operation| operation.get_earliest_start())
        .min();
    for &operation in operations {
        let fail = |kind, description: String| Err(Violation::new(kind, description, &[operation]));
        if reports_deletion(operation)
            && first_deletion_ns.is_none_or(|time_ns| time_ns > operation.get_latest_end())
        {
            return fail(ViolationKind::FalseDeletion, "no deletion had been issued".into());
        }
        if let Some((version, _)) = operation.get_acknowledgement()
            && let Some(base) = operation.get_write().and_then(|write| write.base_version)
            && base.checked_add(1) != Some(version)
        {
            return fail(
                ViolationKind::ConditionIgnored,
                format!("version {version} does not follow base_version {base}"),
            );
        }
        let Action::Read(read) = &operation.action else { continue };
        let ReadOutcome::Returned { version, size, data } = &read.outcome else { continue };
        if let Some(pinned) = read.pinned_version.filter(|pinned| pinned != version) {
            return fail(
                ViolationKind::WrongPinnedVersion,
                format!("expected version {pinned}, found {version}"),
            );
        }
        let expected_length = read.length.min(size.saturating_sub(read.offset));
        if data.length != expected_length
            || data.chunk_hashes.len() as u64 != expected_length.div_ceil(CHUNK_BYTES)
        {
            let (length, hash_count) = (data.length, data.chunk_hashes.len());
            return fail(
                ViolationKind::WrongSize,
                format!(
                    "expected {expected_length} bytes, found {length} with {hash_count} hashes"
                ),
            );
        }
    }
    Ok(())
}

/// Checks that each version has one winner, and that no rejected deletion took effect.
pub(crate) fn check_version_owners(operations: &[&Operation]) -> Result<(), Violation> {
    let is_conditional = |operation: &Operation| {
        operation.get_write().is_some_and(|write| write.base_version.is_some())
    };
    let mut owners = BTreeMap::new();
    for &operation in operations {
        let Some((version, _)) = operation.get_acknowledgement() else { continue };
        if let Some(other) = owners.insert(version, operation)
            && (other.client != operation.client
                || is_conditional(other)
                || is_conditional(operation))
        {
            let description = format!("two writes won version {version}");
            return Err(Violation::new(
                ViolationKind::DuplicateVersion,
                description,
                &[operation, other],
            ));
        }
    }
    let mut writes = operations.iter().filter_map(|operation| operation.get_write());
    if let Some(witness) = operations.iter().find(|operation| reports_deletion(operation))
        && !writes.any(|write| write.steps.contains(&Step::Delete) && !write.is_rejected())
    {
        return Err(Violation::new(
            ViolationKind::FalseDeletion,
            "every deletion was rejected",
            &[witness],
        ));
    }
    Ok(())
}

/// Checks that nothing that needs a quorum began and succeeded within an outage.
pub(crate) fn check_outages(operations: &[&Operation]) -> Result<(), Violation> {
    for &outage in operations {
        let Action::Outage { prevents_reads } = outage.action else { continue };
        let start_ns = outage.start_ns.saturating_add(outage.clock_error_ns);
        let end_ns = outage.end_ns.saturating_sub(outage.clock_error_ns);
        let first_index = operations.partition_point(|operation| operation.start_ns <= start_ns);
        for &operation in
            operations[first_index..].iter().take_while(|operation| operation.start_ns < end_ns)
        {
            let is_acknowledged = operation
                .get_write()
                .is_some_and(|write| matches!(write.outcome, WriteOutcome::Acknowledged { .. }));
            if operation.client == outage.client
                && operation.get_earliest_start() > start_ns
                && operation.get_latest_end() < end_ns
                && (is_acknowledged
                    || (prevents_reads && get_latest_read_version(operation).is_some()))
            {
                let description = "the operation began and succeeded within an outage";
                return Err(Violation::new(
                    ViolationKind::SuccessWithoutQuorum,
                    description,
                    &[operation, outage],
                ));
            }
        }
    }
    Ok(())
}

/// Checks each version against those that were reported before its operation began.
pub(crate) fn check_real_time_order(
    operations: &[&Operation],
    level: Level,
) -> Result<(), Violation> {
    let acknowledged =
        Timeline::from_operations(operations, |operation| operation.get_write().is_some());
    let reported = Timeline::from_operations(operations, |_| true);
    // A pinned read needs no quorum, so it does not oblige other clients to see its version.
    let latest_reads = match level {
        Level::Linearizable => Timeline::from_operations(operations, |operation| {
            get_latest_read_version(operation).is_some()
        }),
        _ => Timeline::default(),
    };
    let deletion = operations
        .iter()
        .filter(|operation| level == Level::Linearizable && reports_deletion(operation))
        .min_by_key(|operation| operation.get_latest_end());
    // One client's times come from one clock, so they need no error bound.
    let mut client_entries = BTreeMap::<u64, Vec<_>>::new();
    for &operation in operations {
        let is_pinned =
            operation.get_returned_read().is_some_and(|(read, _)| read.pinned_version.is_some());
        if let Some((version, time_ns)) = get_reported_version(operation).filter(|_| !is_pinned) {
            client_entries.entry(operation.client).or_default().push((time_ns, version, operation));
        }
    }
    let clients: BTreeMap<_, _> = client_entries
        .into_iter()
        .map(|(client, entries)| (client, Timeline::new(entries)))
        .collect();

    for &operation in operations {
        let written_version = operation.get_acknowledgement().map(|(version, _)| version);
        let Some(version) = written_version.or(get_latest_read_version(operation)) else {
            continue;
        };
        let start_ns = operation.get_earliest_start();
        let compare_version = |earlier: Option<(u64, &Operation)>, kind| match earlier {
            Some((highest, witness)) if version < highest || written_version == Some(highest) => {
                let description =
                    format!("found version {version} after version {highest} was reported");
                Err(Violation::new(kind, description, &[operation, witness]))
            }
            _ => Ok(()),
        };
        let own_highest = clients[&operation.client].find_highest_before(operation.start_ns);
        if written_version.is_some() {
            compare_version(Some((0, operation)), ViolationKind::VersionNotIncreasing)?;
            compare_version(
                reported.find_highest_before(start_ns),
                ViolationKind::VersionNotIncreasing,
            )?;
            compare_version(own_highest, ViolationKind::VersionNotIncreasing)?;
        } else {
            compare_version(acknowledged.find_highest_before(start_ns), ViolationKind::StaleRead)?;
            compare_version(own_highest, ViolationKind::NonMonotonicRead)?;
            compare_version(
                latest_reads.find_highest_before(start_ns),
                ViolationKind::NotLinearizable,
            )?;
        }
        if let Some(witness) = deletion.filter(|witness| witness.get_latest_end() < start_ns) {
            let description =
                format!("found version {version} after the file was reported as deleted");
            return Err(Violation::new(
                ViolationKind::Resurrection,
                description,
                &[operation, witness],
            ));
        }
    }
    Ok(())
}
