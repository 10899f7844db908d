//! The task that submits requests to an io_uring and delivers their completions.

use std::io;
use std::time::Duration;

use tokio::io::unix::AsyncFd;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::task::JoinHandle;

use super::kernel::{Request, Ring};

/// The delay before a submission that the kernel did not take whole is repeated.
const RESUBMIT_DELAY: Duration = Duration::from_millis(1);

type Completion = (Request, io::Result<usize>);
type Waiter = (oneshot::Sender<Completion>, Option<OwnedSemaphorePermit>);

/// A handle to the task, which ends when the handle is dropped. The scheduler bounds its queue.
#[derive(Debug)]
pub(super) struct RingDriver(mpsc::UnboundedSender<(Request, Waiter)>);

impl RingDriver {
    /// Creates a ring and spawns its task on the current runtime.
    pub fn spawn_task() -> io::Result<(Self, JoinHandle<io::Result<()>>)> {
        let ring = Ring::create_registered()?;
        let (sender, receiver) = mpsc::unbounded_channel();
        Ok((Self(sender), tokio::spawn(drive_ring(ring, receiver))))
    }

    /// Holds `permits` until the kernel has completed `request`, even if the future is dropped.
    pub async fn execute_request(
        &self,
        request: Request,
        permits: Option<OwnedSemaphorePermit>,
    ) -> io::Result<Completion> {
        let (sender, receiver) = oneshot::channel();
        drop(self.0.send((request, (sender, permits))));
        receiver.await.map_err(|_| io::Error::other("the io_uring task has stopped"))
    }
}

async fn drive_ring(
    mut ring: AsyncFd<Ring<Waiter>>,
    mut receiver: mpsc::UnboundedReceiver<(Request, Waiter)>,
) -> io::Result<()> {
    let mut is_submitted = true;
    loop {
        let is_full = ring.get_ref().is_full();
        tokio::select! {
            biased;
            readiness = ring.readable_mut() => readiness?.clear_ready(),
            message = receiver.recv(), if !is_full => {
                let Some((request, waiter)) = message else { return Ok(()) };
                ring.get_mut().push_request(request, waiter);
            }
            () = async { tokio::time::sleep(RESUBMIT_DELAY).await }, if !is_submitted => {}
        }
        let ring = ring.get_mut();
        while !ring.is_full()
            && let Ok((request, waiter)) = receiver.try_recv()
        {
            ring.push_request(request, waiter);
        }
        is_submitted = ring.submit_requests()?;
        while let Some((request, (sender, _permits), result)) = ring.pop_completion() {
            drop(sender.send((request, result)));
        }
    }
}
