//! A timer without the millisecond granularity of tokio's, which would add to every open-loop latency.

use std::io;
use std::os::fd::OwnedFd;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::Instant;

/// A `timerfd` on the current runtime.
pub struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    armed_deadline: Option<Instant>,
}

impl PreciseTimer {
    /// Creates a timer, which takes one file descriptor.
    pub fn create() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        #[expect(unsafe_code, reason = "tokio has no safe registration of a descriptor")]
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces or closes it before the drop.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, armed_deadline: None })
    }

    /// Waits until `deadline`. It is safe to cancel, and resuming the wait costs no system call.
    pub async fn sleep_until(&mut self, deadline: Instant) {
        while let delay = deadline - Instant::now()
            && !delay.is_zero()
        {
            if self.armed_deadline.replace(deadline) != Some(deadline) {
                let it_value = Timespec::try_from(delay).expect("an `Instant` is a `timespec`");
                let setting = Itimerspec { it_interval: Timespec::default(), it_value };
                timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)
                    .expect("the descriptor and the setting are valid");
            }
            self.descriptor.readable().await.expect("the runtime is running").clear_ready();
        }
    }
}
