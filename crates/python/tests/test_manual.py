"""The examples of docs/python.md."""

import pathlib
import re

from local_grid import LocalGrid

MANUAL_PATH = pathlib.Path(__file__).parents[3] / "docs/python.md"


def test_examples_run(grid: LocalGrid) -> None:
    exec("\n".join(re.findall(r"```python\n(.*?)```", MANUAL_PATH.read_text(), re.DOTALL)), {})
    arguments = ["read", "studio:shots/reel.mov", "--offset=40GiB", "--length=8"]
    assert grid.run_command(*arguments) == b"take two"
