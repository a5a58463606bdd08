"""Runs the `tidewright` program. It is this package's only way to a cluster."""

import functools
import importlib.metadata
import json
import os
import shutil
import subprocess
import urllib.parse
from collections.abc import Callable, Iterator
from pathlib import Path

StrPath = str | os.PathLike[str]


class TidewrightError(Exception):
    """A command failed. The message is the one that the command line prints."""


class BadInput(TidewrightError, ValueError):
    """The message names the file, the key and the remedy."""


def _checkouts() -> Iterator[Path]:
    yield Path(__file__).resolve().parents[2]
    try:
        origin = importlib.metadata.distribution("tidewright").read_text("direct_url.json")
    except importlib.metadata.PackageNotFoundError:
        return
    if origin:  # pip notes the folder that it installed from
        yield Path(urllib.parse.unquote(urllib.parse.urlparse(json.loads(origin)["url"]).path)).parent


@functools.cache
def _usual_program() -> str:
    for checkout in _checkouts():
        if (built := checkout / "build/bin/tidewright").is_file():
            return str(built)
    if found := shutil.which("tidewright"):
        return found
    raise TidewrightError("cannot find the tidewright program: run `make`, put it on PATH, or set TIDEWRIGHT_BIN")


def program() -> str:
    """$TIDEWRIGHT_BIN, or else the one built in the checkout that this package came from, or else PATH's."""
    return os.environ.get("TIDEWRIGHT_BIN") or _usual_program()


def run(*arguments: object, meanwhile: Callable[[], None] | None = None) -> str:
    """Returns what the command printed. `meanwhile` is called a few times a second while it runs."""
    command = [program(), *map(str, arguments)]
    pipe = subprocess.PIPE
    with subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True, errors="replace"
    ) as process:
        try:
            while True:
                try:
                    output, complaint = process.communicate(timeout=0.3 if meanwhile else None)
                    break
                except subprocess.TimeoutExpired:
                    assert meanwhile
                    meanwhile()
        except BaseException:  # a notebook's interrupt reaches only this process
            process.terminate()
            raise
    if process.returncode == 0:
        return output
    # Lines of progress may come before the message.
    message = ("\n" + complaint).split("\ntidewright: ", 1)[-1].strip()
    kind = BadInput if process.returncode == 2 else TidewrightError
    raise kind(message or f"`tidewright {arguments[0]}` ended with status {process.returncode}")
