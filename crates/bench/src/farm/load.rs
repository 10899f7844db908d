//! The kinds of a render farm's load, and their text form.

use std::str::FromStr;

use serde::Serialize;
use strum::{Display, EnumString};

const MAX_CLIENT_COUNT: usize = 10_000;
const MIN_RATE: f64 = 0.001;
const MAX_RATE: f64 = 1e8;

/// What one operation of a client does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Display, EnumString)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub(super) enum LoadKind {
    /// Gets the size of a file by its path, or finds that it is missing.
    Metadata,
    /// Creates a small file.
    Files,
    /// Creates a file under a temporary name, and renames it.
    Frames,
    /// Reads the next range of an asset.
    Assets,
}

/// A group of equal clients: `KIND:CLIENTS`, or `KIND:CLIENTS@RATE` for an open loop.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct FarmLoad {
    pub(super) kind: LoadKind,
    pub(super) client_count: usize,
    /// The Poisson arrivals a second of all its clients together.
    pub(super) rate: Option<f64>,
}

impl FromStr for FarmLoad {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (kind, rest) =
            text.split_once(':').ok_or("expected KIND:CLIENTS or KIND:CLIENTS@RATE")?;
        let (count, rate) =
            rest.split_once('@').map_or((rest, None), |(count, rate)| (count, Some(rate)));
        let parse_rate = |text: &str| {
            let rate = text.parse().ok().filter(|rate| (MIN_RATE..=MAX_RATE).contains(rate));
            rate.ok_or(format!("expected a rate from {MIN_RATE} to {MAX_RATE}"))
        };
        let client_count =
            count.parse().ok().filter(|count| (1..=MAX_CLIENT_COUNT).contains(count));
        Ok(Self {
            kind: kind
                .parse()
                .map_err(|_| "expected the kind metadata, files, frames or assets")?,
            client_count: client_count
                .ok_or(format!("expected 1 to {MAX_CLIENT_COUNT} clients"))?,
            rate: rate.map(parse_rate).transpose()?,
        })
    }
}
