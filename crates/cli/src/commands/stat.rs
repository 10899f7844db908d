//! `truckee stat`.

use anyhow::Result;
use serde_json::json;
use truckee_client::{FileStatus, ShareLocation};
use truckee_directory::Directories;

use crate::options::GlobalOptions;
use crate::output::{print_json, print_line, print_table};
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;
use crate::units::format_size;
use crate::version_tag::VersionTag;

/// Prints a file's version, size, encoding and servers
#[derive(clap::Args)]
pub struct Arguments {
    /// A capability, @FILE or ALIAS:path
    target: Target,
    /// Prints JSON
    #[arg(long)]
    json: bool,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let (file_id, status, versions, encoding, shares) =
            run_client(options, Workload::Query, async |client| {
                let file = open_target(client, &self.target).await?;
                let file_id = file.get_capability().get_file_id();
                let (status, versions) = tokio::try_join!(file.get_status(), file.list_versions())?;
                let directories = Directories::new(client.clone(), Default::default());
                directories.check_not_recoded(&file, &status).await?;
                Ok((file_id, status, versions, file.get_encoding(), file.list_shares()))
            })?;
        let FileStatus { version, size, .. } = status;
        let tag = VersionTag::new(version, file_id);
        if self.json {
            let describe_share = |ShareLocation { index, server, rack }| json!({ "index": index.0, "server": server, "rack": rack });
            return print_json(&json!({
                "file_id": file_id.to_string(),
                "version": version.0,
                "tag": tag.to_string(),
                "size": size,
                "retained_version_count": versions.len(),
                "needed_shares": encoding.needed_shares(),
                "total_shares": encoding.total_shares(),
                "tolerated_liars": encoding.tolerated_liars(),
                "segment_size": encoding.segment_bytes(),
                "shares": shares.into_iter().map(describe_share).collect::<Vec<_>>(),
            }));
        }
        print_line(format_args!("file id:  {file_id}"))?;
        print_line(format_args!("version:  {version}"))?;
        print_line(format_args!("tag:      {tag}"))?;
        print_line(format_args!("size:     {size} ({})", format_size(size)))?;
        print_line(format_args!("retained: {} earlier versions", versions.len()))?;
        print_line(format_args!(
            "encoding: {}-of-{}, f = {}, segments of {}\n",
            encoding.needed_shares(),
            encoding.total_shares(),
            encoding.tolerated_liars(),
            format_size(encoding.segment_bytes() as u64),
        ))?;
        let rows =
            shares.into_iter().map(|share| [share.index.to_string(), share.server, share.rack]);
        print_table(["SHARE", "SERVER", "RACK"], rows)
    }
}
