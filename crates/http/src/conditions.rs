//! Entity tags and preconditions (RFC 9110, section 13).
//!
//! Many versions can share one second, so a date never validates a copy: there is no
//! `Last-Modified`, and `If-Modified-Since` is ignored.

use headers::{ETag, Header, HeaderMapExt, IfMatch, IfNoneMatch, IfRange, IfUnmodifiedSince};
use hyper::header::{HeaderName, HeaderValue, IF_NONE_MATCH, IF_RANGE};
use truckee_client::{Error, File, FileStatus, Version};
use truckee_directory::{Attributes, Error as DirectoryError};

use crate::failure::{Failure, set_header};
use crate::{Request, Response, Result};

const VERSION_HEADER: HeaderName = HeaderName::from_static("truckee-version");
const FILE_ID_DIGITS: usize = 16;

/// A file, as one URL names it.
pub(crate) struct Resource {
    pub(crate) file: File,
    /// Whether the URL has an alias or a path, and so may name another file with the same version later.
    pub(crate) has_path: bool,
}

impl Resource {
    pub(crate) fn check_write_capability(&self) -> Result<()> {
        let key = self.file.get_capability().get_write_key();
        Ok(key.map(drop).ok_or(Error::PermissionDenied { required: "write" })?)
    }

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
    /// It is `None` if there is an `If-Match`, which takes precedence.
    if_unmodified_since: Option<IfUnmodifiedSince>,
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

/// Parses `If-None-Match`. The `headers` crate skips a malformed member and a repeated `*`, which
/// would let a write pass that the client meant to prevent.
fn parse_none_match(request: &Request) -> Result<Option<IfNoneMatch>> {
    let header = parse_header(request)?;
    let mut is_quoted = false;
    let mut is_separator = |byte: &u8| {
        is_quoted ^= *byte == b'"';
        *byte == b',' && !is_quoted
    };
    for value in request.headers.get_all(IF_NONE_MATCH) {
        for member in value.as_bytes().split(&mut is_separator) {
            match member.trim_ascii() {
                b"*" => return Ok(Some(IfNoneMatch::any())),
                [] | [b'"', .., b'"'] | [b'W', b'/', b'"', .., b'"'] => {}
                _ => return Err(Failure::from_bad_request("If-None-Match needs * or quoted tags")),
            }
        }
    }
    Ok(header)
}

impl Conditions {
    pub(crate) fn parse(request: &Request) -> Result<Self> {
        let if_match = parse_header(request)?;
        let if_unmodified_since = request.headers.typed_get().filter(|_| if_match.is_none());
        Ok(Self { if_match, if_none_match: parse_none_match(request)?, if_unmodified_since })
    }

    /// Returns whether a change to the file or its name would fail the conditions.
    fn expects_no_change(&self) -> bool {
        self.if_match.as_ref().is_some_and(|header| !header.is_any())
            || self.if_unmodified_since.is_some()
    }

    /// Returns whether the conditions depend on more than the existence of the file.
    pub(crate) fn needs_status(&self) -> bool {
        self.expects_no_change() || self.if_none_match.is_some()
    }

    /// Returns whether the request has no precondition.
    pub(crate) fn is_empty(&self) -> bool {
        self.if_match.is_none() && !self.needs_status()
    }

    /// Evaluates the conditions for a resource that does not exist.
    pub(crate) fn check_absent(&self) -> Result<()> {
        match self.if_match {
            Some(_) => Err(Failure::from_precondition("If-Match needs an existing file")),
            None => Ok(()),
        }
    }

    /// Evaluates `If-Match` and `If-Unmodified-Since` for the version that has `tag` and `status`.
    pub(crate) fn check_match(&self, tag: &ETag, status: &FileStatus) -> Result<()> {
        if self.if_match.as_ref().is_some_and(|header| !header.precondition_passes(tag)) {
            return Err(Failure::from_precondition("If-Match does not list the current ETag"));
        }
        // The `headers` crate panics on a time outside the years 1970 to 9999.
        let is_modified_since = |header: IfUnmodifiedSince| {
            let time = Attributes::from_metadata(&status.metadata).modification_time;
            time.duration_since(header.into()).is_ok_and(|elapsed| elapsed.as_secs() > 0)
        };
        if self.if_unmodified_since.is_some_and(is_modified_since) {
            return Err(Failure::from_precondition("the file is newer than If-Unmodified-Since"));
        }
        Ok(())
    }

    pub(crate) fn is_unmodified(&self, tag: &ETag) -> bool {
        self.if_none_match.as_ref().is_some_and(|header| !header.precondition_passes(tag))
    }

    /// Evaluates the conditions of a write, and returns the version on which it must be based.
    pub(crate) fn check_write(
        &self,
        resource: &Resource,
        status: &FileStatus,
    ) -> Result<Option<Version>> {
        let tag = resource.build_tag(status.version);
        self.check_match(&tag, status)?;
        if self.is_unmodified(&tag) {
            return Err(Failure::from_precondition("If-None-Match matches the current ETag"));
        }
        Ok(self.needs_status().then_some(status.version))
    }

    /// Like [`Conditions::check_write`], for the latest version, which it fetches only if needed.
    pub(crate) async fn check_latest(&self, resource: &Resource) -> Result<Option<Version>> {
        match self.needs_status() {
            true => self.check_write(resource, &resource.file.get_status().await?),
            false => Ok(None),
        }
    }

    /// Converts the error of a commit. A lost race that falsifies the conditions becomes 412.
    pub(crate) fn convert_error(&self, error: impl Into<Failure>) -> Failure {
        match error.into() {
            failure if failure.is_conflict() && self.expects_no_change() => {
                failure.into_precondition()
            }
            failure => failure,
        }
    }

    /// Like [`Conditions::convert_error`], for a commit that is bound to a name.
    pub(crate) fn convert_entry_error(&self, error: DirectoryError) -> Failure {
        match error {
            // An indeterminate write is the file's, and not its parent's.
            DirectoryError::Client(error) => self.convert_error(error),
            DirectoryError::EntryChanged(_) | DirectoryError::Removed
                if self.if_match.is_some() =>
            {
                Failure::from_precondition(error)
            }
            error => self.convert_error(error),
        }
    }

    /// Like [`Conditions::convert_error`], for the creation of a name.
    pub(crate) fn convert_creation_error(&self, error: DirectoryError) -> Failure {
        match error {
            DirectoryError::AlreadyExists(_) if self.if_none_match == Some(IfNoneMatch::any()) => {
                Failure::from_precondition(error)
            }
            error => error.into(),
        }
    }
}

/// Evaluates `If-Range`. A date or a malformed value never matches.
pub(crate) fn allows_range(request: &Request, tag: &ETag) -> bool {
    !request.headers.contains_key(IF_RANGE)
        || parse_header(request)
            .unwrap_or_default()
            .is_some_and(|header: IfRange| !header.is_modified(Some(tag), None))
}
