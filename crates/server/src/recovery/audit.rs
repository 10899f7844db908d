//! Audits a share's votes on proposals that have lost, and raises the fork alarm if one was decided.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use truckee_format::{FileId, Version};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{AuditVerdict, Fork, VersionVotes, VoteSubject};
use truckee_quorum::audit_decision;

use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

/// A further share is audited after its next change of votes, or its next load.
const MAX_SCHEDULED_AUDITS: usize = 16384;
const MAX_CONCURRENT_AUDITS: usize = 16;
/// Most retained votes are for a proposal whose root arrives within this time.
const AUDIT_DELAY: Duration = Duration::from_millis(500);
/// An audit with an open verdict is repeated at this interval.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The files whose votes need an audit, each with its due time.
#[derive(Default)]
pub(crate) struct AuditSchedule {
    due_times: Mutex<BTreeMap<FileId, Instant>>,
    file_added: Notify,
}

impl AuditSchedule {
    fn add_file(&self, file_id: FileId, delay: Duration) {
        let mut due_times = self.due_times.lock();
        if due_times.len() < MAX_SCHEDULED_AUDITS {
            due_times.entry(file_id).or_insert_with(|| Instant::now() + delay);
            self.file_added.notify_one();
        }
    }

    fn take_due_files(&self) -> Vec<FileId> {
        let (mut due_times, now) = (self.due_times.lock(), Instant::now());
        due_times.extract_if(.., |_, time| *time <= now).map(|(file_id, _)| file_id).collect()
    }
}

impl LockedShare<'_> {
    /// Raises the alarm or schedules the audit that a new or just loaded control record requires.
    pub(crate) fn apply_audit_state(&mut self) {
        let control = self.get_control();
        if control.is_released {
            return;
        }
        if let Some(version) = control.forked_version {
            let placement = control.placement.clone();
            self.record_fork(&Fork::OverriddenDecision { placement, version });
        } else if !control.retained_votes.is_empty() {
            self.server.audit_schedule.add_file(self.hosted.get_file_id(), AUDIT_DELAY);
        }
    }

    /// Like [`ShareHost::build_version_votes`], and also finds the root in the history.
    pub(crate) fn read_version_votes(&self, version: Version) -> VersionVotes {
        let mut votes = self.build_version_votes(version);
        votes.root = votes.root.or_else(|| self.store.get_historic_root(version).ok().flatten());
        votes
    }
}

pub(crate) async fn run_audits(server: &Server) {
    let schedule = &server.audit_schedule;
    loop {
        while schedule.due_times.lock().is_empty() {
            schedule.file_added.notified().await;
        }
        sleep(AUDIT_DELAY).await;
        let audits = stream::iter(schedule.take_due_files())
            .for_each_concurrent(MAX_CONCURRENT_AUDITS, |file_id| audit_share(server, file_id));
        Box::pin(audits).await;
    }
}

async fn audit_share(server: &Server, file_id: FileId) {
    let Ok(Some(hosted)) = server.load_share(file_id).await else { return };
    let votes = hosted.lock(server).get_control().retained_votes.clone();
    for subject in votes.into_iter().map(|vote| vote.subject) {
        let verdict = audit_vote(server, &hosted, subject).await;
        let mut share = hosted.lock(server);
        if share.get_control().is_released || share.get_control().forked_version.is_some() {
            return;
        }
        if verdict == AuditVerdict::Overridden {
            tracing::error!(%file_id, version = subject.version.0, "the file is forked: a rival has overridden a decided proposal");
        }
        let result = share.get_machine().record_audit_verdict(&subject, verdict);
        if result.is_err() || verdict == AuditVerdict::Open {
            server.audit_schedule.add_file(file_id, RETRY_INTERVAL);
        }
    }
}

async fn audit_vote(
    server: &Server,
    hosted: &Arc<HostedShare>,
    subject: VoteSubject,
) -> AuditVerdict {
    let prefetch = hosted.store_share.lock().prefetch_history(subject.version..=subject.version);
    prefetch.await;
    let placement = {
        let share = hosted.lock(server);
        let root = share.read_version_votes(subject.version).root;
        if root.is_some_and(|root| root.proposal_digest == subject.digest) {
            return AuditVerdict::Consistent;
        }
        let control = share.get_control();
        let mut placements = control.previous_placement.iter().chain([&control.placement]);
        placements.find(|placement| placement.epoch == subject.epoch).cloned()
    };
    match placement {
        Some(placement) => audit_decision(&server.pool, &placement, subject).await,
        // The share no longer knows the voters.
        None => AuditVerdict::Consistent,
    }
}
