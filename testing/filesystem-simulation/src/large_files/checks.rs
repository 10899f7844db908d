//! The generations that were written, and the checks of what is read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use parking_lot::Mutex;

pub(super) const MIB: usize = 1 << 20;
const WORD_BYTES: usize = 4;

pub(super) type Generation = u32;

/// What one write replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    Record(usize),
    Asset,
}

pub(super) fn encode_generation(generation: Generation, byte_count: usize) -> Vec<u8> {
    generation.to_le_bytes().repeat(byte_count / WORD_BYTES)
}

/// Returns the generations in `data`. A hole has generation 0.
fn list_generations(data: &[u8]) -> Vec<Generation> {
    let mut words = data.as_chunks().0.to_vec();
    words.dedup();
    words.into_iter().map(Generation::from_le_bytes).collect()
}

/// Returns the ranges with data in an asset. Consecutive generations differ in those and in their sizes.
pub(super) fn list_asset_extents(generation: Generation) -> [Range<usize>; 3] {
    let [middle, last] = [[2, 20], [6, 9], [3, 37], [5, 7]][generation as usize % 4];
    [0, middle, last].map(|index| index << 16..(index << 16) + 20_000)
}

fn build_asset(generation: Generation) -> Vec<u8> {
    let mut contents = Vec::new();
    for extent in list_asset_extents(generation) {
        contents.resize(extent.start, 0);
        contents.extend(encode_generation(generation, extent.len()));
    }
    contents
}

#[derive(Default)]
struct State {
    last_generation: Generation,
    acknowledged: BTreeMap<Target, Generation>,
    /// The generations whose write call has not returned its full count.
    partial: BTreeSet<Generation>,
    check_counts: BTreeMap<String, usize>,
    violations: Vec<String>,
}

/// What all programs on one grid share.
#[derive(Default)]
pub struct Ledger(Mutex<State>);

impl Ledger {
    /// The category of the reads that were refused, and so not checked.
    pub const REFUSAL_CATEGORY: &str = "refused";

    pub(super) fn begin_write(&self) -> Generation {
        let state = &mut *self.0.lock();
        state.last_generation += 1;
        state.partial.insert(state.last_generation);
        state.last_generation
    }

    pub(super) fn record_full_write(&self, generation: Generation) {
        self.0.lock().partial.remove(&generation);
    }

    pub(super) fn record_acknowledgement(&self, target: Target, generation: Generation) {
        let state = &mut *self.0.lock();
        let newest = state.acknowledged.entry(target).or_default();
        *newest = generation.max(*newest);
    }

    pub(super) fn find_acknowledged(&self, target: Target) -> Option<Generation> {
        self.0.lock().acknowledged.get(&target).copied()
    }

    /// Checks `data`, which a read of `category` has returned after the acknowledgement of `min_generation`.
    pub(super) fn check_read(
        &self,
        category: String,
        target: Target,
        min_generation: Generation,
        data: &[u8],
    ) {
        let generations = list_generations(data);
        let oldest = generations.iter().copied().filter(|it| *it > 0).min().unwrap_or(0);
        let is_one_version = match target {
            Target::Asset => data == build_asset(oldest),
            Target::Record(_) => {
                generations.len() == 1
                    || generations.iter().any(|it| self.0.lock().partial.contains(it))
            }
        };
        let state = &mut *self.0.lock();
        if !is_one_version || oldest < min_generation {
            let (rule, byte_count) = (if is_one_version { "1 or 2" } else { "3" }, data.len());
            let violation = format!(
                "rule {rule}: {category} of {target:?} has {byte_count} bytes of the generations {generations:?}; min_generation is {min_generation}"
            );
            tracing::error!("{violation}");
            state.violations.push(violation);
        }
        *state.check_counts.entry(category).or_default() += 1;
    }

    /// Counts a read that has failed with `ESTALE` or `EINTR`, in [`Self::REFUSAL_CATEGORY`].
    pub(crate) fn record_refusal(&self) {
        *self.0.lock().check_counts.entry(Self::REFUSAL_CATEGORY.into()).or_default() += 1;
    }

    /// Returns the number of checked reads of each category, or the violations.
    pub fn get_check_counts(&self) -> anyhow::Result<BTreeMap<String, usize>> {
        let state = self.0.lock();
        anyhow::ensure!(state.violations.is_empty(), "{}", state.violations.join("\n"));
        Ok(state.check_counts.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_mixed_cut_and_padded_reads_are_violations() {
        let (asset, record) = (build_asset(2), Target::Record(0));
        let cases = [
            (Target::Asset, asset.clone(), true),
            (Target::Asset, build_asset(1), false),
            (Target::Asset, asset[..20_000].into(), false),
            (Target::Asset, [asset, vec![0; 4]].concat(), false),
            (record, encode_generation(3, 8), true),
            (record, encode_generation(1, 8), false),
            (record, [2, 3].map(|it| encode_generation(it, 8)).concat(), false),
            (record, Vec::new(), false),
        ];
        for (index, (target, data, expected)) in cases.into_iter().enumerate() {
            let ledger = Ledger::default();
            ledger.check_read("read".into(), target, 2, &data);
            assert_eq!(ledger.get_check_counts().is_ok(), expected, "case {index}");
        }
    }
}
