//! Remembers which stopped servers a manager has found that no file needs.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::Mutex;
use truckee_protocol::{DurablePosition, Reply, ServerId};
use truckee_store::{Disk, StoreError};

use crate::Server;
use crate::rollback::state_file::{read_state_file, save_state_file, scrub_state_file};

const MARKS_PATH: &str = "empty-servers";

pub(crate) struct EmptyServers {
    disk: Arc<dyn Disk>,
    /// The position that each witnessed live server had when it was last marked.
    marks: Mutex<BTreeMap<ServerId, DurablePosition>>,
}

impl EmptyServers {
    pub(crate) fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let marks = read_state_file(&*disk, MARKS_PATH)?.unwrap_or_default();
        Ok(Self { disk, marks: Mutex::new(marks) })
    }

    pub(crate) async fn scrub_file(&self) {
        let marks = self.marks.lock().await;
        scrub_state_file(&self.disk, MARKS_PATH, marks.clone()).await;
    }
}

impl Server {
    pub(crate) async fn mark_empty_servers(&self, servers: Vec<ServerId>) -> Reply {
        let (table, roster) = (&self.empty_servers, self.pool.get_roster());
        let get_position = |server| Some(self.witness_table.get_position(&server)?.content);
        let mut marks = table.marks.lock().await;
        let old_marks = marks.clone();
        marks
            .extend(servers.into_iter().filter_map(|server| Some((server, get_position(server)?))));
        marks.retain(|server, _| roster.get_live_server(server).is_some());
        if *marks != old_marks
            && let Err(error) = save_state_file(&table.disk, MARKS_PATH, marks.clone()).await
        {
            tracing::warn!(%error, path = MARKS_PATH, "cannot save the marks of empty servers");
        }
        let check_mark = |(server, position): (&ServerId, &DurablePosition)| {
            (*server, get_position(*server) == Some(*position))
        };
        Reply::EmptyServers(marks.iter().map(check_mark).collect())
    }
}
