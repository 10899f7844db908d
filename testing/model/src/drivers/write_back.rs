//! Drives the write-back of one root, for a writer or a reader.

use std::sync::Arc;

use truckee_format::SignedRoot;
use truckee_protocol::machine::reader::WriteBack;
use truckee_protocol::{FileRequest, Finality, Reply, Response, ShareSet, SignedPlacement};

use super::{Channel, Context};
use crate::records::sign_finality;
use crate::{Milestone, Mutation};

#[derive(Clone, Hash)]
pub(super) struct WriteBackDriver {
    pub(super) root: Arc<SignedRoot>,
    pub(super) machine: WriteBack,
}

impl WriteBackDriver {
    pub(super) fn start(
        root: Arc<SignedRoot>,
        placement: Arc<SignedPlacement>,
        holders: ShareSet,
        context: &mut Context,
    ) -> Self {
        context.start_round(Channel::WriteBack, &placement);
        let request = FileRequest::Commit { epoch: placement.epoch, root: root.clone() };
        let machine = WriteBack::new(placement, root.version, holders);
        context.send_request(Channel::WriteBack, machine.select_recipients(), request);
        Self { root, machine }
    }

    pub(super) fn receive_response(&mut self, response: &Response, context: &mut Context) {
        let finality = match response {
            Ok(Reply::Final(_))
                if context.model.has_mutation(Mutation::ObservationCountsAsSigned) =>
            {
                Some(Finality::Signed(sign_finality(&self.root)))
            }
            Ok(Reply::Final(finality)) => Some(finality.clone()),
            Ok(_) => None,
            Err(_) => return,
        };
        let is_signed = matches!(finality, Some(Finality::Signed(_)));
        context.mark_milestone(Milestone::SignedFinality, is_signed);
        // A liar claims the highest possible version.
        let is_observed = finality == Some(Finality::Observed(self.root.version));
        context.mark_milestone(Milestone::ObservedFinality, is_observed);
        self.machine.add_reply(context.get_sender(), finality);
    }
}
