//! Tests of an export on a simulated grid, through a client that writes the protocol's raw bytes.

mod access;
mod commands;
mod delayed_writes;
mod faults;
mod fixture;
mod handshake;
mod leases;
mod parsers;
mod passed_writes;
mod queues;
mod reconnects;
mod sequential_reads;
mod single_writer;
