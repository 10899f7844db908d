//! Tests of the store through its public API.

mod bad_sectors;
mod basics;
mod checkpoint_space;
mod cold_data;
mod corruption;
mod descriptors;
mod direct_writes;
mod file_system;
mod fixture;
mod io_engines;
mod log_end;
mod migration;
mod model;
mod overwrites;
mod reader_pins;
mod retained;
mod retained_damage;
mod retained_full_disk;
mod saturation;
mod slot_reads;
mod space;
mod start_up;
mod unknown_formats;
