//! The manager: finds degraded files, moves their shares, and audits servers.
//!
//! It holds no file's key, is off the data path, and keeps nothing that a rescan cannot rebuild, so
//! dropping [`Manager::run`] at any point is safe. `docs/manager.md` is its manual.
//!
//! Four loops share one [`state::State`]: `probe` tracks servers and other managers, `scan` fills
//! the queue from the servers' inventories, `repair` drains it, and `audit` checks random blocks.

mod audit;
mod availability;
mod batch;
mod challenge;
mod consensus;
mod error;
mod file;
mod file_counts;
mod handover;
mod inspect;
mod inventory;
mod listing;
mod manager;
mod metrics;
mod options;
mod page;
mod partial_scan;
mod plan;
mod probe;
mod published_status;
mod queue;
mod repair;
mod retained;
mod rollbacks;
mod scan;
mod servers;
mod snapshots;
mod state;
mod status;
mod survey;
mod targets;
mod tombstones;
mod unlisted;
mod uploads;
mod version_counts;

pub use batch::BatchReport;
pub use error::{MoveError, NotManagerError};
pub use file_counts::{DurabilityClass, EndangeredFile, FileCounts};
pub use listing::{ListedFile, ListedKind};
pub use manager::Manager;
pub use options::ManagerOptions;
pub use plan::MoveReason;
pub use rollbacks::ForkedFile;
pub use snapshots::{SnapshotError, SnapshotSummary, UnconfirmedServers};
pub use status::{GridStatus, RepairProgress, ServerHealth, ServerSummary};
pub use version_counts::{UnrecoverableVersion, VersionCounts};
