# The default encoding on small grids

## Problem

A write is acknowledged by W servers. Two racks take up to L of them, and k intact ones must remain, so it survives
W - L - k corrupt servers. For 3-of-10 that is 2 on nine or more racks, 1 on five to eight, and 0 on four. A test with real
processes lost an acknowledged write on four racks with one rotten share, and on five with two.

Raising W was no option: every process recomputes a stored placement's quorums, so the formula is part of the format. It caps
W at N - f, which leaves the condition N - L >= k + 2f, or N - L >= f + 2 for k = 1.

## Which share counts

Bytes stored for each byte, with 4 KiB segments and enough servers:

| Rule | 4 racks | 5 racks | 8 racks | Verdict |
|---|---|---|---|---|
| Keep N = 10, lower k | 1-of-10, 10.4 | 2-of-10, 5.4 | 2-of-10, 5.4 | Wastes up to half |
| Fewest bytes, any k | 12-of-32, 3.9 | Near 32 shares | 20-of-32, 2.9 | An edit goes to 32 servers and a read to 20 |
| Fewest bytes, k <= 3 | 3-of-15, 5.5 | 3-of-13, 4.8 | 3-of-11, 4.0 | On five racks, one rack holds 3 shares and W = 11 |
| The same, writable without one rack | 3-of-20, 7.5 | 3-of-14, 5.1 | 3-of-11, 4.0 | Twelve servers in four racks got 1-of-12, at 12.5 |
| The same, only where 3-of-10 was | 3-of-15, 5.5 | 3-of-14, 5.1 | 3-of-11, 4.0 | Chosen |

I expected the fourth rule to change only five racks, and to give 2-of-10 there. The table test showed both guesses wrong.
The chosen rule pays 8% on five racks, because a file below W cannot be repaired either, and an upgrade stops one rack at a
time. Three racks could hold 1-of-12; the default still refuses them.

## How a caller asks for it

A new type for "choose for me" is cleaner, but every program written for 0.1 passes `Encoding::default()` and would have
kept losing writes. Treating every 3-of-10 as the default would override explicit options. So `Encoding` has a flag that
is neither stored nor compared, and that only `Default` and `with_adaptive_counts` set. The one place that places a file
resolves it, so no interface can forget to.

## Creations and moves had the same fault

With two of ten racks down, 0.1 put ten shares in the other eight: L = 4, one corrupt server. A manager did the same to
existing files after the repair delay. Both looked like full redundancy.

| Option at creation | Result |
|---|---|
| Choose the encoding from the servers that answer | A brief outage, or a client with a bad link, makes a file cost up to 8.2 for life, and a nearly full grid fills faster |
| Name absent servers as members | The file is as strong as any, starts with missing shares, and is refused below W. Chosen |

A manager makes no move that ends a file's survival of two racks and f liars. Refusing always would make it impossible to drain
a ninth rack, so the move is allowed once the roster's active servers permit nothing better, with a warning from `admin`
and in the log. Files that are already weaker move as before. Nothing re-encodes a file: that needs its key.
