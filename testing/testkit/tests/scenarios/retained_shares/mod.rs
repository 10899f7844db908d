//! Retained versions on the servers.

mod expiry;
mod faults;
mod fixture;
mod moves;
mod requests;
