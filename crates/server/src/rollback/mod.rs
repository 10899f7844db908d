//! Detects a rollback of this server's disk, and helps other servers to detect theirs.

mod blocked_files;
mod detector;
mod directory_check;
mod first_start;
mod member_wait;
mod publisher;
pub(crate) mod state_file;
mod witness;

pub(crate) use blocked_files::BlockedFiles;
pub(crate) use detector::RollbackDetector;
pub(crate) use directory_check::DirectoryCheck;
pub(crate) use first_start::has_signed_position;
pub(crate) use member_wait::MemberWait;
pub(crate) use truckee_protocol::machine::first_start::StoreStatus;
pub(crate) use witness::WitnessTable;

use crate::Server;

/// Publishes the server's positions, and saves its history and the positions of its peers.
pub(crate) async fn run_rollback_detection(server: &Server) {
    tokio::join!(
        biased;
        server.rollback_detector.run_saves(),
        server.witness_table.run_saves(&server.pool),
        publisher::run_publisher(server),
    );
}
