//! Retained versions on the servers.

mod requests;
