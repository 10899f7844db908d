//! Asks one server for one block, and checks it against a hash that the file's signed root proves.

use std::sync::Arc;
use std::time::Duration;

use data_encoding::HEXLOWER;
use tokio::time::timeout;
use truckee_format::{
    Change, Hash, SegmentRange, ShareIndex, SignedRoot, Version, View, compute_segment_hashes,
};
use truckee_protocol::{FileRequest, Refusal, Reply, Request, ServerId, get_max_range_segments};
use truckee_quorum::{Failure, RemoteFile, TreeSource, TreeWalk};
use truckee_transport::Lane;

const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(3);

/// One segment that is not a hole, and its hash.
pub(crate) struct Challenge {
    /// The latest root.
    root: Arc<SignedRoot>,
    /// The version of the segment, if it is not the latest.
    pub(crate) retained_version: Option<Version>,
    pub(crate) segment: u64,
    expected: Hash,
}

pub(crate) enum Fault {
    /// The server returned a record with this segment hash. No record has the hash of a hole.
    WrongHash(Hash),
    Withheld(Failure),
}

pub(crate) enum Verdict {
    Proved,
    /// The server showed a fork or a newer signed root or placement, so it need not return the block,
    /// or it is down.
    Excused,
    Failed(Fault),
}

impl Challenge {
    /// Descends the tree of `root` to `segment`, or else at random. Returns `None` if that is a
    /// hole or the tree cannot be read.
    pub(crate) async fn choose_segment(
        remote: &RemoteFile,
        root: &Arc<SignedRoot>,
        segment: Option<u64>,
    ) -> Option<Self> {
        let source = TreeSource::from_root(Some(root), Lane::Interactive, CHALLENGE_TIMEOUT);
        let leaf = Self::choose_leaf(remote, &source, segment).await?;
        Some(Self::from_leaf(root, None, leaf))
    }

    /// Like [`Self::choose_segment`], in the `version` that `root` retains.
    pub(crate) async fn choose_retained_segment(
        remote: &RemoteFile,
        root: &Arc<SignedRoot>,
        version: Version,
        segment: Option<u64>,
    ) -> Option<Self> {
        let list = remote.fetch_retained_list(root, CHALLENGE_TIMEOUT).await.ok()?;
        let retained_root =
            remote.fetch_retained_root(list.find_entry(version)?, CHALLENGE_TIMEOUT).await.ok()?;
        let source =
            TreeSource::from_retained(&retained_root, root, Lane::Interactive, CHALLENGE_TIMEOUT);
        let leaf = Self::choose_leaf(remote, &source, segment).await?;
        Some(Self::from_leaf(root, Some(version), leaf))
    }

    fn from_leaf(root: &Arc<SignedRoot>, retained_version: Option<Version>, leaf: Change) -> Self {
        Self { root: root.clone(), retained_version, segment: leaf.node.index, expected: leaf.hash }
    }

    async fn choose_leaf(
        remote: &RemoteFile,
        source: &TreeSource,
        segment: Option<u64>,
    ) -> Option<Change> {
        let keep_one = |subtrees: &mut Vec<Change>| {
            subtrees.retain(|subtree| {
                let SegmentRange { start, end } = subtree.node.get_segments();
                !subtree.hash.is_hole() && segment.is_none_or(|index| (start..end).contains(&index))
            });
            let index = remote.get_entropy().generate_below(subtrees.len() as u64) as usize;
            *subtrees = subtrees.get(index).copied().into_iter().collect();
        };
        let leaves = TreeWalk::from_root(remote, source).fetch_next_batch(keep_one).await.ok()?;
        leaves.first().filter(|leaf| !leaf.hash.is_hole()).copied()
    }

    /// Builds the request that has a server scrub the chunk with the segment.
    pub(crate) fn build_scrub_request(&self) -> FileRequest {
        let chunk_segments = get_max_range_segments(&self.root.encoding);
        let start = self.segment - self.segment % chunk_segments;
        let range = SegmentRange::new(start, start + chunk_segments);
        match self.retained_version {
            Some(version) => FileRequest::ScrubRetained(version, range),
            None => FileRequest::Scrub(range),
        }
    }

    /// Asks `server` for its block of the share `index`.
    pub(crate) async fn ask_server(
        &self,
        remote: &RemoteFile,
        server: ServerId,
        index: ShareIndex,
    ) -> Verdict {
        let request = FileRequest::ReadRange {
            view: self.retained_version.map_or(View::Version(self.root.version), View::Retained),
            root: Some(self.root.clone()),
            range: SegmentRange::new(self.segment, self.segment + 1),
            omissions: Default::default(),
        };
        let request = Request::File(self.root.file_id, request);
        let response = remote.get_pool().send(server, Lane::Interactive, request, None);
        let failure = match timeout(CHALLENGE_TIMEOUT, response).await {
            Ok(Ok(Ok(Reply::Range(data)))) => {
                let encoding = remote.get_encoding();
                let returned = match data.records.len() == encoding.record_bytes() {
                    true => {
                        compute_segment_hashes(&encoding, index, self.segment, &data.records)[0]
                    }
                    false => Hash::HOLE,
                };
                let is_proved = returned == self.expected;
                return if is_proved {
                    Verdict::Proved
                } else {
                    Verdict::Failed(Fault::WrongHash(returned))
                };
            }
            Ok(Ok(Err(Refusal::ViewUnavailable(Some(root)))))
                if root.version > self.root.version && remote.authenticate_root(&root) =>
            {
                return Verdict::Excused;
            }
            Ok(Ok(Err(Refusal::Moved(placement)))) if remote.adopt_placement(&placement) => {
                return Verdict::Excused;
            }
            Ok(Ok(Err(Refusal::Forked(fork))))
                if fork.is_valid_for(&remote.get_pool().get_roster(), &self.root.file_id) =>
            {
                return Verdict::Excused;
            }
            Ok(Ok(Ok(_))) => Failure::InvalidReply,
            Ok(Ok(Err(refusal))) => Failure::Refused(refusal),
            Ok(Err(error)) => Failure::Call(error),
            Err(_) => Failure::Silent,
        };
        Verdict::Failed(Fault::Withheld(failure))
    }

    /// Returns the evidence of `fault`.
    pub(crate) fn describe_fault(&self, fault: &Fault) -> String {
        let outcome = match fault {
            Fault::WrongHash(Hash::HOLE) => "returned no whole block".into(),
            Fault::WrongHash(hash) => format!("returned hash {}", HEXLOWER.encode(&hash.0)),
            Fault::Withheld(failure) => format!("the server {failure}"),
        };
        let (root, expected) = (&self.root, HEXLOWER.encode(&self.expected.0));
        format!(
            "file {} version {} segment {}: expected hash {expected}, {outcome}",
            root.file_id,
            self.retained_version.unwrap_or(root.version),
            self.segment
        )
    }
}
