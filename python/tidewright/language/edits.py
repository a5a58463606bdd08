"""A physics file gets the modules that the session has loaded. It is refused if one has been edited since.

Python keeps no record of the text that it loaded, so a digest of each of the user's files is put on its module's spec.
A reload makes a new spec.
"""

import ast
import contextlib
import hashlib
import inspect
import sys
from collections.abc import Iterator
from importlib.machinery import ModuleSpec, PathFinder
from importlib.util import resolve_name
from pathlib import Path
from types import ModuleType
from typing import Any

from ..command import BadInput

_NOT_THE_USERS = {Path(contextlib.__file__).parent, Path(__file__).parents[1]}


def refuse_edited_modules(physics: ModuleType, source: bytes) -> None:
    """Those that the physics file imports, directly or through others of the user's."""
    waiting = [*_imports(source, ""), *_modules_in(physics)]
    seen = set()
    while waiting:
        name = waiting.pop()
        spec = _spec(sys.modules.get(name))
        if name in seen or not spec or (text := _users_text(spec)) is None:
            continue
        seen.add(name)
        if _first_digest(spec, text) != hashlib.sha256(text).digest():
            raise BadInput(
                f"physics: {spec.origin} has been edited since this session loaded it; call importlib.reload on "
                f"`{name}`, and then on any module that imports from it, or restart Python"
            )
        waiting += _imports(text, spec.parent or "")


def _modules_in(physics: ModuleType) -> list[str]:
    """These may have come from importlib.import_module."""
    return [spec.name for each in vars(physics).values() if type(each) is ModuleType and (spec := _spec(each))]


def _imports(source: bytes, package: str) -> Iterator[str]:
    """Whatever its import statements name that may be a module, with the packages above."""
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):  # a reload has failed, and said so
        return
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            names = [each.name for each in node.names]
        elif isinstance(node, ast.ImportFrom) and node.level <= package.count(".") + bool(package):
            above = resolve_name("." * node.level + (node.module or ""), package)
            names = [f"{above}.{each.name}" for each in node.names]
        else:
            continue
        for name in names:
            while name:
                yield name
                name = name.rpartition(".")[0]


def _spec(module: object) -> ModuleSpec | None:
    spec = inspect.getattr_static(module, "__spec__", None)  # which wakes no lazy module
    return spec if isinstance(spec, ModuleSpec) else None


def _users_text(spec: ModuleSpec) -> bytes | None:
    file = Path(spec.origin or "")
    if file.suffix != ".py" or {"site-packages", "dist-packages"} & set(file.parts):
        return None
    try:
        return file.read_bytes() if _NOT_THE_USERS.isdisjoint(file.parents) else None
    except OSError:
        return None


def _first_digest(spec: ModuleSpec, text: bytes) -> object:
    return vars(spec).setdefault("_tidewright_digest", hashlib.sha256(text).digest())


def _note(spec: ModuleSpec | None) -> bool:
    """Whether it is the user's."""
    if not spec or (text := _users_text(spec)) is None:
        return False
    _first_digest(spec, text)
    return True


class _NotingFinder:
    """It stands just before Python's own finder, and gives that one's answer."""

    @staticmethod
    def find_spec(fullname: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(fullname, path, target)
        return spec if _note(spec) else None


def _watch_imports() -> None:
    """What is loaded already is taken as its file is now."""
    for module in list(sys.modules.values()):
        _note(_spec(module))
    if PathFinder in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _NotingFinder)


_watch_imports()
