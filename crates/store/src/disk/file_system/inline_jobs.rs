//! Runs jobs that need only the page cache on the caller's thread, unless the file system delays them.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A buffered write takes longer only if it waits, for the journal or for a page under write-back.
const MAX_JOB_DURATION: Duration = Duration::from_micros(500);
/// After such a wait, jobs take a thread for this many times its duration. That bounds the caller's
/// blocked time to 0.2%.
const OFFLOAD_FACTOR: u32 = 500;
const MAX_OFFLOAD_DURATION: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct InlineJobs {
    resume_time: Mutex<Option<Instant>>,
}

impl InlineJobs {
    /// Runs `job`, or returns it if it should take a thread.
    pub fn try_run_job<F: FnOnce()>(&self, job: F) -> Result<(), F> {
        let start_time = Instant::now();
        if Some(start_time) < *self.resume_time.lock() {
            return Err(job);
        }
        job();
        let duration = start_time.elapsed();
        if duration > MAX_JOB_DURATION {
            let offload_duration = MAX_OFFLOAD_DURATION.min(duration * OFFLOAD_FACTOR);
            *self.resume_time.lock() = Some(Instant::now() + offload_duration);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_take_a_thread_after_one_has_blocked() {
        let jobs = InlineJobs::default();
        assert!(jobs.try_run_job(|| std::thread::sleep(Duration::from_millis(200))).is_ok());
        assert!(jobs.try_run_job(|| {}).is_err());
    }
}
