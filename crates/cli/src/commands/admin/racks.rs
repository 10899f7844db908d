//! Reports what files cost and survive on a roster's racks.

use truckee_directory::Profile;
use truckee_format::Encoding;
use truckee_inventory::list_spelling_conflicts;
use truckee_protocol::{PlacementError, RackLayout, Roster};

use crate::output::print_message;

/// The fewest racks on which 3-of-10 is fully durable.
const MIN_STANDARD_RACK_COUNT: usize = 9;

/// Returns the bytes in all shares for each byte of data.
fn compute_expansion(encoding: &Encoding) -> f64 {
    encoding.stored_segment_bytes() as f64 / encoding.segment_bytes() as f64
}

/// Describes each larger number of racks that makes the default cheaper than `current`.
fn describe_savings(layout: &RackLayout, current: &Encoding) -> Vec<String> {
    let (mut lines, mut lowest_expansion) = (Vec::new(), compute_expansion(current));
    let server_count = layout.count_servers().max(Encoding::THREE_OF_TEN.total_shares());
    for rack_count in layout.count_racks() + 1..=MIN_STANDARD_RACK_COUNT {
        let larger = RackLayout::from_counts(server_count, rack_count);
        if let Ok(encoding) = larger.resolve_encoding(Encoding::default())
            && compute_expansion(&encoding) < lowest_expansion
        {
            lowest_expansion = compute_expansion(&encoding);
            lines.push(format!(
                "  {server_count} servers in {rack_count} racks would save {:.0}%: {}, \
                 {lowest_expansion:.1} bytes for each byte.",
                100.0 * (1.0 - lowest_expansion / compute_expansion(current)),
                encoding.format_counts()
            ));
        }
    }
    lines
}

fn describe_default_encoding(layout: &RackLayout) -> Result<Vec<String>, PlacementError> {
    let encoding = layout.resolve_encoding(Encoding::default())?;
    let mut lines = vec![format!(
        "With {} active servers in {} racks, new files are coded {} and store {:.1} bytes for each \
         byte. They survive any two racks and {} lying servers.",
        layout.count_servers(),
        layout.count_racks(),
        encoding.format_counts(),
        compute_expansion(&encoding),
        encoding.tolerated_liars()
    )];
    lines.extend(describe_savings(layout, &encoding));
    lines.push(match layout.count_spare_racks(&encoding)? {
        2 => "Files stay readable and writable when two racks fail.".into(),
        spare_count => format!(
            "warning: files stay readable when two racks fail, but writes may be refused while {} \
             down; 10 racks avoid that",
            ["one is", "two are"][spare_count]
        ),
    });
    if layout.count_servers() == encoding.total_shares() {
        lines.push("warning: there is no spare server to which a share could move".into());
    }
    Ok(lines)
}

/// Prints what the active servers of `roster` offer a file with the default encoding.
pub fn print_rack_report(roster: &Roster) {
    print_message(match describe_default_encoding(&RackLayout::from_roster(roster)) {
        Ok(lines) => lines.join("\n"),
        Err(error) => format!("warning: cannot place a file with the default encoding: {error}"),
    });
    print_spelling_warnings(roster);
}

/// Like [`print_rack_report`], and warns if the files that were created under `base` get weaker.
pub fn print_rack_change(base: &Roster, changed: &Roster) {
    print_rack_report(changed);
    let (base, changed) = (RackLayout::from_roster(base), RackLayout::from_roster(changed));
    let encodings = [Profile::Default, Profile::Archive].map(|it| it.resolve_encoding(&base));
    encodings.into_iter().flatten().for_each(|encoding| warn_if_weak(encoding, &changed));
}

fn warn_if_weak(encoding: Encoding, layout: &RackLayout) {
    let consequence = match layout.compute_quorums(&encoding) {
        Ok(quorums) if quorums.is_fully_durable(&encoding) => return,
        Ok(quorums) => format!(
            "will survive two racks and only {} of {} lying servers",
            quorums.count_survived_liars(&encoding),
            encoding.tolerated_liars()
        ),
        Err(error) => format!("do not fit on the active servers ({error})"),
    };
    print_message(format_args!(
        "warning: existing {} files {consequence}; add servers, or copy those files to new ones",
        encoding.format_counts()
    ));
}

/// Warns of each rack that `roster` has under two labels.
pub fn print_spelling_warnings(roster: &Roster) {
    for error in list_spelling_conflicts(roster) {
        print_message(format_args!(
            "warning: {error}. They count as two racks until `truckee admin set SERVER --rack \
             RACK` corrects them"
        ));
    }
}
