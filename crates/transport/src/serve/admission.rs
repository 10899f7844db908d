//! Decides whether a caller may use the server.

use std::io;
use std::time::{Duration, SystemTime};

use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use truckee_format::PublicKey;
use truckee_protocol::{
    CredentialError, Role, ServerId, SignedCredential, VerifiedRoster, convert_expiry,
};

use super::ServeBudget;
use crate::Rejection;
use crate::wire::{
    BASE_WIRE_VERSION, Channel, Frame, MAX_FRAME_BYTES, MAX_HELLO_BYTES, create_format_error,
};

const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a rejected caller has to read the reason.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// Reads the hello and returns the caller's role and credential, with the welcome queued.
pub(super) async fn admit_caller(
    channel: &mut Channel,
    key: PublicKey,
    budget: &ServeBudget,
) -> io::Result<(Role, Option<SignedCredential>)> {
    match timeout(HELLO_TIMEOUT, read_hello(channel, key, budget)).await?? {
        Ok(admitted) => {
            let roster_serial = channel.roster.get_serial();
            channel.writer.push_frame(Frame::Welcome { roster_serial });
            channel.announce_catalog_serial();
            Ok(admitted)
        }
        Err(rejection) => Err(reject_caller(channel, rejection).await),
    }
}

async fn read_hello(
    channel: &mut Channel,
    key: PublicKey,
    budget: &ServeBudget,
) -> io::Result<Result<(Role, Option<SignedCredential>), Rejection>> {
    let Frame::Hello { wire_version, roster_serial, credential } =
        channel.exchange_frames(MAX_HELLO_BYTES).await?
    else {
        return Err(create_format_error("expected a hello frame"));
    };
    let caller_level = wire_version.checked_sub(BASE_WIRE_VERSION).map(u32::from);
    if let Err(rejection) = check_feature_level(&channel.roster.get(), caller_level) {
        // The rejection's text names this build's version as the caller's, so it suits only the caller.
        reject_caller(channel, rejection).await;
        return Err(create_format_error(format!(
            "the caller uses wire version {wire_version}, which is below the grid's"
        )));
    }
    (channel.peer_serial, channel.caller_level) = (roster_serial, caller_level.unwrap_or(0));
    let decide = |channel: &Channel| {
        find_role(&channel.roster.get(), key, credential.as_ref())
            .map(|role| (role, credential.clone()))
    };
    let decision = decide(channel);
    if decision != Err(Rejection::UnknownServer) || roster_serial <= channel.roster.get_serial() {
        return Ok(decision);
    }
    // A new server is listed only in a roster that this server has yet to see.
    let _permit = budget.acquire_unadmitted_roster_permit().await;
    if roster_serial > channel.roster.get_serial() {
        channel.writer.push_frame(Frame::RosterNeeded);
        let Frame::Roster(signed) = channel.exchange_frames(MAX_FRAME_BYTES).await? else {
            return Err(create_format_error("expected a roster frame"));
        };
        if let Err(rejection) = channel.receive_roster(signed)? {
            return Ok(Err(rejection));
        }
    }
    Ok(decide(channel))
}

fn find_role(
    roster: &VerifiedRoster,
    key: PublicKey,
    credential: Option<&SignedCredential>,
) -> Result<Role, Rejection> {
    let Some(credential) = credential else {
        return check_revocation(roster, Role::Server, key).map(|()| Role::Server);
    };
    match roster.check_credential(credential) {
        Ok(()) if credential.key == key => {
            check_expiry(credential.expiry_unix_seconds).map(|()| credential.role)
        }
        Ok(()) => Err(Rejection::WrongKey),
        Err(CredentialError::WrongAuthority) => Err(Rejection::WrongAuthority),
        Err(CredentialError::Revoked) => Err(Rejection::Revoked),
        Err(CredentialError::WrongRole) => Err(Rejection::WrongRole),
    }
}

/// Checks a credential's expiry against the system's clock, which it reads only if there is one.
pub(super) fn check_expiry(expiry_unix_seconds: Option<u64>) -> Result<(), Rejection> {
    match expiry_unix_seconds.filter(|expiry| convert_expiry(*expiry) <= SystemTime::now()) {
        Some(expiry_unix_seconds) => Err(Rejection::Expired { expiry_unix_seconds }),
        None => Ok(()),
    }
}

/// Checks that a caller that supports up to `caller_level` can use the feature level of `roster`.
pub(super) fn check_feature_level(
    roster: &VerifiedRoster,
    caller_level: Option<u32>,
) -> Result<(), Rejection> {
    if caller_level >= Some(roster.feature_level) {
        return Ok(());
    }
    Err(Rejection::UnsupportedVersion {
        server_version: BASE_WIRE_VERSION + roster.feature_level as u16,
    })
}

/// Checks that `roster` still admits `key` in `role`.
pub(super) fn check_revocation(
    roster: &VerifiedRoster,
    role: Role,
    key: PublicKey,
) -> Result<(), Rejection> {
    if role == Role::Server && roster.get_live_server(&ServerId(key)).is_none() {
        Err(Rejection::UnknownServer)
    } else if roster.is_revoked(&key) {
        Err(Rejection::Revoked)
    } else {
        Ok(())
    }
}

/// Sends `rejection` and returns it as an error.
pub(super) async fn reject_caller(channel: &mut Channel, rejection: Rejection) -> io::Error {
    // Release 0.3.0 cannot decode that reason.
    if rejection != Rejection::DivergedRoster || channel.caller_level > 0 {
        channel.writer.push_frame(Frame::Rejected(rejection));
    }
    // Closing a socket with unread input resets it, which can discard the reason.
    let linger = async {
        channel.flush_frames().await?;
        channel.stream.shutdown().await?;
        tokio::io::copy(&mut channel.stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(LINGER_TIMEOUT, linger).await;
    io::Error::new(io::ErrorKind::PermissionDenied, rejection)
}
