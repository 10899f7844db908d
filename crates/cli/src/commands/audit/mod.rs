//! `truckee audit`.

mod paths;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use strum::VariantNames;
use truckee_access_log::{
    AccessKind, AccessRecord, AccessTotals, LOG_EXTENSION, list_evicted_periods, read_records,
};
use truckee_directory::escape_name;
use truckee_protocol::VerifiedRoster;

use self::paths::{Location, find_locations};
use crate::options::GlobalOptions;
use crate::output::{escape_path, format_time, print_json, print_message, print_table};
use crate::session::{Workload, run_client};
use crate::target::Target;
use crate::units::{format_size, format_version_range, parse_past_time};

const MAX_ROW_COUNT: usize = 2_000_000;

/// Shows which credentials read and changed a file or a tree, from the servers' access logs
///
/// A row has one credential's accesses of one kind to one file in one minute. LOGS counts the
/// sources that report it: the directories in LOGS, or the subdirectories of a single one. Keep each
/// server's and site cache's files in their own.
#[derive(clap::Args)]
pub struct Arguments {
    /// A read or write capability, @FILE or ALIAS:path
    target: Target,
    /// Log files, or directories to search for *.jsonl files
    #[arg(required = true)]
    logs: Vec<PathBuf>,
    /// Omits earlier minutes: a duration before now such as 7d, or a UTC time such as 2027-06-30
    #[arg(long, value_name = "TIME", value_parser = parse_past_time)]
    since: Option<SystemTime>,
    /// Omits the minutes from this time on
    #[arg(long, value_name = "TIME", value_parser = parse_past_time)]
    until: Option<SystemTime>,
    /// Shows only the credential with this name or key
    #[arg(long, value_name = "NAME")]
    credential: Option<String>,
    /// Shows only these kinds of access
    #[arg(long, value_name = "KIND", value_delimiter = ',',
        value_parser = PossibleValuesParser::new(AccessKind::VARIANTS).try_map(|it| it.parse::<AccessKind>()))]
    access: Vec<AccessKind>,
    /// Also shows, by identifier, the files that are not in the target, such as purged ones
    #[arg(long)]
    all_files: bool,
    /// Prints a line of JSON for each row
    #[arg(long)]
    json: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RowKey {
    time: SystemTime,
    end_time: Option<SystemTime>,
    credential: Option<String>,
    key: Option<String>,
    /// The file's path, and whether it is in the trash.
    location: Option<(String, bool)>,
    file: Option<String>,
    access: AccessKind,
}

/// The totals of each row, and for each source that reports it the directory of one such log.
type Rows<'a> = BTreeMap<RowKey, (AccessTotals, BTreeMap<&'a Path, &'a Path>)>;

/// Returns the log files in `arguments`, each with its source. A server controls all below its own
/// directory, so a source is an argument, or a child of the only one.
fn find_log_sources(arguments: &[PathBuf]) -> Result<BTreeMap<PathBuf, PathBuf>> {
    let mut sources = BTreeMap::new();
    for argument in arguments {
        let mut files = BTreeSet::new();
        collect_log_files(argument, &mut files)?;
        let top = fs::canonicalize(argument)?;
        let depth = top.components().count() + usize::from(arguments.len() == 1);
        for file in files {
            let source = get_log_directory(&file).components().take(depth).collect::<PathBuf>();
            sources.entry(file).or_insert(source);
        }
    }
    let directories: BTreeMap<_, _> =
        sources.iter().map(|(file, source)| (get_log_directory(file), source)).collect();
    let mut directory_counts = BTreeMap::<_, usize>::new();
    directories.into_values().for_each(|source| *directory_counts.entry(source).or_default() += 1);
    for (source, count) in directory_counts.into_iter().filter(|(_, count)| *count > 1) {
        print_message(format_args!(
            "warning: {count} directories in {} count as one log; if they are different servers', pass each as LOGS",
            escape_path(source)
        ));
    }
    Ok(sources)
}

fn get_log_directory(file: &Path) -> &Path {
    file.parent().expect("a canonical file path has a parent")
}

/// Adds the log files at or below `path` to `files`, without following links below it.
fn collect_log_files(path: &Path, files: &mut BTreeSet<PathBuf>) -> Result<()> {
    let describe_failure = || format!("cannot read {}", escape_path(path));
    if !path.is_dir() {
        files.insert(fs::canonicalize(path).with_context(describe_failure)?);
        return Ok(());
    }
    for entry in fs::read_dir(path).with_context(describe_failure)? {
        let (kind, child) =
            entry.and_then(|it| Ok((it.file_type()?, it.path()))).with_context(describe_failure)?;
        if kind.is_dir()
            || kind.is_file() && child.extension().is_some_and(|it| it == LOG_EXTENSION)
        {
            collect_log_files(&child, files)?;
        } else if kind.is_symlink() {
            // A link in one server's logs must not add another source.
            let name = escape_path(&child);
            print_message(format_args!(
                "warning: skipped the link {name}; pass it as LOGS to read it"
            ));
        }
    }
    Ok(())
}

fn print_rows(rows: Rows, roster: &VerifiedRoster, is_json: bool) -> Result<()> {
    if is_json {
        return rows.into_iter().try_for_each(|(row_key, (totals, directories))| {
            let RowKey { time, end_time, credential, key, location, file, access } = row_key;
            let mut row =
                json!(AccessRecord { time, end_time, credential, key, file, access, totals });
            let (path, is_in_trash) = location.unzip();
            (row["path"], row["in_trash"]) = (json!(path), json!(is_in_trash));
            row["logs"] = directories.into_values().map(escape_path).collect();
            print_json(&row)
        });
    }
    let server_names: HashMap<_, _> = (roster.servers.iter())
        .map(|server| (server.id.0.to_string(), format!("(server {})", server.name)))
        .collect();
    let rows = rows.into_iter().map(|(row, (totals, directories))| {
        let server_name = row.key.as_ref().and_then(|key| server_names.get(key).cloned());
        let escape_text =
            |text: Option<String>| text.map_or("-".into(), |it| escape_name(it.as_bytes()));
        [
            format_time(row.time),
            escape_text(row.credential.or(server_name).or(row.key)),
            row.access.to_string(),
            format_size(totals.byte_count),
            totals.versions.map_or("-".into(), format_version_range),
            directories.len().to_string(),
            match row.location {
                Some((path, true)) => format!("{path} (in the trash)"),
                Some((path, false)) => path,
                None => match row.end_time {
                    Some(end_time) => format!("(any, until {})", format_time(end_time)),
                    None => escape_text(row.file),
                },
            },
        ]
    });
    print_table(["MINUTE", "CREDENTIAL", "ACCESS", "BYTES", "VERSIONS", "LOGS", "PATH"], rows)
}

impl Arguments {
    fn matches_filters(&self, record: &AccessRecord) -> bool {
        let has_credential = self.credential.is_none()
            || [&record.credential, &record.key].contains(&&self.credential);
        let has_access = self.access.is_empty() || self.access.contains(&record.access);
        self.since.is_none_or(|since| record.ends_after(since))
            && self.until.is_none_or(|until| record.time < until)
            && (record.access == AccessKind::Lost || has_credential && has_access)
    }

    fn join_logs<'a>(
        &self,
        sources: &'a BTreeMap<PathBuf, PathBuf>,
        locations: &HashMap<String, Location>,
    ) -> Result<Rows<'a>> {
        let (mut rows, mut has_record) = (Rows::new(), false);
        for (log_path, source) in sources {
            let add_record = |record: AccessRecord| {
                has_record = true;
                let location = record.file.as_ref().and_then(|file| locations.get(file));
                // A record without a file may concern the target.
                let is_in_scope = location.is_some() || record.file.is_none() || self.all_files;
                if is_in_scope && self.matches_filters(&record) && rows.len() <= MAX_ROW_COUNT {
                    let AccessRecord { time, end_time, credential, key, file, access, totals } =
                        record;
                    let location = location.map(|it| (it.path.clone(), it.is_in_trash));
                    let (sum, directories) = rows
                        .entry(RowKey { time, end_time, credential, key, location, file, access })
                        .or_default();
                    sum.add_totals(totals);
                    directories.entry(source).or_insert(get_log_directory(log_path));
                }
            };
            let name = escape_path(log_path);
            let malformed_count = read_records(log_path, add_record)
                .with_context(|| format!("cannot read {name}"))?;
            if malformed_count > 0 {
                print_message(format_args!(
                    "warning: skipped {malformed_count} malformed lines in {name}"
                ));
            }
            ensure!(
                rows.len() <= MAX_ROW_COUNT,
                "over {MAX_ROW_COUNT} rows match, at {name}; use --since, --credential, --access or a smaller target"
            );
        }
        self.add_evicted_periods(sources, &mut rows)?;
        ensure!(
            has_record,
            "LOGS has no line in a *.{LOG_EXTENSION} file; a server writes its access log at the end of each minute"
        );
        Ok(rows)
    }

    /// Adds a `lost` row for each period that a directory's numbered files lack.
    fn add_evicted_periods<'a>(
        &self,
        sources: &'a BTreeMap<PathBuf, PathBuf>,
        rows: &mut Rows<'a>,
    ) -> Result<()> {
        let mut logs = BTreeMap::<_, Vec<_>>::new();
        for (path, source) in sources {
            let metadata =
                fs::metadata(path).with_context(|| format!("cannot read {}", escape_path(path)))?;
            let files = logs.entry((get_log_directory(path), source)).or_default();
            files.push((path.as_path(), metadata.len()));
        }
        for ((directory, source), files) in logs {
            let gaps = list_evicted_periods(files).into_iter();
            for gap in gaps.filter(|gap| self.matches_filters(gap)) {
                let AccessRecord { time, end_time, credential, key, file, access, .. } = gap;
                let row = RowKey { time, end_time, credential, key, location: None, file, access };
                rows.entry(row).or_default().1.entry(source).or_insert(directory);
            }
        }
        Ok(())
    }

    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let sources = find_log_sources(&self.logs)?;
        let (locations, roster) = run_client(options, Workload::Query, async |client| {
            Ok((find_locations(client, &self.target).await?, client.get_pool().get_roster()))
        })?;
        print_rows(self.join_logs(&sources, &locations)?, &roster, self.json)
    }
}
