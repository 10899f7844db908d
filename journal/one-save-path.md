# One save path

## The problem

Five interfaces each assembled a save from the optional settings of `Edit`, and the unguarded call was the shorter one. Model testers found a missing guard in each: `recover` retained
no version, Python freed space in every save and ignored lost locks, `sync` replaced extended attributes without a version, and `version keep` named a version of a replaced file.

## Options

| Option | Result |
|---|---|
| Make `Retention::Always` the default of `Edit` | Changes what the library promises, and makes every directory change retain its pages |
| Add a `build_save_edit()` for the interfaces | A caller can still start from `Edit::new()`, which is how `recover` went wrong |
| Add a second commit method, and forbid the first | Renames every call for the same effect as the next row |
| **Make `Directories::commit_edit` retain unless the edit declines** | Chosen. Every interface already called it for the "replaced" mark, so the forgetful callers were fixed with no change |

`Edit` now records whether its retention was set. A replacement of existing extended attributes counts as an overwrite. Naming and deleting versions go through the same call.

## The lint

`clippy.toml` lists the calls that skip a guard. The five interface crates enable `disallowed_methods` outside their tests, and an exception is an `#[expect]` with a reason.
A `clippy.toml` in each crate would also have covered its integration tests, which commit raw edits on purpose.

## What stays with the caller

Which locks protect a change depends on processes in a mount and on threads in Python, so each keeps its own table. Both pass `Expiry::from_leases` to the commit.

`crates/python/tests/test_interfaces.py` runs one table of cases through the commands, Python, fsspec, HTTP and a mount.

## Cost

A library program that calls `Directories::commit_edit` now retains versions, and its overlapping concurrent writes no longer share one. `retain_parent(Retention::Never)` restores both.
