//! What each lie does to the messages about retained versions.

use std::sync::Arc;

use truckee_format::{RetainedList, Version, View};
use truckee_protocol::{FileRequest, Refusal, Reply, Response, RetentionReport};

use super::Lie;

/// Makes a read of a retained version address the version before it.
pub(super) fn alter_request(lie: Lie, request: &mut FileRequest) {
    if let (Lie::ReplayVersions, Some(version)) = (lie, get_retained_version(request)) {
        version.0 = version.0.saturating_sub(1);
    }
}

fn get_retained_version(request: &mut FileRequest) -> Option<&mut Version> {
    match request {
        FileRequest::ReadRange { view: View::Retained(version), .. }
        | FileRequest::GetNodes { view: View::Retained(version), .. }
        | FileRequest::GetRetainedRoot(version) => Some(version),
        _ => None,
    }
}

pub(super) fn alter_response(lie: Lie, request: &mut FileRequest, response: &mut Response) {
    match (lie, &mut *response) {
        (Lie::DenyHistory, _) if get_retained_version(request).is_some() => {
            *response = Err(Refusal::NotRetained { is_expired: false });
        }
        (
            Lie::CorruptRoots | Lie::DenyHistory,
            Ok(Reply::RetainedList(list) | Reply::Promised { retained_list: Some(list), .. }),
        ) => {
            let entries = list.get_entries().iter().skip(1).cloned().collect();
            *list = Arc::new(RetainedList::new(entries).expect("a part of a list is valid"));
        }
        // This report makes the peers free the most.
        (
            Lie::AcknowledgeWithoutStoring | Lie::DenyHistory,
            Ok(Reply::Share(report) | Reply::PeerShare { report, .. }),
        ) => {
            let RetentionReport { stored_versions, missing_versions, .. } = &report.retention;
            let mut versions = [&stored_versions[..], missing_versions].concat();
            versions.sort_unstable();
            report.retention = RetentionReport {
                stored_versions: versions.clone(),
                missing_versions: Vec::new(),
                expired_versions: versions.clone(),
                unrecoverable_versions: versions,
                fence_serial: truckee_format::Stamp(u64::MAX),
            };
        }
        _ => {}
    }
}
