//! Counts outcomes, so that a test can show that its workload made progress.

use std::collections::BTreeMap;
use std::fmt;

use crate::checker::{Operation, Outcome};

/// The outcomes of one category of calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct OutcomeCounts {
    /// The calls that succeeded.
    pub success_count: u64,
    /// The calls that failed without effect.
    pub refusal_count: u64,
    /// The calls whose outcome is unknown, and the reads that were not checked.
    pub unknown_count: u64,
}

/// The outcomes for each [`crate::checker::Call::get_category`].
#[derive(Debug, Default)]
pub struct Statistics(pub BTreeMap<&'static str, OutcomeCounts>);

impl Statistics {
    /// Counts the operations of `history`.
    pub fn add_history(&mut self, history: &[Operation]) {
        for operation in history {
            let counts = self.0.entry(operation.call.get_category()).or_default();
            match operation.outcome {
                Outcome::Refused(_) => counts.refusal_count += 1,
                Outcome::Unknown => counts.unknown_count += 1,
                _ => counts.success_count += 1,
            }
        }
    }
}

impl fmt::Display for Statistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:18}{:>10}{:>10}{:>10}", "call", "succeeded", "refused", "unknown")?;
        self.0.iter().try_for_each(|(category, counts)| {
            let OutcomeCounts { success_count, refusal_count, unknown_count } = counts;
            writeln!(
                formatter,
                "{category:18}{success_count:10}{refusal_count:10}{unknown_count:10}"
            )
        })
    }
}
