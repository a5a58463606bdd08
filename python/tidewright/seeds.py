"""Seeds as people have them, turned into the file that the command line takes."""

import difflib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from .command import BadInput
from .times import moment_text

Columns = dict[str, Any]  # by name, each with a value for every seed

ALIASES = {
    **dict.fromkeys(("x", "lon", "longitude"), "x"),
    **dict.fromkeys(("y", "lat", "latitude"), "y"),
    **dict.fromkeys(("z", "depth", "level"), "z"),
    "time": "time",
}


def columns_of(seeds: Any, more: Mapping[str, Any], keywords: Collection[str]) -> Columns:
    """`seeds` is None, rows of x, y and z, or anything with named columns. A lone value is for all seeds."""
    columns: Columns = {}
    for name, values in [*_named(seeds), *more.items()]:
        ours = name if name in keywords else ALIASES.get(name.lower())
        if not ours:
            if near := difflib.get_close_matches(name, keywords, 1, cutoff=0.8):
                raise BadInput(f"seeds: the physics has no `{name}`; did you mean `{near[0]}`? If not, drop the column")
            continue
        if ours in columns:
            raise BadInput(f"seeds: `{name}` gives {ours} a second time; remove one")
        columns[ours] = _checked(name, values, ours)
    if "x" not in columns or "y" not in columns:
        raise BadInput("seeds: name the columns x and y, or lon and lat; z and time may be given too")
    shapes = {name: values.shape for name, values in columns.items() if values.size != 1}
    if len(set(shapes.values())) > 1:
        raise BadInput(f"seeds: their shapes differ: {shapes}; give each one value, or one for every seed")
    shape = next(iter(shapes.values()), (1,))
    if 0 in shape:
        raise BadInput("seeds: there are none")
    return {name: np.broadcast_to(values.ravel(), int(np.prod(shape))) for name, values in columns.items()}


def other_numbers(seeds: Any) -> list[str]:
    """The columns that could be starting values."""
    names = [name for name in seeds.keys() if isinstance(name, str)] if hasattr(seeds, "keys") else []
    return [name for name in names if name.lower() not in ALIASES and np.asarray(seeds[name]).dtype.kind in "biuf"]


def floats_in(columns: Columns | None) -> list[str]:
    return [name for name, values in (columns or {}).items() if values.dtype.kind == "f"]


def _named(seeds: Any) -> list[tuple[str, Any]]:
    if seeds is None:
        return []
    if hasattr(seeds, "variables"):  # an xarray Dataset
        return [(str(name), variable.values) for name, variable in seeds.variables.items()]
    if hasattr(seeds, "keys") and any(isinstance(name, str) for name in seeds.keys()):
        return [(str(name), seeds[name]) for name in seeds.keys()]
    rows = np.asanyarray(seeds)
    if rows.dtype.names:
        return [(name, rows[name]) for name in rows.dtype.names]
    if rows.ndim != 2 or rows.shape[1] not in (2, 3):
        raise BadInput(f"seeds: the shape is {rows.shape}; give (n, 3), or (n, 2) for a single level")
    return list(zip("xyz", rows.T))


def _checked(name: str, given: Any, meaning: str) -> Any:
    if np.ma.is_masked(given):
        raise BadInput(f"seeds: `{name}` has masked values; remove those seeds")
    values = np.asarray(given)
    if meaning == "time":
        return values
    try:
        if values.dtype.kind in "mMc":
            raise TypeError
        numbers = values if values.dtype.kind in "biu" else values.astype(np.float64)
    except (TypeError, ValueError):
        raise BadInput(f"seeds: `{name}` must hold plain numbers, and holds {values.dtype}") from None
    if meaning in ("x", "y", "z") and not np.isfinite(numbers).all():
        raise BadInput(f"seeds: `{name}` is not finite for seed {np.argmin(np.isfinite(numbers))}; remove that seed")
    return numbers


def _time_texts(times: Any) -> Any:
    if times.dtype.kind == "M":
        if np.isnat(times).any():
            raise BadInput(f"seeds: `time` is missing for seed {np.argmax(np.isnat(times))}; give each a time")
        return np.datetime_as_string(times, unit="us").tolist()
    if times.dtype.kind == "m":
        raise BadInput("seeds: `time` holds durations; add the start to them")
    return [str(moment_text("seeds: time", time)) for time in times.tolist()]


def write_seeds(path: Path, columns: Columns) -> None:
    def texts(name: str, values: Any) -> Any:
        return _time_texts(values) if name == "time" else map(repr, (values * 1).tolist())

    with path.open("w", encoding="utf-8") as file:
        print(*columns, sep=",", file=file)
        file.writelines(",".join(row) + "\n" for row in zip(*(texts(*column) for column in columns.items())))
