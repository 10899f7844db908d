"""Expands fsspec's patterns, so that a name which exists matches only itself."""

from __future__ import annotations

import contextlib
import glob
import os
from typing import Any, cast

from fsspec import AbstractFileSystem
from fsspec.core import has_magic
from fsspec.implementations.local import LocalFileSystem


class LiteralNameFileSystem(AbstractFileSystem):  # type: ignore[misc]
    def _escape_existing_names(self, pattern: str) -> str:
        """Makes the names that exist match only themselves, as `take[1]` would not."""
        names = pattern.split("/")
        escaped_names, follows_pattern = names.copy(), False
        for index, name in enumerate(names):
            if index == 0 or not has_magic(name):
                continue
            if follows_pattern:
                # A name without brackets matches itself, and needs no search.
                prefix = "/".join([*escaped_names[:index], glob.escape(name)])
                is_literal = "[" in name and bool(super().glob(prefix))
            else:
                is_literal = self.exists("/".join(names[: index + 1]))
            follows_pattern |= not is_literal
            if is_literal:
                escaped_names[index] = glob.escape(name)
        return "/".join(escaped_names)

    def _is_literal(self, path: str) -> bool:
        """Returns whether each name of `path` that has wildcard characters exists."""
        return self.exists(path) or self._escape_existing_names(path) == glob.escape(path)

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        """The names that exist are no patterns."""
        suffix = "/" if str(path).endswith("/") else ""
        pattern = self._escape_existing_names(self._strip_protocol(path))
        return super().glob(pattern + suffix, maxdepth, **options)

    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> list[str]:
        """A path that exists is no pattern."""
        if options.get("assume_literal"):
            return cast(list[str], super().expand_path(path, recursive, maxdepth, **options))
        items = [path] if isinstance(path, str | os.PathLike) else path
        paths = [self._strip_protocol(item) for item in items]
        literals = {item for item in paths if has_magic(item) and self._is_literal(item)}
        patterns = [item for item in paths if item not in literals]
        matches: set[str] = set()
        find_options = {"withdirs": True, **options}
        for literal in literals:
            matches.update(self.find(literal, maxdepth, **find_options) if recursive else [literal])
        with contextlib.suppress(FileNotFoundError) if literals else contextlib.nullcontext():
            matches.update(super().expand_path(patterns, recursive, maxdepth, **options))
        if not matches:
            raise FileNotFoundError(path)
        return sorted(matches)


class LocalSourceFileSystem(LiteralNameFileSystem, LocalFileSystem):  # type: ignore[misc]
    """Expands the sources of `put`."""
