"""When a file object commits, and how it reports the changes that it discards."""

import codecs
import contextlib
import gc
import gzip
import io
import logging
import subprocess
import sys
import textwrap
import wave
import zipfile
from collections.abc import Callable, Generator
from typing import Any

import fsspec
import h5py
import numpy
import pandas
import pytest

import truckee


def run_program(path: truckee.Path, program: str) -> subprocess.CompletedProcess[str]:
    setup = "import fsspec, sys, truckee\npath = truckee.Client().get_path(sys.argv[1])\n"
    command = [sys.executable, "-c", setup + textwrap.dedent(program), str(path)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, cwd="/")


@pytest.mark.parametrize("opener", ["path", "file_system", "url"])
def test_block_fails_after_an_ignored_flush_error(
    path: truckee.Path, rival_path: truckee.Path, opener: str
) -> None:
    open_stream = {
        "path": lambda: path.open("w"),
        "file_system": lambda: fsspec.filesystem("truckee").open(str(path), "w"),
        "url": lambda: fsspec.open(f"truckee://{path}", "w").open(),
    }[opener]
    with pytest.raises(truckee.ConflictError), open_stream() as stream:
        rival_path.write_bytes(b"rival")
        logging.StreamHandler(stream).emit(logging.makeLogRecord({"msg": "approved"}))
    assert path.read_bytes() == b"rival"


@pytest.mark.parametrize(
    "context",
    [
        "path.open('a') as stream",
        "path.open('r+') as stream",
        "path.open('wb') as raw, __import__('gzip').open(raw, 'wt') as stream",
        "(fs := fsspec.filesystem('truckee')).transaction, fs.open(str(path), 'w') as stream",
    ],
)
def test_exit_fails_if_it_discards_changes(path: truckee.Path, context: str) -> None:
    result = run_program(path, f"with {context}:\n stream.write('result')\n sys.exit(0)")
    assert (result.returncode, path.read_bytes()) == (1, b"take one")
    assert "has discarded the uncommitted changes" in result.stderr


def test_exit_of_a_thread_prints_its_discarded_changes(path: truckee.Path) -> None:
    program = """
        def write_result():
            with path.open("w") as stream:
                stream.write("result")
                sys.exit(0)
        (thread := __import__("threading").Thread(target=write_result)).start()
        thread.join()
    """
    assert "has discarded the uncommitted changes" in run_program(path, program).stderr
    assert path.read_bytes() == b"take one"


LARGE_RECORDS = [bytes([index]) * (23 << 20) for index in range(1, 4)]


def test_exception_discards_a_large_append(path: truckee.Path) -> None:
    with pytest.raises(KeyError), path.open("ab") as stream:
        stream.writelines(LARGE_RECORDS)
        raise KeyError
    assert path.stat().size == len(b"take one")


def test_large_append_is_one_version_at_the_current_end(
    path: truckee.Path, rival_path: truckee.Path
) -> None:
    with path.open("ab") as stream:
        stream.writelines(LARGE_RECORDS)
        version = rival_path.open_file().append(b"rival")
        expected = b"".join([b"take onerival", *LARGE_RECORDS])
        assert stream.tell() == len(expected)
        stream.flush()
        # The check of the directory entry adds no version to the file.
        assert path.stat().version == version + 1
        stream.write(b"end")
    is_equal = path.read_bytes() == expected + b"end"
    assert is_equal


def test_large_append_that_loses_its_race_keeps_each_write_whole(
    path: truckee.Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def raise_conflict(*arguments: object) -> None:
        path.open_file().append(b"rival")
        raise truckee.ConflictError("conflict")

    monkeypatch.setattr(truckee._native.AppendBuffer, "append_to_file", raise_conflict)
    with path.open("ab") as stream:
        stream.writelines(LARGE_RECORDS)
    is_equal = path.read_bytes() == b"".join([b"take onerival", *LARGE_RECORDS])
    assert is_equal


def test_large_append_is_refused_after_a_rotation(path: truckee.Path) -> None:
    with pytest.raises(truckee.ConflictError), path.open("ab") as stream:
        stream.writelines(LARGE_RECORDS)
        rotated_path = path.rename(path.parent / "rotated")
    assert rotated_path.stat().size == len(b"take one")


def test_exit_succeeds_after_a_flush(path: truckee.Path) -> None:
    program = "with path.open('w') as stream:\n print('result', file=stream, flush=True)\n exit()"
    result = run_program(path, program)
    assert (result.returncode, result.stderr, path.read_text()) == (0, "", "result\n")


def test_closed_generator_reports_its_discarded_changes(path: truckee.Path) -> None:
    def write_line() -> Generator[None, None, None]:
        with path.open("w") as stream:
            stream.write("result")
            yield

    next(writer := write_line())
    with pytest.raises(truckee.TruckeeError, match="discarded"):
        writer.close()
    assert path.read_bytes() == b"take one"


def test_unclosed_file_commits_or_prints_its_error(path: truckee.Path) -> None:
    cycle: list[object] = [stream := path.open("w")]
    cycle.append(cycle)
    stream.write("take two")
    del cycle, stream
    gc.collect()
    assert path.read_bytes() == b"take two"
    result = run_program(path, "(stream := path.open('wb')).write(b'1')\npath.write_text('rival')")
    assert "ConflictError" in result.stderr


def test_unclosed_compressed_text_is_complete_or_not_committed(
    path: truckee.Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    errors: list[object] = []
    monkeypatch.setattr(sys, "unraisablehook", lambda details: errors.append(details.exc_type))
    stream = fsspec.filesystem("truckee").open(str(path), "w", compression="gzip")
    stream.write("take two")
    stream.cycle = stream
    del stream
    gc.collect()
    contents = path.read_bytes()
    assert contents == b"take one" if errors else gzip.decompress(contents) == b"take two"


def test_text_file_commits_nothing_when_its_position_changes(path: truckee.Path) -> None:
    with contextlib.suppress(KeyError), path.open("r+") as stream:
        for call in [stream.truncate, stream.tell, lambda: stream.seek(0)]:
            stream.write("new")
            call()
            assert path.read_bytes() == b"take one"
        raise KeyError
    assert path.read_bytes() == b"take one"


@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_compressor_commits_one_version(path: truckee.Path, mode: str) -> None:
    version, data = path.stat().version, b"two" if mode == "wb" else "two"
    with fsspec.open(f"truckee://{path}", mode, compression="gzip") as stream:
        stream.write(data)
    with path.open("wb") as raw, gzip.open(raw, mode) as stream:
        stream.write(data)
    assert (gzip.decompress(path.read_bytes()), path.stat().version) == (b"two", version + 2)


def test_explicit_flush_of_an_fsspec_file_commits(path: truckee.Path) -> None:
    with fsspec.open(f"truckee://{path}", "w") as stream:
        print("take two", file=stream, flush=True)
        assert path.read_text() == "take two\n"


def test_failed_write_is_not_partly_committed(path: truckee.Path) -> None:
    program = """
        import errno, resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, 2 << 20))
        with path.open("wb") as stream:
            stream.write(b"A" * (1 << 20))
            stream.seek(0)
            try:
                stream.write(b"B" * (4 << 20))
            except OSError as error:
                print(errno.errorcode[error.errno])
    """
    result = run_program(path, program)
    assert (result.stdout, path.read_bytes()) == ("EFBIG\n", b"take one")
    assert "has damaged the uncommitted changes" in result.stderr


def test_corrupted_temporary_file_is_neither_read_nor_committed(path: truckee.Path) -> None:
    program = """
        import contextlib, os
        with path.open("w+b") as stream:
            stream.write(b"A" * 100_001)
            for descriptor in range(3, 1024):
                with contextlib.suppress(OSError):
                    if os.fstat(descriptor).st_size == 100_001:
                        os.pwrite(descriptor, bytes(4096), 8192)
            stream.seek(0)
            with contextlib.suppress(OSError):
                print(stream.read().count(0))
    """
    result = run_program(path, program)
    assert (result.stdout, path.read_bytes()) == ("", b"take one")
    assert "the local disk has corrupted" in result.stderr


def test_close_commits_nothing_if_buffered_text_is_refused(path: truckee.Path) -> None:
    program = """
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))
        with path.open("w") as stream:
            stream.write("x" * 200)
    """
    result = run_program(path, program)
    assert (result.returncode, path.read_bytes()) == (1, b"take one")


@pytest.mark.parametrize("mode", ["wb", "w", "r+b", "r+", "a"])
def test_exception_discards_the_changes_of_an_fsspec_url(path: truckee.Path, mode: str) -> None:
    with pytest.raises(KeyError), fsspec.open(f"truckee://{path}", mode) as stream:
        stream.write(b"half" if "b" in mode else "half")
        raise KeyError
    assert path.read_bytes() == b"take one"


@pytest.mark.parametrize("compression", [None, "gzip", "bz2"])
def test_exception_discards_the_text_of_fsspec(path: truckee.Path, compression: str | None) -> None:
    for open_file in [fsspec.open, fsspec.filesystem("truckee").open]:
        url = f"truckee://{path}"
        with pytest.raises(KeyError), open_file(url, "wt", compression=compression) as stream:
            stream.write("half")
            raise KeyError
        assert path.read_bytes() == b"take one"


def test_exception_handler_saves_through_fsspec(path: truckee.Path) -> None:
    try:
        raise KeyError
    except KeyError:
        with fsspec.open(f"truckee://{path}", "w") as stream:
            stream.write("report")
    assert path.read_bytes() == b"report"


def test_exception_handler_flushes_an_earlier_file(path: truckee.Path) -> None:
    with path.open("w") as stream:
        with pytest.raises(KeyError), contextlib.ExitStack() as stack:
            stack.callback(print, "report", end="", file=stream, flush=True)
            raise KeyError
        assert path.read_bytes() == b"report"


@pytest.mark.parametrize("library", ["h5py", "zipfile"])
@pytest.mark.parametrize("is_closed", [True, False])
def test_exception_discards_the_changes_of_a_library(
    path: truckee.Path, library: str, is_closed: bool
) -> None:
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stream = stack.enter_context(path.open("w+b")) if is_closed else path.open("w+b")
        stack.enter_context((h5py.File if library == "h5py" else zipfile.ZipFile)(stream, "w"))
        raise KeyError
    stream.__del__()
    assert (stream.closed, path.read_bytes()) == (True, b"take one")


@pytest.mark.parametrize("library", ["h5py.File", "zipfile.ZipFile"])
def test_successful_exit_reports_the_discarded_file_of_a_library(
    path: truckee.Path, library: str
) -> None:
    program = f"""
        import h5py, sys, zipfile
        with {library}(path.open("w+b"), "w"):
            sys.exit(0)
    """
    result = run_program(path, program)
    assert (result.returncode != 0, path.read_bytes()) == (True, b"take one")
    assert "has discarded the uncommitted changes" in result.stderr


def test_final_close_discards_after_an_exception_in_a_library(path: truckee.Path) -> None:
    with pytest.raises(KeyError), contextlib.closing(path.open("wb")) as stream:  # noqa: SIM117
        with zipfile.ZipFile(stream, "w"):
            raise KeyError
    assert path.read_bytes() == b"take one"


def test_write_after_a_handled_exception_of_a_library_is_committed(path: truckee.Path) -> None:
    stream = path.open("wb")
    with pytest.raises(KeyError), zipfile.ZipFile(stream, "w"):
        raise KeyError
    stream.write(b"end")
    del stream
    gc.collect()
    assert path.read_bytes().endswith(b"end")


@pytest.mark.parametrize("wrapper_type", [io.TextIOWrapper, io.BufferedWriter])
def test_exception_discards_the_changes_of_an_io_wrapper(
    path: truckee.Path, wrapper_type: Callable[[Any], Any]
) -> None:
    data = "half" if wrapper_type is io.TextIOWrapper else b"half"
    with pytest.raises(KeyError), wrapper_type(path.open("wb")) as wrapper:
        wrapper.write(data)
        raise KeyError
    assert path.read_bytes() == b"take one"
    try:
        raise KeyError
    except KeyError:
        with wrapper_type(path.open("wb")) as wrapper:
            wrapper.write(data)
    assert path.read_bytes() == b"half"


@pytest.mark.parametrize(
    "managers",
    [
        "io.TextIOWrapper(path.open('wb')) as stream",
        "fsspec.open(f'truckee://{path}', 'w') as stream",
        "fsspec.open(f'truckee://{path}', 'wb') as stream",
        "fsspec.open(f'truckee://{path}', 'wt', compression='gzip') as stream",
        "contextlib.closing(path.open('wb')) as stream, zipfile.ZipFile(stream, 'w')",
    ],
)
def test_successful_exit_discards_the_changes_of_a_wrapper(
    path: truckee.Path, managers: str
) -> None:
    program = f"""
        import contextlib, fsspec, io, sys, zipfile
        with {managers}:
            stream.write("half" if isinstance(stream, io.TextIOBase) else b"half")
            sys.exit(0)
    """
    result = run_program(path, program)
    assert (result.returncode, path.read_bytes()) == (1, b"take one")
    assert "has discarded the uncommitted changes" in result.stderr


def test_successful_exit_discards_the_changes_if_the_library_skips_its_close(
    path: truckee.Path,
) -> None:
    """Up to fsspec 2026.9, `OpenFile.close` ends at the first error of a `flush`."""
    program = """
        import fsspec.core
        body = "for file in self.fobjects[::-1]: file.flush(); file.close()"
        exec(f"def close_objects(self):\\n {body}", vars(fsspec.core))
        fsspec.core.OpenFile.close = fsspec.core.close_objects
        with fsspec.open(f"truckee://{path}", "wt", compression="gzip") as stream:
            stream.write("half")
            sys.exit(0)
    """
    result = run_program(path, program)
    assert (result.returncode, path.read_bytes()) == (1, b"take one")
    assert "has discarded the uncommitted changes" in result.stderr


@pytest.mark.parametrize(
    "manager",
    [
        "fsspec.open(f'truckee://{path}', 'r')",
        "fsspec.open(f'truckee://{path}', 'rb')",
        "fsspec.open(f'truckee://{path}', 'r+b')",
        "io.TextIOWrapper(path.open('rb', buffering=0))",
    ],
)
def test_successful_exit_succeeds_without_changes(path: truckee.Path, manager: str) -> None:
    program = f"""
        import fsspec, io, sys
        with {manager} as stream:
            stream.read()
            sys.exit(0)
    """
    result = run_program(path, program)
    assert (result.returncode, result.stderr) == (0, "")


def test_exception_discards_the_changes_of_pandas(path: truckee.Path) -> None:
    table = pandas.DataFrame({"name": ["x"] * 1000 + ["\u20ac"]})
    with pytest.raises(UnicodeEncodeError), path.open("wb") as stream:
        table.to_csv(stream, encoding="ascii")
    assert path.read_bytes() == b"take one"
    with pytest.raises(UnicodeEncodeError):
        table.to_csv(f"truckee://{path}", encoding="ascii")
    gc.collect()
    assert path.read_bytes() == b"take one"
    table.to_csv(f"truckee://{path}")
    assert path.read_text().endswith("1000,\u20ac\n")


def test_exception_discards_the_changes_of_standard_writers(path: truckee.Path) -> None:
    with pytest.raises(KeyError), codecs.getwriter("utf-16")(path.open("wb")) as writer:
        writer.write("half")
        raise KeyError
    with pytest.raises(KeyError), path.open("wb") as stream, wave.open(stream, "wb") as sound:
        sound.setparams((1, 2, 48000, 0, "NONE", ""))
        sound.writeframes(b"half")
        raise KeyError
    assert path.read_bytes() == b"take one"


def test_final_close_discards_after_a_chained_exception(path: truckee.Path) -> None:
    with pytest.raises(IndexError), contextlib.closing(path.open("wb")) as stream:
        try:
            try:
                with zipfile.ZipFile(stream, "w"):
                    raise KeyError
            except KeyError as error:
                raise ValueError from error
        except ValueError:
            raise IndexError from None
    assert path.read_bytes() == b"take one"


def test_truncation_in_the_handler_of_a_librarys_exception_is_committed(path: truckee.Path) -> None:
    stream = path.open("wb")
    try:
        with zipfile.ZipFile(stream, "w"):
            raise KeyError
    except KeyError:
        stream.truncate(0)
        stream.close()
    assert path.read_bytes() == b""


def test_archive_in_an_unclosed_file_raises_its_conflict(
    path: truckee.Path, rival_path: truckee.Path
) -> None:
    with pytest.raises(truckee.ConflictError), zipfile.ZipFile(path.open("wb"), "w") as archive:
        archive.writestr("scene", "take two")
        rival_path.write_bytes(b"rival")
    assert path.read_bytes() == b"rival"


def test_exception_discards_the_text_of_a_wrapper_in_an_exit_stack(path: truckee.Path) -> None:
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.enter_context(io.TextIOWrapper(stack.enter_context(path.open("wb")))).write("half")
        raise KeyError
    assert path.read_bytes() == b"take one"


def test_exception_discards_the_changes_in_a_closing_block(path: truckee.Path) -> None:
    with pytest.raises(KeyError), contextlib.closing(path.open("w")) as stream:
        stream.write("half")
        raise KeyError
    assert path.read_bytes() == b"take one"


def test_exception_handler_saves_through_contextlib(path: truckee.Path) -> None:
    try:
        raise KeyError
    except KeyError:
        with contextlib.ExitStack() as stack:
            stack.enter_context(io.TextIOWrapper(path.open("wb"))).write("first")
        assert path.read_bytes() == b"first"
        with contextlib.closing(path.open("w")) as stream:
            stream.write("second")
    assert path.read_bytes() == b"second"


def test_failed_workbook_of_pandas_is_discarded(path: truckee.Path) -> None:
    url = f"truckee://{path}"
    with pytest.raises(Exception, match="cannot be used in worksheets"):
        pandas.DataFrame({"name": ["first", "bell\a"]}).to_excel(url, engine="openpyxl")
    gc.collect()
    assert path.read_bytes() == b"take one"
    try:
        raise KeyError
    except KeyError:
        pandas.DataFrame({"name": ["report"]}).to_excel(url, engine="openpyxl")
    assert list(pandas.read_excel(url)["name"]) == ["report"]


def test_finalizer_of_an_archive_leaves_the_commit_to_its_file(path: truckee.Path) -> None:
    with pytest.raises(KeyError), path.open("wb") as stream:
        zipfile.ZipFile(stream, "w").writestr("first", "half")
        gc.collect()
        raise KeyError
    assert path.read_bytes() == b"take one"
    zipfile.ZipFile(path.open("wb"), "w").writestr("only", "take two")
    gc.collect()
    assert zipfile.ZipFile(io.BytesIO(path.read_bytes())).read("only") == b"take two"


def write_unclosed_sound(stream: Any) -> None:
    sound = wave.open(stream, "wb")  # noqa: SIM115
    sound.setparams((1, 2, 48000, 0, "NONE", ""))
    sound.writeframes(b"half")


def write_unclosed_dataset(stream: Any) -> None:
    h5py.File(stream, "w")["points"] = [1]


HAS_NO_FRAME = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 389")


@pytest.mark.parametrize(
    "write_part", [write_unclosed_sound, pytest.param(write_unclosed_dataset, marks=HAS_NO_FRAME)]
)
def test_finalizer_of_a_library_leaves_the_commit_to_its_file(
    path: truckee.Path, write_part: Callable[[Any], None]
) -> None:
    with pytest.raises(KeyError), path.open("w+b") as stream:
        write_part(stream)
        gc.collect()
        raise KeyError
    assert path.read_bytes() == b"take one"


@pytest.mark.parametrize("write_part", [write_unclosed_sound, write_unclosed_dataset])
def test_unclosed_file_of_an_unclosed_writer_commits(
    path: truckee.Path, write_part: Callable[[Any], None]
) -> None:
    write_part(path.open("w+b"))
    gc.collect()
    assert path.read_bytes() != b"take one"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 390")
def test_transaction_has_more_files_than_descriptors(path: truckee.Path) -> None:
    program = """
        import resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
        with (file_system := fsspec.filesystem("truckee")).transaction:
            for index in range(128):
                file_system.pipe_file(f"{path}{index}", b"x")
    """
    result = run_program(path, program)
    if result.returncode != 0 and "Too many open files" not in result.stderr:
        raise RuntimeError(result.stderr)
    assert result.returncode == 0


def test_failed_archive_of_numpy_is_discarded(path: truckee.Path) -> None:
    with pytest.raises(ValueError, match="inhomogeneous"), path.open("wb") as stream:
        numpy.savez(stream, points=[1], ragged=[[1], [2, 3]])
    assert path.read_bytes() == b"take one"
    with path.open("wb") as stream:
        numpy.savez(stream, points=[1])
    assert numpy.load(io.BytesIO(path.read_bytes()))["points"] == [1]


@pytest.mark.parametrize("calls_tell", [False, True])
@pytest.mark.parametrize("mode", ["w", "r+", "a"])
def test_exception_discards_the_text_of_every_fsspec_url(
    path: truckee.Path, mode: str, calls_tell: bool
) -> None:
    file = fsspec.open(f"truckee://{path}", mode)
    with pytest.raises(KeyError), file if calls_tell else file.open() as stream:
        stream.write("half")
        raise KeyError(stream.tell() if calls_tell else None)
    assert path.read_bytes() == b"take one"


def test_truncation_of_an_fsspec_url_commits_nothing(path: truckee.Path) -> None:
    with fsspec.open(f"truckee://{path}", "r+") as stream:
        stream.write("new")
        stream.truncate()
        assert path.read_bytes() == b"take one"
    assert path.read_bytes() == b"new"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the wrapper's tell calls flush")
def test_exception_discards_the_text_of_an_io_wrapper_after_tell(path: truckee.Path) -> None:
    with pytest.raises(KeyError), io.TextIOWrapper(path.open("wb")) as stream:
        stream.write("half")
        raise KeyError(stream.tell())
    assert path.read_bytes() == b"take one"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unclosed file commits")
def test_exception_discards_the_changes_of_an_unclosed_file(path: truckee.Path) -> None:
    result = run_program(path, "(stream := path.open('w')).write('half')\nraise KeyError")
    if result.returncode != 1 or path.read_bytes() not in (b"take one", b"half"):
        raise RuntimeError(result.stderr)
    assert path.read_bytes() == b"take one"


class UnlistedWriter:
    """A library's writer that flushes its stream at the end of any `with` block."""

    def __init__(self, stream: Any) -> None:
        self.stream = stream

    def __enter__(self) -> Any:
        return self.stream

    def __exit__(self, *details: object) -> None:
        self.stream.flush()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 304: a flush commits")
def test_exception_discards_the_changes_of_an_unlisted_library(path: truckee.Path) -> None:
    with pytest.raises(KeyError), path.open("wb") as stream, UnlistedWriter(stream) as writer:
        writer.write(b"half")
        raise KeyError
    assert path.read_bytes() == b"take one"
