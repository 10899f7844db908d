//! `truckee http`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use tempfile::TempPath;
use truckee_client::Client;
use truckee_config::{create_secret_file, get_user_directory};
use truckee_http::{Gateway, GatewayOptions, Limits};
use truckee_listener::bind_listeners;

use crate::aliases::AliasStore;
use crate::directories::TrashOptions;
use crate::metrics::MetricsOptions;
use crate::options::GlobalOptions;
use crate::output::print_message;
use crate::runtime::{Threading, run_future};
use crate::session::connect_client;
use crate::signals::listen_for_shutdown;
use crate::units::parse_timeout;
use crate::unnamed::report_unconfirmed_files;

/// The token file is one header line, so that `curl -H @FILE` keeps the token out of `ps`.
const TOKEN_PREFIX: &str = "Authorization: Bearer ";
const MIN_TOKEN_BYTES: usize = 16;

/// Serves files and directories over HTTP, until SIGINT or SIGTERM
#[derive(clap::Args)]
pub struct Arguments {
    /// HOST:PORT
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8642")]
    listen: String,
    /// The file with the Authorization header that aliases need. It is created if it is missing
    /// [default: a new truckee/http-PORT.token in the user's configuration directory]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A name that the Host header may have, besides localhost and IP addresses
    #[arg(long, value_name = "NAME")]
    allow_host: Vec<String>,
    /// The most open connections
    #[arg(long, value_name = "COUNT", default_value_t = Limits::default().max_connections as u16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    max_connections: u16,
    /// The most concurrent uploads and downloads of over 1 MiB
    #[arg(long, value_name = "COUNT", default_value_t = Limits::default().max_transfers as u16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    max_transfers: u16,
    /// How long a connection may take to send a request's headers [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout)]
    header_timeout: Option<Duration>,
    /// How long a body may make no progress [default: 60s]
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout)]
    stall_timeout: Option<Duration>,
    #[command(flatten)]
    trash: TrashOptions,
    #[command(flatten)]
    metrics: MetricsOptions,
}

/// Reads the token at `path`, after creating the file if it is missing.
fn load_token(path: &Path, client: &Client) -> Result<String> {
    if !path.try_exists()? {
        let token = client.get_entropy().generate_u128();
        create_secret_file(path, &format!("{TOKEN_PREFIX}{token:032x}"))?;
    }
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mode = fs::metadata(path)?.mode() & 0o777;
    ensure!(
        mode & 0o006 == 0,
        "{} has mode {mode:04o}, which gives every user the token; run chmod o-rw on it",
        path.display()
    );
    let token = text.trim_start_matches('\u{feff}').trim().trim_start_matches(TOKEN_PREFIX);
    ensure!(
        token.len() >= MIN_TOKEN_BYTES && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{} must hold a token of at least {MIN_TOKEN_BYTES} visible ASCII characters",
        path.display()
    );
    Ok(token.into())
}

impl Arguments {
    fn build_limits(&self) -> Limits {
        let defaults = Limits::default();
        Limits {
            max_connections: self.max_connections.into(),
            max_transfers: self.max_transfers.into(),
            header_timeout: self.header_timeout.unwrap_or(defaults.header_timeout),
            stall_timeout: self.stall_timeout.unwrap_or(defaults.stall_timeout),
        }
    }

    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_future(Threading::Multiple, async {
            let (client, shutdown) = (connect_client(options)?, listen_for_shutdown()?);
            self.metrics.start_listener(&client).await?;
            let listeners = bind_listeners(&self.listen).await;
            let listeners =
                listeners.with_context(|| format!("cannot listen on {}", self.listen))?;
            let address = listeners[0].local_addr()?;
            // Another user may take the port after an exit and receive the token, so the default
            // token lasts for one run.
            let (token_path, token_guard) = match &self.token_file {
                Some(path) => (path.clone(), None),
                None => {
                    let path = get_user_directory()?.join(format!("http-{}.token", address.port()));
                    let _ = fs::remove_file(&path);
                    (path.clone(), Some(TempPath::try_from_path(path)?))
                }
            };
            let aliases = AliasStore::open(&client)?;
            let unconfirmed = AliasStore::open_unconfirmed(&client)?;
            report_unconfirmed_files(&unconfirmed);
            let settings = GatewayOptions {
                token: load_token(&token_path, &client)?,
                resolve_alias: Box::new(move |name| aliases.load_alias(name).ok()),
                record_capability: Arc::new(move |capability| {
                    Arc::new(unconfirmed.add_temporary(capability).ok())
                }),
                allowed_hosts: self.allow_host.clone(),
                limits: self.build_limits(),
            };
            if !address.ip().is_loopback() {
                print_message(
                    "warning: HTTP has no encryption; anyone who sees this address's traffic gets \
                     the capabilities and the token in it",
                );
            }
            print_message(format_args!(
                "listening on http://{address} (token file: {})",
                token_path.display()
            ));
            let gateway = Gateway::new(self.trash.build_directories(&client), settings);
            // The port is free while the last requests finish, and its next gateway reuses the path.
            let shutdown = shutdown.map(|_| drop(token_guard));
            gateway.serve_connections(listeners, shutdown).await;
            client.flush_requests().await;
            Ok(())
        })
    }
}
