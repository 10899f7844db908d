//! Managers on a simulated grid of production servers.

mod administration;
mod comparisons;
mod deletions;
mod durability;
mod endless_copies;
mod extended_attributes;
mod failures;
mod fragmented_copies;
mod handover;
mod large_grids;
mod liars;
mod load;
mod partial_scans;
mod pinned_readers;
mod rebalancing;
mod reclamation;
mod replaced_versions;
mod retained_versions;
mod revocation;
mod rollbacks;
mod scheduling;
mod slow_copies;
mod status;
mod support;
mod unfinished_writes;
mod unlisted_files;
