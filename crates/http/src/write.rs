//! PUT, PATCH, DELETE, MKCOL and POST.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONTENT_ENCODING, CONTENT_RANGE, LOCATION};
use serde_json::json;
use tokio::time::timeout;
use tokio_util::io::StreamReader;
use truckee_client::{Edit, Error, File, StreamPosition, Version, WriteReceipt};
use truckee_directory::{
    Attributes, Directory, Error as DirectoryError, FileKind, Precondition, mark_modified,
};

use crate::conditions::{Conditions, Resource};
use crate::failure::{Failure, build_json_response, build_response, set_header};
use crate::gateway::Target;
use crate::range::parse_content_range;
use crate::read::MAX_SMALL_BODY_BYTES;
use crate::route::{parse_query, parse_value};
use crate::{Gateway, Request, Response, Result};

/// Yields the chunks of `body`. It fails if the body stalls, is cut short or does not have
/// `expected_length` bytes, so that nothing is committed.
fn stream_body(
    body: Incoming,
    expected_length: Option<u64>,
    stall_timeout: Duration,
) -> impl Stream<Item = io::Result<Bytes>> + Unpin {
    let read_chunk = move |(mut body, byte_count): (Incoming, u64)| async move {
        let frame =
            timeout(stall_timeout, body.frame()).await?.transpose().map_err(io::Error::other)?;
        let chunk = frame.map(|frame| frame.into_data().unwrap_or_default());
        let byte_count = byte_count + chunk.as_ref().map_or(0, |chunk| chunk.len() as u64);
        if let Some(expected) = expected_length
            && (byte_count > expected || (chunk.is_none() && byte_count < expected))
        {
            let message = format!("the body does not have the {expected} bytes of Content-Range");
            return Err(io::Error::other(message));
        }
        Ok(chunk.map(|chunk| (chunk, (body, byte_count))))
    };
    stream::try_unfold((body, 0), read_chunk).fuse().boxed()
}

/// Evaluates the request's conditions, and returns an edit that holds them until it commits.
async fn prepare_edit(
    conditions: &Conditions,
    resource: &Resource,
    retry: Option<Vec<u8>>,
) -> Result<Edit> {
    let should_retry = retry.map_or(Ok(false), |value| parse_value("retry", &value))?;
    Ok(mark_modified(match conditions.check_write(resource).await? {
        Some(version) => Edit::new().if_version(version),
        None if should_retry => Edit::new().retry_on_conflict(),
        None => Edit::new(),
    }))
}

fn report_write(
    conditions: &Conditions,
    resource: &Resource,
    result: Result<WriteReceipt, Error>,
) -> Result<Response> {
    match result {
        Err(error @ Error::Conflict { .. }) if conditions.has_expected_tags() => {
            Err(Failure::from_precondition(error))
        }
        result => Ok(resource
            .add_version_headers(build_response(StatusCode::NO_CONTENT, ""), result?.version)),
    }
}

/// Refuses a body whose bytes are not the file's bytes as they stand.
fn check_content_headers(request: &Request, allows_range: bool) -> Result<()> {
    if request.headers.get_all(CONTENT_ENCODING).iter().any(|encoding| encoding != "identity") {
        let message = "Content-Encoding is not supported";
        return Err(Failure::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "unsupported_encoding",
            message,
        ));
    }
    if !allows_range && request.headers.contains_key(CONTENT_RANGE) {
        return Err(Failure::from_bad_request("Content-Range needs the method PATCH"));
    }
    Ok(())
}

impl Gateway {
    async fn write_body(
        &self,
        file: &File,
        position: StreamPosition,
        (body, expected_length): (Incoming, Option<u64>),
        settings: Edit,
    ) -> Result<Result<WriteReceipt, Error>> {
        let length = expected_length.or(body.size_hint().exact());
        let is_small = length.is_some_and(|length| length <= MAX_SMALL_BODY_BYTES);
        let _permit = (!is_small).then(|| self.acquire_transfer_permit()).transpose()?;
        let chunks = stream_body(body, expected_length, self.options.limits.stall_timeout);
        Ok(file.write_stream(position, StreamReader::new(chunks), settings).await)
    }

    /// Stores `body` as version 1 of a new file.
    async fn upload_file(&self, body: Incoming) -> Result<(File, Version)> {
        let file = self.directories.allocate_file().await?;
        let settings = mark_modified(Edit::new());
        match self.write_body(&file, StreamPosition::Replace, (body, None), settings).await? {
            // Nobody learns the capability, so the outcome does not matter.
            Err(Error::Indeterminate { cause, .. }) => Err(Error::Unavailable(cause).into()),
            result => Ok((file, result?.version)),
        }
    }

    pub(crate) async fn create_unlinked_file(
        &self,
        request: &Request,
        body: Incoming,
    ) -> Result<Response> {
        parse_query(request, [])?;
        check_content_headers(request, false)?;
        let (file, version) = self.upload_file(body).await?;
        let capability = file.get_capability().expose_text();
        let mut response =
            build_json_response(StatusCode::CREATED, &json!({ "capability": capability }));
        set_header(&mut response, LOCATION, format!("/cap/{capability}"));
        Ok(Resource { file, has_path: false }.add_version_headers(response, version))
    }

    pub(crate) async fn put_target(
        &self,
        request: &Request,
        body: Incoming,
        target: Target,
    ) -> Result<Response> {
        check_content_headers(request, false)?;
        let ([retry], conditions) = (parse_query(request, ["retry"])?, Conditions::parse(request)?);
        let resource = match &target {
            Target::Root(_) => self.open_resource(&target).await?,
            Target::Child(parent, name) => match parent.find_entry(name).await? {
                Some(entry) => Resource { file: parent.open_file(&entry).await?, has_path: true },
                None => return self.create_child(&conditions, body, parent, name).await,
            },
        };
        let settings = prepare_edit(&conditions, &resource, retry).await?;
        let result =
            self.write_body(&resource.file, StreamPosition::Replace, (body, None), settings);
        report_write(&conditions, &resource, result.await?)
    }

    async fn create_child(
        &self,
        conditions: &Conditions,
        body: Incoming,
        parent: &Directory,
        name: &[u8],
    ) -> Result<Response> {
        if !parent.is_writable() {
            return Err(Error::PermissionDenied { required: "write" }.into());
        }
        conditions.check_match(None)?;
        let (file, version) = self.upload_file(body).await?;
        match parent.adopt_file(name, FileKind::File, &file, Precondition::Absent).await {
            Err(error @ DirectoryError::AlreadyExists(_)) if conditions.expects_absence() => {
                return Err(Failure::from_precondition(error));
            }
            result => result?,
        };
        let resource = Resource { file, has_path: true };
        Ok(resource.add_version_headers(build_response(StatusCode::CREATED, ""), version))
    }

    pub(crate) async fn patch_target(
        &self,
        request: &Request,
        body: Incoming,
        target: Target,
    ) -> Result<Response> {
        check_content_headers(request, true)?;
        let [retry, size] = parse_query(request, ["retry", "size"])?;
        let (conditions, resource) =
            (Conditions::parse(request)?, self.open_resource(&target).await?);
        let header = request.headers.get(CONTENT_RANGE);
        let bytes = header.and_then(|value| parse_content_range(value.to_str().ok()?));
        let result = match (bytes, size) {
            (Some(bytes), None) => {
                let settings = prepare_edit(&conditions, &resource, retry).await?;
                let (position, length) =
                    (StreamPosition::Offset(bytes.start), bytes.end - bytes.start);
                self.write_body(&resource.file, position, (body, Some(length)), settings).await?
            }
            (None, Some(size)) if header.is_none() && body.is_end_stream() => {
                let edit = prepare_edit(&conditions, &resource, retry).await?;
                resource.file.commit(edit.set_size(parse_value("size", &size)?)).await
            }
            _ => {
                let message =
                    "PATCH needs either Content-Range: bytes FIRST-LAST/* or ?size=N with no body";
                return Err(Failure::from_bad_request(message));
            }
        };
        report_write(&conditions, &resource, result)
    }

    pub(crate) async fn delete_target(
        &self,
        request: &Request,
        target: Target,
    ) -> Result<Response> {
        let ([recursive], conditions) =
            (parse_query(request, ["recursive"])?, Conditions::parse(request)?);
        let is_recursive = recursive.map_or(Ok(false), |value| parse_value("recursive", &value))?;
        let Target::Child(parent, name) = &target else {
            let resource = self.open_resource(&target).await?;
            let edit = prepare_edit(&conditions, &resource, None).await?.delete_file();
            return report_write(&conditions, &resource, resource.file.commit(edit).await);
        };
        let entry = parent.get_entry(name).await?;
        let resource = Resource { file: parent.open_file(&entry).await?, has_path: true };
        let precondition = match conditions.check_write(&resource).await? {
            Some(version) => Precondition::Version(entry.file_id, version),
            None => Precondition::File(entry.file_id),
        };
        let result = match entry.kind {
            FileKind::Directory if is_recursive || entry.is_link() => {
                parent.remove_tree(name, precondition).await
            }
            FileKind::Directory => parent.remove_directory(name).await.map(drop),
            _ => parent.remove_file(name, precondition).await.map(drop),
        };
        match result {
            Err(error @ DirectoryError::EntryChanged(_)) if conditions.has_expected_tags() => {
                Err(Failure::from_precondition(error))
            }
            result => Ok(result.map(|()| build_response(StatusCode::NO_CONTENT, ""))?),
        }
    }

    pub(crate) async fn create_directory(
        &self,
        request: &Request,
        target: Target,
    ) -> Result<Response> {
        parse_query(request, [])?;
        let Target::Child(parent, name) = target else {
            return Err(Failure::from_bad_request("MKCOL needs a path below a directory"));
        };
        parent.create_directory(&name, Attributes::new(FileKind::Directory)).await?;
        Ok(build_response(StatusCode::CREATED, ""))
    }

    pub(crate) async fn resolve_write(
        &self,
        request: &Request,
        target: Target,
    ) -> Result<Response> {
        let [Some(pending)] = parse_query(request, ["resolve"])? else {
            return Err(Failure::from_bad_request("POST needs ?resolve=PENDING_WRITE"));
        };
        let (pending, resource) =
            (parse_value("resolve", &pending)?, self.open_resource(&target).await?);
        let is_applied = resource.file.resolve_write(pending).await?;
        Ok(build_json_response(StatusCode::OK, &json!({ "is_applied": is_applied })))
    }
}
