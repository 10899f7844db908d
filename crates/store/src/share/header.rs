//! A share's header file: its whole state as of one log position, replaced by rename.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Blob, Encoding, FileId, ShareIndex, SignedProposal, SignedRoot};

use super::state::{Core, State, Status};
use crate::checksum::{decode_frame, encode_frame};
use crate::context::{Context, OpenDirectory, build_shard_path};
use crate::error::{is_data_loss, is_resource_shortage};
use crate::tree::{Edit, Link, Pointer, ShareFiles, TrimList};
use crate::{LogPosition, MAX_INLINE_BYTES, Result};

pub(crate) const HEADER_SUFFIX: &str = ".header";
pub(crate) const NEW_HEADER_SUFFIX: &str = ".new";
const MAX_HEADER_BYTES: u64 = 2 * MAX_INLINE_BYTES as u64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    file_id: FileId,
    pub incarnation: LogPosition,
    /// Replay skips the share's entries up to this position.
    pub position: LogPosition,
    /// `None` if the share's state is lost.
    pub content: Option<HeaderContent>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct HeaderContent {
    pub encoding: Encoding,
    pub share_index: ShareIndex,
    control: Blob,
    latest_root: Option<Arc<SignedRoot>>,
    applied_root: Option<Arc<SignedRoot>>,
    accepted: Option<(Arc<SignedProposal>, Edit)>,
    base: Pointer,
    trims: TrimList,
}

pub(super) fn build_header_path(file_id: FileId, suffix: &str) -> String {
    format!("{}/{file_id}{suffix}", build_shard_path(file_id.0.0[0]))
}

impl Header {
    pub fn new(files: &ShareFiles, state: &State, base: Pointer, trims: &TrimList) -> Self {
        let content = (state.status == Status::Intact).then(|| HeaderContent {
            encoding: files.encoding,
            share_index: files.share_index,
            control: state.control.clone(),
            latest_root: state.latest_root.clone(),
            applied_root: state.applied_root.clone(),
            accepted: (state.accepted.as_ref())
                .map(|accepted| (accepted.proposal.clone(), accepted.delta.edit.clone())),
            base,
            trims: trims.clone(),
        });
        let (file_id, incarnation) = (files.file_id, files.incarnation);
        Self { file_id, incarnation, position: state.position, content }
    }

    /// Returns the header of a lost share about which nothing is known.
    pub fn build_unknown(file_id: FileId) -> Self {
        let position = LogPosition::default();
        Self { file_id, incarnation: position, position, content: None }
    }

    /// Reads the header of `file_id`. A corrupt header reads as that of a lost share.
    pub fn read_from(context: &Context, file_id: FileId) -> Result<Option<Self>> {
        let path = build_header_path(file_id, HEADER_SUFFIX);
        let read_bytes = || {
            let file = context.open_file(&path)?;
            let mut bytes = vec![0; file.get_length()?.min(MAX_HEADER_BYTES) as usize];
            file.read_at(0, &mut bytes).map(|()| bytes)
        };
        let header = match read_bytes() {
            Ok(bytes) => context.require_known_format(decode_frame::<Self>(&bytes, 0, &path))?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if is_data_loss(&error) => None,
            Err(error) => return Err(error.into()),
        };
        let has_valid_index = |content: &HeaderContent| {
            content.share_index.as_usize() < content.encoding.total_shares()
        };
        let header = header.filter(|header| {
            header.file_id == file_id && header.content.iter().all(has_valid_index)
        });
        Ok(Some(header.unwrap_or_else(|| Self::build_unknown(file_id))))
    }

    /// Durably replaces the share's header.
    pub fn write_to(&self, files: &ShareFiles, directory: &OpenDirectory) -> Result<()> {
        let context = &files.context;
        let new_path = build_header_path(self.file_id, NEW_HEADER_SUFFIX);
        let (file, frame) = (context.create_file(&new_path)?, encode_frame(self, 0));
        file.write_at(0, &frame)?;
        context.data_written_bytes.add_amount(frame.len() as u64);
        context.log.require_success(file.sync_data())?;
        let path = build_header_path(self.file_id, HEADER_SUFFIX);
        match context.disk.rename_file(&new_path, &path) {
            Err(error) if is_resource_shortage(&error) => return Err(error.into()),
            // After any other error it is unknown which header is in place, so the store stops.
            result => context.log.require_success(result)?,
        }
        directory.sync_names()
    }
}

impl HeaderContent {
    pub fn restore_core(self, files: &ShareFiles, position: LogPosition) -> Result<Core> {
        let tree = Link::from_base(self.base.hash);
        let state = State {
            control: self.control,
            latest_root: self.latest_root,
            applied_root: self.applied_root,
            tree,
            ..State::new(position, Status::Intact)
        };
        let mut core = Core { trims: self.trims, ..Core::new(state, self.base) };
        if let Some((proposal, edit)) = self.accepted {
            core.existing_layers = core.existing_layers | edit.get_graft_layers();
            core.checkpointed.accepted = Some(core.build_accepted(files, tree, proposal, edit)?);
        }
        Ok(core)
    }
}
