//! Chooses a new file's servers.

use std::collections::BTreeSet;

use tokio::time::Instant;
use truckee_format::{Encoding, FileId};
use truckee_protocol::{
    Epoch, Incarnation, Member, Placement, PlacementError, RackLayout, ServerEntry, ServerId,
    ServerState, VerifiedRoster, rank_servers, select_servers,
};

use crate::{Client, Result};

/// The servers that are asked for a newer roster before a creation fails for lack of servers.
const ROSTER_PROBE_COUNT: usize = 10;
/// A creation that has passed over this many servers waits for the next ones.
const MAX_SLOW_SERVERS: usize = 4;

fn build_placement(
    roster: &VerifiedRoster,
    file_id: FileId,
    encoding: Encoding,
    servers: &[&ServerEntry],
) -> Result<Placement, PlacementError> {
    let members = servers.iter().map(|entry| Member::new(entry, Incarnation::CREATED)).collect();
    Placement::new(file_id, Epoch(0), encoding, roster.serial, members)
}

/// Builds a placement that survives as many liars as `requested` can on the whole roster, with the
/// fewest of the `unusable` servers. Their shares stay missing until a manager rebuilds them.
///
/// Putting those shares in the racks that are up would let two racks hold more of a write quorum.
fn plan_placement(
    roster: &VerifiedRoster,
    file_id: FileId,
    requested: Encoding,
    usable: &[&ServerEntry],
    unusable: &[&ServerEntry],
) -> Result<Placement, PlacementError> {
    let layout = RackLayout::from_roster(roster);
    let encoding = layout.resolve_encoding(requested)?;
    let liar_count = layout.compute_quorums(&encoding)?.count_survived_liars(&encoding);
    let total = encoding.total_shares();
    let preferred = select_servers(usable, &[], total);
    let complete_placement = |kept: &[&ServerEntry]| {
        let added = select_servers(&[usable, unusable].concat(), kept, total - kept.len());
        build_placement(roster, file_id, encoding, &[kept, &added].concat())
    };
    let placement = (0..=preferred.len())
        .rev()
        .filter_map(|kept_count| complete_placement(&preferred[..kept_count]).ok())
        .find(|placement| placement.quorums.count_survived_liars(&encoding) >= liar_count)
        .expect("with no server kept, the spread is the layout's most even one");
    let usable_shares = usable.iter().filter_map(|entry| placement.find_share_index(&entry.id));
    if requested.is_adaptive() || placement.quorums.is_write_quorum(usable_shares.collect()) {
        return Ok(placement);
    }
    // Explicit share counts promise only two racks, which every valid placement survives.
    Ok(build_placement(roster, file_id, encoding, &preferred).unwrap_or(placement))
}

impl Client {
    /// Picks N servers in rendezvous order, skipping those that are full, down or quarantined
    /// while it can.
    pub(super) async fn choose_placement(
        &self,
        file_id: FileId,
        requested: Encoding,
        deadline: &mut Instant,
    ) -> Result<Placement> {
        let (mut skipped, mut slow) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let roster = self.0.pool.get_roster();
            let mut ranked = rank_servers(&roster, &file_id);
            // A slow server is then chosen only if the file needs its rack.
            ranked.sort_by_key(|entry| slow.contains(&entry.id));
            let active = ranked.iter().filter(|entry| entry.state == ServerState::Active);
            let (unusable, usable): (Vec<_>, Vec<_>) =
                active.partition(|entry| skipped.contains(&entry.id));
            let result = plan_placement(&roster, file_id, requested, &usable, &unusable);
            let mut probed: Vec<_> = match &result {
                Ok(placement) => placement.members.iter().map(|member| member.server).collect(),
                // Any server that answers delivers a newer roster, which may have enough servers.
                Err(_) => ranked.iter().take(ROSTER_PROBE_COUNT).map(|entry| entry.id).collect(),
            };
            probed.retain(|server| !skipped.contains(server));
            let may_skip = |server: &ServerId| {
                result.is_ok() && slow.len() < MAX_SLOW_SERVERS && !slow.contains(server)
            };
            let list_spares = |count| {
                let (chosen, others): (Vec<&ServerEntry>, Vec<_>) =
                    usable.iter().partition(|entry| probed.contains(&entry.id));
                select_servers(&others, &chosen, count).iter().map(|entry| entry.id).collect()
            };
            let late_servers =
                self.probe_candidates(&probed, may_skip, list_spares, deadline).await;
            if !late_servers.is_empty() {
                slow.extend(late_servers);
                continue;
            }
            let skipped_count = skipped.len();
            skipped.extend(probed.into_iter().filter(|server| {
                !self.has_room(server)
                    || result.as_ref().is_ok_and(|placement| self.is_quarantined(server, placement))
            }));
            if skipped.len() == skipped_count && roster.serial == self.0.pool.get_roster().serial {
                let placement = result?;
                slow.retain(|server| placement.find_share_index(server).is_none());
                *self.0.bypassed_servers.lock() = slow;
                return Ok(placement);
            }
        }
    }
}
