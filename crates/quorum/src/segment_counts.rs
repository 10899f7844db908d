//! Learns how many of a file's segments are not holes, from the shares' own reports.
//!
//! No signed record has that number, because a writer does not learn whether it replaces holes.

use truckee_format::{ShareIndex, Version};

use crate::RemoteFile;

/// The last report of one share.
#[derive(Clone, Copy)]
pub(crate) struct SegmentCountReport {
    pub(crate) index: ShareIndex,
    pub(crate) version: Version,
    pub(crate) segment_count: u32,
}

/// Returns the count that over `liar_count` shares, and thus an honest one, report for `version`.
fn find_agreed_count(
    reports: &[SegmentCountReport],
    liar_count: usize,
    version: Version,
) -> Option<u32> {
    let counts = reports
        .iter()
        .filter(|report| report.version == version)
        .map(|report| report.segment_count);
    counts.clone().find(|count| counts.clone().filter(|other| other == count).count() > liar_count)
}

impl RemoteFile {
    pub(crate) fn record_segment_count(&self, report: SegmentCountReport) {
        let reports = &mut self.0.state.lock().segment_counts;
        match reports.iter_mut().find(|old| old.index == report.index) {
            Some(old) if old.version > report.version => {}
            Some(old) => *old = report,
            None => reports.push(report),
        }
    }

    /// Returns the number of data segments in `version`, if recent freshness rounds have shown it.
    pub fn get_segment_count(&self, version: Version) -> Option<u32> {
        let liar_count = self.get_encoding().tolerated_liars();
        find_agreed_count(&self.0.state.lock().segment_counts, liar_count, version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_liars_nor_old_reports_decide_the_count() {
        for (reports, expected) in [
            (vec![(9, 0), (9, 0), (9, 7), (9, 7), (9, 7)], Some(7)),
            (vec![(9, 0), (9, 0), (8, 0), (9, 7), (9, 7)], None),
        ] {
            let build_report = |(index, (version, segment_count))| SegmentCountReport {
                index: ShareIndex(index),
                version: Version(version),
                segment_count,
            };
            let reports: Vec<_> = (0..).zip(reports).map(build_report).collect();
            assert_eq!(find_agreed_count(&reports, 2, Version(9)), expected);
        }
    }
}
