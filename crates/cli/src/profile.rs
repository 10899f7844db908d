//! The `--profile` option.

use anyhow::{Context, Result};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use truckee_client::{Client, Encoding};
use truckee_directory::Profile;
use truckee_protocol::RackLayout;

pub fn build_profile_parser() -> impl TypedValueParser<Value = Profile> {
    let values = [
        PossibleValue::new("default")
            .help("For files that are edited: 3-of-10 with 4 KiB segments, on nine or more racks"),
        PossibleValue::new("archive").help(
            "For finished files of 1 MiB or more: the least storage that survives two racks and two \
             liars, and stays writable without two racks",
        ),
    ];
    PossibleValuesParser::new(values)
        .map(|name| if name == "archive" { Profile::Archive } else { Profile::Default })
}

/// Returns the encoding that `profile` gives a file of `size` bytes on the grid of `client`.
pub fn resolve_profile(profile: Profile, client: &Client, size: Option<u64>) -> Result<Encoding> {
    let encoding = profile.find_encoding(client, size).with_context(|| {
        let layout = RackLayout::from_roster(&client.get_pool().get_roster());
        format!(
            "the archive profile has no encoding that stays writable without two of {} racks with {} servers",
            layout.count_racks(),
            layout.count_servers()
        )
    })?;
    Ok(client.resolve_encoding(encoding)?)
}
