//! The requests about retained versions.

use truckee_format::View;
use truckee_protocol::Role;
use truckee_transport::Caller;

/// Returns whether `caller` may read `view`. A read capability must not reveal what a later version cut.
pub(super) fn may_read_view(caller: &Caller, view: View) -> bool {
    !matches!(view, View::Retained(_)) || caller.is_writer || caller.role != Role::Client
}
