"""Turns dicts and arrays into the files that the command line takes. It does all the checking."""

import contextlib
import copy
import re
import tempfile
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import tomli_w

from .command import BadInput, StrPath

JobSpec = StrPath | Mapping[str, Any]

_PATH_KEYS = (("field", "files"), ("particles", "file"), ("physics", "source"))


@contextlib.contextmanager
def job_file(
    job: JobSpec,
    changes: Mapping[str, Any] | None,
    seeds: npt.ArrayLike | None,
    release: npt.ArrayLike | None,
) -> Iterator[Path]:
    """A file for the job, which lasts as long as the context. Complaints about it name the original."""
    if release is not None and seeds is None:
        raise BadInput("release: it gives a time for each seed, so give seeds too")
    if not isinstance(job, Mapping) and not changes and seeds is None:
        yield Path(job)
        return

    table = _plain(job) if isinstance(job, Mapping) else _load(Path(job))
    for key, value in (changes or {}).items():
        *sections, last = key.split(".")
        inner = table
        for section in sections:
            inner = inner.setdefault(section, {})
        if key == "physics.name":  # as with --set, it replaces the job's own physics
            inner.pop("source", None)
            inner.pop("parameters", None)
        inner[last] = _plain(value)
    _anchor_paths(table, Path.cwd() if isinstance(job, Mapping) else Path(job).absolute().parent)

    with tempfile.TemporaryDirectory(prefix="tidewright-") as folder:
        if seeds is not None:
            particles = table.setdefault("particles", {})
            particles.pop("count", None)
            particles.pop("region", None)
            particles["file"] = str(_write_seeds(Path(folder, "seeds.csv"), seeds, release))
        path = Path(folder, "job.toml" if isinstance(job, Mapping) else Path(job).name)
        path.write_text(tomli_w.dumps(table), encoding="utf-8")
        try:
            yield path
        except BadInput as error:
            raise BadInput(str(error).replace(f"{folder}/", "")) from None


def _load(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8"))
    except (OSError, tomllib.TOMLDecodeError) as error:
        raise BadInput(f"{path}: {error}") from None


def _plain(value: Any) -> Any:
    """A copy made of the types that TOML has."""
    if isinstance(value, Mapping):
        return {key: _plain(inner) for key, inner in value.items()}
    if isinstance(value, list | tuple):
        return [_plain(inner) for inner in value]
    if isinstance(value, np.datetime64):
        return value.astype("datetime64[us]").item()
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    return str(value) if isinstance(value, Path) else copy.copy(value)


def _anchor_paths(table: dict[str, Any], folder: Path) -> None:
    def anchored(value: Any, base: str) -> Any:
        if isinstance(value, list):
            return [anchored(inner, base) for inner in value]
        return str(Path(base, value)) if isinstance(value, str) else value

    for section, key in _PATH_KEYS:
        if isinstance(keys := table.get(section), dict) and key in keys:
            # `files` holds patterns, in which the folder's own name must match only itself.
            base = re.sub(r"[][*?{}\\]", r"\\\g<0>", str(folder)) if key == "files" else str(folder)
            keys[key] = anchored(keys[key], base)


def _write_seeds(path: Path, seeds: npt.ArrayLike, release: npt.ArrayLike | None) -> Path:
    positions = np.asarray(seeds, dtype=np.float64)
    if positions.ndim != 2 or positions.shape[1] not in (2, 3):
        raise BadInput(f"seeds: the shape is {positions.shape}; give (n, 3), or (n, 2) for a single level")
    columns = {name: map(repr, values.tolist()) for name, values in zip("xyz", positions.T)}
    if release is not None:
        times = np.asarray(release)
        if times.shape != (len(positions),):
            raise BadInput(f"release: the shape is {times.shape}; give one time for each of the seeds")
        if times.dtype.kind == "M":
            times = np.datetime_as_string(times, unit="ms")
        columns["time"] = map(str, times.tolist())
    with path.open("w") as file:
        print(*columns, sep=",", file=file)
        file.writelines(",".join(row) + "\n" for row in zip(*columns.values()))
    return path
