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
use truckee_format::{ShareIndex, Version};
use truckee_protocol::{Member, Refusal, ShareSet};
use truckee_quorum::{Failure, RemoteFile};

use crate::Manager;
use crate::challenge::{Challenge, Fault, Verdict};
use crate::file::{FileKind, FileState, ShareCondition};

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

/// A segment of the latest version, or of a retained one.
#[derive(Clone, Copy)]
struct AuditedSegment {
    retained_version: Option<Version>,
    index: u64,
}

/// A member that has failed an audit.
struct Suspect {
    file: FileState,
    index: ShareIndex,
    member: Member,
    segment: AuditedSegment,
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
                    segment: AuditedSegment {
                        retained_version: challenge.retained_version,
                        index: challenge.segment,
                    },
                });
            }
        }
        suspects
    }

    /// Chooses a retained version for half of the audits of a live file, and for all of a deleted one.
    fn choose_retained_version(&self, file: &FileState) -> Option<Version> {
        let version_count = file.retained_versions.len() as u64;
        let choice_count = version_count * if file.kind == FileKind::Deleted { 1 } else { 2 };
        let index = (choice_count > 0).then(|| self.entropy.generate_below(choice_count))?;
        Some(file.retained_versions.get(index as usize)?.version)
    }

    /// Audits `segment` or a random one, and asks the members that fail to scrub it.
    ///
    /// Returns `None` unless k members proved it, since only then can an honest one rebuild it.
    async fn run_audit_round(
        &self,
        remote: &RemoteFile,
        file: &mut FileState,
        segment: Option<AuditedSegment>,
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
        let (root, segment_index) = (remote.get_highest_root()?, segment.map(|it| it.index));
        let retained_version =
            segment.map_or_else(|| self.choose_retained_version(file), |it| it.retained_version);
        let challenge = match retained_version {
            Some(version) => {
                Box::pin(Challenge::choose_retained_segment(remote, &root, version, segment_index))
                    .await?
            }
            None if root.deleted => return None,
            None => Challenge::choose_segment(remote, &root, segment_index).await?,
        };
        let is_audited = |index: &ShareIndex| match inspection.get_condition(*index, root.version) {
            ShareCondition::Sound => true,
            ShareCondition::Unreachable => {
                self.state.lock().servers.get_record(&file.get_server(*index)).is_up()
            }
            ShareCondition::Behind | ShareCondition::Joining | ShareCondition::Missing => false,
        };
        let live = file.placement.get_live_shares(&self.pool.get_roster());
        let holders = retained_version.map_or(live, |it| inspection.select_version_holders(it));
        let indexes: Vec<_> = holders.iter().filter(is_audited).collect();
        let audit_server = async |server, index| {
            // A server that restarted after the inspection could not say that it is behind or wiped.
            let has_claimed_version =
                inspection.get_condition(index, root.version) == ShareCondition::Sound;
            match challenge.ask_server(remote, server, index).await {
                Verdict::Failed(Fault::Withheld(Failure::Refused(
                    Refusal::ViewUnavailable(_) | Refusal::NoSuchShare,
                ))) if !has_claimed_version => Verdict::Excused,
                // A later root or the expiry may have freed the version since the inspection.
                Verdict::Failed(Fault::Withheld(Failure::Refused(Refusal::NotRetained {
                    ..
                }))) if self.has_withdrawn_claim(remote, &challenge, index).await => {
                    Verdict::Excused
                }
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
        let failed = select_shares(|verdict| matches!(verdict, Verdict::Failed(_)));
        remote.notify_shares(&file.placement, failed, &challenge.build_scrub_request());
        let proved = select_shares(|verdict| matches!(verdict, Verdict::Proved));
        (proved.count_shares() >= remote.get_encoding().needed_shares())
            .then_some(AuditRound { challenge, verdicts })
    }

    /// Returns whether the share `index` no longer claims the retained version of `challenge`.
    async fn has_withdrawn_claim(
        &self,
        remote: &RemoteFile,
        challenge: &Challenge,
        index: ShareIndex,
    ) -> bool {
        let Some(version) = challenge.retained_version else { return false };
        !Box::pin(self.inspect_file(remote, &[]))
            .await
            .select_version_holders(version)
            .contains(index)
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
        tracing::info!(server, file = %file.placement.file_id, segment = segment.index, "a segment has healed");
        self.state.lock().progress.healed_blocks += 1;
    }
}
