# A durable record of a share's damage

## The problem

A share knew of damage only in memory, and of a [failed catch-up's freed ranges](bugs/99-restore-over-released-ranges.md) not at all. So it [claimed versions that it lacked](bugs/102-status-ignores-damage.md).

## Options

| Option | Result |
|---|---|
| A "has lost content" bit in each tile | Exact for freed ranges, but it changes the tile format, and says nothing about rot |
| A durable list of damaged nodes for each version | Every transition of a tree, such as a restore or a retention, would have to carry it, and it has no useful bound |
| A file in the data directory | It needs no feature level, but is not ordered with the log, and cannot be written on a full disk, which is when ranges are freed |
| **Up to 64 ranges before the control record** | Chosen |

A subtree has the same position in every version, so a range stays valid whatever is applied. The record is only a cover: it says where to read, and a scan of all versions says what is damaged.
So merging ranges is safe, and the limits on damaged nodes in memory no longer lose anything. From a load until that scan, every version counts as damaged.

A report lists a damaged applied version among its missing ones, and a summary gives version 0. Neither changes the wire format.

## What we rejected on the way

- Reporting freed ranges as damage through the scan. It raises the alert for a failing disk, and stops the copy from sharing subtrees with retained versions when space is short.
- Scanning before every catch-up. One destroyed segment would then keep a share from ever catching up.
- Scanning at the scrubber's pace, and again at each sweep. In simulation seed 3500000197 each sweep voided the running scan, so a healed share stayed damaged.
- Lowering `applied_version` in the report. Salvage reads it, and needs damaged shares most.
