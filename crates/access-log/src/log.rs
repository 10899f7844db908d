//! The thread that writes the table at the end of each minute.

use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};
use std::{io, thread};

use truckee_config::AccessLogConfig;
use truckee_transport::Handler;

use crate::files::LogFiles;
use crate::handler::LoggingHandler;
use crate::table::SharedTable;
use crate::{AccessKind, AccessRecord, AccessTotals};

const PERIOD: Duration = Duration::from_secs(60);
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
    let (mut files, mut lost) = (LogFiles::new(config.clone()), None::<AccessRecord>);
    files.create_directory().unwrap_or_else(report_error);
    let mut is_closed = false;
    while !is_closed {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let start = Duration::from_secs(now.as_secs() - now.as_secs() % PERIOD.as_secs());
        is_closed = table.wait_for_flush(start + PERIOD - now);
        let mut records = Vec::from_iter(lost.take());
        records.extend(table.take_records(SystemTime::UNIX_EPOCH + start));
        if let Err(error) = files.append_records(&records) {
            report_error(error);
            let (access, mut totals) = (AccessKind::Lost, AccessTotals::default());
            records.iter().for_each(|record| totals.add_totals(record.totals));
            totals.versions = None;
            lost = records.first().map(|it| AccessRecord {
                time: it.time,
                credential: None,
                key: None,
                file: None,
                access,
                totals,
            });
        }
    }
}
