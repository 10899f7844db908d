//! Tests of an export on a simulated grid, through a client that writes the protocol's raw bytes.

mod access;
mod commands;
mod faults;
mod fixture;
mod handshake;
mod leases;
mod parsers;
mod reconnects;
mod sequential_reads;
