"""Runs the `tidewright` program. It is this package's only way to a cluster."""

import contextlib
import functools
import json
import os
import re
import shutil
import signal
import stat
import subprocess
import sys
import tempfile
import urllib.parse
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path

StrPath = str | os.PathLike[str]

_TOLD_STATUS = r"\ntidewright ends with (\d+)\n"


class TidewrightError(Exception):
    """A command failed. The message is the one that the command line prints."""


class BadInput(TidewrightError, ValueError):
    """The message names the file, the key and the remedy."""


def _checkouts() -> Iterator[Path]:
    yield Path(__file__).resolve().parents[2]
    import importlib.metadata  # it is slow to import

    try:
        origin = importlib.metadata.distribution("tidewright").read_text("direct_url.json")
    except importlib.metadata.PackageNotFoundError:
        return
    if origin:  # pip notes the folder that it installed from
        yield Path(urllib.parse.unquote(urllib.parse.urlparse(json.loads(origin)["url"]).path)).parent


def _is_open(folder: Path) -> bool:
    """To all, or to a group whose members cannot replace each other's files."""
    mode = folder.stat().st_mode
    return bool(mode & stat.S_IWOTH or mode & stat.S_IWGRP and mode & stat.S_ISVTX)


def _could_be_planted(path: Path) -> bool:
    """Whether a stranger has made part of the way to it, in an open folder such as /tmp."""
    package = Path(__file__).resolve()
    trusted = (0, os.geteuid(), package.stat().st_uid)
    return any(
        _is_open(part.parent) and part.lstat().st_uid not in trusted
        for part in (path, *path.parents)
        if part not in package.parents
    )


@functools.cache
def _usual_program() -> str:
    if (shipped := Path(__file__).parent / "bundle/bin/tidewright").is_file():  # in the wheel
        return str(shipped)
    for checkout in _checkouts():
        if (built := checkout / "build/bin/tidewright").is_file() and not _could_be_planted(built):
            return str(built)
    if found := shutil.which("tidewright"):
        return found
    raise TidewrightError("cannot find the tidewright program: run `make`, put it on PATH, or set TIDEWRIGHT_BIN")


def program() -> str:
    """$TIDEWRIGHT_BIN, or else the wheel's own, or that built in the checkout that this package came from, or PATH's."""
    return os.environ.get("TIDEWRIGHT_BIN") or _usual_program()


def environment() -> dict[str, str]:
    """The program compiles a job file's physics with this same Python, which has the user's packages."""
    return {"TIDEWRIGHT_PYTHON": sys.executable, **os.environ}


@contextlib.contextmanager
def started(*arguments: object, apart: bool = False) -> Iterator["subprocess.Popen[str]"]:
    """The program at work, with pipes for its input and output. Raises at the end if it has failed.

    If it is `apart`, a terminal's interrupt does not reach it.
    """
    command, pipe = [program(), *map(str, arguments)], subprocess.PIPE
    # It then ends with this thread, even if Python is killed. A cluster is not left half started or stopped.
    tie = {} if arguments[0] in ("up", "down") else {"TIDEWRIGHT_CALLER": str(os.getpid())}
    settings = environment() | tie | {"TIDEWRIGHT_TELL_STATUS": "1"}
    with tempfile.TemporaryFile("w+", errors="replace") as said:
        process = subprocess.Popen(
            command, stdin=pipe, stdout=pipe, stderr=said, text=True, env=settings, start_new_session=apart
        )
        try:
            yield process
            process.wait()
        finally:  # a notebook's interrupt reaches only this process
            process.terminate()
            process.wait()
            with contextlib.suppress(BrokenPipeError), process:  # it closes the pipes
                pass
        said.seek(0)
        text = said.read()
    # If SIGCHLD is ignored, or a handler reaps the child, its status is lost, and `subprocess` makes that 0.
    told = re.findall(_TOLD_STATUS, text)
    status = process.returncode or (int(told[-1]) if told else 0)
    # Lines of progress may come before the messages.
    before, *messages = ("\n" + re.sub(_TOLD_STATUS, "", text)).split("\ntidewright: ")
    for warning in [message for message in messages if message.startswith("warning: ")]:
        messages.remove(warning)
        warnings.warn(warning.removeprefix("warning: ").partition("\n")[0], stacklevel=2)
    reason = "\n".join(messages).strip()
    if status != 0:
        kind = BadInput if status == 2 else TidewrightError
        raise kind(reason or before.strip() or f"`tidewright {arguments[0]}` ended with status {status}")
    if not told and signal.getsignal(signal.SIGCHLD) != signal.SIG_DFL:
        raise TidewrightError(
            reason or f"`tidewright {arguments[0]}` did not finish; to learn why, leave SIGCHLD at its default"
        )


def run(*arguments: object, meanwhile: Callable[[], None] | None = None) -> str:
    """Returns what the command printed. `meanwhile` is called a few times a second while it runs."""
    with started(*arguments) as process:
        while True:
            try:
                return process.communicate(timeout=0.3 if meanwhile else None)[0]
            except subprocess.TimeoutExpired:
                assert meanwhile
                meanwhile()


def main() -> None:
    """The wheel's `tidewright` command."""
    os.execve(program(), [program(), *sys.argv[1:]], environment())
