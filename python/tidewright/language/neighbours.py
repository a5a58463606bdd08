"""A physics file imports what it would in a Python of its own, whatever this one has imported before."""

import contextlib
import importlib
import sys
import threading
from collections.abc import Iterator
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path

_STANDARD = Path(contextlib.__file__).parent
_lock = threading.RLock()


@contextlib.contextmanager
def importing_from(folder: Path) -> Iterator[None]:
    """Modules of the same names as the folder's are set aside meanwhile. The user's own are forgotten afterwards."""
    with _lock:
        importlib.invalidate_caches()
        shadowed = {name for name in _packages() if _is_shadowed(name, folder)}
        aside = {name: sys.modules.pop(name) for name in list(sys.modules) if name.partition(".")[0] in shadowed}
        before, path, keeps_none = _packages(), list(sys.path), sys.dont_write_bytecode
        sys.path.insert(0, str(folder))
        sys.dont_write_bytecode = True  # a .pyc would hide an edit within the same second
        try:
            yield
        finally:
            new = _packages() - before
            forgotten = shadowed | {name for name in new if _is_the_users(name)}
            for name in [name for name in list(sys.modules) if name.partition(".")[0] in forgotten]:
                del sys.modules[name]
            sys.modules.update(aside)
            sys.path[:], sys.dont_write_bytecode = path, keeps_none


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
    specs = [_spec(each) for each in list(sys.modules) if each.partition(".")[0] == name]
    files = [Path(spec.origin) for spec in specs if spec and spec.origin]
    is_installed = any({"site-packages", "dist-packages"} & set(file.parts) for file in files)
    return _spec(name) is not None and not is_installed and all(file.suffix == ".py" for file in files)
