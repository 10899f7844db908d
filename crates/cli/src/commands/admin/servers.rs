//! Lists servers, and makes the roster changes that can be undone.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use truckee_inventory::{check_new_labels, parse_address};
use truckee_protocol::{Roster, ServerEntry, ServerId, ServerState};

use super::racks::print_rack_change;
use super::session::AdminSession;
use crate::output::{print_json, print_message, print_table};
use crate::units::format_size;

/// Names servers.
#[derive(clap::Args)]
#[group(required = true)]
pub struct Selection {
    /// The names of servers
    #[arg(value_name = "SERVER")]
    names: Vec<String>,
    /// Every server in this rack
    #[arg(long = "rack", value_name = "RACK")]
    racks: Vec<String>,
    /// Every server on this host
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
}

fn find_server_index(roster: &Roster, name: &str) -> Result<usize> {
    let index = roster.servers.iter().position(|entry| entry.name == name);
    index.with_context(|| format!("the roster has no server {name:?}; see `truckee admin list`"))
}

fn require_live_server(entry: &ServerEntry) -> Result<()> {
    ensure!(
        entry.state != ServerState::Lost,
        "server {:?} is marked lost, which is permanent; remove it and add it again",
        entry.name
    );
    Ok(())
}

impl Selection {
    /// Returns the selected servers, or an error if a name or rack matches none.
    pub fn resolve_servers(&self, roster: &Roster) -> Result<BTreeSet<ServerId>> {
        let mut ids = BTreeSet::new();
        for name in &self.names {
            ids.insert(roster.servers[find_server_index(roster, name)?].id);
        }
        let mut add_members = |kind: &str, label: &str, get_label: fn(&ServerEntry) -> &str| {
            let mut members = roster.servers.iter().filter(|it| get_label(it) == label).peekable();
            ensure!(
                members.peek().is_some(),
                "the roster has no {kind} {label:?}; see `truckee admin list`"
            );
            ids.extend(members.map(|entry| entry.id));
            Ok(())
        };
        self.racks.iter().try_for_each(|rack| add_members("rack", rack, |entry| &entry.rack))?;
        self.hosts.iter().try_for_each(|host| add_members("host", host, ServerEntry::get_host))?;
        Ok(ids)
    }

    /// Sets `state` on the selected servers. Lost servers in a selected rack or host stay lost.
    pub async fn set_state(&self, session: &AdminSession, state: ServerState) -> Result<()> {
        let base = session.fetch_roster().await?;
        let (ids, mut changed) = (self.resolve_servers(&base)?, Roster::clone(&base));
        for entry in changed.servers.iter_mut().filter(|entry| ids.contains(&entry.id)) {
            if entry.state != ServerState::Lost || self.names.contains(&entry.name) {
                require_live_server(entry)?;
                entry.state = state;
            }
        }
        print_rack_change(&base, &*session.commit_roster(&base, changed)?);
        session.publish_roster().await
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
pub struct SetArguments {
    /// The server's name
    #[arg(value_name = "SERVER")]
    name: String,
    /// The new rack of every server on its host. Managers then re-place their files
    #[arg(long, group = "changes")]
    rack: Option<String>,
    /// The name of the machine that it shares with other servers. Managers then leave at most one
    /// share of each file there
    #[arg(long, group = "changes")]
    host: Option<String>,
    /// The new host:port. A new port needs a restart of that server
    #[arg(long, group = "changes", value_parser = parse_address)]
    address: Option<String>,
    /// The new capacity, relative to the other servers
    #[arg(long, group = "changes", value_parser = clap::value_parser!(u32).range(1..))]
    weight: Option<u32>,
}

impl SetArguments {
    pub async fn update_server(self, session: &AdminSession) -> Result<()> {
        let base = session.fetch_roster().await?;
        let (index, mut changed) = (find_server_index(&base, &self.name)?, Roster::clone(&base));
        let old = &base.servers[index];
        require_live_server(old)?;
        if let (Some(rack), None) = (&self.rack, &self.host) {
            let siblings = changed.servers.iter_mut().filter(|it| it.get_host() == old.get_host());
            siblings.for_each(|entry| entry.rack.clone_from(rack));
        }
        changed.servers[index] = ServerEntry {
            host: self.host.or_else(|| old.host.clone()),
            rack: self.rack.unwrap_or_else(|| old.rack.clone()),
            address: self.address.unwrap_or_else(|| old.address.clone()),
            weight: self.weight.unwrap_or(old.weight),
            ..old.clone()
        };
        check_new_labels(&base, &changed)?;
        let roster = session.commit_roster(&base, changed)?;
        let new = &roster.servers[index];
        session.update_server_roster(&self.name)?;
        session.layout.update_listen_address(&self.name, &old.address, &new.address)?;
        if base.servers.iter().all(|entry| entry.rack != new.rack) {
            print_message(format_args!("Rack {:?} is new to the roster.", new.rack));
        }
        if new.rack != old.rack {
            print_rack_change(&base, &roster);
        }
        if new.address != old.address {
            print_message(format_args!(
                "If the port changed, copy {} to the server and restart it.",
                session.layout.get_server_roster_path(&self.name).display()
            ));
        }
        session.publish_roster().await
    }
}

fn get_state_name(state: ServerState) -> &'static str {
    match state {
        ServerState::Active => "active",
        ServerState::Draining => "draining",
        ServerState::Lost => "lost",
    }
}

/// Prints the roster with each server's own account of its release and its fill.
pub async fn print_servers(session: &AdminSession, is_json: bool) -> Result<()> {
    let report = session.probe_servers().await;
    let roster = session.pool.get_roster();
    let get_status = |entry: &ServerEntry| report.results.get(&entry.id)?.as_ref().ok().copied();
    let reachable = roster.servers.iter().filter(|entry| get_status(entry).is_some());
    let reports = session.fetch_health_reports(reachable).await.into_iter();
    let versions = BTreeMap::from_iter(reports.map(|(id, report)| (id, report.software_version)));
    if is_json {
        let build_object = |entry: &ServerEntry| {
            let status = get_status(entry);
            json!({
                "name": entry.name,
                "key": entry.id.to_string(),
                "address": entry.address,
                "rack": entry.rack,
                "host": entry.get_host(),
                "weight": entry.weight,
                "state": get_state_name(entry.state),
                "reachable": status.is_some(),
                "version": versions.get(&entry.id),
                "share_count": status.map(|status| status.share_count),
                "capacity_bytes": status.map(|status| status.capacity_bytes),
                "free_bytes": status.map(|status| status.free_bytes),
            })
        };
        let servers: Vec<_> = roster.servers.iter().map(build_object).collect();
        return print_json(&json!({ "serial": roster.serial, "servers": servers }));
    }
    let build_row = |entry: &ServerEntry| {
        let [reachable, shares, free, capacity] = match get_status(entry) {
            Some(status) => [
                "yes".into(),
                status.share_count.to_string(),
                format_size(status.free_bytes),
                format_size(status.capacity_bytes),
            ],
            None => ["no", "-", "-", "-"].map(String::from),
        };
        let ServerEntry { name, address, rack, weight, state, .. } = entry.clone();
        let state = get_state_name(state).into();
        let version = versions.get(&entry.id).map_or("-", String::as_str).into();
        [name, address, rack, weight.to_string(), state, reachable, shares, free, capacity, version]
    };
    print_table(
        [
            "SERVER",
            "ADDRESS",
            "RACK",
            "WEIGHT",
            "STATE",
            "REACHABLE",
            "SHARES",
            "FREE",
            "CAPACITY",
            "VERSION",
        ],
        roster.servers.iter().map(build_row),
    )
}
