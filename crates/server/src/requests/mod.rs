//! Dispatches requests, and delays each reply until the state that it reports is durable.

mod admission;
mod announcements;
mod answer;
mod cache_leases;
mod certified_roots;
mod delay_budget;
mod heads;
mod leases;
mod membership;
mod pins;
mod positions;
mod published_status;
mod queue;
mod reads;
mod recovery_votes;
mod relay;
mod reserve;
mod retained;
mod root_demand;
mod uploads;
mod votes;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use announcements::Announcements;
use answer::{Answer, Answered, DelayedRequest};
pub(crate) use delay_budget::DelayBudget;
use futures::FutureExt;
pub(crate) use leases::Leases;
pub(crate) use published_status::PublishedStatuses;
pub(crate) use queue::RequestQueues;
pub(crate) use relay::RelayState;
pub(crate) use root_demand::RootDemand;
use tokio::time::Instant;
use truckee_format::{FileId, ShareIndex, SignedRoot, View};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    Credential, Epoch, FileRequest, Finality, MembershipState, Refusal, Reply, Request, Response,
    Role, ServerId,
};
use truckee_transport::{Admission, Caller, Handler, NoticeSender, Outcome};
pub(crate) use uploads::Uploads;

use crate::Server;
use crate::error::convert_store_error;
use crate::hosted_share::LockedShare;

pub(crate) struct RequestHandler(pub(crate) Arc<Server>);

fn check_permission(caller: &Caller, request: &FileRequest) -> Result<(), Refusal> {
    let is_permitted = match request {
        FileRequest::ReadThroughCache(_) => false,
        FileRequest::Recover(_) => caller.role == Role::Server,
        FileRequest::CheckMembers(_) => caller.is_writer || caller.role == Role::Server,
        FileRequest::Create { .. }
        | FileRequest::Confirm(_)
        | FileRequest::RetractConfirmation(..)
        | FileRequest::PublishFinality(_)
        | FileRequest::Promise { .. }
        | FileRequest::PromiseWithLease { .. }
        | FileRequest::Propose { .. }
        | FileRequest::ProposeHashes { .. }
        | FileRequest::CatchUpInReserve
        | FileRequest::ReportMissingShares
        | FileRequest::ForwardRoot(_)
        | FileRequest::ReleaseAllocation
        | FileRequest::Relay(_)
        | FileRequest::Stage { .. } => caller.is_writer,
        // A server knows file identifiers, and must not block their writers.
        FileRequest::Lease { request, .. } => {
            caller.role != Role::Server && (caller.is_writer || !request.needs_writer_key())
        }
        FileRequest::PrepareTarget { .. }
        | FileRequest::PromisePlacement(_)
        | FileRequest::ListUploads
        | FileRequest::ProposePlacement(_) => caller.role == Role::Manager,
        // `resolve_view` checks these, since the permission depends on the share's version.
        FileRequest::ReadRange { .. } | FileRequest::GetNodes { .. } => true,
        FileRequest::Locate
        | FileRequest::Inspect
        | FileRequest::Commit { .. }
        | FileRequest::PublishRoot { .. }
        | FileRequest::ReadHead(_)
        | FileRequest::StoreFenceCertificate(_)
        | FileRequest::GetRetainedList(_)
        | FileRequest::GetRetainedRoot(_)
        | FileRequest::ScrubRetained(..)
        | FileRequest::GetRoots { .. }
        | FileRequest::GetVotes(_)
        | FileRequest::ReportFork(_)
        | FileRequest::GetTime
        | FileRequest::Pin { .. }
        | FileRequest::Unpin { .. }
        | FileRequest::Scrub(_)
        | FileRequest::InstallPlacement { .. }
        | FileRequest::InstallTombstone(_) => true,
    };
    if is_permitted { Ok(()) } else { Err(Refusal::Forbidden) }
}

impl Handler for RequestHandler {
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome {
        // Servers are untrusted, so one that has a key of its own making is no writer.
        let caller =
            &Caller { is_writer: caller.is_writer && caller.role != Role::Server, ..*caller };
        let server = &self.0;
        server.request_metrics.count_request(&request);
        let answered = match request {
            Request::GetStatus => Ok(Reply::Status(server.get_status()).into()),
            Request::GetPaddedStatus(padding) => {
                Ok(Reply::PaddedStatus(server.get_status(), padding).into())
            }
            Request::GetQuarantines => {
                Ok(Reply::Quarantines(server.list_quarantined_servers()).into())
            }
            Request::GetRebuiltBytes => {
                Ok(Reply::RebuiltBytes(server.repair_metrics.rebuilt_bytes.get()).into())
            }
            Request::ListShares { after } if caller.role == Role::Manager => {
                return server.start_response(async move |it| it.list_shares(after, None).await);
            }
            Request::ListFilteredShares { after, filter } if caller.role == Role::Manager => {
                return server
                    .start_response(async move |it| it.list_shares(after, Some(&filter)).await);
            }
            Request::DescribeShares(file_ids) if caller.role == Role::Manager => {
                return server.start_response(async move |it| {
                    it.describe_shares(file_ids).await.map(Reply::Shares)
                });
            }
            Request::PublishStatus(status) if caller.role == Role::Manager => {
                server.keep_status(caller, status)
            }
            Request::GetPublishedStatus if caller.role == Role::Manager => {
                Ok(server.get_published_status().into())
            }
            Request::CompareShares(digests) if caller.role == Role::Server => {
                let id = ServerId(caller.key);
                return server.start_response(async move |it| it.compare_shares(id, digests).await);
            }
            Request::GetHealth if caller.role == Role::Manager => {
                Ok(Reply::Health(server.get_health()).into())
            }
            Request::GetReadQuorums(servers) if caller.role == Role::Manager => {
                server.list_read_quorums(&servers).map(Answer::from)
            }
            Request::FindReadQuorum(servers) if caller.role == Role::Manager => {
                return server.start_response(async move |it| {
                    it.find_read_quorum(&servers).await.map_err(convert_store_error)
                });
            }
            Request::MarkEmptyServers(servers) if caller.role == Role::Manager => {
                let witness = server.clone();
                let response = async move { Ok(witness.mark_empty_servers(servers).await) };
                return Outcome::Pending(response.boxed());
            }
            Request::KeepReadQuorum(quorum) if caller.role == Role::Server => {
                let (witness, id) = (server.clone(), ServerId(caller.key));
                let response = async move { witness.keep_read_quorum(id, quorum).await };
                return Outcome::Pending(response.boxed());
            }
            Request::KeepPosition { position, checked } if caller.role == Role::Server => {
                let id = ServerId(caller.key);
                return server.start_response(async move |it| {
                    Ok(it.keep_position(id, position, checked).await)
                });
            }
            Request::Catalog(request) => {
                let (voter, role) = (server.clone(), caller.role);
                return Outcome::Pending(
                    async move { voter.answer_catalog_request(role, request).await }.boxed(),
                );
            }
            Request::ListShares { .. }
            | Request::ListFilteredShares { .. }
            | Request::CompareShares(_)
            | Request::DescribeShares(_)
            | Request::PublishStatus(_)
            | Request::GetPublishedStatus
            | Request::GetHealth
            | Request::GetReadQuorums(_)
            | Request::FindReadQuorum(_)
            | Request::MarkEmptyServers(_)
            | Request::KeepPosition { .. }
            | Request::KeepReadQuorum(_) => Err(Refusal::Forbidden),
            Request::GetSyncStatus(shown) => server.report_sync_status(caller, shown),
            Request::ReleaseCacheLease(file_id, id) => {
                server.leases.cache.release_lease(caller, file_id, id);
                Ok(Reply::Done.into())
            }
            Request::TrustDisk => server.trust_disk(caller),
            Request::ExchangeAnnouncements(announcement) => {
                server.exchange_announcements(caller, announcement)
            }
            Request::File(file_id, request) => match check_permission(caller, &request) {
                Ok(()) => return server.submit_file_request(caller, file_id, request),
                Err(refusal) => Err(refusal),
            },
        };
        server.build_outcome(answered)
    }

    fn get_notice_sender(&self) -> NoticeSender {
        self.0.leases.notices.clone()
    }

    fn open_connection(&self, caller: &Caller, credential: Option<&Credential>) {
        self.0.scheduler.open_connection(caller.key, credential.map_or("", |it| &it.name));
    }

    fn close_connection(&self, caller: &Caller) {
        self.0.scheduler.close_connection(caller.key);
        self.0.uploads.close_connection(caller.connection_id);
    }

    fn admit_request(&self, caller: &Caller, request: &Request) -> Admission {
        self.0.admit_request(caller, request)
    }

    fn is_busy(&self) -> bool {
        self.0.scheduler.is_busy()
    }

    fn get_stall_duration(&self) -> Duration {
        self.0.scheduler.get_stall_duration()
    }
}

impl Server {
    fn start_response<F: Future<Output = Response> + Send + 'static>(
        self: &Arc<Self>,
        build_response: impl FnOnce(Arc<Self>) -> F,
    ) -> Outcome {
        let (server, response) = (self.clone(), build_response(self.clone()));
        let mut response =
            response.inspect(move |it| server.request_metrics.count_response(it)).boxed();
        (&mut response).now_or_never().map_or(Outcome::Pending(response), Outcome::Ready)
    }

    /// Starts a permitted `request` whose share is loaded.
    fn dispatch_file_request(
        self: &Arc<Self>,
        caller: &Caller,
        file_id: FileId,
        request: FileRequest,
    ) -> Outcome {
        if let Some(placement) = self.find_corroborating_placement(file_id, &request) {
            return self.answer_after_corroboration(*caller, placement, request);
        }
        let FileRequest::PrepareTarget { placement, .. } = &request else {
            return self.build_outcome(self.answer_file_request(caller, file_id, request));
        };
        let (server, caller, placement) = (self.clone(), *caller, placement.clone());
        self.defer_response(async move {
            server.check_replaceable(file_id, &placement).await?;
            let answer = server.answer_file_request(&caller, file_id, request)?;
            server.wait_for_durable_reply(answer).await
        })
    }

    fn answer_file_request(
        &self,
        caller: &Caller,
        file_id: FileId,
        request: FileRequest,
    ) -> Answered {
        let hosted = self.find_share(file_id).map_err(convert_store_error)?;
        let installed = hosted.as_ref().and_then(|hosted| hosted.get_tombstone());
        let (hosted, request) = match (hosted, request) {
            (hosted, FileRequest::InstallTombstone(tombstone)) => {
                return self.accept_tombstone(hosted.ok_or(Refusal::NoSuchShare)?, &tombstone);
            }
            _ if let Some(tombstone) = installed => return Err(Refusal::Tombstoned(tombstone)),
            (hosted, FileRequest::Create { placement, uses_reserve, needs_sync }) => {
                return self.create_share(file_id, hosted, placement, uses_reserve, needs_sync);
            }
            (hosted, FileRequest::PrepareTarget { placement, share_index }) => {
                return self.prepare_target(file_id, hosted, placement, share_index);
            }
            (hosted, request) => (hosted.ok_or(Refusal::NoSuchShare)?, request),
        };
        if let FileRequest::Stage { staging_id, step } = &request {
            self.admit_staging_step(caller, &hosted, *staging_id, step)?;
        }
        let mut share = hosted.lock(self);
        if !matches!(request, FileRequest::Inspect | FileRequest::Locate | FileRequest::GetVotes(_))
        {
            share.state.last_request = Some(Instant::now());
        }
        share.track_root_demand(caller, &request);
        match request {
            FileRequest::Locate => {
                Ok(Reply::Placement(share.get_control().placement.clone()).into())
            }
            FileRequest::Inspect => match share.check_fork() {
                // A peer that missed the fork report cannot detect the fork from the latest root.
                Err(Refusal::Forked(fork)) if caller.role == Role::Server && fork.is_proven() => {
                    Err(Refusal::Forked(fork))
                }
                _ => Ok(share.answer_inspection(caller)),
            },
            FileRequest::InstallPlacement { placement, previous } => {
                share
                    .offer_placement(&placement, previous.as_ref())
                    .map_err(convert_store_error)?;
                Ok(share.answer_inspection(caller))
            }
            _ if share.get_membership_state() == MembershipState::Released => {
                Err(Refusal::Moved(share.get_control().placement.clone()))
            }
            FileRequest::Promise { epoch, ballot } => share.promise_ballot(epoch, &ballot),
            FileRequest::PromiseWithLease { epoch, ballot, claim } => {
                share.promise_with_lease(caller, epoch, &ballot, claim)
            }
            FileRequest::Lease { epoch, request } => {
                share.answer_lease_request(caller, epoch, request)
            }
            FileRequest::Propose {
                epoch,
                parent,
                proposal,
                payload,
                proof_subtrees,
                cache_lease,
                uses_reserve,
                expiry_unix_ms,
                ..
            } => {
                share.state.relay.record_proposer(caller);
                share.receive_root(caller, parent.as_ref())?;
                share.check_reserve(epoch, &proposal.body, &payload, uses_reserve)?;
                share.accept_after_recalls(
                    (epoch, cache_lease, expiry_unix_ms),
                    proposal,
                    payload,
                    proof_subtrees,
                )
            }
            FileRequest::ReportMissingShares => {
                self.digests.incomplete_files.lock().insert_file(share.hosted.get_file_id());
                Ok(Reply::Done.into())
            }
            FileRequest::CheckMembers(indexes) => {
                self.schedule_member_check(share.get_control().placement.clone(), &indexes);
                Ok(Reply::Done.into())
            }
            FileRequest::ForwardRoot(indexes) => {
                share.forward_root(&indexes);
                Ok(Reply::Done.into())
            }
            FileRequest::ReleaseAllocation => {
                let is_unused = share.get_control().placement.epoch == Epoch(0)
                    && share.store.get_latest_root().is_none()
                    && share.store.get_accepted().is_none();
                drop(share);
                if is_unused {
                    self.remove_share(file_id, Some(&hosted)).map_err(convert_store_error)?;
                }
                Ok(Reply::Done.into())
            }
            FileRequest::CatchUpInReserve => {
                share.start_catch_up_in_reserve();
                Ok(Reply::Done.into())
            }
            FileRequest::ProposeHashes { epoch, proposal } => share.accept_hashes(epoch, &proposal),
            FileRequest::Commit { epoch, root } => {
                share.compare_with_history(&root)?;
                share.receive_root(caller, Some(&root))?;
                let reply = share.get_machine().answer_commit(epoch, root.version)?;
                Ok(share.answer_after_root_sync(reply))
            }
            FileRequest::PublishFinality(statement) => {
                let result = share.get_machine().record_finality(Finality::Signed(statement));
                result.map(|()| Reply::Done.into()).map_err(convert_store_error)
            }
            FileRequest::PublishRoot { root, .. } => {
                share.receive_root(caller, Some(&root)).map(|()| Reply::Done.into())
            }
            FileRequest::Relay(request) => share.answer_relay_request(caller, request),
            FileRequest::Confirm(subject) => share.confirm_proposal(subject),
            FileRequest::RetractConfirmation(version, ballot) => {
                share.get_machine().retract_confirmation(version, ballot)?;
                Ok(share.answer_durably(Reply::Done))
            }
            FileRequest::ReadHead(request) => {
                // A read never waits for the log. The next proposal repeats a root that is dropped.
                let root = request.carried_root.as_ref().filter(|_| self.store.has_log_space());
                share.receive_root(caller, root.map(|(root, _)| root))?;
                share.report_committer(caller);
                share.answer_head_request(caller, request)
            }
            FileRequest::StoreFenceCertificate(certificate) => {
                share.store_fence_certificate(&certificate)
            }
            FileRequest::Recover(request) => {
                share.authenticate_recovery(caller, &request)?;
                let permit = self.delay_budget.reserve_request(caller, &request)?;
                Ok(share.delay_request(DelayedRequest::Recovery(request, permit)))
            }
            FileRequest::Stage { staging_id, step } => share.update_staging(staging_id, step),
            FileRequest::ReadRange { view, root, range, omissions } => {
                share.receive_root(caller, root.as_ref())?;
                let view = share.resolve_view(caller, view)?;
                share.answer_range_request(view, range, omissions)
            }
            FileRequest::GetNodes { view, root, nodes } => {
                share.receive_root(caller, root.as_ref())?;
                let view = share.resolve_view(caller, view)?;
                share.answer_nodes_request(view, nodes)
            }
            FileRequest::GetRoots { newest, count } => share.list_roots(newest, count),
            FileRequest::GetVotes(version) => {
                let votes = share.read_version_votes(version);
                Ok(share.answer_durably(Reply::VersionVotes(Box::new(votes))))
            }
            FileRequest::ReportFork(roots) => {
                share.receive_fork(&roots).map(|()| Reply::Done.into())
            }
            FileRequest::ReadThroughCache(_) => Err(Refusal::Forbidden),
            FileRequest::ListUploads => {
                // Other requests lock the uploads before a share.
                drop(share);
                Ok(Reply::Uploads(self.uploads.list_connected_uploads(hosted.get_file_id())).into())
            }
            FileRequest::GetTime => Ok(Reply::Time { unix_ms: self.options.get_unix_ms() }.into()),
            FileRequest::GetRetainedList(root) => {
                share.receive_root(caller, Some(&root))?;
                share.answer_list_request(&root)
            }
            FileRequest::GetRetainedRoot(version) => share.answer_retained_root_request(version),
            FileRequest::ScrubRetained(version, range) => {
                share.scrub_range(View::Retained(version), range)
            }
            FileRequest::Pin { pin_id, root } => {
                share.receive_root(caller, Some(&root))?;
                share.pin_version(caller, pin_id, root.version)
            }
            FileRequest::Unpin { pin_id } => share.release_pin(caller, pin_id),
            FileRequest::Scrub(range) => {
                share.scrub_range(View::Version(share.store.get_applied_version()), range)
            }
            FileRequest::PromisePlacement(ballot) => share.promise_placement(&ballot),
            FileRequest::ProposePlacement(proposal) => share.accept_placement(&proposal),
            FileRequest::Create { .. }
            | FileRequest::PrepareTarget { .. }
            | FileRequest::InstallTombstone(_) => {
                unreachable!("answered before the share is locked")
            }
        }
    }
}

impl LockedShare<'_> {
    /// Answers once everything that the share has logged is durable.
    fn answer_durably(&self, reply: Reply) -> Answer {
        Answer { position: Some(self.store.get_log_position()), ..reply.into() }
    }

    /// Answers once the share's latest root is durable.
    fn answer_after_root_sync(&self, reply: Reply) -> Answer {
        Answer { position: Some(self.store.get_root_log_position()), ..reply.into() }
    }

    fn delay_request(&self, request: DelayedRequest) -> Answer {
        Answer { delayed: Some(Box::new((self.hosted.clone(), request))), ..Reply::Done.into() }
    }

    fn answer_with_report(&self) -> Answer {
        self.answer_durably(Reply::Share(Box::new(self.build_report())))
    }

    /// Records a root from anyone. A caller that has proved the file's key needs no signature check.
    fn receive_root(
        &mut self,
        caller: &Caller,
        root: Option<&Arc<SignedRoot>>,
    ) -> Result<(), Refusal> {
        let Some(root) = root else { return Ok(()) };
        if !root.supersedes_root(self.store.get_applied_root().map(Arc::as_ref)) {
            return self.compare_with_head(root);
        }
        let file_id = self.hosted.get_file_id();
        let is_authentic = root.file_id == file_id
            && root.encoding == self.hosted.store_share.get_encoding()
            && (caller.is_writer
                || self.store.get_latest_root() == Some(root)
                || self.server.pool.get_roster().is_valid_root(&file_id, root));
        if !is_authentic {
            return Err(Refusal::Invalid("the root is not signed for this file".into()));
        }
        self.record_root(root).map_err(|error| self.handle_store_error(error))?;
        self.check_fork()
    }

    /// Publishes the share's latest root to the members at `indexes`, which then catch up.
    fn forward_root(&self, indexes: &[ShareIndex]) {
        let Some(root) = self.store.get_latest_root().cloned() else { return };
        let placement = &self.get_control().placement;
        let peers = placement.get_all_shares().iter().filter(|index| {
            indexes.contains(index) && placement.get_member(*index).server != self.server.id
        });
        let request =
            FileRequest::PublishRoot { epoch: placement.epoch, root, siblings: Arc::default() };
        let remote = self.server.open_remote_file(placement.clone());
        remote.notify_shares(placement, peers.collect(), &request);
    }
}
