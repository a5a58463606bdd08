"""A physics file imports what it would in a Python of its own, whatever this one has imported before."""

import contextlib
import importlib
import pickle
import sys
import threading
from collections.abc import Iterator
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from typing import Any

_STANDARD = Path(contextlib.__file__).parent
_lock = threading.RLock()


@contextlib.contextmanager
def importing_from(folder: Path, parameters: dict[str, Any]) -> Iterator[None]:
    """The user's own modules, and any of the same names as the folder's, are set aside meanwhile.

    Those that are imported in their place are forgotten afterwards. A parameter of a class from such a module is
    made again, or it would not equal the same thing in the physics.
    """
    with _lock:
        importlib.invalidate_caches()
        stale = {name for name in _packages() if _is_the_users(name) and _can_be_imported_again(name)}
        shadowed = stale | {name for name in _packages() if _is_shadowed(name, folder)}
        pickled = {name: _pickled(value) for name, value in parameters.items()} if stale else {}
        aside = {name: sys.modules.pop(name) for name in list(sys.modules) if name.partition(".")[0] in shadowed}
        before, path, keeps_none = _packages(), list(sys.path), sys.dont_write_bytecode
        sys.path.insert(0, str(folder))
        sys.dont_write_bytecode = True  # a .pyc would hide an edit within the same second
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _SourceFinder)
        try:
            yield
            again = [name for name in stale if _is_from_the_same_place(_spec(name), aside[name].__spec__)]
            for name, data in pickled.items():
                if any(module.encode() in data for module in again):
                    parameters[name] = pickle.loads(data)
        finally:
            sys.meta_path.remove(_SourceFinder)
            new = _packages() - before
            forgotten = shadowed | {name for name in new if _is_the_users(name)}
            for name in [name for name in list(sys.modules) if name.partition(".")[0] in forgotten]:
                del sys.modules[name]
            sys.modules.update(aside)
            sys.path[:], sys.dont_write_bytecode = path, keeps_none


class _SourceLoader(SourceFileLoader):
    """It reads no .pyc that another import has left."""

    def path_stats(self, path: str) -> Any:
        raise OSError


class _SourceFinder:
    @staticmethod
    def find_spec(fullname: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(fullname, path, target)
        if not spec or not spec.origin or type(spec.loader) is not SourceFileLoader:
            return None
        if not _is_installed(Path(spec.origin)) and _STANDARD not in Path(spec.origin).parents:
            spec.loader = _SourceLoader(fullname, spec.origin)
        return spec


def _pickled(value: Any) -> bytes:
    try:
        return pickle.dumps(value)
    except Exception:  # an object may refuse with any
        return b""


def _can_be_imported_again(name: str) -> bool:
    """Not if it was loaded under some other name than its file's, or if its import is what has called us."""
    spec = _spec(name)
    is_running = any(getattr(_spec(each), "_initializing", False) for each in _with_submodules(name))
    return spec is not None and not is_running and (not spec.origin or name in Path(spec.origin).with_suffix("").parts[-2:])


def _is_from_the_same_place(a: ModuleSpec | None, b: ModuleSpec | None) -> bool:
    return bool(a and b and Path(a.origin or "").resolve() == Path(b.origin or "").resolve())


def _packages() -> set[str]:
    """Those at the top level, but for Python's own and the two that a physics is compiled with."""
    names = {name for name in list(sys.modules) if "." not in name and not name.startswith("__")}
    return {name for name in names - {"numpy", "tidewright"} if not _is_pythons(name)}


def _is_pythons(name: str) -> bool:
    """A user's module may have one of their names, such as `wave`."""
    if name not in sys.stdlib_module_names:
        return False
    spec = _spec(name)
    file = Path(spec.origin or "") if spec and spec.has_location else Path()
    return file.suffix != ".py" or _STANDARD in file.parents


def _spec(name: str) -> ModuleSpec | None:
    return getattr(sys.modules.get(name), "__spec__", None)


def _is_shadowed(name: str, folder: Path) -> bool:
    ours, theirs = PathFinder.find_spec(name, [str(folder)]), _spec(name)
    if not ours or not theirs:
        return bool(ours and ours.origin)
    if not ours.origin:  # a plain folder, which yields to any other module
        return not theirs.origin
    return not theirs.origin or Path(ours.origin).resolve() != Path(theirs.origin).resolve()


def _is_the_users(name: str) -> bool:
    """Installed packages stay, and so do those with compiled parts, which cannot be imported twice."""
    top = _spec(name)
    if top is None or _is_installed(Path(top.origin or "")):
        return False
    files = [Path(spec.origin) for spec in map(_spec, _with_submodules(name)) if spec and spec.origin]
    return all(file.suffix == ".py" and not _is_installed(file) for file in files)


def _is_installed(file: Path) -> bool:
    return bool({"site-packages", "dist-packages"} & set(file.parts))


def _with_submodules(name: str) -> list[str]:
    return [each for each in list(sys.modules) if each.partition(".")[0] == name]
