//! Observes the changes that clients forward to a directory's committer, so that faults can interrupt them.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use truckee_format::PublicKey;
use truckee_protocol::{FileRequest, RelayRequest, Request};
use truckee_testkit::SimulatedGrid;
use truckee_transport::{Caller, Handler};

use super::faults::{CLIENT_FAULTS, Fault, apply_fault};
use super::machine::Machine;
use crate::workload::Random;

/// Lower seeds aim no fault at a forwarded change.
pub const FIRST_FORWARDING_FAULT_SEED: u64 = 2_000_000_000;
/// A round whose clients forward nothing for this long gets no such fault.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(2);
/// About the time from a submission to its answer.
const MAX_FAULT_DELAY_MS: u64 = 12;

#[derive(Clone, Copy, Default)]
struct Traffic {
    last_submitter: Option<PublicKey>,
    last_committer: Option<PublicKey>,
    answer_count: u64,
}

/// The relay requests that the servers have received. Its receivers are notified of submissions.
pub(super) struct ForwardingMonitor(watch::Sender<Traffic>);

impl ForwardingMonitor {
    pub(super) fn install_interceptors(grid: &SimulatedGrid) -> Self {
        let sender = watch::Sender::new(Traffic::default());
        let monitor = Self(sender.clone());
        let interceptor = Arc::new(move |handler: &dyn Handler, caller: &Caller, request| {
            if let Request::File(_, FileRequest::Relay(relay_request)) = &request {
                sender.send_if_modified(|traffic| {
                    let is_submission = matches!(relay_request, RelayRequest::Submit(_));
                    match is_submission {
                        true => traffic.last_submitter = Some(caller.key),
                        false => traffic.last_committer = Some(caller.key),
                    }
                    traffic.answer_count +=
                        u64::from(matches!(relay_request, RelayRequest::Answer(..)));
                    is_submission
                });
            }
            handler.handle_request(caller, request)
        });
        for server in grid.list_servers() {
            grid.set_interceptor(server, Some(interceptor.clone()));
        }
        monitor
    }

    /// Returns the number of answers that committers have sent.
    pub(super) fn count_answers(&self) -> u64 {
        self.0.borrow().answer_count
    }

    /// Waits for a submission, and injects a fault into its sender or the last committer.
    pub(super) async fn interrupt_submission(
        &self,
        grid: &SimulatedGrid,
        machines: &[Machine],
        mut random: Random,
    ) -> Option<Fault> {
        let mut receiver = self.0.subscribe();
        timeout(SUBMISSION_TIMEOUT, receiver.changed()).await.ok()?.ok()?;
        let Traffic { last_submitter, last_committer, .. } = *receiver.borrow();
        let key = last_committer.filter(|_| random.generate_bool(70)).or(last_submitter)?;
        let machine = machines.iter().find(|machine| machine.key == key)?;
        sleep(Duration::from_millis(random.generate_in(0..=MAX_FAULT_DELAY_MS))).await;
        let fault = random.choose_item(CLIENT_FAULTS);
        apply_fault(grid, machine, fault, random).await;
        Some(fault)
    }
}
