//! The key, the ballots and the knowledge of the file that the writer machine uses.

use std::sync::Arc;

use truckee_format::{
    BallotRecord, Hash, ProposalBody, ProposalKind, RetainedList, Root, Signable, Signed,
    SignedRoot, Stamp, Version,
};
use truckee_protocol::machine::writer::WriterHost;
use truckee_protocol::{ClientId, Placement, ShareSet, SignedPlacement, Stamper};

use super::Context;
use crate::ranges::list_changes;
use crate::records::{FILE_ID, PlacementId, build_write_id, replace_quorums, sign_record};
use crate::snapshots::get_catalog;
use crate::{Bodies, Milestone, Mutation};

#[derive(Clone, Default, Hash)]
pub(super) struct Client {
    pub(super) id: u8,
    pub(super) placement: PlacementId,
    pub(super) highest_root: Option<Arc<SignedRoot>>,
    pub(super) remaining_write_count: u8,
    /// Whether its last write deletes the file.
    pub(super) has_deletion: bool,
    /// `None` once the writer has exceeded the scenario's bound, and so has died.
    pub(super) remaining_ballot_count: Option<u8>,
    /// The stamp of the running write's first proposal.
    pub(super) first_stamp: Option<Stamp>,
    /// The version whose retained list it has fetched.
    pub(super) list_version: Version,
}

impl Client {
    pub(super) fn remember_root(&mut self, root: &Arc<SignedRoot>) {
        if root.supersedes_root(self.highest_root.as_deref()) {
            self.highest_root = Some(root.clone());
        }
    }

    /// Returns the client's next write. Every second one changes the file's size.
    pub(super) fn generate_body(
        &mut self,
        head: Option<&Arc<SignedRoot>>,
        context: &Context,
    ) -> ProposalBody {
        self.remaining_write_count -= 1;
        let (model, number) = (context.model, self.remaining_write_count);
        let is_current_kind = match model.scenario.bodies {
            Bodies::Classic => false,
            Bodies::Fast | Bodies::Legacy => true,
            Bodies::Mixed => (self.id + number).is_multiple_of(2),
        };
        let is_last = self.has_deletion && number == 0;
        let is_truncation = is_last && self.id == 0 && model.scenario.truncates_instead;
        let is_deletion = is_last && !is_truncation;
        let size = head.map_or(1, |root| root.size.max(1)) + u64::from(number % 2);
        let kind = match is_current_kind {
            _ if model.scenario.bodies == Bodies::Legacy && self.id == 0 => ProposalKind::Legacy,
            true => model
                .get_placement(self.placement)
                .select_proposal_kind(truckee_protocol::MAX_FEATURE_LEVEL),
            false => ProposalKind::Classic,
        };
        let write_id = build_write_id(self.id, number, is_deletion, kind);
        ProposalBody {
            size: if is_truncation { 0 } else { size },
            deleted: is_deletion && !model.has_mutation(Mutation::WriteAfterDeletion),
            changes: list_changes(write_id),
            ..ProposalBody::from_parent(FILE_ID, head.map(Arc::as_ref), write_id, kind)
        }
    }
}

/// The host of the machine during one event.
pub(super) struct Host<'a, 'b> {
    client: &'a mut Client,
    context: &'a mut Context<'b>,
    is_starting_takeover: bool,
}

impl<'a, 'b> Host<'a, 'b> {
    pub(super) fn new(client: &'a mut Client, context: &'a mut Context<'b>) -> Self {
        Self { client, context, is_starting_takeover: false }
    }
}

impl WriterHost for Host<'_, '_> {
    fn get_placement(&self) -> Arc<SignedPlacement> {
        let model = self.context.model;
        let placement = model.get_placement(self.client.placement);
        if self.is_starting_takeover && model.has_mutation(Mutation::TakeoverDiscardsEarly) {
            return replace_quorums(placement, |quorums| quorums.read -= 1);
        }
        placement.clone()
    }

    fn get_live_shares(&self, placement: &Placement) -> ShareSet {
        self.context.get_live_shares(placement)
    }

    fn get_highest_root(&self) -> Option<Arc<SignedRoot>> {
        self.client.highest_root.clone()
    }

    /// A refusal as expired changes no share, so it equals a lost request. Only the retry differs.
    fn is_write_expired(&self) -> bool {
        self.context.model.scenario.has_expiring_writes && self.client.id == 0
    }

    fn get_stamper(&self) -> Stamper {
        let (model, mut stamper) = (self.context.model, Stamper::default());
        let kept_stamp =
            self.client.first_stamp.filter(|_| model.has_mutation(Mutation::RetryKeepsStamp));
        stamper.catalog = get_catalog(kept_stamp.unwrap_or(self.context.catalog_serial));
        if model.has_mutation(Mutation::StampRetainsNothing) {
            Arc::make_mut(&mut stamper.catalog).snapshots.clear();
        }
        stamper
    }

    fn find_retained_list(&self, root: &SignedRoot) -> Option<Arc<RetainedList>> {
        (self.client.list_version == root.version)
            .then(|| self.context.model.get_retained_list(root))
    }

    fn generate_ballot(&mut self, counter: u64, _: bool) -> BallotRecord {
        let remaining_count = &mut self.client.remaining_ballot_count;
        *remaining_count =
            remaining_count.and_then(|count| count.checked_sub((counter > 0).into()));
        self.is_starting_takeover = true;
        let has_id = !self.context.model.has_mutation(Mutation::EqualBallots);
        // This model has no leases. Shares keep no displaced ballots of the exempt client.
        let nonce = if has_id { self.client.id.into() } else { 0 };
        BallotRecord { ballot: ClientId::LEASE_EXEMPT.build_ballot(counter, nonce), priority: 0 }
    }

    fn generate_empty_body(
        &mut self,
        head: Option<&Arc<SignedRoot>>,
        withdrawn_digest: Option<Hash>,
    ) -> ProposalBody {
        // The model's shares need space for this body too, which only adds failures.
        let mut client = Client {
            remaining_write_count: 15 - self.client.remaining_write_count,
            ..self.client.clone()
        };
        let mut body = client.generate_body(head, self.context);
        self.context.mark_milestone(Milestone::Withdrawal, withdrawn_digest.is_some());
        if let Some(digest) = withdrawn_digest {
            // Withdrawals of different proposals need different identifiers.
            body.write_id.0 |= u128::from(u64::from_le_bytes(digest.0.as_chunks().0[0])) << 64;
            body.withdrawn_digest = Some(digest);
        }
        body
    }

    fn sign_record<T: Signable>(&mut self, content: T) -> Signed<T> {
        sign_record(content)
    }

    fn sign_root(&mut self, root: Root) -> Arc<SignedRoot> {
        let root = Arc::new(SignedRoot::from(sign_record(root)));
        let mut known_roots = self.client.highest_root.iter();
        let was_certified =
            known_roots.any(|known| known.is_certified() && known.content == root.content);
        self.context.mark_milestone(Milestone::CertifiedRootSigned, was_certified);
        self.context.mark_milestone(Milestone::Deletion, root.deleted);
        self.context.publish_root(&root);
        self.client.remember_root(&root);
        root
    }
}
