//! Keeps one version readable while writers replace it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};
use truckee_format::{SignedRoot, Version};
use truckee_protocol::{
    Epoch, FileRequest, PIN_LIFETIME, Quorums, Refusal, Reply, Request, ShareSet, SignedPlacement,
};
use truckee_transport::Lane;

use crate::{Event, Failure, RemoteFile, Round, Unavailable};

/// Once a read quorum has answered, the pin of a superseded version gets this fraction of its timeout.
const SUPERSEDED_TIMEOUT_DIVISOR: u32 = 8;
const RENEWAL_INTERVAL: Duration = PIN_LIFETIME.checked_div(6).expect("the divisor is not zero");
/// A handle's pins follow this many moves. After more, they keep the oldest placement and the newest ones.
const MAX_FORMER_PLACEMENTS: usize = 32;

/// A handle's pins, and the placements that the file has left during their lives. A move copies only
/// the latest version, so former members keep and serve the pinned ones.
#[derive(Default)]
pub(crate) struct PinnedPlacements {
    /// The version and the first epoch of each pin.
    pins: BTreeMap<u128, (Version, Epoch)>,
    /// In ascending order of their epochs.
    former_placements: Vec<Arc<SignedPlacement>>,
}

impl PinnedPlacements {
    pub(crate) fn record_move(&mut self, former: Arc<SignedPlacement>) {
        if self.former_placements.len() == MAX_FORMER_PLACEMENTS {
            self.former_placements.remove(1);
        }
        self.former_placements.extend((!self.pins.is_empty()).then_some(former));
    }

    fn remove_pin(&mut self, pin_id: u128) {
        self.pins.remove(&pin_id);
        if !self.former_placements.is_empty() {
            self.former_placements = self.select_placements(self.pins.values());
        }
    }

    fn select_placements<'a>(
        &self,
        pins: impl Iterator<Item = &'a (Version, Epoch)>,
    ) -> Vec<Arc<SignedPlacement>> {
        let Some(first_epoch) = pins.map(|(_, epoch)| *epoch).min() else { return Vec::new() };
        self.former_placements.iter().filter(|it| it.epoch >= first_epoch).cloned().collect()
    }

    /// Returns the former placements whose members were asked to pin `version`, the oldest first.
    pub(crate) fn list_former_placements(&self, version: Version) -> Vec<Arc<SignedPlacement>> {
        self.select_placements(self.pins.values().filter(|(pinned, _)| *pinned == version))
    }
}

impl RemoteFile {
    /// Sends `request` to the present members, and to the former ones that may hold the pin `pin_id`.
    fn notify_pin_holders(&self, pin_id: u128, request: &FileRequest) {
        let mut placements = {
            let pins = &self.0.state.lock().pins;
            pins.select_placements(pins.pins.get(&pin_id).into_iter())
        };
        placements.push(self.get_placement());
        let mut notified_servers = BTreeSet::new();
        for placement in placements {
            let shares = placement.get_all_shares().iter();
            let shares =
                shares.filter(|it| notified_servers.insert(placement.get_member(*it).server));
            self.notify_shares(&placement, shares.collect(), request);
        }
    }

    /// Asks one member for the placement, so that the pin of an idle reader reaches new members too.
    async fn poll_placement(&self, attempt: usize) {
        let placement = self.get_placement();
        let shares: Vec<_> = self.get_reachable_shares(&placement).iter().collect();
        let Some(index) = attempt.checked_rem(shares.len()).map(|it| shares[it]) else { return };
        let (server, request) = (
            placement.get_member(index).server,
            Request::File(placement.file_id, FileRequest::Locate),
        );
        let response = self.get_pool().send(server, Lane::Interactive, request, None);
        if let Ok(Ok(Ok(Reply::Placement(placement)))) =
            timeout(RENEWAL_INTERVAL / 10, response).await
        {
            self.follow_move(&placement);
        }
    }
}

/// A pin on every reachable share. It is renewed in the background and released on drop.
pub struct VersionPin {
    file: RemoteFile,
    pin_id: u128,
    root: Arc<SignedRoot>,
    renewal: AbortHandle,
}

impl VersionPin {
    /// Asks the shares to pin the version with `root`, and waits for none of them.
    pub fn request(file: &RemoteFile, root: &Arc<SignedRoot>) -> Self {
        let pin = Self::start_renewal(file, root);
        let placement = file.get_placement();
        file.notify_shares(&placement, placement.get_all_shares(), &pin.build_request());
        pin
    }

    /// Pins the version with `root` on at least k shares, and on all that answer promptly.
    ///
    /// Once a share has dropped the version, it needs k + f, since liars may be among the holders.
    /// It fails early if a superseded version depends on silent shares, so that the caller can pin a newer one.
    pub async fn acquire(
        file: &RemoteFile,
        root: &Arc<SignedRoot>,
        deadline: Instant,
    ) -> Result<Self, Unavailable> {
        let pin = Self::start_renewal(file, root);
        pin.wait_for_holders(deadline, &mut Vec::new()).await.map(|()| pin)
    }

    /// Like [`Self::acquire`], but if the shares have dropped that version, it pins the newer one that most
    /// refusals name. Those shares keep it until the first pin is dropped.
    pub async fn acquire_or_advance(
        file: &RemoteFile,
        root: &Arc<SignedRoot>,
        deadline: Instant,
    ) -> Result<Self, Unavailable> {
        let (pin, mut newer_roots) = (Self::start_renewal(file, root), Vec::new());
        let Err(error) = pin.wait_for_holders(deadline, &mut newer_roots).await else {
            return Ok(pin);
        };
        let count_shares = |version| newer_roots.iter().filter(|it| it.version == version).count();
        let newer_root = newer_roots.iter().max_by_key(|it| (count_shares(it.version), it.version));
        let newer_pin = Self::acquire(file, newer_root.ok_or(error)?, deadline).await?;
        // No later read may return an older version.
        file.wait_until_confirmed(
            &newer_pin.root,
            Some((file.get_placement().epoch, ShareSet::default())),
            deadline,
        )
        .await?;
        Ok(newer_pin)
    }

    /// Sends the pin to all shares. It adds the valid, newer root of each refusal to `newer_roots`.
    async fn wait_for_holders(
        &self,
        deadline: Instant,
        newer_roots: &mut Vec<Arc<SignedRoot>>,
    ) -> Result<(), Unavailable> {
        let Self { file, root, .. } = self;
        let mut round = Round::new(file, Lane::Interactive, deadline);
        let mut placement = round.get_placement();
        round.send_to_shares(placement.get_all_shares(), &self.build_request());
        let encoding = placement.encoding;
        round.wait_for_busy_servers(encoding.needed_shares());
        let straggler_deadline = Instant::now() + file.estimate_hedge_delay(&placement);
        let superseded_deadline =
            Instant::now() + (deadline - Instant::now()) / SUPERSEDED_TIMEOUT_DIVISOR;
        let (mut holders, mut has_refusal) = (ShareSet::default(), false);
        loop {
            let is_superseded = file.get_highest_version() > root.version;
            let needed_count = match is_superseded && has_refusal {
                true => Quorums::get_block_quorum(&encoding),
                false => encoding.needed_shares(),
            };
            let has_enough = holders.count_shares() >= needed_count;
            if placement.quorums.is_write_quorum(holders)
                || (has_enough && round.get_awaited_shares().is_empty())
            {
                return Ok(());
            }
            let answered_shares = placement.get_all_shares().difference(round.get_awaited_shares());
            let has_read_quorum = placement.quorums.is_read_quorum(answered_shares);
            let wait_deadline = if has_read_quorum { superseded_deadline } else { deadline };
            match round
                .receive_event((has_enough || is_superseded).then_some(straggler_deadline))
                .await
            {
                Event::Reply(index, _) => holders.insert(index),
                Event::Failed(_, Failure::Refused(Refusal::ViewUnavailable(Some(root)))) => {
                    let is_newer = root.version > self.root.version;
                    has_refusal |= is_newer;
                    if file.authenticate_root(&root) && is_newer {
                        newer_roots.push(root);
                    }
                }
                Event::Failed(..) => {}
                Event::Moved => {
                    (round, holders) =
                        (Round::new(file, Lane::Interactive, deadline), ShareSet::default());
                    placement = round.get_placement();
                    round.send_to_shares(placement.get_all_shares(), &self.build_request());
                }
                Event::Timer | Event::Ended if has_enough => return Ok(()),
                Event::Timer
                    if !file.get_pool().is_past_deadline(wait_deadline)
                        && holders.union(round.get_awaited_shares()).count_shares()
                            >= needed_count =>
                {
                    sleep(file.estimate_hedge_delay(&placement)).await;
                }
                Event::Timer | Event::Ended => {
                    return Err(round.build_error("pinning the version", needed_count, holders));
                }
            }
        }
    }

    fn start_renewal(file: &RemoteFile, root: &Arc<SignedRoot>) -> Self {
        let pin_id = file.get_entropy().generate_u128();
        {
            let state = &mut *file.0.state.lock();
            state.pins.pins.insert(pin_id, (root.version, state.placement.epoch));
        }
        let (renewed_file, request) =
            (file.clone(), FileRequest::Pin { pin_id, root: root.clone() });
        let renewal = file.get_pool().spawn_task(async move {
            for attempt in 0.. {
                sleep(RENEWAL_INTERVAL).await;
                renewed_file.poll_placement(attempt).await;
                renewed_file.notify_pin_holders(pin_id, &request);
            }
        });
        Self { file: file.clone(), pin_id, root: root.clone(), renewal: renewal.abort_handle() }
    }

    fn build_request(&self) -> FileRequest {
        FileRequest::Pin { pin_id: self.pin_id, root: self.root.clone() }
    }

    /// Returns the pinned version's root.
    pub fn get_root(&self) -> &Arc<SignedRoot> {
        &self.root
    }
}

impl Drop for VersionPin {
    fn drop(&mut self) {
        self.renewal.abort();
        self.file.notify_pin_holders(self.pin_id, &FileRequest::Unpin { pin_id: self.pin_id });
        self.file.0.state.lock().pins.remove_pin(self.pin_id);
    }
}
