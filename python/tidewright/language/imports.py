"""Whether the user's modules in this session are what their files hold now.

Python keeps no record of the text that it loaded. A module is known to be current if its file is older than this
interpreter, or is the same as at every import.
"""

import contextlib
import hashlib
import os
import sys
import time
from collections.abc import Iterator, Mapping
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from inspect import getattr_static
from pathlib import Path
from typing import Any

_NOT_THE_USERS = {Path(contextlib.__file__).parent, Path(__file__).parents[1]}
_FORKED = 0x40  # the kernel's PF_FORKNOEXEC

digests: dict[Path, set[bytes | None]] = {}  # of each file, whenever it was imported; None if one is not known


def users_modules() -> Iterator[tuple[ModuleSpec, Path]]:
    for module in list(sys.modules.values()):
        spec = getattr_static(module, "__spec__", None)  # which wakes no lazy module
        if isinstance(spec, ModuleSpec) and (file := _users_file(spec)):
            yield spec, file


def _users_file(spec: ModuleSpec) -> Path | None:
    file = Path(spec.origin or "")
    if file.suffix != ".py" or {"site-packages", "dist-packages"} & set(file.parts):
        return None
    return file if _NOT_THE_USERS.isdisjoint(file.parents) and os.access(file, os.R_OK) else None


def _digest(file: Path) -> bytes:
    return hashlib.sha256(file.read_bytes()).digest()


def is_current(spec: ModuleSpec, file: Path) -> bool:
    if file in digests:
        return digests[file] == {_digest(file)}
    return file.stat().st_ctime < _STARTED and not _cache_may_hide_an_edit(spec, file)


def _cache_may_hide_an_edit(spec: ModuleSpec, file: Path) -> bool:
    """A .pyc knows its source's time only to the second."""
    edited = file.stat().st_mtime
    return bool(spec.cached and os.path.exists(spec.cached) and int(edited) <= os.path.getmtime(spec.cached) <= edited)


def _start_of(process: int) -> float:
    """When the interpreter started. A forked one has its parent's modules."""
    try:
        stat = Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return 0.0
    if int(stat[6]) & _FORKED:
        return _start_of(int(stat[1]))
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + int(stat[19]) / os.sysconf("SC_CLK_TCK")


class _LoaderWithoutCache(SourceFileLoader):
    def path_stats(self, path: str) -> Mapping[str, Any]:
        raise OSError


class _NotingFinder:
    """It stands just before Python's own finder, and gives that one's answer."""

    @staticmethod
    def find_spec(fullname: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(fullname, path, target)
        if not spec or not (file := _users_file(spec)):
            return None
        digests.setdefault(file, {None} if target else set()).add(_digest(file))  # a reload has a target
        if _cache_may_hide_an_edit(spec, file):
            spec.loader = _LoaderWithoutCache(fullname, str(file))
        return spec


_STARTED = _start_of(os.getpid())
digests.update({file: {_digest(file) if is_current(spec, file) else None} for spec, file in users_modules()})
if PathFinder in sys.meta_path:
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _NotingFinder)
