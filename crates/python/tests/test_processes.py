"""The GIL, signals, `fork` and background renewals."""

import os
import pathlib
import signal
import subprocess
import sys
import threading
import time

import pytest

import truckee

FORK_PROGRAM = """
import os, sys, truckee
path = truckee.Client().get_path(sys.argv[1])
file = path.open_file()
lock = file.lock()
if os.fork() == 0:
    try:
        file.write(0, b"child")
    except truckee.ForkError as error:
        print(error)
    print(truckee.Client().get_path(sys.argv[1]).read_text())
    sys.exit()
assert os.wait()[1] == 0
assert lock.is_held()
file.write(5, b"two")
lock.release()
"""


def test_child_gets_a_clear_error_and_can_connect_itself(path: truckee.Path) -> None:
    command = [sys.executable, "-W", "ignore", "-c", FORK_PROGRAM, str(path)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, cwd="/")
    assert (result.returncode, result.stderr) == (0, "")
    assert "do not survive a fork" in result.stdout
    assert result.stdout.endswith("take one\n")
    assert path.read_bytes() == b"take two"


def test_waiting_call_releases_the_gil(path: truckee.Path, rival_path: truckee.Path) -> None:
    threading.Timer(0.5, rival_path.open_file().lock().release).start()
    with path.open_file().lock(timeout=60) as lock:
        assert lock.is_held()


def test_signal_interrupts_a_waiting_call(path: truckee.Path, rival_path: truckee.Path) -> None:
    file = path.open_file()
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with rival_path.open_file().lock(), pytest.raises(KeyboardInterrupt):
            threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGUSR1]).start()
            file.lock(timeout=60)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    with file.lock(timeout=60) as lock:
        assert lock.is_held()


def test_lock_is_renewed_between_calls(path: truckee.Path) -> None:
    command = ["truckee", "write", str(path), "--offset=0"]
    with path.open_file().lock():
        time.sleep(14)  # An unrenewed lease ends after 12 s.
        assert subprocess.run(command, input=b"x", capture_output=True).returncode == 3


BUSY_FORK_PROGRAM = """
import os, signal, sys, threading, truckee
stream = truckee.Client().get_path(sys.argv[1]).open(sys.argv[2])
call = stream.read if sys.argv[2] == "rb" else stream.flush
is_in_call, has_forked = threading.Event(), threading.Event()

class BlockingSource:
    def __getattr__(self, name):
        is_in_call.set()
        has_forked.wait()
        return getattr(source, name)

raw = getattr(stream, "raw", stream)
source, raw._source = raw._source, BlockingSource()
if sys.argv[2] == "ab":
    stream.write(b"!")
threading.Thread(target=call).start()
is_in_call.wait()
if os.fork() == 0:
    signal.alarm(60)
    for child_call in [call, stream.close]:
        try:
            child_call()
        except truckee.ForkError:
            print("refused", flush=True)
    os._exit(0)
has_forked.set()
assert os.wait()[1] == 0
"""


@pytest.mark.parametrize(("mode", "refusal_count"), [("ab", 2), ("r+b", 2), ("rb", 1)])
def test_child_does_not_wait_for_a_call_of_its_parent(
    path: truckee.Path, mode: str, refusal_count: int
) -> None:
    command = [sys.executable, "-W", "ignore", "-c", BUSY_FORK_PROGRAM, str(path), mode]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, cwd="/")
    assert (result.returncode, result.stdout) == (0, "refused\n" * refusal_count), result.stderr


STALLED_DISK_PROGRAM = """
import os, signal, sys, threading, time, truckee
path, daemon_id = truckee.Client().get_path(sys.argv[1]), int(sys.argv[2])
file, stream = path.open_file(), (path.parent / "draft").open("w+b")
stream.write(b"first")
os.kill(daemon_id, signal.SIGSTOP)
watchdog = threading.Timer(30, os.kill, [daemon_id, signal.SIGCONT])
watchdog.start()
has_read = threading.Event()
def write_draft():
    # The event loop is free just after a call.
    file.read(0, 4)
    has_read.set()
    stream.write(b"second") if sys.argv[3] == "write" else stream.flush()
writer = threading.Thread(target=write_draft)
writer.start()
has_read.wait()
time.sleep(0.5)
print(file.read(0, 4).decode(), writer.is_alive() and watchdog.is_alive())
watchdog.cancel()
os.kill(daemon_id, signal.SIGCONT)
writer.join()
stream.close()
"""


@pytest.mark.parametrize("call", ["write", "flush"])
def test_stalled_temporary_disk_blocks_no_other_thread(
    path: truckee.Path, tmp_path: pathlib.Path, call: str
) -> None:
    disk, mount_point = tmp_path / "disk", tmp_path / "mount"
    disk.mkdir()
    mount_point.mkdir()
    options = ["-f", "--no-allow-other", "-o", "direct_io"]
    with subprocess.Popen(["bindfs", *options, disk, mount_point]) as daemon:
        try:
            deadline = time.monotonic() + 120
            while not mount_point.is_mount():
                assert daemon.poll() is None and time.monotonic() < deadline, (
                    "bindfs has not mounted"
                )
                time.sleep(0.01)
            command = [sys.executable, "-c", STALLED_DISK_PROGRAM, str(path), str(daemon.pid), call]
            environment = {**os.environ, "TMPDIR": str(mount_point)}
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=120, cwd="/", env=environment
            )
        finally:
            daemon.send_signal(signal.SIGCONT)
            daemon.terminate()
    assert (result.returncode, result.stdout) == (0, "take True\n"), result.stderr
