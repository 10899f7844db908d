# Checks before release 0.2.0

They ran on a test build of 389823d. The upgrade from d553b42 was repeated on 0c7d2fe.

## Upgrade

A rolling upgrade from 0.1.0 was [given up](wire-negotiation.md), so the check follows the changelog's step: stop everything, replace the binary,
start the servers and then the manager. It ran on 12 local server processes, once from d553b42 and once from 38dc9cb.

The old binary wrote directory trees, a symbolic link, a read-only link, a trashed file and a trashed tree, a sparse file of 60 GiB, and
four files under `truckee bench`. A `put` was killed during its upload. An NBD export was killed during a write that four of the file's ten
servers never received.

After the upgrade, every file equalled its source, the trash was restored, and `check --verify` passed. The half-finished write was applied whole,
by the next writer at the latest. A server was drained and removed. The old binary was refused, with both wire versions in its error.

## Old documentation

| Subject | Method | Result |
|---|---|---|
| Commands and options | A comparison of every subcommand's `--help` | Four options of `server` are gone, and the changelog names them |
| The examples for directories, the mount, HTTP and NBD | Run on the upgraded grid | They work |
| The two library examples | A comparison with today's, which are compiled as tests | The same, plus a call of `flush_requests` |

## The package under systemd

The package was installed with `apt-get` in a new Debian 12 root, which `systemd-nspawn --private-network --boot` started with systemd 252.
One server and one manager ran as the packaged units, set up as in `docs/deployment.md`, beside nine plain server processes.

The server ran as `truckee` with no capabilities and under the seccomp filter, and still had its io_uring. It ignored SIGHUP. Both units
restarted after SIGKILL, the file verified, and `systemctl stop` reported success. A purge stopped both units and kept the data.

The manual's links into `journal/` were dead in the package. Rewriting them would need a public address, which the project does not have,
so the package now includes the journal, and its build fails on a dead link.
