# Profile-guided build

## Problem

At the studio's load a server handles one request for each wake-up, so its code runs with cold instruction caches and branch predictors,
and its profile is flat. Code layout can help there. A first trial saved 10% of the CPU, but on the load that had trained it.
The first one-command script (f05c25d) never produced a binary: with thin LTO, the LLVM 22 of Rust 1.95 crashed in the second build,
and with fat LTO three attempts were stopped before they finished.

## Options

`scripts/build-optimized` trains on `truckee bench run` through the library: an open loop of the studio mix with uniform offsets, and
3 s of a closed loop. Each binary was then timed on jobs that it was not trained on, fio through NBD:

```sh
RUNTIME=10 IMAGE_MIB=64 scripts/benchmark-nbd BINARY write_qd1 write_8x16 mix_zipf
```

The source was a043775, on an idle virtual machine with 32 AMD EPYC cores. The five builds ran at once, and the profile-guided ones had no
debug information. A cell is the CPU of servers, exports and fio for each operation, in µs: the median and range of three interleaved runs.

| Build | Build time | Lone 4 KiB write | 4 KiB writes, 8 x 16 | Studio mix, 8 x 16 |
|---|---|---|---|---|
| No profile, thin LTO | 163 s | 2,992 (2,835 to 3,104) | 727 (684 to 761) | 681 (649 to 708) |
| **Profile, LTO within each crate (`lto = false`)** | 289 s | 2,504 (2,498 to 2,667) | 692 (645 to 698) | 666 (636 to 671) |
| Profile, thin LTO, one codegen unit | 486 s | 2,549 (2,527 to 2,697) | 688 (673 to 691) | 659 (658 to 662) |
| Profile, no LTO, one codegen unit | 448 s | 2,754 (2,475 to 2,870) | 722 (685 to 755) | 677 (661 to 688) |
| Profile without value profiling (`-disable-vp`), thin LTO | The second build failed | | | |

The last row tested the guess that debug information or the promotion of indirect calls caused the crash. The build failed without both.

## Decision

The package uses the profile with LTO within each crate. It is as fast as the other variants and builds soonest.

A lone edit costs 16% less CPU (servers 18%, the export 6%), and the ranges do not overlap. That is the regime of the studio's servers.
In the closed loops the medians gain 5% and 2%, which is inside the plain build's range, so no gain is claimed there. No latency gain is
claimed either. The runs had 10 s and small cached files, so they exclude cold reads and most checkpoint work.

`cargo build --release` and `cargo install` stay plain, because the training needs a running grid and `llvm-profdata`.
