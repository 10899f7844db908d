//! Drives the writer machine of `truckee_protocol`, which makes every protocol decision.
//!
//! `queue` groups edits with `batch_delay`, and `batch` gives each group its outcome. `plan` turns
//! edits into segments, `encoder` codes them, and `upload` and `stager` deliver their records.
//! `retention` decides which versions the commit keeps. `partial_segments` fetches old bytes early.
//!
//! `driver` runs the machine: `host` signs for it, `exchange` sends its requests, `takeover` fetches
//! what earlier writers left, and `contention` spaces the attempts of rival writers.
//!
//! `stager` sends through a `staging_window`, which its `straggler_budget` paces. `staged_blocks`
//! refills a share that rejoins.

mod batch;
mod batch_delay;
mod change_list;
mod contention;
mod driver;
mod encoder;
mod exchange;
pub(crate) mod expiry;
mod extended_attributes;
mod host;
mod partial_segments;
mod plan;
mod queue;
mod retention;
mod root_delay;
mod round_expiry;
mod staged_blocks;
mod stager;
mod staging_window;
mod straggler_budget;
mod takeover;
mod upload;
mod version_precondition;

pub(crate) use change_list::ChangeList;
pub(crate) use contention::generate_delay;
pub(crate) use queue::Writer;
pub(crate) use round_expiry::ServerOffsets;
pub(crate) use staged_blocks::StagedBlocks;
pub(crate) use stager::Stager;
pub(crate) use takeover::{find_root, has_left_history};
pub(crate) use version_precondition::VersionPrecondition;
