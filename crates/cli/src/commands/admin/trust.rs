//! `truckee admin trust-disks`.

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::time::timeout;
use truckee_protocol::{Request, ServerEntry};
use truckee_quorum::{Failure, Unavailable};
use truckee_transport::Lane;

use super::servers::Selection;
use super::session::AdminSession;
use crate::output::print_message;

#[derive(clap::Args)]
pub struct TrustArguments {
    #[command(flatten)]
    selection: Selection,
    /// Accepts that writes which no running server has may be lost, or may fork their files
    #[arg(long)]
    force: bool,
}

impl TrustArguments {
    pub async fn trust_disks(self, session: &AdminSession) -> Result<()> {
        let roster = session.fetch_roster().await?;
        let ids = self.selection.resolve_servers(&roster)?;
        let entries: Vec<_> = ids.iter().filter_map(|id| roster.get_live_server(id)).collect();
        ensure!(!entries.is_empty(), "every selected server is marked lost");
        ensure!(
            self.force,
            "if the disks of these {} servers are old, reads may miss acknowledged writes and files \
             may fork; start the absent servers if you can, or pass --force",
            entries.len()
        );
        let send_request = async |entry: &&ServerEntry| {
            let response = session.pool.send(entry.id, Lane::Interactive, Request::TrustDisk, None);
            let failure = match timeout(session.timeout, response).await {
                Ok(Ok(Ok(_))) => return None,
                Ok(Ok(Err(refusal))) => Failure::Refused(refusal),
                Ok(Err(error)) => Failure::Call(error),
                Err(_) => Failure::Silent,
            };
            Some((entry.name.clone(), failure))
        };
        let results = join_all(entries.iter().map(send_request)).await;
        let failures: Vec<_> = results.into_iter().flatten().collect();
        let (needed_count, usable_count) = (entries.len(), entries.len() - failures.len());
        print_message(format_args!(
            "{usable_count} of {needed_count} servers now trust their disks"
        ));
        if failures.is_empty() {
            return Ok(());
        }
        let operation = "trusting the disks";
        Err(Unavailable { operation, needed_count, usable_count, failures }.into())
    }
}
