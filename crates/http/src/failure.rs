//! Responses with a JSON body, and the status of each error.

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::StatusCode;
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue, RETRY_AFTER};
use serde_json::{Value, json};
use truckee_client::Error as ClientError;
use truckee_directory::{Error as DirectoryError, READ_ONLY_REASON};

use crate::Response;

const PENDING_WRITE: HeaderName = HeaderName::from_static("truckee-pending-write");
const PENDING_TARGET: HeaderName = HeaderName::from_static("truckee-pending-target");
/// The code of a write that lost a race with another client.
const CONFLICT_CODE: &str = "conflict";

pub(crate) fn build_response(status: StatusCode, body: impl Into<Bytes>) -> Response {
    let body = Full::new(body.into()).map_err(|never| match never {});
    let mut response = Response::new(body.boxed_unsync());
    *response.status_mut() = status;
    response
}

pub(crate) fn build_json_response(status: StatusCode, body: &Value) -> Response {
    let mut response = build_response(status, format!("{body}\n"));
    set_header(&mut response, CONTENT_TYPE, "application/json");
    response
}

/// Sets a header whose value the gateway has generated from visible ASCII.
pub(crate) fn set_header(response: &mut Response, name: HeaderName, value: impl ToString) {
    let value = HeaderValue::try_from(value.to_string()).expect("the value is visible ASCII");
    response.headers_mut().insert(name, value);
}

/// An error response.
#[derive(Debug)]
pub(crate) struct Failure {
    status: StatusCode,
    /// A stable identifier for programs.
    code: &'static str,
    message: String,
    headers: Vec<(HeaderName, String)>,
}

impl Failure {
    pub(crate) fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self { status, code, message: message.to_string(), headers: Vec::new() }
    }

    pub(crate) fn from_bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub(crate) fn from_precondition(message: impl ToString) -> Self {
        Self::new(StatusCode::PRECONDITION_FAILED, "precondition_failed", message)
    }

    /// Returns whether another client changed the file or its name first.
    pub(crate) fn is_conflict(&self) -> bool {
        self.code == CONFLICT_CODE
    }

    pub(crate) fn into_precondition(self) -> Self {
        Self::from_precondition(self.message)
    }

    pub(crate) fn with_header(mut self, name: HeaderName, value: impl ToString) -> Self {
        self.headers.push((name, value.to_string()));
        self
    }

    pub(crate) fn into_response(self) -> Response {
        let body = json!({ "error": self.code, "message": self.message });
        let mut response = build_json_response(self.status, &body);
        if self.status == StatusCode::SERVICE_UNAVAILABLE {
            set_header(&mut response, RETRY_AFTER, 1);
        }
        self.headers.into_iter().for_each(|(name, value)| set_header(&mut response, name, value));
        response
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        let (status, code) = match &error {
            ClientError::Indeterminate { pending, .. } => {
                let failure = Self::new(StatusCode::GATEWAY_TIMEOUT, "indeterminate", &error);
                return failure.with_header(PENDING_WRITE, pending);
            }
            ClientError::OutcomeUnknown { .. } => {
                (StatusCode::UNPROCESSABLE_ENTITY, "outcome_unknown")
            }
            ClientError::Conflict { .. } | ClientError::Replaced => {
                (StatusCode::CONFLICT, CONFLICT_CODE)
            }
            ClientError::Leased { .. } => (StatusCode::CONFLICT, "locked"),
            ClientError::Contended { .. } => (StatusCode::CONFLICT, "contended"),
            ClientError::Rejected { reason: READ_ONLY_REASON } => {
                (StatusCode::FORBIDDEN, "read_only")
            }
            ClientError::Rejected { .. } => (StatusCode::CONFLICT, "wrong_type"),
            ClientError::Unavailable(_) | ClientError::Placement(_) => {
                (StatusCode::SERVICE_UNAVAILABLE, "unavailable")
            }
            ClientError::Overloaded => (StatusCode::SERVICE_UNAVAILABLE, "overloaded"),
            ClientError::DiskFull { .. } => (StatusCode::INSUFFICIENT_STORAGE, "no_space"),
            ClientError::Deleted => (StatusCode::GONE, "deleted"),
            ClientError::NoVersion => (StatusCode::NOT_FOUND, "not_found"),
            ClientError::VersionNotRetained { .. } => {
                (StatusCode::NOT_FOUND, "version_not_retained")
            }
            ClientError::WrongKey
            | ClientError::HistoryForbidden
            | ClientError::PermissionDenied { .. } => (StatusCode::FORBIDDEN, "forbidden"),
            ClientError::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            ClientError::Source(cause) if cause.kind() == std::io::ErrorKind::TimedOut => {
                (StatusCode::REQUEST_TIMEOUT, "request_timeout")
            }
            ClientError::Source(_) | ClientError::MalformedPendingWrite => {
                return Self::from_bad_request(error);
            }
            _ => (StatusCode::INTERNAL_SERVER_ERROR, "internal"),
        };
        Self::new(status, code, error)
    }
}

impl From<DirectoryError> for Failure {
    fn from(error: DirectoryError) -> Self {
        let (status, code) = match error {
            _ if let Some(pending) = error.get_pending_change() => {
                let failure = Self::new(StatusCode::GATEWAY_TIMEOUT, "indeterminate", &error);
                return (failure.with_header(PENDING_WRITE, pending))
                    .with_header(PENDING_TARGET, "parent");
            }
            DirectoryError::Client(error) => return error.into(),
            DirectoryError::InvalidName(_) | DirectoryError::NameTooLong(_) => {
                return Self::from_bad_request(error);
            }
            DirectoryError::NotFound(_)
            | DirectoryError::NotDirectory
            | DirectoryError::Removed => (StatusCode::NOT_FOUND, "not_found"),
            DirectoryError::IsDirectory(_) => (StatusCode::CONFLICT, "wrong_type"),
            DirectoryError::NotEmpty(_) => (StatusCode::CONFLICT, "not_empty"),
            DirectoryError::AlreadyExists(_) => (StatusCode::CONFLICT, "already_exists"),
            DirectoryError::IntoOwnSubtree
            | DirectoryError::OntoOwner(_)
            | DirectoryError::ScratchFile(_)
            | DirectoryError::EntryChanged(_)
            | DirectoryError::Contended { .. }
            | DirectoryError::InUse => (StatusCode::CONFLICT, CONFLICT_CODE),
            DirectoryError::Incomplete(_) | DirectoryError::Undecided { .. } => {
                (StatusCode::GATEWAY_TIMEOUT, "indeterminate")
            }
            DirectoryError::OutcomeUnknown => (StatusCode::UNPROCESSABLE_ENTITY, "outcome_unknown"),
            DirectoryError::Malformed(_) | DirectoryError::UnsupportedFormat(_) => {
                (StatusCode::BAD_GATEWAY, "malformed_directory")
            }
        };
        Self::new(status, code, error)
    }
}
