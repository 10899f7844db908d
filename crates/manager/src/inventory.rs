//! Merges the servers' sorted share listings into one stream of files.
//!
//! A file is complete once every listing has passed its identifier, so memory holds about one page
//! for each server, whatever the number of files. Only a placement is signed. Any other claim counts
//! when more members make it than the file tolerates liars.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tokio::time::Instant;
use truckee_format::{Encoding, FileId, ShareIndex, Version};
use truckee_protocol::{
    CredentialError, Epoch, MAX_LISTED_PINS, MAX_LISTED_SHARES, MembershipState, PlacementError,
    Quorums, Reply, Request, RetentionReport, ServerId, ShareFilter, ShareSet, ShareSummary,
    SignedPlacement, VerifiedRoster,
};
use truckee_transport::Lane;

use crate::Manager;
use crate::file::{Availability, FileKind, FileState, ShareCondition};

const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A listing may take `PAGE_TIMEOUT`, and this many times the servers' median for each full page.
const SLOW_PAGE_FACTOR: u32 = 4;
const MIN_PAGE_ALLOWANCE: Duration = Duration::from_millis(250);
/// The pages that a listing gets time for before others confirm their entries.
const UNCONFIRMED_PAGE_ALLOWANCE: usize = 3;
const MAX_CONCURRENT_PAGES: usize = 32;
/// A server is asked for its next page when it has fewer entries than this in the window.
const REFILL_ENTRY_COUNT: usize = MAX_LISTED_SHARES as usize / 4;
/// Any server can sign placements with file keys of its own. This many may collude on one.
pub(crate) const MAX_COLLUDING_SERVERS: usize = 2;
/// The pages that a server may return without listing a file that others confirm.
const UNCONDITIONAL_PAGE_COUNT: usize = 16;
/// The confirmed entries that allow one more page. An endless listing therefore ends.
const CONFIRMED_ENTRIES_PER_PAGE: usize = MAX_LISTED_SHARES as usize / 8;

/// The position in one server's listing.
#[derive(Default)]
struct Cursor {
    /// The listing is known up to this identifier.
    last_file_id: Option<FileId>,
    is_finished: bool,
    has_failed: bool,
    window_entry_count: usize,
    page_count: usize,
    confirmed_entry_count: usize,
    /// The time that its pages have taken.
    total_duration: Duration,
}

impl Cursor {
    fn is_open(&self) -> bool {
        !self.is_finished && !self.has_failed
    }

    /// Returns the timeout for the next page. Every file waits for the slowest listing, so one with
    /// short or slow pages must end.
    fn compute_timeout(&self, page_allowance: Duration) -> Duration {
        let page_count =
            UNCONFIRMED_PAGE_ALLOWANCE + self.confirmed_entry_count / MAX_LISTED_SHARES as usize;
        let total = PAGE_TIMEOUT + page_allowance.saturating_mul(page_count as u32);
        total.saturating_sub(self.total_duration).min(PAGE_TIMEOUT)
    }
}

/// One server's entry for a file, without its copy of the placement.
struct Claim {
    server: ServerId,
    epoch: Epoch,
    membership_state: MembershipState,
    latest_version: Version,
    applied_version: Version,
    stored_bytes: u64,
    retained_bytes: u64,
    retention: RetentionReport,
    is_deleted: bool,
    needs_write_back: bool,
    has_finality: bool,
    has_open_proposal: bool,
    is_uploading: bool,
    pinned_versions: Vec<Version>,
}

/// Returns the former members with a pinned version that fewer than k + f `members` have pinned. A move
/// copies no pinned version.
fn select_pin_holders(encoding: &Encoding, members: &[&Claim], others: &[&Claim]) -> Vec<ServerId> {
    let count_pins = |claims: &[&Claim], version| {
        claims.iter().filter(|claim| claim.pinned_versions.contains(&version)).count()
    };
    // Liars alone cannot keep a server, and fewer than k shares serve no reader.
    let min_count = encoding.needed_shares().max(encoding.tolerated_liars() + 1);
    let is_needed = |version: &Version| {
        let member_count = count_pins(members, *version);
        member_count < Quorums::get_block_quorum(encoding)
            && member_count + count_pins(others, *version) >= min_count
    };
    let holders = others.iter().filter(|claim| claim.pinned_versions.iter().any(is_needed));
    holders.map(|claim| claim.server).collect()
}

#[derive(Default)]
struct WindowEntry {
    /// The highest valid placement.
    placement: Option<Arc<SignedPlacement>>,
    claims: Vec<Claim>,
    /// The claims whose placement has a revoked signer.
    revoked_claims: Vec<(Arc<SignedPlacement>, Claim)>,
}

impl WindowEntry {
    /// Returns the highest placement with a revoked signer, if an honest server installed it while it
    /// was valid, and the valid placement can no longer decide another successor.
    fn find_revoked_placement(&self, roster: &VerifiedRoster) -> Option<Arc<SignedPlacement>> {
        let placements = self.revoked_claims.iter().map(|(placement, _)| placement);
        let is_confirmed = |placement: &&Arc<SignedPlacement>| {
            placements.clone().filter(|other| other == placement).count() > MAX_COLLUDING_SERVERS
        };
        let revoked = placements.clone().filter(is_confirmed).max_by_key(|it| it.epoch)?;
        let is_superseded = |valid: &Arc<SignedPlacement>| {
            let successors = self.revoked_claims.iter().filter(|it| it.1.epoch > valid.epoch);
            let moved = successors.filter_map(|it| valid.find_share_index(&it.1.server)).collect();
            valid.epoch < revoked.epoch
                && !valid.quorums.is_write_quorum(valid.get_live_shares(roster).difference(moved))
        };
        self.placement.as_ref().is_none_or(is_superseded).then(|| revoked.clone())
    }
}

pub(crate) struct Inventory<'a> {
    manager: &'a Manager,
    filter: Option<ShareFilter>,
    cursors: BTreeMap<ServerId, Cursor>,
    /// The files that some listings have reached and others have not.
    window: BTreeMap<FileId, WindowEntry>,
    /// The number of entries that servers have returned.
    pub(crate) entry_count: u64,
}

/// Returns the highest value that is not only a liar's word, or the lowest if there are too few.
pub(crate) fn select_credible<T: Ord + Default>(
    values: impl Iterator<Item = T>,
    liar_count: usize,
) -> T {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let index = values.len().saturating_sub(liar_count + 1);
    values.into_iter().nth(index).unwrap_or_default()
}

impl<'a> Inventory<'a> {
    pub(crate) fn new(manager: &'a Manager, filter: Option<ShareFilter>) -> Self {
        let servers = manager.list_up_servers(&manager.pool.get_roster());
        let cursors = servers.into_iter().map(|server| (server, Cursor::default())).collect();
        Self { manager, filter, cursors, window: BTreeMap::new(), entry_count: 0 }
    }

    /// Returns the servers whose listing was read to its end.
    pub(crate) fn list_finished_servers(&self) -> BTreeSet<ServerId> {
        let finished = self.cursors.iter().filter(|(_, cursor)| cursor.is_finished);
        finished.map(|(server, _)| *server).collect()
    }

    /// Returns the next files in the order of their identifiers, or `None` after the last.
    pub(crate) async fn fetch_next_files(&mut self) -> Option<Vec<FileState>> {
        if !self.cursors.values().any(Cursor::is_open) {
            return None;
        }
        let is_due =
            |cursor: &Cursor| cursor.is_open() && cursor.window_entry_count < REFILL_ENTRY_COUNT;
        // The listing at the frontier has no entry in the window, so it is always due.
        let due = self.cursors.iter().filter(|(_, cursor)| is_due(cursor));
        let page_allowance = self.compute_page_allowance();
        let due: Vec<_> = due
            .map(|(server, it)| (*server, it.last_file_id, it.compute_timeout(page_allowance)))
            .collect();
        let (manager, filter) = (self.manager, &self.filter.clone());
        let fetch_page = |(server, after, limit)| async move {
            let request = match filter {
                Some(filter) => {
                    Request::ListFilteredShares { after, filter: Box::new(filter.clone()) }
                }
                None => Request::ListShares { after },
            };
            let start_time = Instant::now();
            let reply = manager.call_server(server, Lane::Bulk, request, limit).await;
            (server, reply, start_time.elapsed())
        };
        let mut pages = stream::iter(due).map(fetch_page).buffer_unordered(MAX_CONCURRENT_PAGES);
        while let Some((server, reply, duration)) = pages.next().await {
            self.cursors.entry(server).or_default().total_duration += duration;
            self.add_page(&manager.pool.get_roster(), server, reply);
            // Checking a page's signatures takes milliseconds.
            tokio::task::yield_now().await;
        }
        let (frontier, mut files) = (self.find_frontier(), Vec::new());
        if self.filter.is_some() {
            self.fetch_omitted_claims(frontier).await;
        }
        while let Some(entry) = self.window.first_entry()
            && frontier.is_none_or(|last| Some(*entry.key()) <= last)
        {
            let entry = entry.remove();
            files.extend(self.finish_entry(entry));
        }
        Some(files)
    }

    /// Completes the files up to `frontier` that only some of their members have selected.
    async fn fetch_omitted_claims(&mut self, frontier: Option<Option<FileId>>) {
        let mut omitted = BTreeMap::<ServerId, Vec<FileId>>::new();
        let entries =
            self.window.iter().take_while(|(id, _)| frontier.is_none_or(|last| Some(**id) <= last));
        for (file_id, entry) in entries {
            for member in entry.placement.iter().flat_map(|placement| &placement.members) {
                let mut claims =
                    entry.claims.iter().chain(entry.revoked_claims.iter().map(|it| &it.1));
                if self.cursors.get(&member.server).is_some_and(|cursor| !cursor.has_failed)
                    && claims.all(|claim| claim.server != member.server)
                {
                    omitted.entry(member.server).or_default().push(*file_id);
                }
            }
        }
        let manager = self.manager;
        let fetch_summaries = |(server, file_ids): (ServerId, Vec<FileId>)| async move {
            let (mut summaries, start_time) = (Vec::new(), Instant::now());
            for chunk in file_ids.chunks(MAX_LISTED_SHARES as usize) {
                let (request, limit) = (
                    Request::DescribeShares(chunk.to_vec()),
                    PAGE_TIMEOUT.saturating_sub(start_time.elapsed()),
                );
                let mut requested = chunk.iter();
                let is_valid = |it: &ShareSummary| {
                    it.retention.is_well_formed() && requested.any(|id| *id == it.placement.file_id)
                };
                match manager.call_server(server, Lane::Bulk, request, limit).await {
                    Some(Reply::Shares(page)) if page.iter().all(is_valid) => {
                        summaries.extend(page)
                    }
                    _ => return (server, None),
                }
            }
            (server, Some((summaries, start_time.elapsed())))
        };
        let mut replies =
            stream::iter(omitted).map(fetch_summaries).buffer_unordered(MAX_CONCURRENT_PAGES);
        while let Some((server, reply)) = replies.next().await {
            let (roster, allowance) = (manager.pool.get_roster(), self.compute_page_allowance());
            let cursor = self.cursors.entry(server).or_default();
            cursor.total_duration += reply
                .as_ref()
                .map_or(Duration::ZERO, |(_, duration)| duration.saturating_sub(allowance));
            if reply.is_none() || cursor.compute_timeout(allowance).is_zero() {
                (cursor.has_failed, cursor.is_finished) = (true, false);
            }
            self.add_summaries(&roster, server, reply.unwrap_or_default().0);
        }
    }

    fn compute_page_allowance(&self) -> Duration {
        // An empty server's pages take no time.
        let cursors = self.cursors.values();
        let long =
            cursors.filter(|cursor| cursor.confirmed_entry_count >= MAX_LISTED_SHARES as usize);
        let durations = long.clone().map(|cursor| cursor.total_duration / cursor.page_count as u32);
        let median = select_credible(durations, MAX_COLLUDING_SERVERS.max(long.count() / 2));
        MIN_PAGE_ALLOWANCE.max(SLOW_PAGE_FACTOR * median)
    }

    /// Returns the lowest position of the open listings, or `None` if all have ended.
    fn find_frontier(&self) -> Option<Option<FileId>> {
        let open = self.cursors.values().filter(|cursor| cursor.is_open());
        open.map(|cursor| cursor.last_file_id).min()
    }

    fn add_page(&mut self, roster: &VerifiedRoster, server: ServerId, reply: Option<Reply>) {
        let cursor = self.cursors.get_mut(&server).expect("only listed servers are asked");
        let page_limit =
            UNCONDITIONAL_PAGE_COUNT + cursor.confirmed_entry_count / CONFIRMED_ENTRIES_PER_PAGE;
        let is_valid = |page: &[ShareSummary]| {
            let file_ids = page.iter().map(|summary| Some(summary.placement.file_id));
            page.len() <= MAX_LISTED_SHARES as usize
                && cursor.page_count < page_limit
                && page.iter().all(|summary| summary.retention.is_well_formed())
                && [cursor.last_file_id].into_iter().chain(file_ids).is_sorted_by(|a, b| a < b)
        };
        let page = match reply {
            Some(Reply::Shares(page)) if is_valid(&page) => page,
            _ => {
                let (server, page_count) = (roster.get_server_name(&server), cursor.page_count);
                tracing::warn!(server, page_count, "a share listing failed or is implausible");
                cursor.has_failed = true;
                return;
            }
        };
        cursor.is_finished = page.is_empty();
        cursor.page_count += 1;
        cursor.last_file_id = page.last().map(|it| it.placement.file_id).or(cursor.last_file_id);
        self.add_summaries(roster, server, page);
    }

    fn add_summaries(
        &mut self,
        roster: &VerifiedRoster,
        server: ServerId,
        page: Vec<ShareSummary>,
    ) {
        let cursor = self.cursors.get_mut(&server).expect("only listed servers are asked");
        self.entry_count += page.len() as u64;
        for summary in page {
            let (placement, file_id) = (&summary.placement, summary.placement.file_id);
            let claim = Claim {
                server,
                epoch: placement.epoch,
                membership_state: summary.membership_state,
                latest_version: summary.latest_version,
                applied_version: summary.applied_version,
                stored_bytes: summary.stored_bytes,
                retained_bytes: summary.retained_bytes,
                retention: summary.retention,
                is_deleted: summary.deleted,
                needs_write_back: summary.needs_write_back,
                has_finality: summary.has_finality,
                has_open_proposal: summary.has_open_proposal,
                is_uploading: summary.is_uploading,
                pinned_versions: summary
                    .pinned_versions
                    .iter()
                    .copied()
                    .take(MAX_LISTED_PINS)
                    .collect(),
            };
            let known = self.window.get(&file_id).and_then(|entry| entry.placement.as_ref());
            let is_newer = known.is_none_or(|known| known.epoch < placement.epoch);
            match is_newer.then(|| roster.check_placement(&file_id, placement)) {
                Some(Err(PlacementError::Manager(CredentialError::Revoked))) => {
                    let entry = self.window.entry(file_id).or_default();
                    entry.revoked_claims.push((summary.placement, claim));
                }
                Some(Err(_)) => continue,
                Some(Ok(())) | None => {
                    let entry = self.window.entry(file_id).or_default();
                    entry.placement =
                        is_newer.then_some(summary.placement).or(entry.placement.take());
                    entry.claims.push(claim);
                }
            }
            cursor.window_entry_count += 1;
        }
    }

    /// Returns `None` if too few servers list a file that has no valid placement.
    fn finish_entry(&mut self, entry: WindowEntry) -> Option<FileState> {
        let revoked = entry.find_revoked_placement(&self.manager.pool.get_roster());
        let WindowEntry { placement, mut claims, revoked_claims } = entry;
        claims.extend(revoked_claims.into_iter().map(|(_, claim)| claim));
        for claim in &claims {
            let cursor = self.cursors.get_mut(&claim.server).expect("a claim has a cursor");
            cursor.window_entry_count -= 1;
            cursor.confirmed_entry_count += usize::from(claims.len() > MAX_COLLUDING_SERVERS);
        }
        let has_revoked_signer = revoked.is_some();
        let placement = revoked.or(placement)?;
        claims.retain(|claim| claim.epoch <= placement.epoch);
        Some(FileState { has_revoked_signer, ..self.build_file_state(placement, &claims) })
    }

    fn build_file_state(&self, placement: Arc<SignedPlacement>, claims: &[Claim]) -> FileState {
        let is_confirmed = claims.len() > MAX_COLLUDING_SERVERS;
        let is_member = |claim: &&Claim| placement.find_share_index(&claim.server).is_some();
        let (members, others): (Vec<_>, Vec<_>) = claims.iter().partition(is_member);
        let liar_count = placement.encoding.tolerated_liars();
        let version = select_credible(members.iter().map(|claim| claim.latest_version), liar_count);
        let classify_member = |server: ServerId| {
            let Some(claim) = members.iter().find(|claim| claim.server == server) else {
                let has_passed = self.cursors.get(&server).is_some_and(|cursor| {
                    cursor.is_finished || cursor.last_file_id >= Some(placement.file_id)
                });
                return if has_passed {
                    ShareCondition::Missing
                } else {
                    ShareCondition::Unreachable
                };
            };
            match claim.membership_state {
                _ if claim.epoch < placement.epoch => ShareCondition::Joining,
                MembershipState::Joining => ShareCondition::Joining,
                MembershipState::Voting if claim.applied_version < version => {
                    ShareCondition::Behind
                }
                MembershipState::Voting => ShareCondition::Sound,
                MembershipState::Target | MembershipState::Retired | MembershipState::Released => {
                    ShareCondition::Missing
                }
            }
        };
        let conditions: Vec<_> =
            placement.members.iter().map(|member| classify_member(member.server)).collect();
        let denial_count = conditions.iter().filter(|it| **it == ShareCondition::Missing).count();
        let is_unreachable =
            |index: &ShareIndex| conditions[index.as_usize()] == ShareCondition::Unreachable;
        // Nothing moves a file without a version, so the roster may have dropped most of its members.
        let has_no_data = || {
            let live = placement.get_live_shares(&self.manager.pool.get_roster());
            placement.epoch == Epoch(0)
                && claims.iter().all(|claim| claim.latest_version == Version(0))
                && live.iter().filter(is_unreachable).count() < placement.encoding.needed_shares()
        };
        let has_read_quorum = members.len() >= placement.quorums.read.into();
        let has_unconfirmed_data = |claim: &&&Claim| {
            (claim.has_open_proposal && claim.latest_version >= version)
                || (version == Version(0) && claim.latest_version > version)
        };
        let unconfirmed_holders: ShareSet = (members.iter().filter(has_unconfirmed_data))
            .filter_map(|claim| placement.find_share_index(&claim.server))
            .collect();
        let may_be_invented = !is_confirmed && 2 * denial_count >= conditions.len();
        let tombstones =
            claims.iter().filter(|it| it.is_deleted && it.latest_version == Version(0));
        let tombstone_holders: Vec<_> = tombstones.map(|claim| claim.server).collect();
        let has_deleted_members =
            members.iter().filter(|claim| claim.is_deleted).count() > liar_count;
        let has_tombstone = tombstone_holders.len() > liar_count.max(MAX_COLLUDING_SERVERS);
        let kind = if has_deleted_members || has_tombstone {
            FileKind::Deleted
        } else if may_be_invented && !unconfirmed_holders.is_empty() {
            FileKind::Unconfirmed
        } else if version == Version(0) && (has_read_quorum || has_no_data()) {
            FileKind::Unfinished
        } else if may_be_invented {
            FileKind::Unconfirmed
        } else {
            FileKind::Live
        };
        let is_stale = |claim: &&&Claim| {
            claim.membership_state != MembershipState::Released && claim.epoch < placement.epoch
        };
        let is_former = |claim: &&&Claim| {
            !matches!(claim.membership_state, MembershipState::Released | MembershipState::Target)
        };
        let mut file = FileState {
            kind,
            // Members that have missed the tombstone list a version that is no deletion.
            version: if has_tombstone && !has_deleted_members { Version(0) } else { version },
            stored_bytes: select_credible(members.iter().map(|it| it.stored_bytes), liar_count),
            retained_bytes: select_credible(members.iter().map(|it| it.retained_bytes), liar_count),
            retained_versions: Vec::new(),
            has_data_or_upload: select_credible(
                members.iter().map(|it| it.is_uploading || it.stored_bytes > 0),
                liar_count,
            ),
            conditions,
            stale_holders: others.iter().filter(is_stale).map(|claim| claim.server).collect(),
            pin_holders: select_pin_holders(&placement.encoding, &members, &others),
            former_holders: others.iter().filter(is_former).map(|claim| claim.server).collect(),
            tombstone_holders,
            has_revoked_signer: false,
            has_target: others
                .iter()
                .any(|claim| claim.membership_state == MembershipState::Target),
            unconfirmed_holders,
            has_version_claim: members.iter().any(|claim| claim.latest_version > Version(0)),
            has_undeleted_claim: members.iter().any(|claim| {
                !claim.is_deleted && claim.membership_state != MembershipState::Released
            }),
            has_deletion_claim: members.iter().any(|claim| claim.is_deleted),
            has_finality: members.iter().filter(|it| it.has_finality).count() > liar_count,
            needs_write_back: select_credible(
                members.iter().map(|it| it.needs_write_back),
                liar_count,
            ),
            availability: Availability::Writable,
            placement: placement.clone(),
        };
        let current = members.iter().filter(|claim| claim.applied_version >= version);
        file.update_retained_versions(
            current.filter_map(|it| Some((placement.find_share_index(&it.server)?, &it.retention))),
        );
        file
    }
}
