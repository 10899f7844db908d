//! Reads the wall-clock time from a file's servers.

use std::time::Duration;

use truckee_protocol::{FileRequest, Reply, ShareSet};
use truckee_quorum::{Event, Failure, Round};
use truckee_transport::Lane;

use crate::{File, Result};

impl File {
    /// Returns the time since 1970 by the median clock of a read quorum of the file's servers.
    ///
    /// It takes over 2f answers, so the result lies between two honest clocks.
    pub async fn fetch_server_time(&self) -> Result<Duration> {
        let deadline = self.get_deadline();
        'placement: loop {
            let mut round = Round::new(&self.shared.remote, Lane::Interactive, deadline);
            let placement = round.get_placement();
            let needed_count = usize::from(placement.quorums.read)
                .max(2 * placement.encoding.tolerated_liars() + 1);
            round.send_to_shares(placement.get_all_shares(), &FileRequest::GetTime);
            let (mut answered, mut times_ms) = (ShareSet::default(), Vec::new());
            while times_ms.len() < needed_count {
                match round.receive_event(None).await {
                    Event::Reply(index, Reply::Time { unix_ms }) => {
                        answered.insert(index);
                        times_ms.push(unix_ms);
                    }
                    Event::Reply(index, _) => round.record_failure(index, Failure::InvalidReply),
                    Event::Failed(..) => {}
                    Event::Moved => continue 'placement,
                    Event::Timer | Event::Ended => {
                        let operation = "reading the servers' clocks";
                        return Err(round.build_error(operation, needed_count, answered).into());
                    }
                }
            }
            times_ms.sort_unstable();
            return Ok(Duration::from_millis(times_ms[needed_count / 2]));
        }
    }
}
