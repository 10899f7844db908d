//! Entity tags and preconditions (RFC 9110, section 13). There is no `Last-Modified`, so the
//! conditions on dates do not apply.

use headers::{ETag, Header, HeaderMapExt, IfMatch, IfNoneMatch, IfRange};
use hyper::header::{HeaderName, HeaderValue, IF_RANGE};
use truckee_client::{File, Version};

use crate::failure::{Failure, set_header};
use crate::{Request, Response, Result};

const VERSION_HEADER: HeaderName = HeaderName::from_static("truckee-version");
const FILE_ID_DIGITS: usize = 16;

/// A file, as one URL names it.
pub(crate) struct Resource {
    pub(crate) file: File,
    /// Whether the URL has a path, and so may name another file with the same version later.
    pub(crate) has_path: bool,
}

impl Resource {
    pub(crate) fn build_tag(&self, version: Version) -> ETag {
        let file_id = self.file.get_capability().get_file_id().to_string();
        let suffix =
            if self.has_path { format!("-{}", &file_id[..FILE_ID_DIGITS]) } else { String::new() };
        format!("\"{version}{suffix}\"").parse().expect("digits in quotes are an entity tag")
    }

    pub(crate) fn add_version_headers(&self, mut response: Response, version: Version) -> Response {
        response.headers_mut().typed_insert(self.build_tag(version));
        set_header(&mut response, VERSION_HEADER, version);
        response
    }
}

pub(crate) struct Conditions {
    if_match: Option<IfMatch>,
    if_none_match: Option<IfNoneMatch>,
}

/// Returns whether the quotes in `value` are paired and enclose no white space. In a debug build,
/// the `headers` crate panics otherwise.
fn has_valid_quotes(value: &HeaderValue) -> bool {
    let parts = || value.as_bytes().split(|byte| *byte == b'"');
    parts().count() % 2 == 1 && !parts().skip(1).step_by(2).flatten().any(u8::is_ascii_whitespace)
}

fn parse_header<H: Header>(request: &Request) -> Result<Option<H>> {
    let is_valid = request.headers.get_all(H::name()).iter().all(has_valid_quotes);
    let header = is_valid.then(|| request.headers.typed_try_get().ok()).flatten();
    header.ok_or_else(|| Failure::from_bad_request(format!("{} is malformed", H::name())))
}

impl Conditions {
    pub(crate) fn parse(request: &Request) -> Result<Self> {
        Ok(Self { if_match: parse_header(request)?, if_none_match: parse_header(request)? })
    }

    /// Returns whether `If-Match` lists tags, so that any other version fails it.
    pub(crate) fn has_expected_tags(&self) -> bool {
        self.if_match.as_ref().is_some_and(|header| !header.is_any())
    }

    pub(crate) fn expects_absence(&self) -> bool {
        self.if_none_match == Some(IfNoneMatch::any())
    }

    /// Evaluates `If-Match`. `tag` is `None` if the resource does not exist.
    pub(crate) fn check_match(&self, tag: Option<&ETag>) -> Result<()> {
        match &self.if_match {
            Some(header) if !tag.is_some_and(|tag| header.precondition_passes(tag)) => {
                Err(Failure::from_precondition("If-Match does not list the current ETag"))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn is_unmodified(&self, tag: &ETag) -> bool {
        self.if_none_match.as_ref().is_some_and(|header| !header.precondition_passes(tag))
    }

    /// Evaluates the conditions of a write, and returns the version on which it must be based.
    pub(crate) async fn check_write(&self, resource: &Resource) -> Result<Option<Version>> {
        if !self.has_expected_tags() && self.if_none_match.is_none() {
            return Ok(None);
        }
        let version = resource.file.get_status().await?.version;
        let tag = resource.build_tag(version);
        self.check_match(Some(&tag))?;
        if self.is_unmodified(&tag) {
            return Err(Failure::from_precondition("If-None-Match matches the current ETag"));
        }
        Ok(Some(version))
    }
}

/// Evaluates `If-Range`. A date or a malformed value never matches.
pub(crate) fn allows_range(request: &Request, tag: &ETag) -> bool {
    !request.headers.contains_key(IF_RANGE)
        || parse_header(request)
            .unwrap_or_default()
            .is_some_and(|header: IfRange| !header.is_modified(Some(tag), None))
}
