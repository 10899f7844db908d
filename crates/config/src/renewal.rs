//! Warns of a credential's expiry, and loads its renewal into a running process.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use truckee_protocol::Credential;
use truckee_transport::Pool;

use crate::ClientConfig;

/// How long before the expiry the warnings start.
const WARNING_PERIOD: Duration = Duration::from_hours(7 * 24);
const WARNING_INTERVAL: Duration = Duration::from_hours(1);
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Returns a warning if `credential` is valid now, and expires within seven days.
pub fn describe_near_expiry(credential: &Credential) -> Option<String> {
    let expiry_time = credential.get_expiry_time()?;
    (expiry_time.duration_since(SystemTime::now()).ok()? <= WARNING_PERIOD).then(|| {
        format!(
            "the credential {:?} expires at {}; ask the administrator to run `truckee admin \
             credential renew`",
            credential.name,
            humantime::format_rfc3339_seconds(expiry_time)
        )
    })
}

fn warn_of_expiry(credential: &Credential) {
    if let Some(warning) = describe_near_expiry(credential) {
        tracing::warn!("{warning}");
    }
}

/// Reloads the credential of `pool` from `config_path` for as long as it has an expiry.
pub(crate) fn watch_credential(pool: &Pool, config_path: PathBuf) {
    let Some(mut current) = pool.get_credential() else { return };
    warn_of_expiry(&current);
    let (cell, mut warning_time) = (Arc::downgrade(pool.get_credential_cell()), Instant::now());
    pool.spawn_task(async move {
        while current.expiry_unix_seconds.is_some() {
            sleep(RELOAD_INTERVAL).await;
            let (Some(cell), path) = (cell.upgrade(), config_path.clone()) else { return };
            // The file is invalid while a copy overwrites it.
            if let Ok(Ok(config)) = spawn_blocking(move || ClientConfig::load(&path)).await
                && config.credential.key == current.key
                && config.credential != current
            {
                current = config.credential;
                cell.replace_credential(current.clone());
                tracing::info!(name = current.name, "loaded the renewed credential");
            }
            if warning_time.elapsed() >= WARNING_INTERVAL {
                warning_time = Instant::now();
                warn_of_expiry(&current);
            }
        }
    });
}
