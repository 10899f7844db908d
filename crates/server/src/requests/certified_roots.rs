//! Delays a request that carries another placement's certified root until the members corroborate it.

use std::sync::Arc;

use futures::FutureExt;
use truckee_format::FileId;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{FileRequest, Refusal, SignedPlacement, get_root_version};
use truckee_quorum::corroborate_root;
use truckee_transport::{Caller, Outcome};

use super::answer::wait_for_response;
use crate::Server;

impl Server {
    /// Returns the share's placement if its members must corroborate a new root in `request`.
    pub(super) fn find_corroborating_placement(
        &self,
        file_id: FileId,
        request: &FileRequest,
    ) -> Option<Arc<SignedPlacement>> {
        let root = request.get_root().filter(|root| root.is_certified())?;
        let hosted = self.find_share(file_id).ok()??;
        let share = hosted.lock(self);
        let control = share.get_control();
        let needs_corroboration = !control.is_released
            && root.version > get_root_version(share.store.get_latest_root())
            && self.pool.get_roster().needs_corroboration(&control.placement, root);
        needs_corroboration.then(|| control.placement.clone())
    }

    pub(super) fn answer_after_corroboration(
        self: &Arc<Self>,
        caller: Caller,
        placement: Arc<SignedPlacement>,
        request: FileRequest,
    ) -> Outcome {
        let permit = match self.delay_budget.reserve_request(&caller, &request) {
            Ok(permit) => permit,
            Err(refusal) => return self.build_outcome(Err(refusal)),
        };
        let server = self.clone();
        let outcome = async move {
            let _permit = permit;
            let root = request.get_root().expect("the request has a certified root");
            let answered = if corroborate_root(&server.pool, &placement, root).await {
                server.answer_file_request(&caller, placement.file_id, request)
            } else {
                // Members that are still joining may corroborate it later.
                Err(Refusal::Syncing)
            };
            server.build_outcome(answered)
        };
        Outcome::Pending(outcome.then(wait_for_response).boxed())
    }
}
