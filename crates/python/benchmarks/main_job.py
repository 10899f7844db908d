"""Times verified reads and durable edits from threads, each with a written file of its own.

Usage: main_job.py DIRECTORY_TARGET THREAD_COUNT. The `main_job` example of `truckee-bench` is the
same load through the Rust library.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import truckee

FILE_BYTES = 64 << 20
OPERATION_COUNT = 5000
SIZE_WEIGHTS = [30, 20, 15, 12, 10, 8, 5]

Operation = tuple[int, int, bytes | None]
Job = tuple[truckee.File, bytearray, list[Operation]]


def prepare_job(path: truckee.Path) -> Job:
    contents = bytearray(random.randbytes(FILE_BYTES))
    path.write_bytes(contents)
    operations = []
    for shift in random.choices(range(len(SIZE_WEIGHTS)), SIZE_WEIGHTS, k=OPERATION_COUNT):
        length = 4096 << shift
        offset = int(random.random() ** 3 * (FILE_BYTES - length)) // 4096 * 4096
        data = random.randbytes(length) if random.random() < 0.2 else None
        operations.append((offset, length, data))
    return path.open_file(), contents, operations


def run_job(job: Job) -> None:
    file, contents, operations = job
    for offset, length, data in operations:
        if data is None:
            assert file.read(offset, length) == contents[offset : offset + length]
        else:
            file.write(offset, data)
            contents[offset : offset + length] = data


def run_benchmark(directory_target: str, thread_count: int) -> None:
    directory = truckee.Client().get_path(directory_target)
    jobs = [prepare_job(directory / f"main-job-{index}") for index in range(thread_count)]
    start_time = time.perf_counter()
    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(run_job, jobs))
    print(f"{thread_count * OPERATION_COUNT / (time.perf_counter() - start_time):.0f} operations/s")
    for index, (file, _, _) in enumerate(jobs):
        file.truncate(0)
        file.delete_all_versions()
        (directory / f"main-job-{index}").unlink()


if __name__ == "__main__":
    run_benchmark(sys.argv[1], int(sys.argv[2]))
