//! Drives the write-back of one root, for a writer or a reader.

use std::sync::Arc;

use truckee_format::SignedRoot;
use truckee_protocol::machine::reader::{WriteBack, WriteBackAction, WriteBackEvent};
use truckee_protocol::{Epoch, FileRequest, Refusal, Response, ShareSet, SignedPlacement};

use super::{Channel, Context, Output};
use crate::Mutation;

#[derive(Clone, Hash)]
pub(super) struct WriteBackDriver {
    pub(super) root: Arc<SignedRoot>,
    epoch: Epoch,
    machine: WriteBack,
    /// Whether W shares have the root.
    pub(super) is_confirmed: bool,
    /// Whether a read may return the root.
    pub(super) is_readable: bool,
}

impl WriteBackDriver {
    pub(super) fn start(
        root: Arc<SignedRoot>,
        placement: Arc<SignedPlacement>,
        reader_holders: Option<ShareSet>,
        context: &mut Context,
    ) -> Self {
        context.start_round(Channel::WriteBack, &placement);
        let epoch = placement.epoch;
        let machine =
            WriteBack::new(placement, reader_holders.unwrap_or_default(), reader_holders.is_some());
        let mut driver = Self { root, epoch, machine, is_confirmed: false, is_readable: false };
        driver.apply_event(WriteBackEvent::Start, context);
        driver
    }

    pub(super) fn receive_response(&mut self, response: &Response, context: &mut Context) {
        let event = match response {
            Ok(_) => WriteBackEvent::Committed(context.get_sender()),
            Err(Refusal::ReadOnly)
                if context.model.has_mutation(Mutation::ReadOnlyShareCommits) =>
            {
                WriteBackEvent::Committed(context.get_sender())
            }
            Err(Refusal::ReadOnly) => WriteBackEvent::Recorded(context.get_sender()),
            Err(Refusal::Syncing) => return,
            Err(_) => WriteBackEvent::Failure(context.get_sender()),
        };
        self.apply_event(event, context);
    }

    pub(super) fn apply_event(&mut self, event: WriteBackEvent, context: &mut Context) {
        let mut actions = Vec::new();
        self.machine.handle_event(event, &mut actions);
        for action in actions {
            match action {
                WriteBackAction::Commit(shares) => {
                    let request =
                        FileRequest::Commit { epoch: self.epoch, root: self.root.clone() };
                    context.send_request(Channel::WriteBack, shares, request);
                }
                WriteBackAction::SetTimer(timer) => context.outputs.push(Output::SetTimer(timer)),
                WriteBackAction::Confirmed => (self.is_confirmed, self.is_readable) = (true, true),
                WriteBackAction::Readable => self.is_readable = true,
            }
        }
    }
}
