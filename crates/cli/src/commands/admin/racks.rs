//! Checks a roster's rack labels, and reports which failures its racks tolerate.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use truckee_format::Encoding;
use truckee_protocol::{PlacementError, Quorums, Roster, ServerState, select_servers};

use crate::output::print_message;

/// Fails if two labels differ only in case, spaces or separators. One rack under two labels would
/// hold more shares than the quorums allow for.
pub fn check_rack_spelling<'a>(racks: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let mut spellings = BTreeMap::new();
    for rack in racks {
        // Splitting between digits and letters keeps "1-11" apart from "11-1".
        let characters: Vec<_> = rack.to_lowercase().chars().collect();
        let words: Vec<String> = characters
            .split(|character| character.is_whitespace() || "-_".contains(*character))
            .flat_map(|word| {
                word.chunk_by(|first, second| first.is_numeric() == second.is_numeric())
            })
            .map(String::from_iter)
            .collect();
        if let Some(other) = spellings.insert(words, rack).filter(|other| *other != rack) {
            bail!(
                "racks {other:?} and {rack:?} differ only in case or separators; use one spelling"
            );
        }
    }
    Ok(())
}

/// Prints what the active servers of `roster` offer a file with the default encoding.
pub fn print_rack_report(roster: &Roster) {
    let encoding = Encoding::default();
    let (needed, total) = (encoding.needed_shares(), encoding.total_shares());
    let active: Vec<_> =
        roster.servers.iter().filter(|entry| entry.state == ServerState::Active).collect();
    let rack_count = active.iter().map(|entry| &entry.rack).collect::<BTreeSet<_>>().len();
    let subject = format!("{} active servers in {rack_count} racks", active.len());
    let racks = select_servers(&active, &[], total).into_iter().map(|entry| entry.rack.as_str());
    let quorums = match active.len() {
        available if available < total => Err(PlacementError::TooFewServers { total, available }),
        _ => Quorums::compute(&encoding, racks).map_err(PlacementError::from),
    };
    print_message(match quorums {
        Err(error) => format!(
            "warning: {subject} cannot place a file with the default {needed}-of-{total} \
             encoding: {error}"
        ),
        Ok(quorums) if usize::from(quorums.write + quorums.two_rack_shares) > total => format!(
            "warning: with {subject}, {needed}-of-{total} files stay readable when two racks \
             fail, but writes may be refused; {total} racks avoid that"
        ),
        Ok(_) if active.len() == total => {
            format!("warning: {subject} leave no spare server to which a share could move")
        }
        Ok(_) => format!(
            "With {subject}, {needed}-of-{total} files stay readable and writable when two racks fail."
        ),
    });
}
