# The independent promise check

`crates/cli/tests/promises.rs` was written without a part in the product's code. Four command-line clients read one
24,000-byte file and replace it with `--if-version`, on 12 server processes. One writer in three gets SIGKILL within 40 ms.

| [Promise](../docs/guarantees.md) | Check of the record |
|---|---|
| 1. Acknowledged writes survive, and reads are fresh | No success has a lower version than one that ended before it started |
| 2. One complete, authentic version | Every byte of a read matches one write |
| 3. One winner for each version | A version has one content, and an acknowledged write has its parent's version plus 1 |
| 4. Refusal without a quorum | With 5 of 10 servers, a read fails and a write is not acknowledged. No rejected write is ever read |

## Result

No violation in 5,227 operations on commit `ee0b087`, with five rounds of each fault (49 s). No write was indeterminate.

| Fault | Reads | Failed reads | Acknowledged | Conflict | Unavailable | Killed writers |
|---|---|---|---|---|---|---|
| 2 servers killed | 417 | 0 | 119 | 214 | 0 | 83 |
| 2 paused | 416 | 0 | 95 | 188 | 0 | 132 |
| 5 killed, no manager | 60 | 61 | 14 | 24 | 12 | 14 |
| 2 empty disks | 417 | 0 | 142 | 195 | 4 | 75 |
| 2 old disks | 417 | 0 | 150 | 171 | 3 | 92 |
| Corrupt records on 2, no manager | 466 | 0 | 138 | 215 | 1 | 61 |
| 2 colluding liars, all lies | 416 | 0 | 146 | 179 | 1 | 89 |

    cargo build -p truckee-testkit --bin truckee-lying-server
    TRUCKEE_LYING_SERVER=$PWD/target/debug/truckee-lying-server TRUCKEE_PROMISE_ROUNDS=5 \
        cargo test -p truckee-cli --test promises -- --include-ignored --nocapture

An earlier run of ten rounds passed for every fault but corruption. Its corruption test, and three concurrent runs, failed
when they filled the machine's disk: servers did not start, and writes were refused. Each grid needs about 0.8 GB.

The first corruption had no effect: `check --verify` found nothing, apparently because replay replaced the layer of an
incomplete checkpoint. The test now waits for the header. In a separate run without the first reads, `check --verify` then
found both corrupt shares. After the reads it finds none, presumably because they start a repair.

## Not covered

- Combined faults, network partitions, power loss, partial writes of a file, large files, `resolve`, NBD, FUSE and HTTP.
- The manager runs with a repair delay of 1 s, but moves are not counted. Every round fails the same servers, which may
  hold no share after a move.
- Corruption is known to take effect only in the first round. A killed writer may not have sent its proposal yet.
- Availability is not asserted, beyond one acknowledged write after each round.
