//! The TOML files of a grid: its authority key, its roster, and each client's and server's settings.
//!
//! Writes are atomic and synced, files with a private key have mode 0600, and no error repeats a key.

mod access_log;
mod atomic_write;
mod authority;
mod client;
mod credentials;
mod error;
mod file;
mod grid;
mod renewal;
mod roster;
mod server;
mod site_cache;
mod values;

pub use access_log::AccessLogConfig;
pub use atomic_write::{create_secret_file, replace_public_file};
pub use authority::Authority;
pub use client::{ClientConfig, get_user_directory};
pub use credentials::{load_credentials, save_credentials};
pub use error::ConfigError;
pub use grid::{GridDirectory, HostDisk, ServerSpec, ServerTemplate, create_grid};
pub use renewal::describe_near_expiry;
pub use roster::{load_roster, open_roster, save_roster, save_roster_if_newer};
pub use server::{DEFAULT_LOG_BYTES, MaintenanceConfig, ServerConfig};
pub use site_cache::{MAX_SITE_CACHE_COUNT, MIN_DISK_CACHE_BYTES, SiteCacheConfig, SiteCacheEntry};
pub use values::{check_duration_text, check_size_text, parse_duration};
