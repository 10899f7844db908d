//! The status page. `maud` escapes every value, so names and evidence stay text.

use std::collections::BTreeMap;
use std::fmt::Display;

use bytesize::ByteSize;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::status::format_variant;
use crate::{FileCounts, GridStatus, RepairProgress, ServerSummary};

const REFRESH_SECONDS: u32 = 5;

pub(crate) fn render_page(status: &GridStatus, progress: &RepairProgress) -> String {
    let mut racks = BTreeMap::<&str, Vec<&ServerSummary>>::new();
    for server in &status.servers {
        racks.entry(&server.rack).or_default().push(server);
    }
    let causes = status.servers.iter().filter_map(|it| Some((&it.name, it.get_cause()?)));
    let causes: Vec<_> = causes.collect();
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="refresh" content=(REFRESH_SECONDS);
                title { "Truckee status" }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                h1 { "Can I lose two racks right now?" }
                p.answer.(if status.can_lose_two_racks { "yes" } else { "no" }) { (status.describe_answer()) }
                p.note {
                    "Roster " (status.roster_serial) ". Managers: " (status.managers.join(", ")) "."
                    @if let Some(age) = status.scan_age_seconds {
                        (format!(" The last scan took {:.1} s and ended {age:.0} s ago.", status.scan_seconds))
                    }
                }
                table {
                    (render_row("Capacity", status.describe_capacity()))
                    (render_row("Versions", status.files.versions.describe_totals()))
                    (render_row("Snapshots", status.snapshots.to_string()))
                    (render_row("Repair", status.describe_repair()))
                }
                div.columns { (render_files(&status.files)) (render_progress(progress)) }
                h2 { "Quarantined and failing servers" }
                @if causes.is_empty() { p.note { "None." } }
                table {
                    @for (name, cause) in causes { tr { th { (name) } td { code { (cause) } } } }
                }
                h2 { "Racks" }
                table {
                    @for (rack, servers) in racks {
                        tr { th { (rack) } td { div.rack { @for server in servers { (render_server(server)) } } } }
                    }
                }
            }
        }
    };
    page.into_string()
}

fn render_row(label: &str, value: impl Display) -> Markup {
    html! { tr { th { (label) } td { (value) } } }
}

fn render_files(files: &FileCounts) -> Markup {
    html! {
        section {
            h2 { "Files" }
            table {
                (render_row("Total", files.total))
                (render_row("Degraded", files.degraded))
                (render_row("Not readable now", files.unreadable))
                (render_row("Not writable now", files.unwritable))
                @for class in &files.by_durability {
                    tr {
                        th { (class.encoding) ": a write survives " (class.describe_survival()) }
                        td { (class.file_count) }
                    }
                }
                @for (failures, count) in &files.by_survivable_failures {
                    tr {
                        @if *failures < 0 {
                            th { "Lack " (-failures) " of the shares needed to read" }
                        } @else {
                            th { "Survive " (failures) " more failures" }
                        }
                        td { (count) }
                    }
                }
            }
        }
    }
}

fn render_progress(progress: &RepairProgress) -> Markup {
    html! {
        section {
            h2 { "Repair by this manager" }
            table {
                (render_row("Files in progress", progress.active_files))
                (render_row("Files queued", progress.queued_files))
                (render_row("Files without a quorum or target", progress.blocked_files))
                (render_row("Data moved", ByteSize(progress.moved_bytes)))
                @for (reason, count) in &progress.moved_shares {
                    tr { th { "Shares moved: " (format_variant(reason)) } td { (count) } }
                }
            }
        }
        section {
            h2 { "Audits" }
            table {
                (render_row("Blocks checked", progress.audited_blocks))
                (render_row("Wrong or withheld", progress.failed_audits))
                (render_row("Healed by scrubbing", progress.healed_blocks))
            }
        }
    }
}

fn render_server(server: &ServerSummary) -> Markup {
    let used_bytes = server.capacity_bytes.saturating_sub(server.free_bytes);
    html! {
        div.server.(server.health) {
            span.health { (server.health) }
            (server.name)
            meter value=(used_bytes) max=(server.capacity_bytes.max(1)) {}
            (ByteSize(used_bytes)) " of " (ByteSize(server.capacity_bytes)) br;
            (server.assigned_shares) " shares, " (ByteSize(server.assigned_bytes))
        }
    }
}
