//! Decides whether the servers that did not list their shares may hold a file that no other lists.

use std::collections::BTreeSet;

use futures::future::join_all;
use truckee_protocol::{
    MIN_UNREPORTED_READ_QUORUM, Reply, Request, ServerId, WitnessedQuorum, count_rack_sizes,
};
use truckee_transport::Lane;

use crate::Manager;
use crate::probe::PROBE_TIMEOUT;

impl Manager {
    /// Returns whether the live servers outside `listed_servers` could be a read quorum of a file.
    pub(crate) async fn may_have_unlisted_files(
        &self,
        listed_servers: &BTreeSet<ServerId>,
    ) -> bool {
        let roster = self.pool.get_roster();
        let live = roster.servers.iter().filter_map(|entry| roster.get_live_server(&entry.id));
        let unlisted: Vec<_> = live.filter(|entry| !listed_servers.contains(&entry.id)).collect();
        // A file has shares outside any two racks.
        if count_rack_sizes(unlisted.iter().map(|entry| entry.rack.as_str())).len() <= 2 {
            return false;
        }
        if unlisted.len() >= MIN_UNREPORTED_READ_QUORUM.into() {
            return true;
        }
        // The witnesses of a stopped server change with the roster, so every server is asked.
        let request = Request::GetReadQuorums(unlisted.iter().map(|entry| entry.id).collect());
        let replies = join_all(listed_servers.iter().map(|server| {
            self.call_server(*server, Lane::Interactive, request.clone(), PROBE_TIMEOUT)
        }));
        let (mut quorums, mut silent_count) = (vec![WitnessedQuorum::Unknown; unlisted.len()], 0);
        for reply in replies.await {
            match reply {
                Some(Reply::ReadQuorums(witnessed)) => (quorums.iter_mut().zip(witnessed))
                    .for_each(|(lowest, quorum)| *lowest = quorum.min(*lowest)),
                _ => silent_count += 1,
            }
        }
        let absent_count = unlisted.len() + silent_count;
        WitnessedQuorum::may_form_read_quorum(&quorums)
            || WitnessedQuorum::is_report_spread(
                absent_count,
                unlisted.len() + listed_servers.len(),
            )
    }
}
