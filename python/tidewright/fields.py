"""A field as people have it, turned into a job's [field]."""

import contextlib
import glob
import json
import os
import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import cftime
import numpy as np
import pandas as pd
import xarray as xr

from .command import BadInput, run
from .fills import note_fills
from .job_file import escaped, job_file
from .limits import blank_plain_marks, check_joined_codes, check_other_packings, check_plain_marks, settle_limits
from .netcdf import open_raw, write
from .origins import Origin, origins_of

# East, north and the vertical. Names that are known come first, and then CF's standard names.
_NAMES = [
    ("u", "v", "w omega"),
    ("U", "V", "W OMEGA"),
    ("uo", "vo", "wo"),
    ("vozocrtx", "vomecrty", "vovecrtz"),
    ("UVEL", "VVEL", "WVEL"),
    ("ua", "va", "wap wa"),
    ("uwnd", "vwnd", "omega"),
    ("water_u", "water_v", "water_w"),
    ("u_component_of_wind", "v_component_of_wind", "vertical_velocity"),
]
_STANDARD_NAMES = [
    r"(\w+_)?(eastward|x)_(wind|\w*velocity)\w*|sea_water_x_velocity",
    r"(\w+_)?(northward|y)_(wind|\w*velocity)\w*|sea_water_y_velocity",
    r"(up|down)ward_(air|sea_water)_velocity|lagrangian_tendency_of_air_pressure"
    r"|omega|vertical_air_velocity_expressed_as_tendency_of_pressure",
]
_CURRENTS = ("uo", "vozocrtx", "UVEL", "water_u")  # of those names, the ocean's own
_NOT_THE_FLOW = r"_ice_|stokes|tendency|shear|geostrophic|bolus|due_to"  # unless a file has nothing else
_SPEED_UNITS = r"(?i)(/|per) ?s|s(ec\w*)?(\^|\*\*)?[{(]?-1|^(knot|kt)s?$"
_RATE_UNITS = r"(?i)([cmk]?m|\w*met(er|re)s?+)[ ./*_]*(per[ _])?(s|min|h|d)"
_FLOW_WORDS = r"(?i)veloc|current|flow|speed|wind|ward|zonal|meridional|\b[uv]\b"
_VERTICAL_UNITS = r"(?i)([cmk]?m|\w*met(er|re)s?|h?pa|pascals?|mb|\w*bars?)[ ./*]*(per )?(s|min|h|d)"
_VERTICAL_WORDS = r"(?i)vertical|upward|downward|omega|\b[wz]\b|_z_|wvel|lagrangian"
_VERTICAL_WIND = (
    r"(?i)(vertical|upward|downward|\b[wz])[ _-]([a-z]+[ _]){0,2}(vel|wind|motion|current|speed|component)"
    r"|vert(ical)?_?vel|omega|wvel|dzdt|^w $|tendency.of.(air.)?pressure"
)
_NOT_THE_VERTICAL_WIND = r"(?i)shear|flux|settl|sink|fall|terminal|deviation|varia|bolus|eddy|due.to|draft|max"
# A field's vertical coordinate and built-in physics may need these, without the job's naming them.
_TEMPERATURES = {"t", "T", "ta", "temp", "temperature", "air", "air_temperature"}
_SURFACE_PRESSURES = r"(ln)?(sp|ps)|aps|psfc|(logarithm_of_)?surface_(air_)?pressure"
_EPOCH = "seconds since 1970-01-01"
_DURATIONS = {
    "days": "d|days?",
    "hours": "h|hrs?|hours?",
    "minutes": "mins?|minutes?",
    "seconds": "s|secs?|seconds?",
    "milliseconds": "ms|msecs?|milliseconds?",
    "microseconds": "us|microseconds?",
    "nanoseconds": "ns|nanoseconds?",
}
_SAME_CALENDARS = {"gregorian": "standard", "365_day": "noleap", "366_day": "all_leap"}
_REFERENCES = ("coordinates", "grid_mapping", "bounds", "formula_terms")


class _Variable(NamedTuple):
    standard_name: str
    is_speed: bool
    may_be_vertical: bool  # by its units, its description and its shape
    seems_vertical: bool  # and nothing else, whatever its name
    description: str
    axes: int


Variables = Mapping[str, _Variable]


def field_section(
    field: Any, options: Mapping[str, Any], read: Collection[str], operations: Collection[str], folder: Path
) -> dict[str, Any]:
    """The physics reads those variables, and has those operations. A Dataset is written into the folder."""
    if isinstance(field, Mapping) and not isinstance(field, xr.Dataset):
        section = {**field, **options}
        if "files" not in section:
            return section
    else:
        members = _members_of(field)
        section = dict(options)
        of_air = [name for name in ("air_temperature", "air_density") if name in operations and name not in read]
        is_standard_air = bool(of_air) and "temperature" not in section
        variables: Variables = {}
        if "wind" not in section:
            variables, unseen = _variables_of(members)
            with contextlib.suppress(*[BadInput] if unseen else []):
                section["wind"] = _wind_among(variables, unseen)
            if "wind" not in section:
                listed, is_sure = _listed_by_program(members, section.get("source") or _format_of(members[0][0]))
                section["wind"] = _wind_among({**variables, **listed}, [] if is_sure else unseen)
        elif is_standard_air:
            with contextlib.suppress(BadInput):  # the program reads some files that xarray cannot
                variables = _variables_of(members)[0]
        if is_standard_air and (hidden := [name for name in of_air if name in variables]):
            raise BadInput(
                f"field.{hidden[0]}() gives the standard atmosphere, and does not read the variable `{hidden[0]}`; "
                f'write field.scalar("{hidden[0]}", p), or field.{hidden[0]}(p, builtin=True), '
                'for which temperature="..." names the air\'s temperature'
            )
        if not isinstance(members[0], xr.Dataset):
            section.setdefault("source", _format_of(members[0][0]))
            section["files"] = [[_pattern(name) for name in member] for member in members]
    wind, scalars = section.get("wind", []), section.get("scalars", [])
    if isinstance(wind, str):
        raise BadInput('wind: give a name for each component, as in wind=["u", "v"]')
    scalars = [scalars] if isinstance(scalars, str) else list(scalars)
    section["scalars"] = [name for name in dict.fromkeys([*scalars, *read]) if name not in wind] or None
    if "files" not in section:
        paths = [folder / f"field-{number}.nc" for number in range(len(members))]
        for member, path in zip(members, paths):
            _write(member, list(wind), section["scalars"] or [], options, operations, path)
        section |= {"source": "netcdf", "files": [escaped(str(path)) for path in paths]}
    return section


def holds_datasets(field: Any) -> bool:
    return isinstance(field, xr.Dataset) or isinstance(field, list | tuple) and any(map(holds_datasets, field))


def _members_of(field: Any) -> list[Any]:
    """Each is a Dataset, or a list of paths."""

    def is_path(each: Any) -> bool:
        return isinstance(each, str | os.PathLike)

    if isinstance(field, xr.Dataset) or is_path(field):
        field = [field]
    items: list[Any] = list(field) if isinstance(field, Iterable) and not isinstance(field, xr.DataArray) else [None]
    if not items:
        raise BadInput("field: the list is empty; see whether its pattern matches any file")
    if all(isinstance(item, xr.Dataset) for item in items):
        return [_with_texts(item) for item in items]
    members = [items] if all(map(is_path, items)) else items
    if all(isinstance(member, list | tuple) and member and all(map(is_path, member)) for member in members):
        return [[os.fspath(path) for path in member] for member in members]
    raise BadInput(
        "field: give an xarray.Dataset, a file, a pattern or a list of files; "
        "or for an ensemble a list of Datasets, or of lists of files"
    )


def _with_texts(dataset: xr.Dataset) -> xr.Dataset:
    """h5py gives attributes as bytes, and some in arrays."""
    copy = dataset.copy()
    parts: list[Any] = [copy, *copy.variables.values()]
    for each in parts:
        each.attrs = {key: value if key == "_FillValue" else _as_text(value) for key, value in each.attrs.items()}
    return copy


def _as_text(value: Any) -> Any:
    """Unchanged unless it is made of text. An array may hold one text, its letters, or several texts."""
    if isinstance(value, bytes | bytearray):
        return value.decode(errors="replace")
    parts = value.ravel().tolist() if isinstance(value, np.ndarray) else value
    if not isinstance(parts, list | tuple) or not parts or not all(isinstance(each, str | bytes) for each in parts):
        return value
    if getattr(value, "dtype", None) == np.dtype("S1"):
        return _as_text(b"".join(parts))
    return _as_text(parts[0]) if len(parts) == 1 else [_as_text(each) for each in parts]


def _pattern(name: str) -> str:
    return escaped(name) if os.path.exists(name) else os.path.expanduser(name)


def _format_of(name: str) -> str:
    if re.search(r"\.zarr/?$", name) or os.path.isdir(name):
        return "zarr"
    for path in [name] if os.path.isfile(name) else _matches(name)[:1]:
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if file.read(4) == b"GRIB":  # such files often have no suffix
                return "grib"
    return "grib" if re.search(r"\.(grib|grb)[12]?$", name, re.IGNORECASE) else "netcdf"


def _texts_in(value: Any) -> list[str]:
    if isinstance(value, list | tuple | dict):  # the keys of `units` name variables too
        return [text for each in value for text in _texts_in(each)]
    return [value] if isinstance(value, str) else []


def _matches(name: str) -> list[str]:
    """As the program matches a pattern on this machine."""
    if os.path.exists(name):
        return [name]
    if braces := re.search(r"(?<!\\)\{((?:\\.|[^{}\\])*)\}", name):  # the innermost
        before, after = name[: braces.start()], name[braces.end() :]
        return sorted({path for each in re.split(r"(?<!\\),", braces[1]) for path in _matches(before + each + after)})
    pattern = re.sub(r"\\(.)|\[\^", lambda m: glob.escape(m[1]) if m[1] else "[!", os.path.expanduser(name))
    return sorted(glob.glob(pattern))


def _meaning_of(variable: xr.DataArray | xr.Variable) -> str:
    """As the program reads it. Fortran pads its texts."""
    return str(variable.attrs.get("standard_name", "")).partition("\0")[0].strip()


def _variables_in(dataset: xr.Dataset) -> dict[str, _Variable]:
    return {
        str(name): _Variable(
            _meaning_of(variable),
            _may_be_speed(variable, dataset),
            _may_be_vertical(variable),
            _seems_vertical(variable),
            _description_of(variable),
            _axes_of(variable),
        )
        for name, variable in dataset.data_vars.items()
    }


def _may_be_speed(variable: xr.DataArray, dataset: xr.Dataset) -> bool:
    """Ice also melts in cm/day, and much has no units. So those need another sign."""
    name, units, said = str(variable.name), *(str(variable.attrs.get(key, "")) for key in ("units", "long_name"))
    if units:
        is_rate = re.match(_RATE_UNITS, units) and (not said or re.search(_FLOW_WORDS, f"{name} {said}"))
        return bool(is_rate or re.search(_SPEED_UNITS, units))
    has_twin = any(name[:at] + chr(ord(c) + 1) + name[at + 1 :] in dataset for at, c in enumerate(name) if c in "uU")
    return variable.ndim >= 3 and bool(has_twin or re.search(_FLOW_WORDS, f"{name} {said}"))


def _description_of(variable: xr.DataArray) -> str:
    return " ".join(str(variable.attrs.get(key, "")) for key in ("standard_name", "long_name")).strip()


def _axes_of(variable: xr.DataArray) -> int:
    return sum(size > 1 and not re.search(r"(?i)time|^t$", str(name)) for name, size in variable.sizes.items())


def _may_be_vertical(variable: xr.DataArray) -> bool:
    said = _description_of(variable)
    has_its_units = re.match(_VERTICAL_UNITS, str(variable.attrs.get("units", "")))
    return bool(_axes_of(variable) >= 3 and has_its_units and (not said or re.search(_VERTICAL_WORDS, said)))


def _seems_vertical(variable: xr.DataArray) -> bool:
    said, units = _description_of(variable), str(variable.attrs.get("units", ""))
    if not _may_be_vertical(variable) or "2" in units or re.search(_NOT_THE_VERTICAL_WIND, said):
        return False
    is_pressure_rate = re.match(r"(?i)h?pa.*(/|per|[-⁻])", units)
    return bool(re.search(_VERTICAL_WIND, f"{variable.name} {said}") or not said and is_pressure_rate)


def _variables_of(members: list[Any]) -> tuple[Variables, list[str]]:
    """Those of every file, and what could not be looked into."""
    if isinstance(members[0], xr.Dataset):
        return {name: each for member in members for name, each in _variables_in(member).items()}, []
    variables: dict[str, _Variable] = {}
    unseen = []
    for name in dict.fromkeys(name for member in members for name in member):
        paths = [name] if "://" in name else _matches(name)
        if not paths:
            raise BadInput(f"field: there is no file {name}")
        for path in paths:
            if "://" in path or _format_of(path) == "grib":
                unseen.append(path)
                continue
            try:
                with open_raw(path) as dataset:
                    variables |= _variables_in(dataset)
            except (OSError, ValueError) as error:
                raise BadInput(f"field: {path} cannot be read: {error}") from None
    return variables, unseen


def _listed_by_program(members: list[Any], source: str) -> tuple[Variables, bool]:
    """It reads URLs and GRIB. With them, whether no vertical wind can have been missed."""
    files = [_pattern(name) for name in dict.fromkeys(name for member in members for name in member)]
    try:
        with job_file({"field": {"source": source, "files": files}}) as job:
            listing = json.loads(run("describe", "--variables", job))
    except BadInput:  # once the wind is named, the job says why
        return {}, False
    likenesses = {}
    for name, each in listing["variables"].items():
        sizes = {axis + "_" * (axis in listing["variables"]): 2 for axis, size in each["sizes"].items() if size > 1}
        likenesses[name] = xr.Variable(list(sizes), np.broadcast_to(0, list(sizes.values())), each["attrs"])
    variables = _variables_in(xr.Dataset(likenesses))
    others = variables.keys() - {name for *horizontal, _ in _NAMES for name in horizontal}
    may_rise = "etadot" in others or any(variables[name].may_be_vertical for name in others)
    return variables, listing["is_whole"] and not may_rise


def _wind_among(variables: Variables, unseen: Sequence[str]) -> list[str]:
    def meaning(pattern: str) -> list[str]:
        return [name for name, each in variables.items() if re.fullmatch(pattern, each.standard_name)]

    east, north, vertical = map(meaning, _STANDARD_NAMES)
    for u, v, w in _NAMES:
        if u in variables and v in variables:
            east = [u, *_rivals_of(u, east, variables)]
            north, vertical = [v], [name for name in w.split() if name in variables] or vertical
            break
    else:
        is_lesser = any(re.search(_NOT_THE_FLOW, variables[name].standard_name) for name in east + north)
        if is_lesser and any(each.is_speed and not each.standard_name for each in variables.values()):
            east = []
    if len(east) == 1 and not vertical:  # it may go by another model's name
        usual = {name for *_, w in _NAMES for name in w.split()} & variables.keys()
        vertical = [name for name in usual if variables[name].may_be_vertical]
    if len(east) != 1 or len(north) != 1 or len(vertical) > 1 or unseen and not vertical:
        among = f", from among {', '.join(variables)}" if variables else ""
        among += f" and those of {unseen[0]}" if variables and unseen else ""
        raise BadInput(f'wind: say which variables are the wind or the current, as in wind=["u", "v"]{among}')
    missed = [name for name, each in variables.items() if each.seems_vertical and name not in east + north]
    if missed and not vertical and variables[east[0]].axes >= 3:
        pair = f'"{east[0]}", "{north[0]}"'
        raise BadInput(
            f'wind: `{missed[0]}` may be the vertical wind; give wind=[{pair}, "{missed[0]}"], or else wind=[{pair}]'
        )
    return east + north + vertical


def _rivals_of(chosen: str, standard: Sequence[str], variables: Variables) -> list[str]:
    """The eastward components that may be meant as well. `standard` are those that have such a standard name.

    A model's own output has its flow in several forms, and an ocean's has the wind that drove it. Those are none.
    """
    ours = variables[chosen]
    usual = [u for u, v, _ in _NAMES if u != chosen and {u, v} <= variables.keys() and variables[u].is_speed]
    currents = [name for name in usual if name in _CURRENTS] + [
        name
        for name in standard
        if name != chosen
        and "sea_water" in (meaning := variables[name].standard_name)
        and not re.search(f"{_NOT_THE_FLOW}|barotropic", meaning)
    ]
    is_of_the_sea = chosen in _CURRENTS or re.search(r"(?i)water|current", ours.description)
    if not is_of_the_sea and re.search(r"(?i)wind|_ice_|stokes", ours.description) and currents:
        return currents
    rivals = usual if is_of_the_sea or ours.description else usual + currents
    return [name for name in rivals if variables[name].axes >= ours.axes]  # not a surface, nor a mean over depth


def _write(
    dataset: xr.Dataset,
    wind: Sequence[str],
    scalars: Collection[str],
    options: Mapping[str, Any],
    operations: Collection[str],
    path: Path,
) -> None:
    """Its values are written, and never the files that it came from, since it may have been changed."""
    for name in [*wind, *scalars]:
        if name not in dataset.data_vars:
            who = "wind" if name in wind else "the physics or `scalars`"
            raise BadInput(f"field: {who} names `{name}`, but it has only {', '.join(map(str, dataset.data_vars))}")
    sampled = {*wind, *scalars, *_texts_in(list(options.values()))}
    used = sampled | ({"height", "air_density"} & set(operations))  # the program asks which of the two is meant
    for each in dataset.variables.values():
        used.update(word for key in _REFERENCES for word in str((each.encoding | each.attrs).get(key, "")).split())
        sampled.update(str((each.encoding | each.attrs).get("formula_terms", "")).split())
    encodings = [dataset.encoding, *(each.encoding for each in dataset.variables.values())]
    # Coordinates remember them when changed values do not.
    sources = dict.fromkeys(str(each["source"]) for each in encodings if "source" in each)
    is_from_zarr = any("fill_value" in each for each in encodings)  # they do not remember where a store is
    has_store = any(each.keys() & {"compressor", "compressors"} for each in encodings)  # of Zarr 2 as well
    has_lost_file = has_store and not any(map(os.path.isdir, sources)) or not all(map(os.path.exists, sources))
    unused = [
        name
        for name, variable in dataset.data_vars.items()
        if variable.ndim >= max(4, dataset[wind[0]].ndim)
        and name not in used
        and _meaning_of(variable) != "air_pressure"  # it shows that the levels' labels are nominal
        and not any(word in _TEMPERATURES or _is_surface_pressure(word) for word in (name, _meaning_of(variable)))
    ]
    copy = dataset.drop_vars(unused).copy()
    copy.encoding, copy.attrs = {}, _writable(copy.attrs)
    counted = {}
    for key, variable in copy.variables.items():
        if isinstance(variable.dtype, pd.DatetimeTZDtype):
            raise BadInput(f"field: `{key}` has a time zone; give it in UTC without one, as pandas' tz_convert(None) does")
        words = (key, _meaning_of(variable))
        is_sampled = key in copy.data_vars and (key in sampled or any(map(_is_surface_pressure, words)))
        own_first = sorted(sources, key=lambda each: each != variable.encoding.get("source"))
        origins = origins_of(str(key), dataset, own_first) if is_sampled else []
        check_joined_codes(str(key), variable, origins)
        note_fills(variable, origins)
        settle_limits(str(key), variable, is_sampled, own_first, copy.indexes)
        has_forgotten_fill = is_from_zarr and not origins and "dtype" not in variable.encoding
        if key in wind:
            check_other_packings(str(key), variable, origins)
            if has_forgotten_fill:
                blank_plain_marks(variable)
        if is_sampled and has_forgotten_fill:
            check_plain_marks(str(key), variable)
        if is_sampled:
            _recall_units_of_time(str(key), variable, origins, has_lost_file)
        encoding = _encoding_of_times(str(key), variable, is_sampled, options)
        _forget_packing(variable)
        if encoding is None:
            counted[key] = _counted_in(str(options["calendar"]), str(key), variable)
        else:
            variable.encoding |= encoding
    copy.update(counted)
    write(copy, path)


def _is_surface_pressure(name: object) -> bool:
    return bool(re.fullmatch(_SURFACE_PRESSURES, str(name).lower()))


def _writable(attributes: Mapping[Any, Any]) -> dict[Any, Any]:
    return {
        key: value if np.asarray(value).dtype.kind in "iufSU" and np.ndim(value) < 2 else str(value)
        for key, value in attributes.items()
    }


def _forget_packing(variable: xr.Variable) -> None:
    """Packed again, values that were changed could overflow."""
    variable.encoding = {key: variable.encoding[key] for key in _REFERENCES if key in variable.encoding}
    variable.attrs = _writable(variable.attrs)
    if variable.dtype.kind == "f" and "_FillValue" not in variable.attrs:
        variable.encoding["_FillValue"] = None  # xarray's NaN would take the place of the library's default
    if _calendar_of(variable):
        variable.attrs = {key: value for key, value in variable.attrs.items() if key not in ("units", "calendar")}


def _calendar_of(variable: xr.Variable) -> str:
    """Empty unless it holds dates."""
    if variable.dtype.kind == "O" and variable.size:
        return str(getattr(variable.values.flat[0], "calendar", ""))
    return "proleptic_gregorian" if variable.dtype.kind == "M" else ""


def _recall_units_of_time(name: str, variable: xr.Variable, origins: Sequence[Origin], has_lost_file: bool) -> None:
    """A physics reads the file's own numbers. Dates that came from no file are seconds since 1970."""
    is_date = bool(_calendar_of(variable))
    if "units" in variable.encoding or not (is_date or variable.dtype.kind == "m"):
        return
    pattern = r"\w+ since .*" if is_date else r"(day|hour|minute|\w*second)s?"
    said = {(str(each.stored.get("units")), str(each.stored.get("calendar", "standard"))) for each in origins}
    said = {each for each in said if re.fullmatch(pattern, each[0])}
    is_described = variable.attrs.keys() & {"standard_name", "long_name"}  # or it may as well be the user's own
    if len(said) == 1 and (is_described or not origins[0].is_guess):
        variable.encoding = variable.encoding | dict(zip(("units", "calendar"), said.pop()))
    elif said or not is_date or has_lost_file:
        raise BadInput(
            f"field: `{name}` holds {'dates' if is_date else 'durations'}, and nothing tells in which units a physics "
            f"is to read them; make numbers of them, or set ds[{name!r}].encoding['units']"
        )


def _encoding_of_times(
    name: str, variable: xr.Variable, is_sampled: bool, options: Mapping[str, Any]
) -> dict[str, Any] | None:
    """None if its dates must be counted in the job's calendar.

    A physics reads the file's own numbers, and it is they that `calendar` and `units` give another meaning.
    """
    own, encoding = _calendar_of(variable), variable.encoding
    as_stored = {"units": encoding["units"], "dtype": "float64"} if "units" in encoding else {}
    units = options["units"].get(name) if isinstance(options.get("units"), Mapping) else None
    if variable.dtype.kind == "m" and units and not as_stored:  # xarray would choose a unit of its own
        return {"units": _unit_of_durations(name, str(units)), "dtype": "float64"}
    if not own:
        return as_stored if variable.dtype.kind == "m" else {}
    said = _usual_name(encoding.get("calendar", "standard"))
    if not as_stored or said != own and (variable.dtype.kind, said) != ("M", "standard"):  # converted since
        as_stored, said = {}, own
    is_overruled = _usual_name(options.get("calendar", said)) != said
    if as_stored and (is_sampled or units or is_overruled):
        return as_stored | {"calendar": said}
    if units and not re.fullmatch(rf"{_EPOCH}([ T]00:00(:00)?Z?)?", str(units)):
        raise BadInput(f"units: `{name}` holds dates, and no numbers that could be in {units}; leave it out")
    return None if is_overruled else {"units": _EPOCH, "dtype": "float64"}


def _unit_of_durations(name: str, units: str) -> str:
    for unit, spellings in _DURATIONS.items():
        if re.match(rf"(?i)\s*({spellings})\b", units):
            return unit
    raise BadInput(f"units: `{name}` holds durations, which cannot be counted in {units}; use {', '.join(_DURATIONS)}")


def _usual_name(calendar: object) -> str:
    return _SAME_CALENDARS.get(name := str(calendar).lower(), name)


def _counted_in(calendar: str, name: str, dates: xr.Variable) -> xr.Variable:
    def seconds(date: Any) -> float:
        if pd.isna(date):
            return np.nan
        date = date if hasattr(date, "calendar") else pd.Timestamp(date)
        parts = (date.year, date.month, date.day, date.hour, date.minute, date.second, date.microsecond)
        try:
            return float(cftime.date2num(cftime.datetime(*parts, calendar=calendar), _EPOCH))
        except ValueError:
            raise BadInput(f"calendar: `{name}` has {date}, which is no day of {calendar!r}; correct one") from None

    numbers = np.reshape([seconds(date) for date in dates.values.flat], dates.shape)
    return xr.Variable(dates.dims, numbers, dates.attrs | {"units": _EPOCH, "calendar": calendar}, dates.encoding)
