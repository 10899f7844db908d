//! `truckee alias`.

use anyhow::Result;
use truckee_client::Capability;

use crate::aliases::AliasStore;
use crate::options::GlobalOptions;
use crate::output::{print_line, sync_standard_output};
use crate::session::{Workload, run_client};
use crate::target::Target;
use crate::unnamed::create_root_directory;

/// Manages the names that ALIAS:path targets begin with
///
/// Aliases are private to the user and to the grid. Without a subcommand, it lists them.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Makes a new root directory and an alias for it
    Create { name: String },
    /// Makes an alias for an existing directory or file
    Add {
        name: String,
        /// A capability, @FILE or ALIAS:path
        target: Target,
    },
    /// Prints each alias and its access
    List,
    /// Prints an alias's capability. Keep a copy: nothing else can reach a root directory
    Show { name: String },
    /// Removes an alias, and prints its capability, which may be the only copy
    Remove { name: String },
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let store = run_client(options, Workload::Query, async |client| AliasStore::open(client))?;
        match self.action.unwrap_or(Action::List) {
            Action::Create { name } => {
                store.check_vacancy(&name)?;
                create_root_directory(options, Default::default(), Default::default(), |root| {
                    store.add_alias(&name, root)
                })
            }
            Action::Add { name, target } => run_client(options, Workload::Query, async |client| {
                store.add_alias(&name, &target.resolve_capability(client).await?)
            }),
            Action::List => store.list_aliases()?.iter().try_for_each(|name| {
                let access = match store.load_alias(name)? {
                    Capability::Write(_) => "write",
                    Capability::Read(..) => "read",
                    Capability::Verify(_) => "verify",
                };
                print_line(format_args!("{name}\t{access}"))
            }),
            Action::Show { name } => print_line(store.load_alias(&name)?.expose_text()),
            Action::Remove { name } => {
                print_line(store.load_alias(&name)?.expose_text())?;
                sync_standard_output()?;
                store.remove_alias(&name)
            }
        }
    }
}
