//! Audits random segments, and tells rot that scrubbing heals from persistent lying.
//!
//! A verdict rests only on the file's signed root and on the server's own answers, so no other
//! server can cause one.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, sleep_until};
use truckee_format::{SegmentRange, ShareIndex};
use truckee_protocol::{FileRequest, Member, Refusal, ShareSet, get_max_range_segments};
use truckee_quorum::{Failure, RemoteFile};

use crate::Manager;
use crate::challenge::{Challenge, Fault, Verdict};
use crate::file::{FileState, ShareCondition};

const MAX_CONCURRENT_AUDITS: usize = 128;
/// The further audits of a segment, spread over the heal timeout, that a server must all fail.
const RETRY_COUNT: u32 = 4;
/// The further audits of a healed segment. Rot does not return to it, but a lie does.
const CONFIRMATION_COUNT: u32 = 24;
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);
/// The wrong blocks after a right one that rot does not explain.
const MAX_RELAPSE_COUNT: u32 = 2;
/// The audits of one investigation that may give no verdict, because the suspect says that it is
/// behind or the version was replaced. A liar could otherwise end its investigation at will.
const MAX_INCONCLUSIVE_COUNT: u32 = 24;
const QUARANTINE_TIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// A member that has failed an audit.
struct Suspect {
    file: FileState,
    index: ShareIndex,
    member: Member,
    segment: u64,
}

/// One challenge, and the verdict on each member that claims or fails to deny a sound share.
struct AuditRound {
    challenge: Challenge,
    verdicts: Vec<(ShareIndex, Verdict)>,
}

impl Manager {
    pub(crate) async fn run_audits(&self) -> Infallible {
        let (mut audits, mut investigations) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut suspected_servers, mut next_time) = (BTreeSet::new(), Instant::now());
        loop {
            tokio::select! {
                biased;
                Some(server) = investigations.next() => {
                    suspected_servers.remove(&server);
                }
                Some(suspects) = audits.next() => {
                    let suspects: Vec<Suspect> = suspects;
                    for suspect in suspects {
                        let server = suspect.member.server;
                        if suspected_servers.insert(server) {
                            investigations.push(async move {
                                self.investigate_suspect(suspect).await;
                                server
                            });
                        }
                    }
                }
                () = sleep_until(next_time), if audits.len() < MAX_CONCURRENT_AUDITS => {
                    let server_count = self.pool.get_roster().servers.len();
                    next_time = Instant::now() + self.options.compute_audit_pause(server_count);
                    let state = self.state.lock();
                    for sample in [&state.sample, &state.deleted_sample] {
                        if !sample.is_empty() {
                            let index = self.entropy.generate_below(sample.len() as u64);
                            audits.push(self.audit_file(sample[index as usize].clone()));
                        }
                    }
                }
            }
        }
    }

    async fn audit_file(&self, mut file: FileState) -> Vec<Suspect> {
        let remote = self.open_remote_file(&file.placement);
        let round = self.run_audit_round(&remote, &mut file, None).await;
        let mut state = self.state.lock();
        // A server may list as sound a share that it does not hold.
        let unsound = file.select_shares(&[ShareCondition::Missing]).union(file.select_lagging());
        if !unsound.is_empty() && file.placement.quorums.is_write_quorum(file.select_voters()) {
            self.queue_repair(&mut state, file.clone());
        }
        let Some(AuditRound { challenge, verdicts }) = round else { return Vec::new() };
        state.progress.audited_blocks += verdicts.len() as u64;
        let mut suspects = Vec::new();
        for (index, verdict) in verdicts {
            let Verdict::Failed(fault) = verdict else { continue };
            let member = file.placement.get_member(index).clone();
            state.progress.failed_audits += 1;
            if state.servers.get_record(&member.server).get_own_evidence().is_none() {
                let server = self.pool.get_roster().get_server_name(&member.server);
                tracing::warn!(
                    server,
                    evidence = challenge.describe_fault(&fault),
                    "an audit failed"
                );
                suspects.push(Suspect {
                    file: file.clone(),
                    index,
                    member,
                    segment: challenge.segment,
                });
            }
        }
        suspects
    }

    /// Audits one segment of the latest version, and asks the members that fail to scrub it.
    ///
    /// Returns `None` unless k members proved it, since only then can an honest one rebuild it.
    async fn run_audit_round(
        &self,
        remote: &RemoteFile,
        file: &mut FileState,
        segment: Option<u64>,
    ) -> Option<AuditRound> {
        let mut inspection = self.inspect_file(remote, &[]).await;
        if !inspection.silent_shares.is_empty() {
            // The servers of a busy file have dropped the version that they reported before the wait.
            let silent = inspection.silent_shares.iter();
            let silent: Vec<_> =
                silent.map(|index| inspection.placement.get_member(index).server).collect();
            inspection = self.inspect_file(remote, &silent).await;
        }
        inspection.update_file(remote, file);
        let root = remote.get_highest_root().filter(|root| !root.deleted)?;
        let challenge = Challenge::choose_segment(remote, &root, segment).await?;
        let is_audited = |index: &ShareIndex| match inspection.get_condition(*index, root.version) {
            ShareCondition::Sound => true,
            ShareCondition::Unreachable => {
                self.state.lock().servers.get_record(&file.get_server(*index)).is_up()
            }
            ShareCondition::Behind | ShareCondition::Joining | ShareCondition::Missing => false,
        };
        let live = file.placement.get_live_shares(&self.pool.get_roster());
        let indexes: Vec<_> = live.iter().filter(is_audited).collect();
        let audit_server = async |server, index| {
            // A server that restarted after the inspection could not say that it is behind or wiped.
            let has_claimed_version =
                inspection.get_condition(index, root.version) == ShareCondition::Sound;
            match challenge.ask_server(remote, server, index).await {
                Verdict::Failed(Fault::Withheld(Failure::Refused(
                    Refusal::ViewUnavailable(_) | Refusal::NoSuchShare,
                ))) if !has_claimed_version => Verdict::Excused,
                Verdict::Failed(Fault::Withheld(failure))
                    if self.is_outage(server, &failure).await =>
                {
                    Verdict::Excused
                }
                verdict => verdict,
            }
        };
        let answers = indexes.iter().map(|index| audit_server(file.get_server(*index), *index));
        let answers = join_all(answers).await;
        let verdicts: Vec<_> = indexes.into_iter().zip(answers).collect();
        let select_shares = |predicate: fn(&Verdict) -> bool| -> ShareSet {
            verdicts
                .iter()
                .filter(|(_, verdict)| predicate(verdict))
                .map(|(index, _)| *index)
                .collect()
        };
        let chunk_segments = get_max_range_segments(&remote.get_encoding());
        let start = challenge.segment - challenge.segment % chunk_segments;
        let request = FileRequest::Scrub(SegmentRange::new(start, start + chunk_segments));
        let failed = select_shares(|verdict| matches!(verdict, Verdict::Failed(_)));
        remote.notify_shares(&file.placement, failed, &request);
        let proved = select_shares(|verdict| matches!(verdict, Verdict::Proved));
        (proved.count_shares() >= remote.get_encoding().needed_shares())
            .then_some(AuditRound { challenge, verdicts })
    }

    /// Audits the suspect's segment again, until it has healed or the server is quarantined.
    async fn investigate_suspect(&self, Suspect { mut file, index, member, segment }: Suspect) {
        let (remote, start_time) = (self.open_remote_file(&file.placement), Instant::now());
        let (mut failure_count, mut confirmation_count, mut relapse_count) = (0, 0, 0);
        let mut inconclusive_count = 0;
        while confirmation_count < CONFIRMATION_COUNT {
            let retry_interval = self.options.get_heal_timeout() / RETRY_COUNT;
            sleep(if confirmation_count > 0 { CONFIRMATION_INTERVAL } else { retry_interval })
                .await;
            let round = self.run_audit_round(&remote, &mut file, Some(segment)).await;
            let (roster, mut state) = (self.pool.get_roster(), self.state.lock());
            let record = state.servers.get_record(&member.server);
            let was_down = record.last_probe_failure >= Some(start_time);
            let Some(AuditRound { challenge, verdicts }) = round else { return };
            let verdict = verdicts.into_iter().find(|(other, _)| *other == index);
            let current = file.placement.get_member(index);
            if (current.server, current.incarnation) != (member.server, member.incarnation) {
                return;
            }
            let fault = match verdict.map_or(Verdict::Excused, |(_, verdict)| verdict) {
                Verdict::Excused
                    if record.is_up() && inconclusive_count < MAX_INCONCLUSIVE_COUNT =>
                {
                    inconclusive_count += 1;
                    continue;
                }
                Verdict::Excused => return,
                Verdict::Failed(Fault::Withheld(_)) if was_down => return,
                Verdict::Failed(fault) if confirmation_count == 0 => {
                    failure_count += 1;
                    fault
                }
                Verdict::Failed(fault @ Fault::WrongHash(_)) => {
                    relapse_count += 1;
                    fault
                }
                Verdict::Proved | Verdict::Failed(Fault::Withheld(_)) => {
                    confirmation_count += 1;
                    continue;
                }
            };
            if failure_count == RETRY_COUNT || relapse_count == MAX_RELAPSE_COUNT {
                let evidence = challenge.describe_fault(&fault);
                state.servers.quarantine_server(&roster, member.server, QUARANTINE_TIME, evidence);
                return;
            }
        }
        let server = self.pool.get_roster().get_server_name(&member.server);
        tracing::info!(server, file = %file.placement.file_id, segment, "a segment has healed");
        self.state.lock().progress.healed_blocks += 1;
    }
}
