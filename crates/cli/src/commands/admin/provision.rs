//! `admin init` and `admin add`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use truckee_config::{Authority, GridDirectory, ServerSpec, ServerTemplate, load_roster};
use truckee_format::Entropy;
use truckee_inventory::{Inventory, check_new_labels};
use truckee_protocol::{Roster, RosterError, ServerEntry, ServerState};

use super::inventory::load_inventory;
use super::racks::print_rack_report;
use super::session::AdminSession;
use crate::exit::UsageError;
use crate::output::print_message;
use crate::units::parse_size;

#[derive(clap::Args)]
pub struct InventoryArguments {
    /// A CSV file with the columns name, address (host:port), rack and optionally weight, or - for
    /// standard input
    inventory: PathBuf,
    /// Where each new server keeps its shares [default: data, beside its server.toml]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// The most bytes that each new server stores [default: its file system's size]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    capacity: Option<u64>,
    /// The address at which each new server serves Prometheus metrics, such as 0.0.0.0:9471
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<SocketAddr>,
}

impl InventoryArguments {
    fn build_template(&self) -> Result<ServerTemplate> {
        let template = ServerTemplate {
            data_directory: self.data_directory.clone(),
            capacity_bytes: self.capacity,
            metrics_address: self.metrics_listen,
        };
        template.check_values().map_err(UsageError)?;
        Ok(template)
    }

    /// Loads the inventory, and checks that a roster and `layout` can hold each of its servers.
    fn load_valid_inventory(&self, layout: &GridDirectory) -> Result<Inventory> {
        let (inventory, entropy) = (load_inventory(&self.inventory)?, Entropy::from_system());
        inventory.check_servers(|servers| {
            for server in servers {
                layout.check_server_name(&server.name)?;
                if let Some(expectation) = server.generate_entry(&entropy).1.find_invalid_field() {
                    bail!(RosterError::InvalidField { server: server.name.clone(), expectation });
                }
            }
            Ok(())
        })?;
        Ok(inventory)
    }

    pub fn create_grid(&self, directory: &Path) -> Result<()> {
        let (template, layout) = (self.build_template()?, GridDirectory::new(directory));
        let authority_path = layout.get_authority_path();
        ensure!(
            !authority_path.exists(),
            "{} already holds a grid; add servers with `truckee admin add`",
            directory.display()
        );
        let servers = self.load_valid_inventory(&layout)?.servers;
        layout.create_files(&servers, &template, &Entropy::from_system())?;
        print_message(format_args!(
            "Created a grid of {} servers. Back up {}, which cannot be replaced.",
            servers.len(),
            authority_path.display()
        ));
        print_next_step(directory);
        let authority = Authority::load(&authority_path)?.get_public_key();
        print_rack_report(&*load_roster(&layout.get_roster_path(), authority)?);
        Ok(())
    }

    pub async fn add_servers(&self, session: &AdminSession) -> Result<()> {
        let template = self.build_template()?;
        let inventory = self.load_valid_inventory(&session.layout)?;
        let base = session.fetch_roster().await?;
        let (changed, new_servers) = inventory.check_servers(|servers| {
            let (mut changed, mut new_servers) = (Roster::clone(&base), Vec::new());
            for server in servers {
                match base.servers.iter().find(|it| it.name.eq_ignore_ascii_case(&server.name)) {
                    Some(entry) => check_unchanged(entry, server)?,
                    None => {
                        let (key, entry) = server.generate_entry(&session.entropy);
                        changed.servers.push(entry);
                        new_servers
                            .push((key, template.adapt_to_server(server).map_err(UsageError)?));
                    }
                }
            }
            changed.validate()?;
            check_new_labels(&base, &changed)?;
            Ok((changed, new_servers))
        })?;
        let Inventory { servers, has_weights, .. } = inventory;
        // Beside a weight such as 12, the default of 1 would leave a server almost empty.
        ensure!(
            has_weights
                || new_servers.is_empty()
                || base.servers.iter().any(|it| it.weight == 1)
                || base.servers.is_empty(),
            "the inventory has no weights, and every weight in the roster is above the default of \
             1; add a weight column"
        );
        // The keys are durable before the roster names them, and no uncommitted roster is on disk.
        let added_count = new_servers.len();
        for (entry, (key, template)) in
            changed.servers[base.servers.len()..].iter().zip(new_servers)
        {
            session.layout.save_server(
                &session.authority,
                base.get_signed(),
                entry,
                key,
                &template,
            )?;
        }
        let roster = session.commit_roster(&base, changed)?;
        // This includes skipped rows, so that repeating an interrupted command completes it.
        servers.iter().try_for_each(|server| session.update_server_roster(&server.name))?;
        if added_count > 0 {
            print_message(format_args!("Added {added_count} servers."));
            print_next_step(&session.directory);
            print_rack_report(&roster);
        }
        session.publish_roster().await
    }
}

fn check_unchanged(entry: &ServerEntry, server: &ServerSpec) -> Result<()> {
    let ServerEntry { name, address, rack, weight, state, .. } = entry;
    ensure!(
        *state != ServerState::Lost,
        "server {name:?} is marked lost; delete its row, or run `truckee admin remove` first to \
         reuse its name"
    );
    ensure!(
        (name, address, rack, weight)
            == (&server.name, &server.address, &server.rack, &server.weight),
        "the roster has server {name:?} with address {address}, rack {rack:?} and weight {weight}, \
         and the inventory differs; change a server with `truckee admin set`"
    );
    Ok(())
}

fn print_next_step(directory: &Path) {
    print_message(format_args!(
        "Copy {} to each new server, and run `truckee server --config server.toml` in it.",
        directory.join("servers/NAME").display()
    ));
}
