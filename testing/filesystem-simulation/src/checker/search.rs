//! Searches for an order of the operations that respects real time and that the model accepts.
//!
//! It is the search of Wing and Gong with Lowe's cache of visited configurations. It is best-first,
//! because depth-first search would try every subset of the unknown outcomes at each dead end.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::rc::Rc;

use super::footprint::Footprint;
use super::model::Model;
use super::{Call, Change, Conditions, Id, Operation, Outcome};

/// The search fails after visiting this many configurations.
const MAX_CONFIGURATION_COUNT: usize = 400_000;
/// How many operations the search backtracks before it applies one more unknown outcome.
const UNKNOWN_OUTCOME_COST: i64 = 25;

/// Why a history was rejected.
#[derive(Debug)]
pub struct Violation {
    /// The operation that the longest valid order could not include.
    pub operation: Box<Operation>,
    /// What is wrong with it.
    pub reason: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.operation, self.reason.trim_end())
    }
}

impl std::error::Error for Violation {}

/// The model after some of the operations.
#[derive(Hash)]
struct Configuration {
    model: Model,
    /// The operations from this index on start after a pending one ends.
    next_index: usize,
    /// The indexes below `next_index` that are not applied. Any of them may be next.
    pending: Vec<usize>,
    priority: i64,
}

struct Search<'a> {
    /// In the order of their start times.
    operations: Vec<&'a Operation>,
    /// The indexes of the operations that use each descriptor.
    users: BTreeMap<Id, Vec<usize>>,
    /// The result of [`find_append_predecessors`].
    append_predecessors: BTreeMap<usize, usize>,
}

/// Maps the index of an append to that of the append whose block precedes its own in a read. Without
/// this constraint, the search is exponential in the number of concurrent appends between two reads.
fn find_append_predecessors(operations: &[&Operation]) -> BTreeMap<usize, usize> {
    let (mut append_indexes, mut predecessors) = (BTreeMap::new(), BTreeMap::new());
    for (index, operation) in operations.iter().enumerate() {
        if let Call::Update(_, Change::Append(block)) = operation.call {
            append_indexes.insert(block, index);
        }
    }
    for operation in operations {
        if let Outcome::Blocks(blocks) = &operation.outcome {
            let indexes = blocks.iter().filter_map(|block| append_indexes.get(block).copied());
            predecessors.extend(indexes.clone().skip(1).zip(indexes));
        }
    }
    predecessors
}

/// Returns whether applying `operation` as early as possible excludes no valid order.
fn is_pure_observation(operation: &Operation) -> bool {
    match (&operation.call, &operation.outcome) {
        (_, Outcome::Refused(_)) => true,
        (Call::ReadBase(_), _) | (_, Outcome::Found(_, None)) => false,
        (call, _) => call.is_read_only(),
    }
}

impl Search<'_> {
    fn is_unknown(&self, index: usize) -> bool {
        self.operations[index].outcome == Outcome::Unknown
    }

    /// Returns the pending operation with a known outcome that ends first.
    fn find_due_operation(&self, configuration: &Configuration) -> Option<&Operation> {
        let known = configuration.pending.iter().filter(|index| !self.is_unknown(**index));
        known.map(|index| self.operations[*index]).min_by_key(|operation| operation.end_time)
    }

    fn admit_operations(&self, configuration: &mut Configuration) {
        while let Some(next) = self.operations.get(configuration.next_index)
            && self
                .find_due_operation(configuration)
                .is_none_or(|due| next.start_time < due.end_time)
        {
            configuration.pending.push(configuration.next_index);
            configuration.next_index += 1;
        }
    }

    fn apply_operation(&self, parent: &Configuration, index: usize) -> Option<Configuration> {
        let mut model = parent.model.apply_operation(self.operations[index])?;
        let (next_index, mut pending) = (parent.next_index, parent.pending.clone());
        pending.retain(|other| *other != index);
        // Configurations that differ only in unused descriptors are equal.
        let is_unapplied = |user: &usize| *user >= next_index || pending.contains(user);
        let is_used =
            |id: &Id| self.users.get(id).is_some_and(|it| it.iter().rev().any(is_unapplied));
        model.descriptors.retain(|id, _| is_used(id));
        let gain = if self.is_unknown(index) { -UNKNOWN_OUTCOME_COST } else { 1 };
        let mut child =
            Configuration { model, next_index, pending, priority: parent.priority + gain };
        self.admit_operations(&mut child);
        Some(child)
    }

    fn apply_observations(&self, mut configuration: Configuration) -> Configuration {
        loop {
            let next = (configuration.pending.iter())
                .filter(|index| is_pure_observation(self.operations[**index]))
                .find_map(|index| self.apply_operation(&configuration, *index));
            match next {
                Some(next) => configuration = next,
                None => return configuration,
            }
        }
    }

    /// Returns the operations to try next, with the most likely one last.
    fn list_candidates(&self, configuration: &Configuration) -> Vec<usize> {
        let add_footprint =
            |index: &usize| (*index, Footprint::new(&configuration.model, self.operations[*index]));
        let (mut unknown, mut candidates): (Vec<_>, Vec<_>) = (configuration.pending.iter())
            .map(add_footprint)
            .partition(|(index, _)| self.is_unknown(*index));
        while let Some(position) = unknown.iter().position(|(_, footprint)| {
            candidates.iter().any(|(_, other)| footprint.overlaps_footprint(other))
        }) {
            candidates.push(unknown.remove(position));
        }
        let mut indexes: Vec<_> = candidates.into_iter().map(|(index, _)| index).collect();
        indexes.retain(|index| !is_pure_observation(self.operations[*index]));
        indexes.retain(|index| {
            self.append_predecessors.get(index).is_none_or(|predecessor| {
                *predecessor < configuration.next_index
                    && !configuration.pending.contains(predecessor)
            })
        });
        indexes.sort_by_key(|index| std::cmp::Reverse(self.operations[*index].end_time));
        indexes
    }

    fn find_order(&self) -> Result<(), Violation> {
        let mut initial =
            Configuration { model: Model::new(), next_index: 0, pending: Vec::new(), priority: 0 };
        self.admit_operations(&mut initial);
        let mut current = Rc::new(self.apply_observations(initial));
        let (mut furthest, mut furthest_time) = (current.clone(), 0);
        let (mut visited, mut queue) = (HashSet::new(), BTreeMap::new());
        let reason = loop {
            let Some(due) = self.find_due_operation(&current) else { return Ok(()) };
            if due.end_time > furthest_time {
                (furthest, furthest_time) = (current.clone(), due.end_time);
            }
            if visited.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(&current)) {
                for (rank, index) in self.list_candidates(&current).into_iter().enumerate() {
                    let cost = i64::from(self.is_unknown(index)) * UNKNOWN_OUTCOME_COST;
                    let key = (current.priority - cost, visited.len(), rank);
                    queue.insert(key, (current.clone(), index));
                }
            }
            if visited.len() > MAX_CONFIGURATION_COUNT {
                break format!("no valid order in {MAX_CONFIGURATION_COUNT} configurations");
            }
            let next = std::iter::from_fn(|| queue.pop_last())
                .find_map(|(_, (parent, index))| self.apply_operation(&parent, index));
            match next {
                Some(next) => current = Rc::new(self.apply_observations(next)),
                None => break "not linearizable".into(),
            }
        };
        let operation = self.find_due_operation(&furthest).expect("the search did not finish");
        let state = furthest.model.describe_arguments(&operation.call);
        Err(Violation { operation: operation.clone().into(), reason: format!("{reason}\n{state}") })
    }
}

/// Checks that `history` is linearizable, and that each failure in it has a cause.
///
/// # Panics
///
/// If an operation uses a descriptor that no earlier operation has returned.
pub fn check_history(history: &[Operation]) -> Result<(), Violation> {
    let mut operations = Vec::new();
    for operation in history {
        let is_unknown = operation.outcome == Outcome::Unknown;
        if is_unknown && operation.conditions != Conditions::Faulty {
            let reason = "an I/O error without a fault".into();
            return Err(Violation { operation: operation.clone().into(), reason });
        }
        if !(is_unknown && operation.call.is_read_only()) {
            operations.push(operation);
        }
    }
    operations.sort_by_key(|operation| operation.start_time);
    let mut users = BTreeMap::<Id, Vec<usize>>::new();
    for (index, operation) in operations.iter().enumerate() {
        for descriptor in operation.call.list_descriptors() {
            users.entry(descriptor).or_default().push(index);
        }
    }
    let append_predecessors = find_append_predecessors(&operations);
    Search { operations, users, append_predecessors }.find_order()
}
