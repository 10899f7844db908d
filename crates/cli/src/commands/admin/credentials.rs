//! `admin credential`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tokio::time::timeout;
use truckee_config::{
    ClientConfig, GridDirectory, load_credentials, save_credentials, save_roster,
};
use truckee_format::PublicKey;
use truckee_protocol::{Credential, Role, Roster, ServerId, VerifiedRoster};

use super::placements::{resign_placements, restore_placements};
use super::session::AdminSession;
use crate::output::{format_time, print_applied_result, print_json, print_message, print_table};
use crate::units::parse_future_time;

const MAX_NAME_BYTES: usize = 64;
/// A credential can be issued while no server runs.
const ROSTER_FETCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Action {
    /// Writes a directory with a new credential and the roster, and prints the configuration's path
    Issue(IssueArguments),
    /// Signs a credential again with a later expiry and the same key, and prints the configuration's path
    Renew {
        /// The credential's name
        name: String,
        /// The new expiry: a duration from now such as 90d, or a UTC time such as 2027-06-30
        #[arg(long, value_name = "TIME", value_parser = parse_future_time)]
        expires: SystemTime,
        /// The directory to write [default: credentials/NAME in the grid's directory]
        #[arg(long, value_name = "DIR")]
        output: Option<PathBuf>,
    },
    /// Lists the issued credentials
    List {
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Revokes a credential. A manager's placements are re-signed first
    Revoke {
        /// The credential's name or key
        name: String,
        /// Revokes a manager that still runs, or some of whose placements cannot be re-signed
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
pub struct IssueArguments {
    /// A name for logs and revocation, such as the user's
    #[arg(value_parser = parse_name)]
    name: String,
    /// Issues a manager's credential, which can also list and move every share
    #[arg(long)]
    manager: bool,
    /// Lets the client read retained versions with only a read capability, as a backup must
    #[arg(long, conflicts_with = "manager")]
    read_history: bool,
    /// Sets read_leases = true, for fast reads on a physical machine
    #[arg(long, conflicts_with = "manager")]
    read_leases: bool,
    /// The directory to write [default: credentials/NAME in the grid's directory]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// When it expires: a duration from now such as 90d, or a UTC time such as 2027-06-30 [default: never]
    #[arg(long, value_name = "TIME", value_parser = parse_future_time, conflicts_with = "manager")]
    expires: Option<SystemTime>,
}

fn parse_name(text: &str) -> Result<String> {
    let is_valid_character =
        |character: char| character.is_alphanumeric() || " .-_@'".contains(character);
    ensure!(
        text.len() <= MAX_NAME_BYTES
            && text.starts_with(char::is_alphanumeric)
            && text.trim() == text
            && text.chars().all(is_valid_character),
        "expected a letter or digit, then letters, digits, spaces or .-_@', in at most \
         {MAX_NAME_BYTES} bytes"
    );
    Ok(text.into())
}

fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::Client => "client",
        Role::HistoryClient => "history-client",
        Role::Manager => "manager",
        Role::Server => "server",
    }
}

impl Action {
    pub async fn run(self, session: &AdminSession) -> Result<()> {
        let issued = load_credentials(&session.layout.get_credentials_path())?;
        match self {
            Self::Issue(arguments) => {
                // The key depends on the revocations, which a restored roster may lack.
                let _ = timeout(ROSTER_FETCH_TIMEOUT, session.probe_servers()).await;
                issue_credential(session, issued, arguments)
            }
            Self::Renew { name, expires, output } => {
                let _ = timeout(ROSTER_FETCH_TIMEOUT, session.probe_servers()).await;
                renew_credential(session, issued, &name, expires, output)
            }
            Self::List { json } => print_credentials(session, &issued, json),
            Self::Revoke { name, force } => revoke_credential(session, &issued, &name, force).await,
        }
    }
}

fn issue_credential(
    session: &AdminSession,
    mut issued: Vec<Credential>,
    arguments: IssueArguments,
) -> Result<()> {
    let (name, output_directory) = (&arguments.name[..], arguments.output);
    let role = match (arguments.manager, arguments.read_history) {
        (true, _) => Role::Manager,
        (false, true) => Role::HistoryClient,
        (false, false) => Role::Client,
    };
    let roster = session.pool.get_roster();
    ensure!(
        !issued.iter().any(|other| other.name == name && !roster.is_revoked(&other.key)),
        "a valid credential is already called {name:?}; renew it, revoke it or choose another name"
    );
    let is_explicit = output_directory.is_some();
    let layout = GridDirectory::new(
        output_directory.unwrap_or_else(|| session.directory.join("credentials").join(name)),
    );
    let path =
        if role == Role::Manager { layout.get_manager_path() } else { layout.get_client_path() };
    // The default directory can only hold a revoked credential of the same name.
    for existing in [&path, &layout.get_roster_path()] {
        ensure!(!is_explicit || !existing.exists(), "{} already exists", existing.display());
    }
    let roster_path = std::path::absolute(layout.get_roster_path())?;
    let private_key = session.authority.derive_credential_key(role, name, &roster);
    let mut config = session.authority.build_client_config(private_key, role, name, roster_path);
    config.read_leases = arguments.read_leases;
    let credential = config.credential.content.clone().with_expiry_time(arguments.expires);
    config.credential = session.authority.get_signing_key().sign_record(credential);
    save_roster(&config.roster_path, roster.get_signed())?;
    // The list is saved before the key, so that no usable credential is unlisted.
    issued.push(config.credential.content.clone());
    save_credentials(&session.layout.get_credentials_path(), &issued)?;
    config.save(&path)?;
    print_applied_result("the credential's path", path.display());
    Ok(())
}

fn renew_credential(
    session: &AdminSession,
    mut issued: Vec<Credential>,
    name: &str,
    expiry_time: SystemTime,
    output_directory: Option<PathBuf>,
) -> Result<()> {
    let roster = session.pool.get_roster();
    let listed = issued.iter_mut().rfind(|other| other.name == name).with_context(|| {
        format!("no credential is called {name:?}; see `truckee admin credential list`")
    })?;
    ensure!(!roster.is_revoked(&listed.key), "the credential {name:?} is revoked; issue a new one");
    // Servers keep no list of renewals, so the earlier signature stays valid until its own expiry.
    ensure!(
        listed.get_expiry_time().is_some_and(|previous| previous <= expiry_time),
        "the expiry of {name:?} is {}, and a renewal cannot make it earlier; revoke the credential \
         and issue a new one",
        listed.get_expiry_time().map_or("never".into(), format_time)
    );
    let private_key = session.authority.derive_credential_key(listed.role, name, &roster);
    let layout = GridDirectory::new(
        output_directory.unwrap_or_else(|| session.directory.join("credentials").join(name)),
    );
    let (path, roster_path) =
        (layout.get_client_path(), std::path::absolute(layout.get_roster_path())?);
    let mut config = match path.exists() {
        true => ClientConfig::load(&path)?,
        false => session.authority.build_client_config(private_key, listed.role, name, roster_path),
    };
    ensure!(config.credential.key == listed.key, "{} has another credential's key", path.display());
    *listed = listed.clone().with_expiry_time(Some(expiry_time));
    config.credential = session.authority.get_signing_key().sign_record(listed.clone());
    if !config.roster_path.exists() {
        save_roster(&config.roster_path, roster.get_signed())?;
    }
    save_credentials(&session.layout.get_credentials_path(), &issued)?;
    config.save(&path)?;
    print_applied_result("the credential's path", path.display());
    Ok(())
}

fn print_credentials(session: &AdminSession, issued: &[Credential], is_json: bool) -> Result<()> {
    let roster = session.pool.get_roster();
    let rows = issued.iter().map(|credential| {
        let state = match credential.get_expiry_time() {
            _ if roster.is_revoked(&credential.key) => "revoked",
            Some(expiry_time) if expiry_time <= SystemTime::now() => "expired",
            _ => "valid",
        };
        (credential.clone(), state, credential.get_expiry_time().map(format_time))
    });
    if is_json {
        let objects = rows.map(|(Credential { key, role, name, .. }, state, expiry)| {
            let (role, key) = (get_role_name(role), key.to_string());
            json!({ "name": name, "role": role, "state": state, "key": key, "expiry_time": expiry })
        });
        return print_json(&json!({ "credentials": Vec::from_iter(objects) }));
    }
    let rows = rows.map(|(Credential { key, role, name, .. }, state, expiry)| {
        let expiry = expiry.unwrap_or("never".into());
        [name, get_role_name(role).into(), state.into(), key.to_string(), expiry]
    });
    print_table(["NAME", "ROLE", "STATE", "KEY", "EXPIRES"], rows)
}

async fn revoke_credential(
    session: &AdminSession,
    issued: &[Credential],
    name: &str,
    is_forced: bool,
) -> Result<()> {
    // Only the last credential of a name can be valid. A key may be one that a restored list lacks.
    let credential =
        issued.iter().rfind(|other| other.name == name || name.parse() == Ok(other.key));
    let key: PublicKey =
        credential.map(|credential| credential.key).or(name.parse().ok()).with_context(|| {
            format!(
                "no credential is called {name:?}; see `truckee admin credential list`. If it was \
                 issued after this directory's backup, issue it again, which yields the same key, \
                 and then revoke it"
            )
        })?;
    let base = session.fetch_roster().await?;
    if let Some(entry) = base.get_server(&ServerId(key)) {
        bail!(
            "{key} is the key of a server, and not a credential; revoke it with `truckee admin \
             mark-lost {}`",
            entry.name
        );
    }
    let may_be_manager = credential.is_none_or(|credential| credential.role == Role::Manager);
    if !is_forced {
        check_earlier_managers(session, issued, name, key).await?;
    }
    let listed = credential.filter(|listed| listed.name == name);
    let mut unlisted_keys = match listed {
        Some(listed) => list_unlisted_keys(session, &base, listed, is_forced).await?,
        None => Vec::new(),
    };
    let was_revoked = base.is_revoked(&key);
    // The name of a revoked credential may have gone to a manager, whose files need a scan.
    let manager_key = session.authority.derive_credential_key(Role::Manager, name, &base);
    let manager_key = manager_key.get_public_key();
    unlisted_keys.retain(|unlisted| !was_revoked || *unlisted != manager_key);
    revoke_key(session, &base, (key, &unlisted_keys), may_be_manager, is_forced).await?;
    if !was_revoked {
        print_message(format_args!("The credential {name:?} is revoked."));
    } else if let Some(listed) = listed {
        if listed.role != Role::Manager {
            let base = session.pool.get_roster();
            let next_key = session.authority.derive_credential_key(listed.role, name, &base);
            revoke_key(session, &base, (next_key.get_public_key(), &[]), false, is_forced).await?;
        }
        revoke_key(session, &session.pool.get_roster(), (manager_key, &[]), true, is_forced)
            .await
            .with_context(|| {
                format!(
                    "every client called {name:?} is revoked; the rest concerns only the key \
                     {manager_key}, which a manager has if that name was issued to one again"
                )
            })?;
        print_message(format_args!(
            "The listed credential {name:?} was already revoked. A directory from a backup does not \
             list its successor, so that key has now been revoked too. A credential from an earlier \
             release must be revoked by the key in its configuration file."
        ));
    } else {
        print_message(format_args!("The key {key} was already revoked."));
    }
    Ok(())
}

/// Returns the valid keys of the name of `listed` in the other roles. A restored list may lack a
/// credential with one of them. Unless `is_forced`, it fails if that is a running manager's.
async fn list_unlisted_keys(
    session: &AdminSession,
    roster: &VerifiedRoster,
    listed: &Credential,
    is_forced: bool,
) -> Result<Vec<PublicKey>> {
    let derive_key =
        |role| session.authority.derive_credential_key(role, &listed.name, roster).get_public_key();
    let manager_key = derive_key(Role::Manager);
    ensure!(
        is_forced
            || listed.role == Role::Manager
            || !session.manager.is_manager_announced(manager_key).await,
        "a running manager is called {:?} too. Nothing was changed. Stop it, and revoke its key \
         {manager_key} first",
        listed.name
    );
    let roles = [Role::Client, Role::HistoryClient, Role::Manager];
    Ok(roles.into_iter().filter(|role| *role != listed.role).map(derive_key).collect())
}

/// Fails if `name` may mean an earlier manager than that of `key`, whose files are to be restored. Its
/// key may be stolen, so only a command that names the key trusts its placements.
async fn check_earlier_managers(
    session: &AdminSession,
    issued: &[Credential],
    name: &str,
    key: PublicKey,
) -> Result<()> {
    let earlier =
        issued.iter().filter(|it| it.name == name && it.role == Role::Manager && it.key != key);
    let earlier_keys: Vec<_> = earlier.map(|credential| credential.key.to_string()).collect();
    if earlier_keys.is_empty() {
        return Ok(());
    }
    let file_count = session.manager.visit_files(drop).await.files.unopenable;
    ensure!(
        file_count == 0,
        "{name:?} was issued more than once, and {file_count} files have a revoked signer. Nothing \
         was changed. Pass a key instead of the name: {} to restore the files that it has signed, or \
         {key} to revoke the latest credential",
        earlier_keys.join(" or ")
    );
    Ok(())
}

/// Revokes `key` and `unlisted_keys` in one roster.
async fn revoke_key(
    session: &AdminSession,
    base: &VerifiedRoster,
    (key, unlisted_keys): (PublicKey, &[PublicKey]),
    may_be_manager: bool,
    is_forced: bool,
) -> Result<()> {
    let mut changed = Roster::clone(base);
    if !base.is_revoked(&key) {
        if may_be_manager {
            resign_placements(session, key, is_forced).await?;
            // A failure must not delay the revocation. The renewal below repeats it, and reports it.
            let _ = session.manager.resign_catalog(key).await;
        }
        changed.revoked_keys.push(key);
    }
    changed.revoked_keys.extend(unlisted_keys);
    session.commit_roster(base, changed)?;
    let report = session.push_roster().await?;
    let renewal = session.manager.renew_catalog().await;
    // A stolen key may have signed anything since the re-signing.
    let restoration =
        if may_be_manager && !is_forced { restore_placements(session, key).await } else { Ok(()) };
    report
        .require_majority()
        .context("the revocation is signed, but too few servers have saved it; run this again")?;
    report.warn_of_missing_servers();
    renewal.context(
        "the key is revoked, but new clients cannot write until a manager signs the snapshot catalog; \
         run this again",
    )?;
    restoration.context("the key is revoked, but some files are not restored")
}
