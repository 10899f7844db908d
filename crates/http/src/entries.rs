//! DELETE and MKCOL.

use hyper::StatusCode;
use hyper::body::{Body as _, Incoming};
use truckee_client::{Edit, Error};
use truckee_directory::{Attributes, FileKind, Precondition, mark_modified};

use crate::conditions::{Conditions, Resource};
use crate::failure::{Failure, build_response};
use crate::gateway::{Parent, Target};
use crate::route::{parse_query, parse_value};
use crate::write::Write;
use crate::{Gateway, Request, Response, Result};

impl Gateway {
    pub(crate) async fn delete_target(
        &self,
        request: &Request,
        target: Target,
    ) -> Result<Response> {
        let ([recursive], conditions) =
            (parse_query(request, ["recursive"])?, Conditions::parse(request)?);
        let is_recursive = recursive.map_or(Ok(false), |value| parse_value("recursive", &value))?;
        let Target::Child(Parent { directory: parent, .. }, name) = &target else {
            let resource = self.open_resource(&target).await?;
            resource.check_write_capability()?;
            let mut edit = mark_modified(Edit::new()).delete_file();
            if let Some(version) = conditions.check_latest(&resource).await? {
                edit = edit.if_version(version);
            }
            return self.commit_write(Write { conditions, resource, entry: None }, edit).await;
        };
        if !parent.is_writable() {
            return Err(Error::PermissionDenied { required: "write" }.into());
        }
        let entry = parent.get_entry(name).await?;
        // A tombstoned file cannot be opened, but its entry can be removed.
        let mut version = None;
        if conditions.needs_status() {
            let resource = Resource { file: parent.open_file(&entry).await?, has_path: true };
            version = conditions.check_latest(&resource).await?;
        }
        let precondition = match version {
            Some(version) => Precondition::Version(entry.file_id, version),
            None => Precondition::File(entry.file_id),
        };
        let result = match entry.kind {
            FileKind::Directory if is_recursive => parent.remove_tree(name, precondition).await,
            FileKind::Directory => parent.remove_directory_if(name, precondition).await.map(drop),
            _ => parent.remove_file(name, precondition).await.map(drop),
        };
        result.map_err(|error| conditions.convert_error(error))?;
        Ok(build_response(StatusCode::NO_CONTENT, ""))
    }

    pub(crate) async fn create_directory(
        &self,
        request: &Request,
        body: Incoming,
        target: Target,
    ) -> Result<Response> {
        parse_query(request, [])?;
        let Target::Child(Parent { directory: parent, .. }, name) = target else {
            return Err(Failure::from_bad_request("MKCOL needs a path below a directory"));
        };
        if !body.is_end_stream() {
            let status = StatusCode::UNSUPPORTED_MEDIA_TYPE;
            return Err(Failure::new(status, "unexpected_body", "MKCOL takes no body"));
        }
        let conditions = Conditions::parse(request)?;
        conditions.check_absent()?;
        let result = parent.create_directory(&name, Attributes::new(FileKind::Directory)).await;
        result.map_err(|error| conditions.convert_creation_error(error))?;
        Ok(build_response(StatusCode::CREATED, ""))
    }
}
