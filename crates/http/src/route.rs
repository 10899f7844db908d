//! The path and query of a URL.

use percent_encoding::percent_decode_str;
use truckee_client::Capability;
use truckee_directory::validate_name;

use crate::failure::Failure;
use crate::{Request, Result};

pub(crate) enum Route {
    /// `/cap`
    NewFile,
    /// `/cap/CAPABILITY/NAME/...`
    Capability(Capability, Vec<Vec<u8>>),
    /// `/alias/ALIAS/NAME/...`
    Alias(String, Vec<Vec<u8>>),
}

fn decode_component(text: &str) -> Vec<u8> {
    percent_decode_str(text).collect()
}

impl Route {
    pub(crate) fn parse(path: &str) -> Result<Self> {
        // Splitting comes before decoding, so `%2F` is an invalid name and never a separator.
        let mut segments = path.split('/').filter(|segment| !segment.is_empty());
        let (prefix, root) = (segments.next(), segments.next());
        let decode_name = |segment| {
            let name = decode_component(segment);
            validate_name(&name).map(|()| name)
        };
        let names = segments.map(decode_name).collect::<Result<_, _>>()?;
        match (prefix, root) {
            (Some("cap"), None) => Ok(Self::NewFile),
            (Some("cap"), Some(text)) => {
                Ok(Self::Capability(text.parse().map_err(Failure::from_bad_request)?, names))
            }
            (Some("alias"), Some(alias)) => Ok(Self::Alias(alias.into(), names)),
            _ => Err(Failure::new(
                hyper::StatusCode::NOT_FOUND,
                "not_found",
                "expected /cap/CAPABILITY[/PATH] or /alias/ALIAS[/PATH]",
            )),
        }
    }
}

/// Returns whether the path of `request` ends with a slash, which requires a directory.
pub(crate) fn has_trailing_slash(request: &Request) -> bool {
    request.uri.path().ends_with('/')
}

/// Returns the values of the query parameters `names`. Any other parameter is an error, because
/// ignoring a mistyped one would change what a write does. `+` is a literal plus sign.
pub(crate) fn parse_query<const COUNT: usize>(
    request: &Request,
    names: [&str; COUNT],
) -> Result<[Option<Vec<u8>>; COUNT]> {
    let mut values = [const { None }; COUNT];
    for pair in request.uri.query().unwrap_or("").split('&').filter(|pair| !pair.is_empty()) {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        let index = names.iter().position(|known| *known == name).ok_or_else(|| {
            let expected = if names.is_empty() { "none".into() } else { names.join(", ") };
            Failure::from_bad_request(format!("unknown query parameter; expected: {expected}"))
        })?;
        if values[index].replace(decode_component(value)).is_some() {
            return Err(Failure::from_bad_request(format!("the parameter {name} is repeated")));
        }
    }
    Ok(values)
}

/// Parses the value of the query parameter `name`.
pub(crate) fn parse_value<T: std::str::FromStr>(name: &str, value: &[u8]) -> Result<T> {
    let parsed = str::from_utf8(value).ok().and_then(|text| text.parse().ok());
    parsed.ok_or_else(|| Failure::from_bad_request(format!("the parameter {name} is malformed")))
}
