//! Frees the retained versions of a file that gets no later root, once they have expired.

use super::PeerRound;
use crate::machine::share::ShareHost;

/// Frees each version on whose expiry the share and its `peers` agree.
/// No list postpones an expiry, so an old one frees nothing early.
pub(super) fn free_expired_versions<H: ShareHost>(
    host: &mut H,
    peers: &PeerRound,
) -> Result<(), H::Error> {
    let own = host.build_retention_report();
    for version in own.stored_versions.iter().chain(&own.missing_versions) {
        let reports = peers.list_reports().map(|(_, report)| &report.retention);
        if own.is_expiry_agreed(*version, &peers.placement.encoding, reports) {
            host.log_expiry(*version)?;
        }
    }
    Ok(())
}
