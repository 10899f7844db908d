//! Drives the writer machine of `truckee_protocol`, which makes every protocol decision.
//!
//! `queue` groups edits, and `batch` gives each group its outcome. `plan` turns edits into segments,
//! `encoder` codes them, and `upload` and `stager` deliver their records. `driver` runs the machine:
//! `host` signs for it, `exchange` sends its requests, `takeover` fetches what earlier writers left,
//! and `contention` spaces the attempts of rival writers.

mod batch;
mod contention;
mod driver;
mod encoder;
mod exchange;
mod host;
mod lineage;
mod plan;
mod queue;
mod stager;
mod takeover;
mod upload;

pub(crate) use contention::generate_delay;
pub(crate) use lineage::Lineage;
pub(crate) use queue::Writer;
pub(crate) use stager::{StagedBlocks, Stager};
pub(crate) use takeover::find_root;
