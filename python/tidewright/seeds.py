"""Seeds as people have them, turned into the file that the command line takes."""

import difflib
import itertools
import re
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from .command import BadInput
from .headers import dates_in
from .times import bare, moment_text, widened

Columns = dict[str, Any]  # by name, each with a value for every seed

ALIASES = {
    **dict.fromkeys(("x", "lon", "longitude"), "x"),
    **dict.fromkeys(("y", "lat", "latitude"), "y"),
    **dict.fromkeys(("z", "depth", "level"), "z"),
    "time": "time",
}
_VALUES_JUDGED = 100  # of an unused column, as in src/job/unused_columns.cpp
_ROWS_AT_ONCE = 8192
_MEANINGS = ("standard_name", "long_name")  # they may say what a height is counted from
_SALINITIES = ("sea_water_salinity", "sea_water_practical_salinity", "sea_surface_salinity")
_NO_NAME = r"(column_|f|_)?\d+"  # what polars, pyarrow and pandas call a column that has none


class SeedTable(Columns):
    """The columns by what they give, with what the user's own said of themselves. The program judges that."""

    def __init__(self, columns: Columns, given: Mapping[str, tuple[str, Any]], arguments: Collection[str]) -> None:
        super().__init__(columns)
        self.names = [name for name, _ in given.values()]
        # Parcels' users call metres lon and lat. That is clear only if they cannot be degrees.
        as_named = set("xyz" if (abs(columns["x"]) <= 360).all() and (abs(columns["y"]) <= 90).all() else "z")
        self.headings = [name if ours in as_named else ours for ours, (name, _) in given.items()]
        # Those that no other column can rival: an argument, a longitude that is written as x, or x beside the value X.
        self.chosen = [
            ours
            for (ours, (name, _)), heading in zip(given.items(), self.headings)
            if heading in ALIASES.values() and (name in arguments or name.lower() != heading or heading.upper() in given)
        ]
        self.chosen += ["height"] * ("height" in arguments)
        self.attributes: dict[str, dict[str, str]] = {}
        for (ours, (_, values)), heading in zip(given.items(), self.headings):
            # A coordinate's zero is zero in any units, though not from any datum. A value's may be 0 degC.
            has_units = columns[ours].any() if ours in ("x", "y", "z") else ours != "time"
            for attributes in map(attributes_of, _parts_of(values)) if has_units or ours == "z" else ():
                if kept := {key: text for key, text in attributes.items() if (ours in ("z", "height") if key in _MEANINGS else has_units)}:
                    add_attributes(self.attributes, heading, kept)
        # pandas gives each column the attributes of its table, which may speak of any.
        shared = [each.attrs.get("units") for _, each in given.values() if isinstance(each, pd.Series)]
        for (_, values), heading in zip(given.values(), self.headings):
            units = values.attrs.get("units") if isinstance(values, pd.Series) else None
            if "units" in self.attributes.get(heading, {}) and not isinstance(units, Mapping | None):
                if list(map(str, shared)).count(str(units)) > 1:
                    self.attributes[heading]["table_units"] = self.attributes[heading].pop("units")


def _parts_of(values: Any) -> list[Any]:
    """Those that may have attributes. Each item of a list has its own."""
    if not isinstance(values, list | tuple):
        return [values]
    return [part for each in values if not isinstance(each, float | int | np.generic) for part in _parts_of(each)]


def add_attributes(noted: dict[str, dict[str, str]], name: str, attributes: dict[str, str]) -> None:
    """If values of one name differ in their attributes, the later ones go under NAME#2 and so on."""
    for key in itertools.chain([name], (f"{name}#{number}" for number in itertools.count(2))):
        if noted.setdefault(key, attributes) == attributes:
            return


def attributes_of(values: Any) -> dict[str, str]:
    """The units, direction and meaning that xarray, pandas, netCDF4, pint or astropy keep with an array."""
    found = dict(getattr(values, "attrs", {}))
    if isinstance(values, pd.Series):  # it has its table's, which may be by column
        found = {key: each.get(values.name) if isinstance(each, Mapping) else each for key, each in found.items()}
    holder = values.data if isinstance(values, xr.DataArray) else values
    if not isinstance(holder, pd.Series | pd.DataFrame):
        for key, theirs in (("units", "unit"), *((key, key) for key in ("units", "positive", *_MEANINGS))):
            found[key] = getattr(holder, theirs, found.get(key))
    if str(found.get("standard_name")) in _SALINITIES and str(found.get("units")) in ("1", "1e-3", "0.001"):
        found["units"] = "psu"  # CF has given it both, for the same numbers
    return {key: str(found[key]) for key in ("units", "positive", *_MEANINGS) if found.get(key) is not None and str(found[key])}


def columns_of(seeds: Any, more: Mapping[str, Any], keywords: Collection[str]) -> SeedTable:
    """`seeds` is None, rows of x, y and z, or anything with named columns. A lone value is for all seeds."""
    given: dict[str, tuple[str, Any]] = {}
    named = [*_named(seeds), *more.items()]
    taken = {name if name in keywords else ALIASES.get(name.lower()) for name, _ in named} | {None}
    named += [(n, each) for n, each in _labels(seeds) if (n if n in keywords else ALIASES.get(n.lower())) not in taken]
    lacking = [keyword for keyword in keywords if keyword not in dict(named)]
    # An index of another name may be a mere label, so only its capitals make it a near miss.
    named += [(name, each) for name, each in _labels(seeds) if name not in dict(named) and _alike(name, lacking)]
    heights = _heights_in(named, _labels(seeds), more)
    for name, values in named + [each for each in heights.items() if each[0] not in dict(named)]:
        ours = name if name in keywords or name in heights else ALIASES.get(name.lower())
        if not ours:
            if near := _alike(name, lacking) or difflib.get_close_matches(name, keywords, 1, cutoff=0.8):
                raise BadInput(f"seeds: the physics has no `{name}`; did you mean `{near[0]}`? If not, drop the column")
            continue
        if ours in given:
            raise BadInput(f"seeds: `{name}` gives {ours} a second time; remove one")
        given[ours] = name, values
    aligned = _aligned(dict(given.values()), is_one_dataset=_has_dimensions(seeds))
    columns = {ours: _checked(name, aligned[name], ours) for ours, (name, _) in given.items()}
    if "x" not in columns or "y" not in columns:
        raise BadInput("seeds: name the columns x and y, or lon and lat; z and time may be given too")
    shapes = {name: values.shape for name, values in columns.items() if values.size != 1}
    if len(set(shapes.values())) > 1:
        raise BadInput(f"seeds: their shapes differ: {shapes}; give each one value, or one for every seed")
    shape = next(iter(shapes.values()), (1,))
    if 0 in shape:
        raise BadInput("seeds: there are none")
    flat = {name: np.broadcast_to(values.ravel(), int(np.prod(shape))) for name, values in columns.items()}
    return SeedTable(flat, given, more)


def _heights_in(named: list[tuple[str, Any]], labels: list[tuple[str, Any]], arguments: Collection[str]) -> Columns:
    """Without a z, the program takes such a column for metres above the ground, if the field has levels and a ground."""
    if any(ALIASES.get(name.lower()) == "z" for name, _ in named):
        if "height" in arguments:
            raise BadInput("seeds: both z and `height` say where they start; remove one")
        return {}
    sizes = {1, *(np.size(each) for name, each in named if name.lower() in ALIASES)}
    return {
        name: each
        for name, each in labels + named
        if name.lower() == "height" and (name in arguments or np.size(each) in sizes and _holds_numbers(each))
    }


def unused_columns(seeds: Any, columns: SeedTable) -> dict[str, list[str]]:
    """The first values of each, as text. The program judges whether one was meant to be used."""
    labels = _labels(seeds)
    if isinstance(seeds, pd.DataFrame) and seeds.index.names == [None] and seeds.index.dtype.kind not in "iu":
        labels = [("index", seeds.index)]
    named = dict(labels + _named(seeds))
    named |= {f"{name} (the index)": each for name, each in labels if named[name] is not each and name.lower() not in ALIASES}
    count, texts = len(columns["x"]), {}
    for name, each in named.items():
        if name in columns or name in columns.names or ALIASES.get(name.lower()) in ("z", "time", name.lower()):
            continue
        if np.prod(getattr(each, "shape", ())) <= count:  # a Dataset's other variables may be of any size
            values = pd.Series(each).to_numpy() if isinstance(each, list) else np.asarray(each).ravel()
            values = values[~pd.isna(values)]
            first = values[: min(count, _VALUES_JUDGED)].copy()
            if len(values) > len(first) and (values.dtype.kind != "O" or isinstance(first[0], str)):
                first[-1] = values[len(first) - 1 + np.argmax(values[len(first) - 1 :] != first[0])]  # it may be sorted
            shown = pd.to_timedelta(first) if first.dtype.kind == "m" else first  # as a file would have them
            texts[name] = [" ".join(str(x).split())[:200] for x in shown]
    return texts


def with_pythons_remedies(message: str, argument: str) -> str:
    """A job file's keys for the seeds' times become arguments. `argument` is the one that takes a column of times."""
    if "For the one that does" in message:
        message = message.replace("add under [particles]", "drop the other, or give the columns as arguments, as in")
        return re.sub(r"columns\.(\w+) = (.*)", lambda m: f"{argument if m[1] == 'time' else m[1]}=seeds[{m[2]}]", message)
    message = re.sub(
        r"(?<=no time of day,) add under \[particles\]\n  columns\.time = (.*)",
        lambda m: f" give the times apart, as in\n  {argument}=seeds.pop({m[1]})",
        message,
    )
    message = re.sub(r"(?<=If these values are that already,) add under \[particles\]\n.*", " call them z", message)
    message = re.sub(r"(?<=at the start,) add under \[particles\]\n  release ?= ?", " give\n  release=", message)
    return re.sub(
        r"(?:line \d+: |seed \d+: |(?<=seeds: )seeds: )?(the column .*)add under \[particles\]\n  columns\.time = (.*)(\n.*\n  )release ?= ?(.*)",
        lambda m: f"{m[1]}give it (an index, after reset_index()) as\n  {argument}=seeds[{m[2]}]{m[3]}release={m[4]}",
        message,
    )


def _alike(name: str, keywords: Collection[str]) -> list[str]:
    """Those that differ from it only in capitals. Single letters may well mean different things."""
    return [keyword for keyword in keywords if len(name) > 1 and keyword.lower() == name.lower()]


def other_numbers(seeds: Any) -> list[str]:
    """The columns that could be starting values."""
    named = dict(_labels(seeds) + _named(seeds))
    if hasattr(seeds, "variables"):  # its other variables may be of any shape
        size = max((each.size for name, each in named.items() if ALIASES.get(name.lower()) in ("x", "y")), default=1)
        named = {name: each for name, each in named.items() if name in seeds.data_vars or each.size == size}
    # A physics in C++ is offered them all, and `time [s]` would then pass for a column that is used.
    named = {name: each for name, each in named.items() if not re.fullmatch(r"(?i)\W*time\W*([\[(].*)?", name)}
    return [name for name, each in named.items() if name.lower() not in ALIASES and _holds_numbers(each)]


def _holds_numbers(column: Any) -> bool:
    """A table that was transposed has them as objects, and one that was read carelessly as text."""
    values = np.asarray(column)
    if values.dtype.kind not in "OUS":
        return values.dtype.kind in "biuf"
    try:
        return not _holds_times(values) and bool(np.isfinite(_floats(values)).any())
    except (TypeError, ValueError, OverflowError):
        return False


def _floats(values: Any) -> Any:
    """A blank is NaN, so that a column of numbers does not pass for text because one is missing."""
    try:
        return values.astype(np.float64)
    except (TypeError, ValueError):
        cells = values.astype(object)
        is_blank = np.vectorize(lambda each: isinstance(each, str | bytes) and not each.strip(), [bool])
        return np.where(pd.isna(cells) | is_blank(cells), np.nan, cells).astype(np.float64)


def _holds_times(values: Any) -> bool:
    """Among objects too, numpy would make a duration or a date a count of its units."""
    if values.dtype.kind != "O":
        return values.dtype.kind in "mM"
    return any(isinstance(bare(each), np.timedelta64 | np.datetime64) for each in values.flat)


def doubtful_names(seeds: Any) -> list[str]:
    """The columns that give a place or hold no numbers, unless a physics has a keyword of that name."""
    never_keywords = ("x", "y", "z", "lon", "lat", "time")
    return [
        name
        for name, each in dict(_labels(seeds) + _named(seeds)).items()
        if name not in never_keywords and (name.lower() in ALIASES or not _holds_numbers(each))
    ]


def floats_in(columns: Columns | None) -> list[str]:
    return [name for name, values in (columns or {}).items() if values.dtype.kind == "f"]


def _named(seeds: Any) -> list[tuple[str, Any]]:
    if seeds is None:
        return []
    if hasattr(seeds, "variables"):  # an xarray Dataset
        return [(str(name), seeds[name]) for name in seeds.variables]
    if hasattr(seeds, "keys") and any(isinstance(name, str) for name in seeds.keys()):
        return [(str(name), seeds[name]) for name in seeds.keys()]
    if isinstance(seeds, tuple) and _gives_places(fields := getattr(seeds, "_fields", ())):
        return list(zip(fields, seeds))
    if named := _named_by_rows(seeds) if isinstance(seeds, Sequence) else _named_by_table(seeds):
        return named
    if str(getattr(seeds, "dtype", "")).startswith("Struct("):  # polars gives numpy its values without names
        raise BadInput("seeds: it is one column of structs; give a table, as its .struct.unnest() is")
    rows = np.asanyarray(seeds)
    if rows.dtype.names:
        return [(name, rows[name]) for name in rows.dtype.names]
    if rows.ndim != 2 or rows.shape[1] not in (2, 3):
        raise BadInput(f"seeds: the shape is {rows.shape}; give (n, 3), or (n, 2) for a single level")
    if isinstance(seeds, list | tuple) and isinstance(seeds[0], list | tuple) and any(map(attributes_of, _parts_of(seeds))):
        return list(zip("xyz", map(list, zip(*seeds))))
    return list(zip("xyz", rows.T))


def _named_by_table(table: Any) -> list[tuple[str, Any]]:
    """Nothing, if its columns have no names."""
    if not (names := _names_along(table, -1)):
        if _gives_places(_names_along(table, 0)):
            raise BadInput("seeds: its rows are named as its columns should be; transpose it")
        return []
    if isinstance(table, pd.DataFrame | pd.Series | xr.DataArray):
        cells: Any = table if isinstance(table, xr.DataArray) else table.iloc
        return [(name, cells[:, at]) for at, name in enumerate(names) if table.ndim == 2]
    try:
        return [(name, np.asanyarray(table[name])) for name in names]
    except (TypeError, LookupError):
        raise BadInput(f"seeds: cannot take the columns {', '.join(names)} from it; give a dict of arrays") from None


def _named_by_rows(rows: Sequence[Any]) -> list[tuple[str, Any]]:
    """Nothing, if their values have no names."""
    if set(map(type, rows)) <= {list, tuple, np.ndarray}:
        return []
    names = [_names_along(row, -1) for row in rows]
    if any(each != names[0] for each in names):
        raise BadInput("seeds: its rows do not all have the same names in the same order; give a dict of arrays")
    values = [[row[key] for key in row.keys()] if hasattr(row, "keys") else list(row) for row in rows if names[0]]
    return list(zip(names[0], map(list, zip(*values))))


def _names_along(table: Any, axis: int) -> list[str]:
    """Those of a table's rows (0), or of the columns (-1) of a table or a row. They may be on any level of labels."""
    levels: list[Any]
    if isinstance(table, xr.DataArray):
        labels = [each for each in table.coords.values() if each.ndim == 1]
        levels = [each.values.tolist() for each in labels if each.dims[0] == table.dims[axis]]
    elif isinstance(table, pd.DataFrame | pd.Series):
        index = table.axes[axis]
        levels = [index.get_level_values(at) for at in range(index.nlevels)]
    elif axis == 0 or isinstance(table, np.ndarray):
        levels = []
    elif hasattr(table, "keys"):
        levels = [table.keys()]
    else:
        levels = [getattr(table, key) for key in ("_fields", "column_names", "columns") if hasattr(table, key)][:1]
    texts = [
        [each.decode(errors="replace") if isinstance(each, bytes) else str(each) for each in level]
        for level in levels
        if any(isinstance(each, str | bytes) for each in level)
    ]
    named = [names for names in texts if not all(re.fullmatch(_NO_NAME, name) for name in names)]
    return max(named, key=lambda names: (_gives_places(names), len(set(names))), default=[])


def _gives_places(names: Collection[str]) -> bool:
    return {"x", "y"} <= {ALIASES.get(name.lower()) for name in names}


def _labels(seeds: Any) -> list[tuple[str, Any]]:
    """The named levels of a DataFrame's index. Each stands for a column, unless there is one that says the same."""
    if not (hasattr(seeds, "iloc") and hasattr(seeds, "columns")):
        return []
    if not hasattr(seeds.index, "names"):
        raise BadInput("seeds: its index cannot be read; give a pandas DataFrame, as dask's .compute() does")
    return [(name, seeds.index.get_level_values(at)) for at, name in enumerate(seeds.index.names) if isinstance(name, str)]


def _has_dimensions(seeds: Any) -> bool:
    """A Dataset that was made of plain lists has one for each, and they mean nothing."""
    return hasattr(seeds, "variables") and any(each.ndim > 0 for each in seeds.data_vars.values())


def _aligned(columns: Columns, is_one_dataset: bool) -> Columns:
    """Values are paired by their places, so those that have named dimensions or labels must agree on the order."""
    many = {name: each for name, each in columns.items() if np.size(each) > 1}
    arrays = {name: each for name, each in many.items() if hasattr(each, "dims")}
    aligned = dict(columns)
    for name, each in arrays.items():
        first, like = next(iter(arrays.items()))
        if set(each.dims) == set(like.dims) and len(arrays) == len(many):
            aligned[name] = each.transpose(*like.dims)
        elif each.dims != like.dims and (is_one_dataset or set(each.dims) & set(like.dims)):
            raise BadInput(
                f"seeds: `{first}` lies on {like.dims} and `{name}` on {each.dims}; "
                "give all the same dimensions, as xarray.broadcast does"
            )
    _compare_labels(many)
    return aligned


def _compare_labels(columns: Columns) -> None:
    """pandas' labels, whatever their name, may be those of any dimension."""
    seen: list[tuple[str, Any, Any]] = []
    for name, each in columns.items():
        indexes = {None: each.index} if hasattr(each, "iloc") else getattr(each, "indexes", {})
        for dimension, index in indexes.items():
            rivals = [(first, its) for first, along, its in seen if along == dimension or None in (along, dimension)]
            for first, its in rivals:
                if _is_reordered(index, its):
                    raise BadInput(
                        f"seeds: `{first}` and `{name}` have their {dimension or its.name or 'index'} in different "
                        "orders; sort them alike, or give their .values"
                    )
            if not any(along == dimension and index.equals(its) for _, along, its in seen):
                seen.append((name, dimension, index))


def _is_reordered(index: Any, other: Any) -> bool:
    if len(index) != len(other) or index.equals(other):
        return False
    ours, theirs = list(map(_comparable, index)), list(map(_comparable, other))
    return set(ours) == set(theirs) and ours != theirs


def _comparable(label: Any) -> Any:
    """pd.NA, NaN and NaT do not equal themselves, and a list cannot be put in a set."""
    if isinstance(label, np.ndarray):
        label = label.tolist()
    if isinstance(label, tuple | list):
        return tuple(map(_comparable, label))
    if isinstance(label, set | dict):
        return frozenset(map(_comparable, label.items() if isinstance(label, dict) else label))
    if type(label).__hash__ is None:
        return repr(label)
    return None if pd.isna(label) else label


def _checked(name: str, given: Any, meaning: str) -> Any:
    if np.ma.is_masked(given):
        raise BadInput(f"seeds: `{name}` has masked values; remove those seeds")
    values = np.asarray(given)
    if meaning == "time":
        return np.vectorize(lambda x: widened(np.float32(x)), [float])(values) if values.dtype == np.float32 else values
    try:
        if values.dtype.kind == "c" or _holds_times(values):
            raise TypeError
        numbers = values if values.dtype.kind in "biu" else _floats(values)
    except (TypeError, ValueError, OverflowError):
        raise BadInput(f"seeds: `{name}` must hold plain numbers, and holds {values.dtype}") from None
    may_lack = meaning == "z" and name != "z"  # on a single level, which the program knows of
    if meaning in ("x", "y", "z") and not may_lack and not np.isfinite(numbers).all():
        raise BadInput(f"seeds: `{name}` is not finite for seed {np.argmin(np.isfinite(numbers))}; remove that seed")
    if meaning not in ("x", "y", "z") and numbers.dtype.kind == "f" and (np.abs(numbers) >= 2**53).any():
        texts = [str(each) for each in np.asarray(given, object).flat]
        if all(re.fullmatch(r"[+-]?\d+", text) for text in texts) and any(int(text) != float(text) for text in texts):
            return np.array(list(map(int, texts)), object).reshape(numbers.shape)  # the physics may need them whole
    return numbers


def _time_texts(times: Any) -> Any:
    if times.dtype.kind == "M":
        if np.isnat(times).any():
            raise BadInput(f"seeds: `time` is missing for seed {np.argmax(np.isnat(times))}; give each a time")
        return np.datetime_as_string(times, unit="us").tolist()
    if times.dtype.kind == "m":
        raise BadInput("seeds: `time` holds durations; add the start to them")
    return [f"{moment_text('seeds: time', time)}{'Z' * bool(getattr(time, 'tzinfo', None))}" for time in times.tolist()]


def _fits_doubles(values: Any) -> bool:
    return values.dtype.kind in "bf" or values.dtype.kind in "iu" and -(2**53) < values.min() <= values.max() < 2**53


def _numbered(times: Any) -> tuple[Any, list[str]]:
    """A number for each, and the texts that those stand for."""
    if times.dtype.kind == "M" and not np.isnat(times).any():
        numbers, distinct = pd.factorize(times.astype(np.int64))
        return numbers, _time_texts(distinct.astype(times.dtype))
    known: dict[str, int] = {}
    return np.array([known.setdefault(text, len(known)) for text in _time_texts(times)]), list(known)


def first_release(times: Any, end: Any, backward: bool) -> Any:
    """The earliest, or the latest if the run goes backward, as it does to an `end` that no seed is before."""
    if times.dtype.kind in "Miuf" and not pd.isna(times).any():
        times = np.array([times.min(), times.max()])
    texts = [*_numbered(times)[1], "" if end is None else str(moment_text("end", end))]
    *moments, last = dates_in(texts)
    if not any(moments):  # a synthetic flow's
        *moments, last = (None if np.isnan(x) else [float(x)] * 2 for x in map(_number_in, texts))
    if not (known := sorted(filter(None, moments))):
        return None
    return known[-1 if backward or last and last[0] <= known[0][0] else 0][1]


def _number_in(text: str) -> float:
    try:
        return float(text)
    except ValueError:
        return np.nan


def write_seeds(path: Path, seeds: SeedTable, unused: Mapping[str, list[str]]) -> dict[str, Any]:
    """Returns the keys of [particles] that name them. Only the first rows are text; see src/job/packed_rows.hpp."""

    def one_line(text: str) -> str:
        return re.sub("[\0\r\n]", " ", text)

    def quoted(text: str) -> str:
        return '"' + one_line(text).replace('"', '""') + '"'

    keys = {"file": path.name, "columns": {name: name for name in seeds.chosen}}
    keys = {key: value for key, value in keys.items() if value}
    columns: Columns = seeds
    times: list[str] = []
    if "time" in columns:
        numbers, times = _numbered(columns["time"])
        columns, times = columns | {"time": numbers}, [one_line(time).strip() for time in times]
    count = len(columns["x"])
    written = min(count, _VALUES_JUDGED) if all(map(_fits_doubles, columns.values())) else count
    cells = [
        [quoted(times[x]) if name == "time" else repr(x) for x in (values[:written] * 1).tolist()]
        for name, values in columns.items()
    ]
    rows = itertools.zip_longest(*cells, *(map(quoted, texts) for texts in unused.values()), fillvalue="")
    with path.open("w", encoding="utf-8", errors="replace") as table:
        table.writelines(",".join(row) + "\n" for row in itertools.chain([map(quoted, [*seeds.headings, *unused])], rows))
    if written == count:
        return keys
    with (packed := path.with_suffix(".bin")).open("wb") as file:
        file.write("".join([f"{len(columns)}\n", *(f"={time}\n" for time in times), "\n"]).encode(errors="replace"))
        for first in range(written, count, _ROWS_AT_ONCE):
            block = [values[first : first + _ROWS_AT_ONCE].astype(np.float64) for values in columns.values()]
            file.write(np.column_stack(block).tobytes())
    return keys | {"packed": packed.name}
