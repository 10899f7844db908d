//! `truckee du`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;
use truckee_directory::encode_name;

use crate::copy::{Ancestors, Node, Walk, spawn_visit};
use crate::directories::build_directories;
use crate::exit::{UsageError, ignore_deleted};
use crate::options::GlobalOptions;
use crate::output::{escape_path, print_json, print_table};
use crate::session::{Workload, run_client};
use crate::snapshot_options::SnapshotOptions;
use crate::target::Target;

/// Prints the space that a tree and its subdirectories use
///
/// SIZE is the sum of the files' sizes, and STORED the bytes of all their shares, without holes.
/// Links, the trash and retained versions are not counted.
#[derive(clap::Args)]
pub struct Arguments {
    /// A capability, @FILE or ALIAS:path
    target: Target,
    /// Prints subdirectories down to this depth. 0 prints only the total
    #[arg(long, short, value_name = "DEPTH", default_value_t = 1)]
    depth: usize,
    /// Prints JSON, with exact byte counts
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    snapshot: SnapshotOptions,
}

#[derive(Clone, Copy, Default, Serialize)]
struct Usage {
    size: u64,
    stored_bytes: u64,
    /// It includes symbolic links.
    file_count: u64,
    directory_count: u64,
}

impl Usage {
    fn add_usage(&mut self, other: Self) {
        // Four million sparse files can overflow the sum.
        self.size = self.size.saturating_add(other.size);
        self.stored_bytes = self.stored_bytes.saturating_add(other.stored_bytes);
        self.file_count += other.file_count;
        self.directory_count += other.directory_count;
    }
}

async fn measure_file(node: Node) -> Result<Usage> {
    let Node::Grid(directories, origin) = node else { unreachable!("`du` refuses local paths") };
    let file = origin.open_file(&directories).await?;
    let (status, encoding) = (file.get_status().await?, file.get_encoding());
    let data_bytes = match file.get_data_bytes(status.version) {
        Some(byte_count) => byte_count,
        // Too few servers have reported the same count.
        None => {
            let reader = Box::pin(file.pin_latest()).await?;
            let ranges = Box::pin(reader.list_data_ranges(0, u64::MAX, usize::MAX)).await?;
            ranges.iter().map(|range| range.end - range.start).sum()
        }
    };
    let stored_bytes = encoding.count_segments(data_bytes) * encoding.stored_segment_bytes() as u64;
    Ok(Usage { size: status.size, stored_bytes, file_count: 1, directory_count: 0 })
}

#[derive(Default)]
struct UsageWalk {
    walk: Walk,
    max_depth: usize,
    rows: Mutex<BTreeMap<PathBuf, Usage>>,
}

impl UsageWalk {
    async fn measure_tree(
        &self,
        node: Node,
        path: PathBuf,
        ancestors: &Ancestors,
    ) -> Result<Usage> {
        let describe_failure = |path: &Path| format!("cannot read '{}'", escape_path(path));
        let is_printed = ancestors.depth <= self.max_depth;
        let ancestors =
            ancestors.enter_directory(&node).with_context(|| describe_failure(&path))?;
        let children = node.list_children().await.with_context(|| describe_failure(&path))?;
        let total = Mutex::new(Usage { directory_count: 1, ..Usage::default() });
        let measure_child = async |(name, child): (OsString, Node)| {
            let path = path.join(name);
            let result = match child.is_directory() {
                true => Box::pin(self.measure_tree(child, path, &ancestors)).await,
                false => {
                    spawn_visit(measure_file(child)).await.with_context(|| describe_failure(&path))
                }
            };
            total.lock().add_usage(ignore_deleted(result)?.unwrap_or_default());
            Ok(())
        };
        let owned_children = children.into_iter().filter(|(_, child)| !child.is_link());
        let (subdirectories, files) = owned_children.partition(|(_, child)| child.is_directory());
        tokio::try_join!(
            self.walk.visit_files(files, &measure_child),
            self.walk.visit_directories(subdirectories, &measure_child)
        )?;
        let total = total.into_inner();
        self.rows.lock().extend(is_printed.then_some((path, total)));
        Ok(total)
    }
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let message = "the target is a local path; expected ALIAS:path or a capability";
        anyhow::ensure!(self.target.to_local_path().is_none(), UsageError(message.into()));
        let rows = run_client(options, Workload::Transfer, async |client| {
            let directories = build_directories(&self.snapshot.open_client(client).await?);
            let (node, _) = Node::open_argument(&self.target, &directories).await?;
            if !node.is_directory() {
                return Ok(BTreeMap::from([(".".into(), measure_file(node).await?)]));
            }
            let walk = UsageWalk { max_depth: self.depth, ..UsageWalk::default() };
            walk.measure_tree(node, ".".into(), &Ancestors::default()).await?;
            Ok(walk.rows.into_inner())
        })?;
        if self.json {
            let build_row = |(path, usage): (PathBuf, Usage)| {
                let mut row = json!(usage);
                let names = Vec::from_iter(path.iter().map(|name| encode_name(name.as_bytes())));
                row["path"] = path.to_string_lossy().into();
                row["encoded_path"] = names.join("/").into();
                row
            };
            return print_json(
                &json!({ "entries": Vec::from_iter(rows.into_iter().map(build_row)) }),
            );
        }
        let format_row = |(path, usage): (PathBuf, Usage)| {
            let [size, stored] =
                [usage.size, usage.stored_bytes].map(|it| ByteSize(it).to_string());
            [size, stored, usage.file_count.to_string(), escape_path(&path)]
        };
        print_table(["SIZE", "STORED", "FILES", "PATH"], rows.into_iter().map(format_row))
    }
}
