//! What other processes have written for a command: access logs, a manager's status, and the state of `sync`.

use truckee_access_log::{AccessTotals, read_records};
use truckee_client::{TreeLevel, Version};
use truckee_directory::{Attributes, SyncTag, touch_metadata};
use truckee_format::encode_to_vec;
use truckee_manager::GridStatus;

use super::text::use_as_file;
use crate::Verdict;
use crate::fixture::{build_fixtures, run_with_timeout};
use crate::history::HISTORY;
use crate::workload::create_manager;

const ACCESS_LINES: &str = concat!(
    r#"{"time":"2027-01-09T09:02:00Z","credential":"ana","key":"70","file":"85","access":"write","#,
    r#""requests":2,"bytes":4096,"versions":[3,4]}"#,
    "\r\n",
    r#"{"time":"2027-01-09T09:03:00Z","credential":null,"key":null,"file":null,"access":"lost","#,
    r#""requests":9,"bytes":0}"#,
    "\n"
);

pub(super) fn build_corpus() -> Vec<Vec<u8>> {
    build_fixtures();
    let (status, level) = run_with_timeout(async {
        let grid = HISTORY.image.start_grid();
        let file = grid.create_client().open_file(&HISTORY.capability).await.unwrap();
        let reader = file.pin_latest().await.unwrap();
        let level = reader.to_view().fetch_tree_level(None).await.unwrap();
        (create_manager(&grid).0.survey_grid().await, level)
    });
    let tag = SyncTag::new(Version(3), 7, [1; 12]);
    vec![
        ACCESS_LINES.into(),
        serde_json::to_vec(&status).unwrap(),
        encode_to_vec(&level),
        tag.replace_in_metadata(Attributes::default(), &[]),
    ]
}

/// Accepted if `bytes` is a valid value of one of the formats.
pub(super) fn parse_report(bytes: &[u8]) -> Verdict {
    let mut totals = AccessTotals::default();
    let malformed_count = use_as_file(bytes, |path| {
        read_records(path, |record| {
            totals.add_totals(record.totals);
            serde_json::to_string(&record).unwrap();
        })
    });
    let level = borsh::from_slice::<TreeLevel>(bytes);
    if let Ok(level) = &level {
        assert_eq!(level.list_changed_ranges(level, 0), []);
    }
    let tag = SyncTag::from_metadata(bytes);
    let retagged = tag.unwrap_or_default().replace_in_metadata(Attributes::default(), bytes);
    touch_metadata(&retagged);
    let is_status = serde_json::from_slice::<GridStatus>(bytes).is_ok();
    (malformed_count.unwrap() == 0 || is_status || level.is_ok() || tag.is_some()).into()
}
