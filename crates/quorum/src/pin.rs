//! Keeps one version readable while writers replace it.

use std::sync::Arc;

use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};
use truckee_format::SignedRoot;
use truckee_protocol::{FileRequest, PIN_LIFETIME, Quorums, Refusal, ShareSet};
use truckee_transport::Lane;

use crate::{Event, Failure, RemoteFile, Round, Unavailable};

/// Once a read quorum has answered, the pin of a superseded version gets this fraction of its timeout.
const SUPERSEDED_TIMEOUT_DIVISOR: u32 = 8;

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
        let mut round = Round::new(file, Lane::Interactive, deadline);
        let mut placement = round.get_placement();
        round.send_to_shares(placement.get_all_shares(), &pin.build_request());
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
                return Ok(pin);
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
                    file.authenticate_root(&root);
                    has_refusal |= root.version > pin.root.version;
                }
                Event::Failed(..) => {}
                Event::Moved => {
                    (round, holders) =
                        (Round::new(file, Lane::Interactive, deadline), ShareSet::default());
                    placement = round.get_placement();
                    round.send_to_shares(placement.get_all_shares(), &pin.build_request());
                }
                Event::Timer | Event::Ended if has_enough => return Ok(pin),
                Event::Timer
                    if Instant::now() < wait_deadline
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
        let (renewed_file, request) =
            (file.clone(), FileRequest::Pin { pin_id, root: root.clone() });
        let renewal = tokio::spawn(async move {
            loop {
                sleep(PIN_LIFETIME / 6).await;
                let placement = renewed_file.get_placement();
                renewed_file.notify_shares(&placement, placement.get_all_shares(), &request);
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
        let placement = self.file.get_placement();
        let request = FileRequest::Unpin { pin_id: self.pin_id };
        self.file.notify_shares(&placement, placement.get_all_shares(), &request);
    }
}
