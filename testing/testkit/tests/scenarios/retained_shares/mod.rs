//! Retained versions on the servers.

mod clocks;
mod expiry;
mod faults;
mod fixture;
mod moves;
mod requests;
