//! The rule by which a joining share answers reads before it can vote.
//!
//! Two racks can leave fewer than the W members that a handover needs. A read needs less: only the
//! versions that the previous placement has made visible. docs/moves.md has the argument.

use super::PeerRound;
use crate::machine::share::{ReadAccess, ShareHost};
use crate::{ShareSet, Takeover};

/// Returns the peers that claim a proposal for which readers may wait.
fn select_pending_holders(round: &PeerRound) -> ShareSet {
    round.select_shares(|report| report.acceptor.get_pending_proposal().is_some())
}

/// Returns what the previous members' reports allow. `takeover` has those that follow an installation.
pub(super) fn judge_previous_members(
    host: &impl ShareHost,
    round: &PeerRound,
    takeover: &Takeover,
) -> Option<ReadAccess> {
    let quorums = round.placement.quorums;
    // These R members vote no more, and every write quorum has an honest one of them.
    let has_visible_versions = quorums.is_read_quorum(takeover.get_reporters())
        && takeover.get_evidence().find_pending().is_none()
        && (!round.has_unsynced_share(host)
            || (round.build_sync_round(host).has_quorum()
                && select_pending_holders(round).is_empty()));
    if !has_visible_versions {
        None
    } else if takeover.has_quorum() {
        Some(ReadAccess::Full)
    } else {
        Some(ReadAccess::ReadsOnly)
    }
}

/// Returns what the reports of the share's own placement allow. Over f voters include an honest one,
/// which has seen W installations and holds every earlier version.
pub(super) fn judge_current_members(round: &PeerRound, takeover: &Takeover) -> Option<ReadAccess> {
    let voters = takeover.get_reporters().difference(select_pending_holders(round));
    (voters.count_shares() > round.placement.encoding.tolerated_liars()).then_some(ReadAccess::Full)
}

/// Returns whether an unsynced share has every root that it may have lost in its own placement.
pub(super) fn has_synced_roots(host: &impl ShareHost, round: &PeerRound) -> bool {
    round.build_sync_round(host).has_quorum() && select_pending_holders(round).is_empty()
}
