//! The order in which a file's servers are chosen and searched.

use std::collections::BTreeMap;

use truckee_format::{FileId, hash_record};

use crate::{Roster, ServerEntry, ServerState};

/// Returns the roster's live servers in the weighted rendezvous-hash order of `file_id`.
///
/// Only the speed of a lookup depends on two machines computing the same order, so floating-point
/// rounding is harmless.
pub fn rank_servers<'a>(roster: &'a Roster, file_id: &FileId) -> Vec<&'a ServerEntry> {
    let compute_score = |entry: &ServerEntry| {
        let hash = hash_record("rendezvous", &(file_id, entry.id));
        let bits = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")) >> 11;
        let uniform = (bits + 1) as f64 / (1_u64 << 53) as f64;
        -uniform.ln() / f64::from(entry.weight)
    };
    let live = roster.servers.iter().filter(|entry| entry.state != ServerState::Lost);
    let mut scored: Vec<_> = live.map(|entry| (compute_score(entry), entry)).collect();
    scored.sort_by(|first, second| first.0.total_cmp(&second.0));
    scored.into_iter().map(|(_, entry)| entry).collect()
}

/// Picks up to `count` of `candidates`, in their order, spreading them evenly over racks.
///
/// `occupied` has the servers of the shares that are already placed. No host is used twice.
pub fn select_servers<'a>(
    candidates: &[&'a ServerEntry],
    occupied: &[&ServerEntry],
    count: usize,
) -> Vec<&'a ServerEntry> {
    let mut rack_sizes = BTreeMap::<&str, usize>::new();
    let mut remaining = candidates.to_vec();
    for entry in occupied {
        *rack_sizes.entry(&entry.rack).or_default() += 1;
        remaining.retain(|other| other.get_host() != entry.get_host());
    }
    let mut selected = Vec::new();
    while selected.len() < count {
        let get_rack_size =
            |index: &usize| rack_sizes.get(remaining[*index].rack.as_str()).copied();
        let Some(index) = (0..remaining.len()).min_by_key(get_rack_size) else { break };
        let entry = remaining[index];
        remaining.retain(|other| other.get_host() != entry.get_host());
        *rack_sizes.entry(&entry.rack).or_default() += 1;
        selected.push(entry);
    }
    selected
}
