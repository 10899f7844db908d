//! Frees the retained versions of a file that gets no later root, once they have expired.

use super::PeerRound;
use crate::machine::share::ShareHost;

/// Frees each version that has expired by the share's own clock and by the reports of over f `peers`.
/// So the clocks of two honest servers agree. No list postpones an expiry, so an old one frees nothing early.
pub(super) fn free_expired_versions<H: ShareHost>(
    host: &mut H,
    peers: &PeerRound,
) -> Result<(), H::Error> {
    let own = host.build_retention_report();
    for version in own.stored_versions.iter().chain(&own.missing_versions) {
        let witnesses =
            peers.select_shares(|report| report.retention.expired_versions.contains(version));
        if own.expired_versions.contains(version)
            && witnesses.count_shares() > peers.placement.encoding.tolerated_liars()
        {
            host.log_expiry(*version)?;
        }
    }
    Ok(())
}
