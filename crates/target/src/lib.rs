//! How commands and Python programs name a file: a capability, `@FILE` or `ALIAS:path/name`.

pub mod aliases;
pub mod redact;
pub mod target;

/// An invalid argument, or an invalid combination of arguments.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);
