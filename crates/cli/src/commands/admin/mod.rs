//! `truckee admin`: everything that needs the grid authority's key. Nothing here needs a file's key.

mod credentials;
mod divergence;
mod files;
mod inventory;
mod placements;
mod provision;
mod racks;
mod retire;
mod servers;
mod session;
mod trust;
mod upgrade;

use std::path::PathBuf;

use anyhow::Result;
use truckee_protocol::ServerState;

use crate::options::GlobalOptions;
use crate::runtime::{Threading, run_future};
use crate::signals::cancel_on_signal;
pub use racks::{print_rack_report, print_spelling_warnings};
use session::AdminSession;

/// Creates a grid, and changes its servers and credentials
#[derive(clap::Args)]
pub struct Arguments {
    /// The grid's directory, which holds the authority key and the roster
    #[arg(long, global = true, value_name = "DIR", env = "TRUCKEE_GRID", default_value = ".")]
    grid: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Creates a grid from an inventory, with a directory to copy to each server
    Init(provision::InventoryArguments),
    #[command(flatten)]
    Session(SessionAction),
}

/// The commands for an existing grid.
#[derive(clap::Subcommand)]
enum SessionAction {
    /// Adds the servers of an inventory, and skips those that the roster already has
    Add(provision::InventoryArguments),
    /// Lists the servers with their state, reachability and fill
    List {
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Stops new shares from going to servers, and has managers move their shares away
    Drain(servers::Selection),
    /// Returns draining servers to service
    Undrain(servers::Selection),
    /// Changes a server's rack, host, address or weight
    Set(servers::SetArguments),
    /// Revokes the keys of servers that are permanently gone. This cannot be undone
    MarkLost(retire::RetireArguments),
    /// Deletes drained or lost servers from the roster. This cannot be undone
    Remove(retire::RetireArguments),
    /// Re-places files that have lost their write quorum, once their absent servers are marked lost
    Recover,
    /// Lets restarted or rolled-back servers vote without waiting for more peers
    TrustDisks(trust::TrustArguments),
    /// Sends the roster to every server, and exits with 4 unless all have it
    Push,
    /// Lists the grid's files by identifier, with their disk space and voting shares
    Files {
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Deletes a file whose key is lost, and frees its space. This cannot be undone
    Tombstone(files::TombstoneArguments),
    /// Issues, renews, lists and revokes client and manager credentials
    #[command(subcommand)]
    Credential(credentials::Action),
    /// Shows and raises the feature level, which lets processes be upgraded one at a time
    #[command(subcommand)]
    Upgrade(upgrade::Action),
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        match self.action {
            Action::Init(arguments) => arguments.create_grid(&self.grid),
            Action::Session(action) => {
                // Waiting for the lock precedes the signal handlers, so that Ctrl-C ends the wait.
                run_future(Threading::Single, async {
                    let session = AdminSession::open(&self.grid, options)?;
                    cancel_on_signal(action.run(&session)).await
                })
            }
        }
    }
}

impl SessionAction {
    async fn run(self, session: &AdminSession) -> Result<()> {
        session.merge_diverged_rosters().await?;
        match self {
            Self::Add(arguments) => arguments.add_servers(session).await,
            Self::List { json } => servers::print_servers(session, json).await,
            Self::Drain(selection) => selection.set_state(session, ServerState::Draining).await,
            Self::Undrain(selection) => selection.set_state(session, ServerState::Active).await,
            Self::Set(arguments) => arguments.update_server(session).await,
            Self::MarkLost(arguments) => arguments.mark_servers_lost(session).await,
            Self::Remove(arguments) => arguments.remove_servers(session).await,
            Self::Recover => placements::recover_files(session).await,
            Self::TrustDisks(arguments) => arguments.trust_disks(session).await,
            Self::Push => Ok(session.push_roster().await?.require_all_servers()?),
            Self::Files { json } => files::print_files(session, json).await,
            Self::Tombstone(arguments) => arguments.install_tombstone(session).await,
            Self::Credential(action) => action.run(session).await,
            Self::Upgrade(action) => action.run(session).await,
        }
    }
}
