//! The write protocol.
//!
//! `queue` groups edits, and `batch` gives each group its outcome: `plan` turns edits into
//! segments, `upload` and `stager` deliver their records, and `proposer` decides the version, after
//! `takeover` has won a ballot and settled what earlier writers left. `acquisition` takes the
//! exclusive lease with that ballot, and `contention` spaces the attempts of rival writers.

mod acquisition;
mod batch;
mod contention;
mod lineage;
mod plan;
mod proposer;
mod queue;
mod stager;
mod takeover;
mod upload;

pub(crate) use contention::generate_delay;
pub(crate) use lineage::Lineage;
pub(crate) use proposer::find_root;
pub(crate) use queue::Writer;
pub(crate) use stager::{StagedBlocks, Stager};
