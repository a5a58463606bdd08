"""A physics file gets the modules that the session has loaded, and those may be older than their files.

If it uses one that is not known to be current, a fresh interpreter must make the same program of it.
"""

import contextlib
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from ..command import BadInput
from .imports import digests, is_current, users_modules
from .loading import load
from .physics import Physics
from .program import compile_physics


def refuse_edited_modules(source: str, physics: Physics, parameters: Mapping[str, Any]) -> None:
    """`physics` is what this session has loaded from `source`."""
    doubted = {file: spec.name for spec, file in users_modules() if not is_current(spec, file)}
    if not doubted:
        return
    used, fresh = _ask_a_fresh_interpreter(source, parameters)
    edited = [file for file in doubted if used is None or file.resolve() in used]
    if edited and (fresh is None or fresh != _program(physics, parameters)):
        raise BadInput(
            f"physics: {edited[0]} has been edited since Python started, and a fresh Python "
            f"{'cannot confirm the' if fresh is None else 'gets another'} physics; call importlib.reload on "
            f"`{doubted[edited[0]]}`, and then on any module that imports from it, or restart Python"
        )


def _program(physics: Physics, parameters: Mapping[str, Any]) -> str | None:
    with contextlib.suppress(BadInput):
        return compile_physics(physics, parameters, skips_printing=True)
    return None


def _ask_a_fresh_interpreter(source: str, parameters: Mapping[str, Any]) -> tuple[set[Path] | None, str | None]:
    """The user's files that it imports, and its program. Either is None if it does not get so far."""
    given = b""
    with contextlib.suppress(Exception):  # a parameter may be any object
        given = pickle.dumps(dict(parameters))
    # The session may have found a module in a folder that it has left since.
    homes = [file.parents[file.name == "__init__.py"] for spec, file in users_modules() if "." not in spec.name]
    folders = dict.fromkeys(os.path.abspath(str(each)) for each in [*sys.path, *homes, Path(__file__).parents[2]])
    with tempfile.NamedTemporaryFile(prefix="tidewright-") as answer:
        subprocess.run(
            [sys.executable, "-P", "-c", f"import {__name__} as edits; edits._answer()", source, answer.name],
            input=given,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(folders)},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            check=False,
        )
        used, program = pickle.loads(answer.read() or pickle.dumps((None, None)))
    return used, program


def _answer() -> None:
    parameters = None
    with contextlib.suppress(Exception):  # first, so that the physics shares their classes
        parameters = pickle.load(sys.stdin.buffer)
    physics = load(sys.argv[1])
    program = None if parameters is None else _program(physics, parameters)
    used = {file.resolve() for file in [*digests, *(file for _, file in users_modules())]}
    Path(sys.argv[2]).write_bytes(pickle.dumps((used, program)))
