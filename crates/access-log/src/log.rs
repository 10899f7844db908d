//! The thread that writes the table at the end of each minute.

use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};
use std::{io, thread};

use truckee_config::AccessLogConfig;
use truckee_transport::Handler;

use crate::files::LogFiles;
use crate::handler::LoggingHandler;
use crate::record::{PERIOD, get_period_start};
use crate::table::SharedTable;

/// The longest wait for the last write, whose disk may have stalled.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// A process's access log. Dropping it writes the unfinished minute.
pub struct AccessLog {
    /// The table, and a channel that the thread closes at its end. It is `None` if the log is off.
    writer: Option<(Arc<SharedTable>, mpsc::Receiver<()>)>,
}

impl AccessLog {
    /// Starts the log's thread, unless `config` turns the log off.
    pub fn start_thread(config: AccessLogConfig) -> io::Result<Self> {
        if config.size_bytes == 0 {
            return Ok(Self { writer: None });
        }
        let (table, (sender, receiver)) = (Arc::new(SharedTable::new()), mpsc::channel());
        let writer = Some((table.clone(), receiver));
        thread::Builder::new().name("access-log".into()).spawn(move || {
            run_flushes(&table, config);
            drop(sender);
        })?;
        Ok(Self { writer })
    }

    /// Returns a handler that logs the requests of `inner`.
    pub fn wrap_handler(&self, inner: Arc<dyn Handler>) -> Arc<dyn Handler> {
        match &self.writer {
            Some((table, _)) => Arc::new(LoggingHandler { inner, table: table.clone() }),
            None => inner,
        }
    }
}

impl Drop for AccessLog {
    fn drop(&mut self) {
        if let Some((table, thread_end)) = &self.writer {
            table.close_table();
            let _ = thread_end.recv_timeout(SHUTDOWN_TIMEOUT);
        }
    }
}

fn run_flushes(table: &SharedTable, config: AccessLogConfig) {
    let report_error = |error: io::Error| {
        let directory = config.directory.display();
        tracing::error!(%error, %directory, "cannot write the access log; see access_log_directory");
    };
    let mut files = LogFiles::new(config.clone());
    let mut gap = files.load_gap().map_err(report_error).unwrap_or_default();
    files.save_gap(gap.as_ref()).unwrap_or_else(report_error);
    let mut is_closed = false;
    while !is_closed {
        let now = SystemTime::now();
        let timeout = (get_period_start(now) + PERIOD).duration_since(now).unwrap_or_default();
        is_closed = table.wait_for_flush(timeout);
        let had_gap = gap.is_some();
        let mut records = Vec::from_iter(gap.take().into_iter().chain(table.take_records()));
        // No file may have a later minute than the name of its successor.
        records.sort_by_key(|record| record.time);
        if let Err(error) = files.append_records(&records) {
            report_error(error);
            records.iter().for_each(|record| record.add_to_gap(&mut gap));
        }
        if had_gap || gap.is_some() {
            files.save_gap(gap.as_ref()).unwrap_or_else(report_error);
        }
    }
}

#[cfg(test)]
mod tests {
    use truckee_format::{FileId, PublicKey};

    use super::*;
    use crate::{AccessKind, AccessTotals, read_records};

    #[test]
    fn gap_outlasts_a_restart_and_has_an_end() {
        let directory = tempfile::tempdir().unwrap();
        let config = AccessLogConfig { directory: directory.path().into(), size_bytes: 64 << 10 };
        let run_process = || {
            let (table, key) = (SharedTable::new(), PublicKey([1; 32]));
            let totals = AccessTotals { request_count: 1, ..Default::default() };
            table.add_access(key, FileId(key), (AccessKind::Read, totals));
            table.close_table();
            run_flushes(&table, config.clone());
        };
        let list_gaps = || {
            let mut records = Vec::new();
            for path in std::fs::read_dir(&directory).unwrap().map(|it| it.unwrap().path()) {
                _ = read_records(&path, |record| records.push(record));
            }
            records.retain(|record| record.access == AccessKind::Lost);
            records
        };
        // The log fails to delete this entry, which exceeds its size.
        let obstacle = directory.path().join("access-000001-old.jsonl");
        let newer_path = directory.path().join("access-000002-old.jsonl");
        std::fs::create_dir(&obstacle).unwrap();
        for _ in 0..2 {
            std::fs::write(&newer_path, vec![b' '; 64 << 10]).unwrap();
            run_process();
        }
        let gaps = list_gaps();
        assert!(gaps.len() == 1 && gaps[0].totals.request_count == 2, "{gaps:?}");
        assert!(gaps[0].ends_after(gaps[0].time));
        assert!(!gaps[0].ends_after(SystemTime::now() + PERIOD));
        std::fs::remove_dir(&obstacle).unwrap();
        run_process();
        assert_eq!(list_gaps(), gaps);
    }
}
