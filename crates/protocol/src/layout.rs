//! What an encoding survives on a set of servers, and the share counts of an adaptive encoding.

use std::collections::BTreeMap;

use truckee_format::{Encoding, MAX_SHARE_COUNT};

use crate::{PlacementError, Quorums, Roster, ServerState, count_rack_sizes};

/// With fewer, one rack must hold the whole file several times over: 1-of-12 on twelve servers.
pub(crate) const MIN_ADAPTIVE_RACK_COUNT: usize = 4;

/// The number of servers in each rack.
#[derive(Clone, Debug)]
pub struct RackLayout {
    /// In descending order.
    rack_sizes: Vec<usize>,
}

impl RackLayout {
    /// Describes servers by `racks`, which has one label for each.
    pub fn from_racks<'a>(racks: impl IntoIterator<Item = &'a str>) -> Self {
        Self { rack_sizes: count_rack_sizes(racks) }
    }

    /// Describes the servers of `roster` that take new shares, whether or not they are up. Those
    /// of one host count once.
    pub fn from_roster(roster: &Roster) -> Self {
        let active = roster.servers.iter().filter(|entry| entry.state == ServerState::Active);
        let racks = BTreeMap::from_iter(active.map(|it| (it.get_host(), it.rack.as_str())));
        Self::from_racks(racks.into_values())
    }

    /// Describes `server_count` servers that are spread evenly over `rack_count` racks.
    pub fn from_counts(server_count: usize, rack_count: usize) -> Self {
        let indexes = 0..rack_count.min(server_count);
        Self {
            rack_sizes: indexes.map(|index| (server_count - index).div_ceil(rack_count)).collect(),
        }
    }

    /// Returns the number of servers.
    pub fn count_servers(&self) -> usize {
        self.rack_sizes.iter().sum()
    }

    /// Returns the number of racks.
    pub fn count_racks(&self) -> usize {
        self.rack_sizes.len()
    }

    /// Returns the number of servers if no rack had more than the smallest one.
    pub fn count_balanced_servers(&self) -> usize {
        self.rack_sizes.last().map_or(0, |smallest_size| smallest_size * self.count_racks())
    }

    /// Returns the shares in each used rack, in descending order, for the most even spread of `total`.
    fn spread_shares(&self, total: usize) -> Result<Vec<usize>, PlacementError> {
        let available = self.count_servers();
        if available < total {
            return Err(PlacementError::TooFewServers { total, available });
        }
        let mut share_counts = vec![0; total.min(self.count_racks())];
        let rack_indexes =
            (0..total).flat_map(|level| 0..self.rack_sizes.partition_point(|size| *size > level));
        rack_indexes.take(total).for_each(|index| share_counts[index] += 1);
        Ok(share_counts)
    }

    /// Returns the quorums of the most even placement of exactly `encoding`.
    pub fn compute_quorums(&self, encoding: &Encoding) -> Result<Quorums, PlacementError> {
        Ok(Quorums::from_rack_sizes(encoding, &self.spread_shares(encoding.total_shares())?)?)
    }

    /// Returns how many racks, up to two, may be down while that placement stays writable.
    pub fn count_spare_racks(&self, encoding: &Encoding) -> Result<usize, PlacementError> {
        let share_counts = self.spread_shares(encoding.total_shares())?;
        let quorums = Quorums::from_rack_sizes(encoding, &share_counts)?;
        let absent_counts = [share_counts[0], quorums.two_rack_shares.into()].into_iter();
        Ok(absent_counts.filter(|count| quorums.is_writable_without(encoding, *count)).count())
    }

    /// Returns whether the servers in `racks`, which has one label for each, can be R members of the most even
    /// placement of a new file with the default encoding.
    pub fn can_hold_read_quorum<'a>(&self, racks: impl IntoIterator<Item = &'a str>) -> bool {
        let compare_counts = || -> Result<bool, PlacementError> {
            let encoding = self.resolve_encoding(Encoding::default())?;
            let share_counts = self.spread_shares(encoding.total_shares())?;
            let counts = count_rack_sizes(racks).into_iter().zip(share_counts);
            let member_count: usize = counts.map(|(servers, shares)| servers.min(shares)).sum();
            Ok(member_count >= self.compute_quorums(&encoding)?.read.into())
        };
        compare_counts().unwrap_or(false)
    }

    /// Returns whether the most even placement of exactly `encoding` survives two racks and f liars.
    pub fn is_fully_durable(&self, encoding: &Encoding) -> bool {
        self.compute_quorums(encoding).is_ok_and(|quorums| quorums.is_fully_durable(encoding))
    }

    /// Returns the encoding of a file that is created with `requested`.
    ///
    /// An adaptive one keeps its share counts if they are fully durable. Otherwise it gets the fully
    /// durable counts that store the fewest bytes, with two restrictions. k never grows, because a
    /// wider code costs each read and edit more requests. And if the requested counts would stay
    /// writable without one rack, so do the chosen ones, because repair needs a write quorum.
    pub fn resolve_encoding(&self, requested: Encoding) -> Result<Encoding, PlacementError> {
        if !requested.is_adaptive() {
            return Ok(requested);
        }
        let (liar_count, segment_bytes) = (requested.tolerated_liars(), requested.segment_bytes());
        let build_candidate = |(needed, total): (usize, usize)| {
            Encoding::new(needed as u8, total as u8, liar_count as u8, segment_bytes as u64)
                .ok()
                .filter(|encoding| self.is_fully_durable(encoding))
        };
        let has_spare_rack =
            |encoding: &Encoding| matches!(self.count_spare_racks(encoding), Ok(1..));
        let needs_spare_rack = has_spare_rack(&requested);
        let find_cheapest = || {
            (1..=requested.needed_shares())
                .flat_map(|needed| (2..=MAX_SHARE_COUNT.into()).map(move |total| (needed, total)))
                .filter_map(build_candidate)
                .min_by_key(|it| {
                    (needs_spare_rack && !has_spare_rack(it), it.stored_segment_bytes())
                })
        };
        let (server_count, rack_count) = (self.count_servers(), self.count_racks());
        build_candidate((requested.needed_shares(), requested.total_shares()))
            .or_else(find_cheapest)
            .filter(|_| rack_count >= MIN_ADAPTIVE_RACK_COUNT)
            .ok_or(PlacementError::NoDurableEncoding { server_count, rack_count, liar_count })
    }
}
