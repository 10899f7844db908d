//! All quorum arithmetic.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Encoding, ShareIndex};

/// A set of share indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ShareSet(u32);

impl ShareSet {
    /// Adds `index`.
    pub fn insert(&mut self, index: ShareIndex) {
        self.0 |= 1 << index.0;
    }

    /// Removes `index`.
    pub fn remove(&mut self, index: ShareIndex) {
        self.0 &= !(1 << index.0);
    }

    /// Adds or removes `index`.
    pub fn set_membership(&mut self, index: ShareIndex, is_member: bool) {
        if is_member { self.insert(index) } else { self.remove(index) }
    }

    /// Returns whether `index` is in the set.
    pub fn contains(self, index: ShareIndex) -> bool {
        self.0 & (1 << index.0) != 0
    }

    /// Returns the number of indexes.
    pub fn count_shares(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns whether the set has no index.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns the indexes that are in either set.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Returns the indexes that are in both sets.
    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Returns the indexes that are not in `other`.
    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Iterates over the indexes in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ShareIndex> + Clone {
        (0..(u32::BITS - self.0.leading_zeros()) as u8)
            .map(ShareIndex)
            .filter(move |index| self.contains(*index))
    }
}

impl FromIterator<ShareIndex> for ShareSet {
    fn from_iter<I: IntoIterator<Item = ShareIndex>>(indexes: I) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index.0))
    }
}

/// The thresholds of one placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Quorums {
    /// W: the replies that complete a promise, a proposal or a commit.
    pub write: u8,
    /// R: the replies among which an honest one knows every acknowledged root.
    pub read: u8,
    /// L: the number of shares in the two fullest racks.
    pub two_rack_shares: u8,
}

/// Why shares in these racks cannot keep the promises.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    /// One rack holds too many shares.
    #[error(
        "too few racks: {total} shares in {rack_count} racks put {fullest} in one rack, and the limit is {limit}"
    )]
    RackTooFull {
        /// N.
        total: usize,
        /// The number of racks in use.
        rack_count: usize,
        /// The number of shares in the fullest rack.
        fullest: usize,
        /// The most shares that a rack may hold.
        limit: usize,
    },
    /// A write would need every server.
    #[error(
        "too few racks or shares: {total} shares in {rack_count} racks need a write quorum of {write}, which must be below {total}"
    )]
    WriteQuorumTooLarge {
        /// N.
        total: usize,
        /// The number of racks in use.
        rack_count: usize,
        /// W.
        write: usize,
    },
}

/// Returns how often each label occurs in `racks`, in descending order.
pub fn count_rack_sizes<'a>(racks: impl IntoIterator<Item = &'a str>) -> Vec<usize> {
    let mut rack_sizes = BTreeMap::<&str, usize>::new();
    for rack in racks {
        *rack_sizes.entry(rack).or_default() += 1;
    }
    let mut sizes: Vec<usize> = rack_sizes.into_values().collect();
    sizes.sort_unstable_by(|first, second| second.cmp(first));
    sizes
}

impl Quorums {
    /// Computes the quorums for shares in `racks`, which has one label for each share.
    pub fn compute<'a>(
        encoding: &Encoding,
        racks: impl IntoIterator<Item = &'a str>,
    ) -> Result<Self, QuorumError> {
        Self::from_rack_sizes(encoding, &count_rack_sizes(racks))
    }

    /// `sizes` has the number of shares in each rack, in descending order.
    pub(crate) fn from_rack_sizes(
        encoding: &Encoding,
        sizes: &[usize],
    ) -> Result<Self, QuorumError> {
        let (needed, total) = (encoding.needed_shares(), encoding.total_shares());
        let (liars, rack_count) = (encoding.tolerated_liars(), sizes.len());

        // Any two racks must leave k shares.
        let (fullest, limit) = (sizes.first().copied().unwrap_or(0), (total - needed) / 2);
        if fullest > limit {
            return Err(QuorumError::RackTooFull { total, rack_count, fullest, limit });
        }
        let two_racks: usize = sizes.iter().take(2).sum();
        // Two write quorums share more than f servers, so an honest one sees both.
        let intersecting = (total + liars + 1).div_ceil(2);
        // After two racks fail, k holders remain, and so does a read quorum.
        let durable = two_racks + needed.max(liars + 1);
        // Those k holders are honest, unless f silent liars could then block every write.
        let durable_with_liars = (two_racks + needed + liars).min(total - liars);
        // A complete proposal has k honest holders, so a takeover can always fetch it.
        let recoverable = needed + liars;
        let write = intersecting.max(durable).max(durable_with_liars).max(recoverable);
        if write >= total {
            return Err(QuorumError::WriteQuorumTooLarge { total, rack_count, write });
        }
        // A read quorum and a write quorum share more than f servers.
        let read = total - write + liars + 1;
        Ok(Self { write: write as u8, read: read as u8, two_rack_shares: two_racks as u8 })
    }

    /// Returns whether k of a write's W holders are outside any two racks. Computed quorums ensure it.
    pub fn survives_two_racks(&self, encoding: &Encoding) -> bool {
        usize::from(self.write) >= usize::from(self.two_rack_shares) + encoding.needed_shares()
    }

    /// Returns how many lying or corrupt servers, up to f, an acknowledged write survives in addition
    /// to any two racks. Of its W holders, L may be in those racks, and k must be intact.
    pub fn count_survived_liars(&self, encoding: &Encoding) -> usize {
        let holder_count = usize::from(self.write.saturating_sub(self.two_rack_shares));
        holder_count.saturating_sub(encoding.needed_shares()).min(encoding.tolerated_liars())
    }

    /// Returns whether an acknowledged write survives any two racks and f liars at once.
    pub fn is_fully_durable(&self, encoding: &Encoding) -> bool {
        self.count_survived_liars(encoding) == encoding.tolerated_liars()
    }

    /// Returns whether a write quorum remains when `absent_count` shares are down.
    pub fn is_writable_without(&self, encoding: &Encoding, absent_count: usize) -> bool {
        usize::from(self.write) + absent_count <= encoding.total_shares()
    }

    /// Returns whether `shares` has at least W members.
    pub fn is_write_quorum(&self, shares: ShareSet) -> bool {
        shares.count_shares() >= usize::from(self.write)
    }

    /// Returns k + f, the number of acceptances with blocks after which full shares may vote with the
    /// hashes alone. k honest shares can then supply the blocks.
    pub fn get_block_quorum(encoding: &Encoding) -> usize {
        encoding.needed_shares() + encoding.tolerated_liars()
    }

    /// Returns F, the number of acceptances that decide a proposal without confirmations.
    ///
    /// Any W reports then include k honest holders. So W honest reports either exclude a proposal or
    /// supply its blocks.
    pub fn get_fast_quorum(&self, encoding: &Encoding) -> usize {
        let write = usize::from(self.write);
        let unheard_count = encoding.total_shares() - write;
        write.max(unheard_count + encoding.tolerated_liars() + encoding.needed_shares())
    }

    /// Returns whether `shares` has at least F members.
    pub fn is_fast_quorum(&self, encoding: &Encoding, shares: ShareSet) -> bool {
        shares.count_shares() >= self.get_fast_quorum(encoding)
    }

    /// Returns whether writers create fast proposals. Any two racks must leave F shares, because a
    /// read of a fast proposal without a root may need a recovery.
    pub fn supports_fast_proposals(&self, encoding: &Encoding) -> bool {
        self.get_fast_quorum(encoding) + usize::from(self.two_rack_shares)
            <= encoding.total_shares()
    }

    /// Returns the number of non-holders that include an honest member of every quorum of acceptances:
    /// X = N - F + f + 1, or R if the proposal [is legacy](truckee_format::ProposalKind::Legacy).
    pub fn get_exclusion_threshold(&self, encoding: &Encoding, is_legacy: bool) -> usize {
        let quorum_size =
            if is_legacy { self.write.into() } else { self.get_fast_quorum(encoding) };
        usize::from(self.read + self.write).saturating_sub(quorum_size)
    }

    /// Returns U, the most members that may hold a stale body or lack a fence when a snapshot read returns.
    ///
    /// Any W honest reports then exclude that body, and so do all N reports with f false claims.
    pub fn get_stale_holder_limit(&self, encoding: &Encoding) -> usize {
        let honest_count = encoding.total_shares().saturating_sub(encoding.tolerated_liars());
        let report_count = honest_count.min(self.write.into());
        report_count.saturating_sub(self.get_exclusion_threshold(encoding, false))
    }

    /// Returns whether `shares` lacks at most U members.
    pub fn is_fence_quorum(&self, encoding: &Encoding, shares: ShareSet) -> bool {
        shares.count_shares() + self.get_stale_holder_limit(encoding) >= encoding.total_shares()
    }

    /// Returns whether over U of `holders` are honest, so that no snapshot read has excluded their body.
    pub fn exceeds_stale_holder_limit(&self, encoding: &Encoding, holders: ShareSet) -> bool {
        holders.count_shares() > self.get_stale_holder_limit(encoding) + encoding.tolerated_liars()
    }

    /// Returns whether `shares` has at least R members.
    pub fn is_read_quorum(&self, shares: ShareSet) -> bool {
        shares.count_shares() >= usize::from(self.read)
    }

    /// Returns whether `shares` has at least R + k - 1 members, whose reports decide any takeover.
    pub fn is_decisive_quorum(&self, encoding: &Encoding, shares: ShareSet) -> bool {
        shares.count_shares() + 1 >= usize::from(self.read) + encoding.needed_shares()
    }

    /// Returns whether a restarted share that heard from `peers` may vote. It is the R-th itself.
    pub fn is_sync_quorum(&self, peers: ShareSet) -> bool {
        peers.count_shares() + 1 >= usize::from(self.read)
    }

    /// Returns N - L, the fewest shares that two racks leave.
    pub fn count_shares_outside_two_racks(&self, encoding: &Encoding) -> usize {
        encoding.total_shares().saturating_sub(self.two_rack_shares.into())
    }

    /// Returns T, the number of shares without a sign of rollback from which a restarted share syncs.
    /// It is W, unless two racks leave fewer.
    ///
    /// T shares include T + W - N of every write quorum, so that many must lie or be on undetected old
    /// disks to hide a vote.
    pub fn get_restart_quorum(&self, encoding: &Encoding) -> usize {
        self.count_shares_outside_two_racks(encoding).min(self.write.into()).max(self.read.into())
    }

    /// Returns whether `voters` may decide or hand over a placement, when the roster marks every
    /// share outside `live` as lost.
    ///
    /// Once fewer than W are live, the lost shares count toward W, and R voters are the minimum.
    /// Such voters share an honest server with every write quorum, with every read quorum of live
    /// shares, and with each other under any later roster. So a survivor that is silent, or has no
    /// share, does not block the recovery.
    pub fn is_recovery_quorum(
        &self,
        encoding: &Encoding,
        voters: ShareSet,
        live: ShareSet,
    ) -> bool {
        let lost = ShareSet::from_iter(encoding.list_share_indexes()).difference(live);
        self.is_write_quorum(voters)
            || (!self.is_write_quorum(live)
                && self.is_read_quorum(voters.intersection(live))
                && self.is_write_quorum(voters.union(lost)))
    }

    /// Returns whether `holders` can decode a version without a former member's share: they number
    /// k + f, or at least k and all but one of the `live` shares. A recovery quorum may be below k.
    pub fn can_decode_version(encoding: &Encoding, holders: ShareSet, live: ShareSet) -> bool {
        let required_count = live.count_shares().saturating_sub(1);
        holders.count_shares()
            >= required_count.clamp(encoding.needed_shares(), Self::get_block_quorum(encoding))
    }

    /// Like [`Self::is_recovery_quorum`], where `abstainers` count toward W, and only the intact
    /// `non_voters` among them count toward R.
    ///
    /// A handover needs W installations, so that no read quorum remains in the old epoch. It needs
    /// the state of only R members, because they share an honest server with every write quorum.
    /// Over f of those must be voters, since only a voter holds what earlier epochs have decided.
    pub fn is_handover_quorum(
        &self,
        encoding: &Encoding,
        voters: ShareSet,
        abstainers: ShareSet,
        non_voters: ShareSet,
        live: ShareSet,
    ) -> bool {
        self.is_write_quorum(voters)
            || (voters.intersection(live).count_shares() > encoding.tolerated_liars()
                && self.is_read_quorum(voters.union(non_voters).intersection(live))
                && self.is_recovery_quorum(encoding, voters.union(abstainers), live))
    }
}

/// The quorums of the snapshot catalog, among all servers that the roster does not mark lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CatalogQuorums {
    /// The servers that decide and store a catalog.
    pub write: usize,
    /// The servers that include an honest one of each write quorum.
    pub read: usize,
    /// The servers outside two racks that may lack an acknowledged catalog.
    spare_absence_count: usize,
}

impl CatalogQuorums {
    /// The lying servers that every grid tolerates. One of many racks tolerates about a third of its servers
    /// in a decision.
    pub const LIAR_COUNT: usize = 2;
    /// The servers that may lack an acknowledged catalog in any racks.
    const MAX_SCATTERED_ABSENCE_COUNT: usize = 4;
    /// From this many racks on, a rack has at most one share of a new file with the default encoding.
    const SINGLE_SHARE_RACK_COUNT: usize = 10;

    /// Computes the quorums for servers in `racks`, which has one label for each server.
    pub fn compute<'a>(racks: impl IntoIterator<Item = &'a str>) -> Self {
        let rack_sizes = count_rack_sizes(racks);
        let total: usize = rack_sizes.iter().sum();
        let fault_count = rack_sizes.iter().take(2).sum::<usize>() + Self::LIAR_COUNT;
        // Two write quorums have an honest server in common, and a read quorum outlasts two racks.
        let min_write = (total + Self::LIAR_COUNT + 1).div_ceil(2).max(fault_count + 1);
        // Two thirds overlap in a third of the grid, unless two racks and the liars would then block them.
        let preferred_write = (2 * total).div_ceil(3).min(total.saturating_sub(fault_count));
        let write = min_write.max(preferred_write).min(total).max(1);
        let read = (total.saturating_sub(write) + Self::LIAR_COUNT + 1).min(write);
        let has_single_shares = rack_sizes.len() >= Self::SINGLE_SHARE_RACK_COUNT;
        let spare_absence_count = if has_single_shares { Self::LIAR_COUNT } else { 0 };
        Self { write, read, spare_absence_count }
    }

    fn is_tolerable_with(&self, rack_sizes: &[usize], extra_count: usize) -> bool {
        rack_sizes.iter().sum::<usize>() <= Self::MAX_SCATTERED_ABSENCE_COUNT + extra_count
            || rack_sizes.iter().skip(2).sum::<usize>() <= self.spare_absence_count + extra_count
    }

    /// Returns whether a change may be acknowledged although the servers in `racks` lack it. They are
    /// then too few of any file's members to complete a write.
    pub fn is_tolerable_absence<'a>(&self, racks: impl IntoIterator<Item = &'a str>) -> bool {
        self.is_tolerable_with(&count_rack_sizes(racks), 0)
    }

    /// Returns whether the servers in `racks` include an honest one that has each acknowledged change.
    pub fn exceeds_absence<'a>(&self, racks: impl IntoIterator<Item = &'a str>) -> bool {
        !self.is_tolerable_with(&count_rack_sizes(racks), Self::LIAR_COUNT)
    }

    /// Returns whether a server with a new or old disk may vote once it has adopted the state of
    /// `synced_count` synced servers. `new_count` others have never voted, and the rest are in `absent_racks`.
    ///
    /// The second case lets a new grid start, and one that has more new servers than old ones. The absent
    /// servers are then too few to hold all copies of a decision.
    pub fn is_sync_quorum<'a>(
        &self,
        synced_count: usize,
        new_count: usize,
        absent_racks: impl IntoIterator<Item = &'a str>,
    ) -> bool {
        synced_count >= self.read
            || (synced_count + new_count >= self.read && self.is_tolerable_absence(absent_racks))
    }
}
