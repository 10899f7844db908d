//! The write protocol.
//!
//! `queue` groups edits, and `batch` gives each group its outcome: `plan` turns edits into
//! segments, `upload` and `stager` deliver their records, and `proposer` decides the version, after
//! `takeover` has won a ballot and settled what earlier writers left.

mod batch;
mod lineage;
mod plan;
mod proposer;
mod queue;
mod stager;
mod takeover;
mod upload;

pub(crate) use lineage::Lineage;
pub(crate) use proposer::find_root;
pub(crate) use queue::Writer;
pub(crate) use stager::{StagedBlocks, Stager};
