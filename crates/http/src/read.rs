//! GET and HEAD.

use std::ops::Range;

use futures::StreamExt;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::{self, HeaderName};
use hyper::{Method, StatusCode};
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;
use truckee_client::{Error, FileStatus, PinnedReader, Version};
use truckee_directory::{
    Attributes, Entry, FileKind, MAX_LIST_ENTRIES, VersionSummary, encode_name,
};

use crate::body::MAX_SMALL_BODY_BYTES;
use crate::conditions::{Conditions, Resource, allows_range};
use crate::failure::{Failure, build_json_response, build_response, set_header};
use crate::gateway::{Root, Target};
use crate::range::RangeRequest;
use crate::route::{parse_query, parse_value};
use crate::{Gateway, Request, Response, Result};

/// How much of a file of unknown size is read together with its status.
const SPECULATIVE_READ_BYTES: u64 = 64 << 10;
const TYPE_HEADER: HeaderName = HeaderName::from_static("truckee-type");

/// Evaluates the request against one version. Returns the response without its body, and the bytes
/// of that body.
fn plan_response(
    request: &Request,
    range: Option<RangeRequest>,
    resource: &Resource,
    status: &FileStatus,
) -> Result<(Response, Range<u64>)> {
    let (conditions, tag, size) =
        (Conditions::parse(request)?, resource.build_tag(status.version), status.size);
    conditions.check_match(&tag, status)?;
    let mut response =
        resource.add_version_headers(build_response(StatusCode::OK, ""), status.version);
    if conditions.is_unmodified(&tag) {
        *response.status_mut() = StatusCode::NOT_MODIFIED;
        return Ok((response, 0..0));
    }
    let mut bytes = 0..size;
    if let Some(range) = range.filter(|_| allows_range(request, &tag)) {
        bytes = range.select_bytes(size).ok_or_else(|| {
            let message = format!("the range selects no byte of the file's {size}");
            Failure::new(StatusCode::RANGE_NOT_SATISFIABLE, "range_not_satisfiable", message)
                .with_header(header::CONTENT_RANGE, format!("bytes */{size}"))
        })?;
        // No Content-Range can describe a suffix of an empty file, so that is a plain 200.
        if !bytes.is_empty() {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
            let content_range = format!("bytes {}-{}/{size}", bytes.start, bytes.end - 1);
            set_header(&mut response, header::CONTENT_RANGE, content_range);
        }
    }
    let is_symlink = Attributes::from_metadata(&status.metadata).kind == FileKind::Symlink;
    set_header(&mut response, TYPE_HEADER, if is_symlink { "symlink" } else { "file" });
    set_header(&mut response, header::ACCEPT_RANGES, "bytes");
    set_header(&mut response, header::CONTENT_TYPE, "application/octet-stream");
    set_header(&mut response, header::CONTENT_DISPOSITION, "attachment");
    set_header(&mut response, header::CONTENT_LENGTH, bytes.end - bytes.start);
    Ok((response, if request.method == Method::HEAD { 0..0 } else { bytes }))
}

/// Makes `bytes` of `reader` the body of `response`, which holds `permit` until it ends.
fn stream_body(
    response: Response,
    reader: &PinnedReader,
    bytes: Range<u64>,
    permit: OwnedSemaphorePermit,
) -> Response {
    // An error closes the connection short of Content-Length, which the client detects.
    let frames = reader.stream_range(bytes.start, bytes.end - bytes.start).map(move |chunk| {
        let _permit = &permit;
        chunk
            .map(Frame::data)
            .inspect_err(|error: &Error| tracing::warn!("a download failed: {error}"))
    });
    response.map(|_| StreamBody::new(frames).boxed_unsync())
}

async fn list_versions(resource: &Resource) -> Result<Response> {
    let versions = resource.file.list_versions().await?.into_iter().map(VersionSummary::from);
    Ok(build_json_response(StatusCode::OK, &json!({ "versions": versions.collect::<Vec<_>>() })))
}

impl Gateway {
    /// Serves `names` below `root`. A cached path adds no round trip to the read.
    pub(crate) async fn read_path(
        &self,
        request: &Request,
        root: Root,
        names: &[Vec<u8>],
    ) -> Result<Response> {
        let Some((name, parent_names)) = names.split_last() else {
            let resource = self.open_resource(&Target::Root(root)).await?;
            return self.read_resource(request, resource).await;
        };
        let root = &self.directories.open_root(&root.capability).await?;
        let read_file = |file| {
            self.start_trash_collector(root);
            self.read_resource(request, Resource { file, has_path: true })
        };
        root.follow_file((parent_names, name), read_file).await
    }

    async fn read_resource(&self, request: &Request, resource: Resource) -> Result<Response> {
        let is_get = request.method == Method::GET;
        let range = request.headers.get(header::RANGE).filter(|_| is_get);
        let range = range.and_then(|value| RangeRequest::parse(value.to_str().ok()?));
        // A small read takes one round trip: the likely bytes come with the status.
        let (offset, length) = match range {
            _ if request.uri.query().is_some_and(|query| !query.is_empty()) => (0, 0),
            Some(RangeRequest::Bounded { start, end }) if end - start <= MAX_SMALL_BODY_BYTES => {
                (start, end - start)
            }
            None if is_get => (0, SPECULATIVE_READ_BYTES),
            _ => (0, 0),
        };
        let (view, data) = resource.file.read_with_view(offset, length).await?;
        let status = view.get_status();
        if Attributes::from_metadata(&status.metadata).kind == FileKind::Directory {
            return self.list_directory(request, &resource, status).await;
        }
        match parse_query(request, ["versions", "version"])? {
            [None, None] => {}
            [Some(value), None] if value.is_empty() => return list_versions(&resource).await,
            [None, Some(value)] => {
                let reader =
                    resource.file.open_version(Version(parse_value("version", &value)?)).await?;
                let (response, bytes) =
                    plan_response(request, range, &resource, reader.get_status())?;
                if bytes.end - bytes.start > MAX_SMALL_BODY_BYTES {
                    return Ok(stream_body(
                        response,
                        &reader,
                        bytes,
                        self.acquire_transfer_permit()?,
                    ));
                }
                let data = reader.read(bytes.start, bytes.end - bytes.start).await?;
                return Ok(response.map(|_| build_response(StatusCode::OK, data).into_body()));
            }
            _ => return Err(Failure::from_bad_request("expected either ?versions or ?version=N")),
        }
        let (response, bytes) = plan_response(request, range, &resource, status)?;
        let length = bytes.end - bytes.start;
        if length == 0 {
            return Ok(response);
        }
        if length <= MAX_SMALL_BODY_BYTES {
            let has_bytes = bytes == (offset..offset.saturating_add(data.len() as u64));
            match if has_bytes { Ok(data) } else { view.read(bytes.start, length).await } {
                Ok(data) => {
                    return Ok(response.map(|_| build_response(StatusCode::OK, data).into_body()));
                }
                // Servers keep a replaced version only for a pin.
                Err(Error::Unavailable(_))
                    if resource.file.get_status().await?.version > status.version => {}
                Err(error) => return Err(error.into()),
            }
        }
        let permit = self.acquire_transfer_permit()?;
        let reader = resource.file.pin_latest().await?;
        let (response, bytes) = plan_response(request, range, &resource, reader.get_status())?;
        Ok(stream_body(response, &reader, bytes, permit))
    }

    async fn list_directory(
        &self,
        request: &Request,
        resource: &Resource,
        status: &FileStatus,
    ) -> Result<Response> {
        let [after, limit] = parse_query(request, ["after", "limit"])?;
        let limit: Option<std::num::NonZeroUsize> =
            limit.map(|value| parse_value("limit", &value)).transpose()?;
        let limit = limit.map_or(MAX_LIST_ENTRIES, |limit| limit.get().min(MAX_LIST_ENTRIES));
        let (conditions, tag) = (Conditions::parse(request)?, resource.build_tag(status.version));
        conditions.check_match(&tag, status)?;
        let directory = self.directories.open_root(resource.file.get_capability()).await?;
        let after = after.unwrap_or_default();
        // A transaction can change the listing without a new version of the directory.
        let is_settled = !directory.has_intents(&after, limit).await?;
        // If the directory has changed since `status`, later reads were of a later version.
        let is_tag_valid = || {
            let newest_view = resource.file.get_newest_view();
            is_settled
                && newest_view.is_some_and(|view| view.get_status().version == status.version)
        };
        let is_unmodified = conditions.is_unmodified(&tag) && is_tag_valid();
        let mut response = if is_unmodified {
            build_response(StatusCode::NOT_MODIFIED, "")
        } else {
            let entries = directory.list_entries(&after, limit).await?;
            let next = entries.get(limit - 1).map(|entry| encode_name(&entry.name));
            let entries: Vec<_> = entries.iter().map(Entry::to_summary).collect();
            build_json_response(StatusCode::OK, &json!({ "entries": entries, "next": next }))
        };
        set_header(&mut response, TYPE_HEADER, "directory");
        if is_unmodified || is_tag_valid() {
            response = resource.add_version_headers(response, status.version);
        }
        Ok(response)
    }
}
