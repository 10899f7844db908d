//! Decides which shares of a file move to which servers. It does no I/O.

use std::cmp::Reverse;

use serde::Serialize;
use truckee_format::ShareIndex;
use truckee_protocol::{Quorums, RackLayout, ServerEntry, ServerState, ShareSet, VerifiedRoster};

use crate::file::{FileState, ShareCondition};
use crate::servers::{BALANCE_TOLERANCE, ServerTable};

/// A share above this fraction of the mean load is too coarse to even anything out.
const MAX_REBALANCED_FRACTION: f64 = 0.25;
/// A share below this fraction of the mean share would move more requests than bytes.
const MIN_REBALANCED_SHARE_FRACTION: f64 = 0.5;

/// Why a share moves. The most urgent reason is the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MoveReason {
    /// The roster marks the server lost, or omits it.
    Lost,
    /// The server has been down for the grace period.
    Dead,
    /// The server was wiped, or never received the share.
    Missing,
    /// The server answers probes, but the share has long failed to vote, to catch up or to fetch a
    /// retained version.
    Lagging,
    /// The server is quarantined.
    Quarantined,
    /// The roster marks the server as draining.
    Draining,
    /// Another rack has at least two fewer of the file's shares.
    Spread,
    /// The server's disk is nearly full.
    Overfull,
    /// The server holds more than its part of the data.
    Rebalance,
}

#[derive(Clone, Debug)]
pub(crate) struct Replacement {
    pub(crate) index: ShareIndex,
    pub(crate) target: ServerEntry,
    pub(crate) reason: MoveReason,
}

/// The difference between two placements. An empty one only updates racks and the signature.
pub(crate) type Plan = Vec<Replacement>;

pub(crate) struct Planner<'a> {
    roster: &'a VerifiedRoster,
    servers: &'a ServerTable,
    file: &'a FileState,
    /// The possible targets, in the order of preference.
    candidates: &'a [&'a ServerEntry],
    racks: Vec<&'a str>,
    /// The shares that have lagged for too long.
    pub(crate) overdue_shares: ShareSet,
    /// The most shares that a repair may move.
    pub(crate) max_move_count: usize,
}

fn count_rack_shares(racks: &[&str], rack: &str) -> usize {
    racks.iter().filter(|other| **other == rack).count()
}

impl<'a> Planner<'a> {
    pub(crate) fn new(
        roster: &'a VerifiedRoster,
        servers: &'a ServerTable,
        file: &'a FileState,
        candidates: &'a [&'a ServerEntry],
    ) -> Self {
        let racks = file.list_racks(roster);
        Self {
            roster,
            servers,
            file,
            candidates,
            racks,
            overdue_shares: ShareSet::default(),
            max_move_count: usize::MAX,
        }
    }

    /// Returns each share that must leave its server, the most urgent first.
    fn list_required_moves(&self) -> Vec<(MoveReason, ShareIndex)> {
        let live = self.file.placement.get_live_shares(self.roster);
        let find_reason = |index: ShareIndex| {
            let server = self.file.get_server(index);
            let entry = self.roster.get_server(&server);
            let state = entry.map(|entry| entry.state);
            let follows_sibling =
                |entry| self.find_host_shares(entry).any(|it| it < index && live.contains(it));
            Some(match self.file.conditions[index.as_usize()] {
                _ if !live.contains(index) => MoveReason::Lost,
                ShareCondition::Unreachable if self.servers.is_dead(&server) => MoveReason::Dead,
                ShareCondition::Missing => MoveReason::Missing,
                _ if self.overdue_shares.contains(index) => MoveReason::Lagging,
                _ if self.servers.get_record(&server).get_evidence().is_some() => {
                    MoveReason::Quarantined
                }
                _ if state == Some(ServerState::Draining) => MoveReason::Draining,
                _ if entry.is_some_and(follows_sibling) => MoveReason::Spread,
                _ => return None,
            })
        };
        let indexes = self.file.placement.encoding.list_share_indexes();
        let mut moves: Vec<_> =
            indexes.filter_map(|index| Some((find_reason(index)?, index))).collect();
        moves.sort_unstable();
        moves
    }

    pub(crate) fn is_move_required(&self) -> bool {
        self.file.has_stale_racks(self.roster) || !self.list_required_moves().is_empty()
    }

    /// A cheap test that is false for a file whose shares are spread as evenly as they can be.
    pub(crate) fn can_improve_spread(&self) -> bool {
        let rack_sizes = self.racks.iter().map(|rack| count_rack_shares(&self.racks, rack));
        let fullest = rack_sizes.max().unwrap_or(0);
        let mut target_racks = self.servers.target_racks.iter();
        fullest > 1 && target_racks.any(|rack| count_rack_shares(&self.racks, rack) + 1 < fullest)
    }

    /// Returns the shares on the host of `entry`.
    fn find_host_shares(&self, entry: &ServerEntry) -> impl Iterator<Item = ShareIndex> {
        self.file.placement.encoding.list_share_indexes().filter(|index| {
            let get_holder = || self.roster.get_server(&self.file.get_server(*index));
            self.racks[index.as_usize()] == entry.rack
                && get_holder().is_some_and(|holder| holder.get_host() == entry.get_host())
        })
    }

    /// Returns whether `entry` is usable for the share `index` and holds none. Its host may hold no other
    /// share, now or after `plan`.
    fn is_free_target(&self, entry: &ServerEntry, index: ShareIndex, plan: &Plan) -> bool {
        self.file.placement.find_share_index(&entry.id).is_none()
            && self.find_host_shares(entry).all(|other| other == index)
            && plan.iter().all(|replacement| replacement.target.get_host() != entry.get_host())
            && self.servers.is_usable_target(entry)
    }

    fn can_take_share(&self, entry: &ServerEntry, is_optional: bool) -> bool {
        self.servers.is_usable_target(entry)
            && self.servers.has_room(&entry.id, self.file.stored_bytes, is_optional)
    }

    /// Picks the target in the emptiest rack, given the racks of the other shares.
    ///
    /// A server that has lost the share `index` is the first choice, which keeps the fill even.
    fn choose_target(
        &self,
        index: ShareIndex,
        other_racks: &[&str],
        plan: &Plan,
        is_optional: bool,
    ) -> Option<&'a ServerEntry> {
        let is_missing = self.file.conditions[index.as_usize()] == ShareCondition::Missing;
        let holder = self.roster.get_server(&self.file.get_server(index));
        let holder = holder.filter(|entry| is_missing && self.can_take_share(entry, false));
        let others = self.candidates.iter().copied();
        let others = others.filter(|entry| {
            self.is_free_target(entry, index, plan) && self.can_take_share(entry, is_optional)
        });
        // A target replaces its former share. Only the move of a trusted share waits for that one's readers.
        let has_pin = |entry: &ServerEntry| self.file.pin_holders.contains(&entry.id);
        let others = others.filter(|entry| {
            !(has_pin(entry) && self.file.select_trusted(self.servers).contains(index))
        });
        let mut best = None;
        for entry in holder.into_iter().chain(others) {
            let record = self.servers.get_record(&entry.id);
            let rack_size = count_rack_shares(other_racks, &entry.rack);
            let is_flapping = record.is_flapping() && entry.id != self.file.get_server(index);
            let copy_count =
                if self.file.has_large_shares() { record.inbound_move_count } else { 0 };
            let cost = (rack_size, record.is_demoted() || is_flapping, has_pin(entry), copy_count);
            if cost == (0, false, false, 0) {
                return Some(entry);
            }
            if best.is_none_or(|(best_cost, _)| cost < best_cost) {
                best = Some((cost, entry));
            }
        }
        best.map(|(_, entry)| entry)
    }

    /// Returns the racks after `plan`, without those of the `omitted` shares.
    fn list_planned_racks<'b>(&'b self, plan: &'b Plan, omitted: ShareSet) -> Vec<&'b str> {
        let kept = self.file.placement.get_all_shares().difference(omitted).iter();
        let get_rack = |index: ShareIndex| match plan.iter().find(|it| it.index == index) {
            Some(replacement) => replacement.target.rack.as_str(),
            None => self.racks[index.as_usize()],
        };
        kept.map(get_rack).collect()
    }

    /// Returns whether the result of `plan` keeps the rack rule and will have a voting write quorum.
    pub(crate) fn is_valid_plan(&self, plan: &Plan) -> bool {
        let racks = self.list_planned_racks(plan, ShareSet::default());
        let targets: ShareSet = plan.iter().map(|replacement| replacement.index).collect();
        Quorums::compute(&self.file.placement.encoding, racks)
            .is_ok_and(|quorums| quorums.is_write_quorum(self.file.select_voters().union(targets)))
    }

    /// Returns whether `plan` would end the file's survival of two racks and f liars without need.
    ///
    /// A missing share costs only availability, since every write still reaches W servers. Crowding
    /// the shares into fewer racks costs durability, so that waits until the administrator drains or
    /// revokes servers without which the roster allows nothing better.
    fn is_weakening_plan(&self, plan: &Plan) -> bool {
        let encoding = &self.file.placement.encoding;
        let count_liars = |quorums: Quorums| quorums.count_survived_liars(encoding);
        let [current_count, planned_count] =
            [self.racks.clone(), self.list_planned_racks(plan, ShareSet::default())]
                .map(|racks| Quorums::compute(encoding, racks).ok().map(count_liars));
        if current_count != Some(encoding.tolerated_liars()) || planned_count == current_count {
            return false;
        }
        let best = RackLayout::from_roster(self.roster).compute_quorums(encoding);
        best.is_ok_and(|quorums| planned_count < Some(count_liars(quorums)))
    }

    /// Plans each of `moves` that does not weaken the file, even if no later one finds a target.
    fn plan_separate_moves(&self, moves: &[(MoveReason, ShareIndex)]) -> Plan {
        let mut plan = Plan::new();
        for &(reason, index) in moves {
            let other_racks = self.list_planned_racks(&plan, ShareSet::from_iter([index]));
            let Some(target) = self.choose_target(index, &other_racks, &plan, false) else {
                continue;
            };
            plan.push(Replacement { index, target: target.clone(), reason });
            if self.is_weakening_plan(&plan) {
                plan.pop();
            }
        }
        plan
    }

    /// Returns whether the share `index` may leave the trusted shares `kept`. Each retained version keeps
    /// W holders, unless the racks break the rack rule.
    fn may_move_holder(&self, kept: ShareSet, index: ShareIndex) -> bool {
        self.file.keeps_versions_without(kept, index)
            || Quorums::compute(&self.file.placement.encoding, self.racks.clone()).is_err()
    }

    /// Plans the required moves and those that spread the shares over more racks.
    pub(crate) fn plan_repair(&self) -> Option<Plan> {
        let (placement, trusted) = (&self.file.placement, self.file.select_trusted(self.servers));
        // W sound shares stay, so the new placement has a quorum even if every target dies.
        let min_limit = trusted.count_shares().saturating_sub(placement.quorums.write.into());
        // Racks that break the rack rule may need more moves at once, but get no more than they need.
        let max_limit = match Quorums::compute(&placement.encoding, self.racks.clone()) {
            Ok(_) => min_limit,
            Err(_) => placement.members.len(),
        };
        (min_limit..=max_limit).find_map(|limit| self.plan_limited_repair(trusted, limit))
    }

    /// Like [`Self::plan_repair`], and moves at most `limit` trusted shares.
    pub(crate) fn plan_partial_repair(&self, limit: usize) -> Option<Plan> {
        self.plan_limited_repair(self.file.select_trusted(self.servers), limit)
    }

    /// Like [`Self::plan_repair`], and moves at most `sound_move_limit` of the `trusted` shares.
    fn plan_limited_repair(&self, trusted: ShareSet, mut sound_move_limit: usize) -> Option<Plan> {
        let mut moves = self.list_required_moves();
        moves.sort_by_key(|(reason, index)| {
            (*reason, Reverse(count_rack_shares(&self.racks, self.racks[index.as_usize()])))
        });
        let mut kept = trusted;
        moves.retain(|(_, index)| {
            let is_allowed = !trusted.contains(*index)
                || (sound_move_limit > 0 && self.may_move_holder(kept, *index));
            if is_allowed && trusted.contains(*index) {
                sound_move_limit -= 1;
                kept.remove(*index);
            }
            is_allowed
        });
        let mut unplaced: ShareSet = moves.iter().map(|(_, index)| *index).collect();
        let mut plan = Plan::new();
        for &(reason, index) in &moves {
            let other_racks = self.list_planned_racks(&plan, unplaced);
            let target = self.choose_target(index, &other_racks, &plan, false);
            plan.extend(target.map(|target| Replacement { index, target: target.clone(), reason }));
            unplaced.remove(index);
        }
        if self.is_weakening_plan(&plan) {
            plan = self.plan_separate_moves(&moves);
        }
        if self.can_improve_spread() {
            for _ in 0..sound_move_limit {
                let Some(replacement) = self.plan_spreading_move(&plan, trusted) else { break };
                plan.push(replacement);
            }
        }
        plan.truncate(self.max_move_count);
        loop {
            self.assign_targets_by_rack(&mut plan, &moves);
            if self.is_valid_plan(&plan) && !self.is_weakening_plan(&plan) {
                break;
            }
            plan.pop()?;
        }
        (!plan.is_empty() || self.file.has_stale_racks(self.roster)).then_some(plan)
    }

    /// Gives each target the absent share of its own rack, if that one of `moves` has no target. An
    /// unreplaced share keeps its rack, so a second share there would raise W.
    fn assign_targets_by_rack(&self, plan: &mut Plan, moves: &[(MoveReason, ShareIndex)]) {
        let voters = self.file.select_voters();
        for position in 0..plan.len() {
            let is_in_target_rack =
                |index: ShareIndex| self.racks[index.as_usize()] == plan[position].target.rack;
            let unplanned = moves.iter().find(|(_, index)| {
                is_in_target_rack(*index)
                    && !voters.contains(*index)
                    && plan.iter().all(|replacement| replacement.index != *index)
            });
            if let Some(&(reason, index)) = unplanned
                && !is_in_target_rack(plan[position].index)
            {
                (plan[position].reason, plan[position].index) = (reason, index);
            }
        }
    }

    /// Plans to move one of `movable` from the fullest rack to one with at least two fewer shares.
    fn plan_spreading_move(&self, plan: &Plan, movable: ShareSet) -> Option<Replacement> {
        let racks = self.list_planned_racks(plan, ShareSet::default());
        let get_rack_size = |index: &ShareIndex| count_rack_shares(&racks, racks[index.as_usize()]);
        let planned = plan.iter().map(|replacement| replacement.index).collect();
        let kept = movable.difference(planned);
        let index =
            kept.iter().filter(|it| self.may_move_holder(kept, *it)).max_by_key(get_rack_size)?;
        let target = self.choose_target(index, &racks, plan, false)?;
        (count_rack_shares(&racks, &target.rack) + 1 < get_rack_size(&index)).then(|| Replacement {
            index,
            target: target.clone(),
            reason: MoveReason::Spread,
        })
    }

    /// Plans to move one share of a healthy file off an overfull or heavily loaded server, to a rack
    /// that is no fuller. The target ends up no more loaded than the source, so moves cannot cycle.
    pub(crate) fn plan_rebalance(&self) -> Option<Plan> {
        let (all_shares, servers) = (self.file.placement.get_all_shares(), self.servers);
        let complete = self.file.select_trusted(servers).difference(self.file.select_incomplete());
        if complete != all_shares || self.file.stored_bytes == 0 {
            return None;
        }
        let holders = all_shares.iter().filter_map(|index| {
            Some((index, self.roster.get_server(&self.file.get_server(index))?))
        });
        let mut holders: Vec<_> = holders.collect();
        holders.sort_by(|a, b| servers.compute_load(b.1).total_cmp(&servers.compute_load(a.1)));
        let compute_step =
            |entry: &ServerEntry| self.file.stored_bytes as f64 / f64::from(entry.weight);
        holders.into_iter().find_map(|(index, source)| {
            let (source_load, is_overfull) =
                (servers.compute_load(source), servers.is_overfull(&source.id));
            let mean = servers.get_rebalancing_mean().filter(|mean| {
                source_load > mean.max(servers.min_rebalanced_load)
                    && self.file.stored_bytes as f64
                        >= servers.mean_share_bytes * MIN_REBALANCED_SHARE_FRACTION
                    && compute_step(source) <= mean * MAX_REBALANCED_FRACTION
            });
            if !is_overfull && mean.is_none() {
                return None;
            }
            let evens_load = |target: &ServerEntry| {
                let target_load = servers.compute_load(target);
                mean.is_some_and(|mean| {
                    target_load < mean
                        && (source_load - mean).max(mean - target_load) > mean * BALANCE_TOLERANCE
                        && target_load + compute_step(target) <= source_load - compute_step(source)
                })
            };
            let source_rack_size = count_rack_shares(&self.racks, &source.rack);
            let target = self.candidates.iter().find(|target| {
                let record = servers.get_record(&target.id);
                (is_overfull || evens_load(target))
                    && !record.is_demoted()
                    && !self.file.pin_holders.contains(&target.id)
                    && (target.rack == source.rack
                        || count_rack_shares(&self.racks, &target.rack) < source_rack_size)
                    && self.is_free_target(target, index, &Plan::new())
                    && (self.can_take_share(target, true)
                        || (is_overfull
                            && servers.stays_emptier(
                                &target.id,
                                &source.id,
                                self.file.stored_bytes,
                            )))
            })?;
            let reason = if is_overfull { MoveReason::Overfull } else { MoveReason::Rebalance };
            let plan = vec![Replacement { index, target: (*target).clone(), reason }];
            self.is_valid_plan(&plan).then_some(plan)
        })
    }
}
