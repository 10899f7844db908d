//! The requests and reports through which rollbacks are detected, shown and overridden.

use std::sync::Arc;

use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    DurablePosition, MAX_LISTED_FORKS, MembershipState, Refusal, Reply, Role, ServerId,
    SignedPosition, SyncState, SyncStatus,
};
use truckee_transport::Caller;

use super::{Answer, Answered};
use crate::Server;
use crate::hosted_share::LockedShare;

fn require_role(caller: &Caller, role: Role) -> Result<(), Refusal> {
    if caller.role == role { Ok(()) } else { Err(Refusal::Forbidden) }
}

impl Server {
    /// Answers once a position of `server` is saved, if there is one. A later position is saved within 5 s.
    pub(super) async fn keep_position(
        &self,
        server: ServerId,
        position: Option<Arc<SignedPosition>>,
        checked: Option<DurablePosition>,
    ) -> Reply {
        if let Some(position) = position {
            self.witness_table.replace_position(server, checked, position);
        }
        self.witness_table.wait_for_first_save(&server).await;
        Reply::Position(self.witness_table.get_position(&server))
    }

    pub(super) fn report_sync_status(
        &self,
        caller: &Caller,
        shown: Option<Arc<SignedPosition>>,
    ) -> Answered {
        require_role(caller, Role::Manager)?;
        let detector = &self.rollback_detector;
        shown.inspect(|position| detector.check_position(position));
        let status = SyncStatus {
            position: detector.sign_position(),
            rollback_age_seconds: detector.get_rollback_time().map(|time| time.elapsed().as_secs()),
            waiting_share_count: self.blocked_files.count_waiting_shares(),
            awaited_servers: self.blocked_files.list_awaited_servers(),
            forks: self.blocked_files.list_forks(MAX_LISTED_FORKS),
        };
        Ok(Reply::SyncStatus(Box::new(status)).into())
    }

    pub(super) fn trust_disk(&self, caller: &Caller) -> Answered {
        require_role(caller, Role::Manager)?;
        self.rollback_detector.trust_disk();
        Ok(Reply::Done.into())
    }
}

impl LockedShare<'_> {
    /// Returns the membership state to show to clients and managers, which must not count a share as a voter
    /// while it is known to be unable to vote.
    pub(super) fn get_effective_membership_state(&self) -> MembershipState {
        let (server, file_id) = (self.server, self.hosted.get_file_id());
        let state = server.rollback_detector.get_recorded_state(self.get_control().synced_boot_id);
        let is_blocked = state > SyncState::Restarted
            || server.blocked_files.is_waiting(&file_id)
            // A sweep takes long to reach every share while each attempt to sync times out.
            || (!self.is_synced() && server.blocked_files.count_waiting_shares() > 0)
            || self.check_fork().is_err();
        match self.get_membership_state() {
            MembershipState::Voting if is_blocked => MembershipState::Joining,
            membership_state => membership_state,
        }
    }

    /// Answers with the share's report. Another server also gets the sync state and its own position.
    pub(super) fn answer_inspection(&mut self, caller: &Caller) -> Answer {
        let mut report = Box::new(self.build_report());
        if !self.is_synced() {
            // The caller may be the peer that the share has been waiting for.
            self.start_repair();
        }
        self.start_retained_repair();
        if caller.role != Role::Server {
            report.membership_state = self.get_effective_membership_state();
            return self.answer_durably(Reply::Share(report));
        }
        let caller_position = self.server.witness_table.get_position(&ServerId(caller.key));
        let sync_state = self.get_sync_state();
        self.answer_durably(Reply::PeerShare { report, sync_state, caller_position })
    }
}
