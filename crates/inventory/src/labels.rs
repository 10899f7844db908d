//! Detects two spellings of one rack or address.
//!
//! One rack under two labels would hold more shares than the quorums allow for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use anyhow::{Result, bail, ensure};
use truckee_protocol::{Roster, ServerEntry, ServerState};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;
use unicode_security::general_security_profile::IdentifierType;
use unicode_security::{GeneralSecurityProfile, skeleton};

/// What people and exports write for a value that they do not have.
const PLACEHOLDERS: [&str; 8] = ["N/A", "NAN", "NONE", "NULL", "\\N", "TBA", "TBD", "UNKNOWN"];

/// Returns whether `character` has no glyph, like a zero-width space or a soft hyphen.
pub fn is_invisible(character: char) -> bool {
    character.identifier_type() == Some(IdentifierType::Default_Ignorable)
}

/// Removes the differences of Unicode form, case and invisible characters.
pub fn fold_text(text: &str) -> String {
    let visible = text.chars().filter(|character| !is_invisible(*character));
    visible.nfkc().collect::<String>().to_uppercase()
}

/// Returns two keys, either of which is equal for two spellings of one label: its letters and
/// numbers, and its appearance.
fn compute_rack_keys(rack: &str) -> [String; 2] {
    let (folded, mut key) = (fold_text(rack), String::new());
    // A spreadsheet may format a number with a decimal.
    let characters: Vec<_> = folded.strip_suffix(".0").unwrap_or(&folded).chars().collect();
    for run in characters.chunk_by(|first, second| first.is_numeric() == second.is_numeric()) {
        if run[0].is_numeric() {
            // The brackets keep "1-11" apart from "11-1".
            key += &format!("[{}]", String::from_iter(run).trim_start_matches('0'));
        } else {
            let letters = run.iter().filter(|it| it.is_alphabetic() || is_combining_mark(**it));
            key.extend(skeleton(&String::from_iter(letters)));
        }
    }
    [key, skeleton(&folded).collect()]
}

/// The rack labels seen so far, by each of their keys.
#[derive(Default)]
pub struct RackLabels([BTreeMap<String, String>; 2]);

impl RackLabels {
    /// Records `rack`, and fails if it is another spelling of a recorded label.
    fn insert_label(&mut self, rack: &str) -> Result<()> {
        for (labels, key) in self.0.iter_mut().zip(compute_rack_keys(rack)) {
            let other = labels.entry(key).or_insert_with(|| rack.into());
            ensure!(
                other == rack,
                "racks \"{}\" and \"{}\" differ only in case or separators, leading zeros, or \
                 invisible or similar characters; use one spelling",
                other.escape_default(),
                rack.escape_default()
            );
        }
        Ok(())
    }

    /// Records a label from the user. It fails for a placeholder or a second spelling.
    pub fn add_label(&mut self, rack: &str) -> Result<()> {
        let folded = fold_text(rack);
        ensure!(
            folded.contains(char::is_alphanumeric) && !PLACEHOLDERS.contains(&folded.as_str()),
            "rack {rack:?} is a placeholder, which would count as a rack; give the server's rack"
        );
        self.insert_label(rack)
    }
}

/// Returns a key that is equal for two spellings of one `host:port`.
pub fn compute_address_key(address: &str) -> String {
    match (address.parse::<SocketAddr>(), address.rsplit_once(':')) {
        (Ok(socket), _) => SocketAddr::new(socket.ip().to_canonical(), socket.port()).to_string(),
        (_, Some((host, port))) => {
            let port = port.trim_start_matches(['+', '0']);
            format!("{}:{port}", host.trim_end_matches('.').to_lowercase())
        }
        _ => address.into(),
    }
}

fn list_live_servers(roster: &Roster) -> impl Iterator<Item = &ServerEntry> {
    roster.servers.iter().filter(|entry| entry.state != ServerState::Lost)
}

fn list_racks(roster: &Roster) -> BTreeSet<&str> {
    list_live_servers(roster).map(|entry| entry.rack.as_str()).collect()
}

/// Checks the racks and addresses that `changed` adds to `base`.
///
/// Spellings that `base` already has pass, so that they can be corrected one server at a time.
pub fn check_new_labels(base: &Roster, changed: &Roster) -> Result<()> {
    let (old_racks, racks, mut labels) =
        (list_racks(base), list_racks(changed), RackLabels::default());
    racks.intersection(&old_racks).for_each(|rack| drop(labels.insert_label(rack)));
    racks.difference(&old_racks).try_for_each(|rack| labels.add_label(rack))?;

    let is_old = |entry: &ServerEntry| {
        base.servers.iter().any(|old| (old.id, &old.address) == (entry.id, &entry.address))
    };
    let mut entries = BTreeMap::new();
    for entry in list_live_servers(changed) {
        if let Some(other) = entries.insert(compute_address_key(&entry.address), entry)
            && !(is_old(entry) && is_old(other))
        {
            let (name, other_name, address) = (&entry.name, &other.name, &entry.address);
            bail!("server {name:?} has the same address as server {other_name:?}: {address}");
        }
    }
    Ok(())
}

/// Returns an error for each rack that `roster` has under two labels.
pub fn list_spelling_conflicts(roster: &Roster) -> Vec<anyhow::Error> {
    let mut labels = RackLabels::default();
    list_racks(roster).into_iter().filter_map(|rack| labels.insert_label(rack).err()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_labels(racks: &[&str]) -> Result<()> {
        let mut labels = RackLabels::default();
        racks.iter().try_for_each(|rack| labels.add_label(rack))
    }

    #[test]
    fn second_spelling_of_a_rack_is_refused() {
        for racks in [
            ["S\u{fc}d", "Su\u{308}d"],
            ["Stra\u{df}e", "STRASSE"],
            ["rack-01", "rack-01\u{200b}"],
            ["rack-10", "rack-1\u{ad}0"],
            ["rack-10", "\u{feff}rack-1\u{200e}0\u{fe0f}"],
            ["rack-01", "rack\u{2013}01"],
            ["rack-01", "rack\u{2212}01"],
            ["rack 01", "rack\u{a0}01"],
            ["rack-01", "rack-1"],
            ["rack-01", "Rack #1"],
            ["rack-01", "rack-\u{ff10}\u{ff11}"],
            ["rack-01", "r\u{430}ck-01"],
            ["rack-01", "rack-O1"],
            ["row a", "RowA"],
            ["a.1/2", "a-01-02"],
            ["7", "7.0"],
            ["007", "'007"],
        ] {
            let message = add_labels(&racks).expect_err(racks[1]).to_string();
            assert!(message.contains("use one spelling") && message.is_ascii(), "{message}");
        }
    }

    #[test]
    fn distinct_racks_are_accepted() {
        let racks = "1-11 11-1 111 r0 r r1 r1 r10 r100 1a a1 rack-i rack-l Sud Süd 北1 南1 ка кб";
        add_labels(&Vec::from_iter(racks.split(' '))).unwrap();
    }

    #[test]
    fn placeholder_is_no_rack() {
        for rack in ["-", "?", "\u{3003}", "\u{200b}", "n/a", "NULL", "tbd"] {
            assert!(add_labels(&[rack]).expect_err(rack).to_string().contains("placeholder"));
        }
    }
}
