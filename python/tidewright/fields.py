"""A field as people have it, turned into a job's [field]."""

import contextlib
import glob
import os
import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from .command import BadInput
from .job_file import escaped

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
    r"(up|down)ward_(air|sea_water)_velocity|lagrangian_tendency_of_air_pressure",
]
# A field's vertical coordinate and built-in physics may need these, without the job's naming them.
_TEMPERATURES = {"t", "T", "ta", "temp", "temperature", "air", "air_temperature"}
_REFERENCES = ("coordinates", "grid_mapping", "bounds", "formula_terms")

Variables = Mapping[str, tuple[str, tuple[int, ...]]]  # by name: the standard name, and the sizes above 1


def field_section(field: Any, options: Mapping[str, Any], read: Iterable[str], folder: Path) -> dict[str, Any]:
    """`read` names the variables that the physics reads. A Dataset is written into the folder."""
    if isinstance(field, Mapping) and not isinstance(field, xr.Dataset):
        section = {**field, **options}
        if "files" not in section:
            return section
    else:
        members = _members_of(field)
        section = dict(options)
        if "wind" not in section:
            section["wind"] = _wind_among(_variables_of(members[0]))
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
            _write(member, list(wind), section["scalars"] or [], path)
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
        return items
    members = [items] if all(map(is_path, items)) else items
    if all(isinstance(member, list | tuple) and member and all(map(is_path, member)) for member in members):
        return [[os.fspath(path) for path in member] for member in members]
    raise BadInput(
        "field: give an xarray.Dataset, a file, a pattern or a list of files; "
        "or for an ensemble a list of Datasets, or of lists of files"
    )


def _pattern(name: str) -> str:
    return escaped(name) if os.path.exists(name) else os.path.expanduser(name)


def _format_of(name: str) -> str:
    if re.search(r"\.zarr/?$", name) or os.path.isdir(name):
        return "zarr"
    for path in [name] if os.path.isfile(name) else sorted(glob.glob(_pattern(name)))[:1]:
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if file.read(4) == b"GRIB":  # such files often have no suffix
                return "grib"
    return "grib" if re.search(r"\.(grib|grb)[12]?$", name, re.IGNORECASE) else "netcdf"


def _variables_of(member: Any) -> Variables:
    if isinstance(member, xr.Dataset):
        return {
            str(name): (str(variable.attrs.get("standard_name", "")), tuple(n for n in variable.shape if n > 1))
            for name, variable in member.data_vars.items()
        }
    # Files that differ only in their digits are taken to hold the same variables.
    paths = [
        path for name in member for path in ([name] if os.path.exists(name) else sorted(glob.glob(_pattern(name))))
    ]
    if not paths and not re.search(r"://|\{", member[0]):
        raise BadInput(f"field: there is no file {member[0]}")
    variables: dict[str, Any] = {}
    for path in {re.sub(r"\d+", "", path): path for path in paths}.values():
        if _format_of(path) != "grib":
            engine = "zarr" if _format_of(path) == "zarr" else "netcdf4"
            try:
                with xr.open_dataset(path, engine=engine, decode_cf=False) as dataset:
                    variables |= _variables_of(dataset)
            except (OSError, ValueError) as error:
                raise BadInput(f"field: {path} cannot be read: {error}") from None
    return variables


def _wind_among(variables: Variables) -> list[str]:
    def meaning(pattern: str) -> list[str]:
        return [name for name, (standard, _) in variables.items() if re.fullmatch(pattern, standard)]

    east, north, vertical = map(meaning, _STANDARD_NAMES)
    for u, v, w in _NAMES:
        if u in variables and v in variables:
            east, north, vertical = [u], [v], [name for name in w.split() if name in variables] or vertical
            break
    if len(east) != 1 or len(north) != 1 or len(vertical) > 1:
        among = f", from among {', '.join(variables)}" if variables else ""
        raise BadInput(f'wind: say which variables are the wind or the current, as in wind=["u", "v"]{among}')
    return east + north + vertical


def _write(dataset: xr.Dataset, wind: Sequence[str], scalars: Collection[str], path: Path) -> None:
    """Its values are written, and never the files that it came from, since it may have been changed."""
    for name in [*wind, *scalars]:
        if name not in dataset.data_vars:
            who = "wind" if name in wind else "the physics or `scalars`"
            raise BadInput(f"field: {who} names `{name}`, but it has only {', '.join(map(str, dataset.data_vars))}")
    unused = [
        name
        for name, variable in dataset.data_vars.items()
        if variable.ndim >= max(4, dataset[wind[0]].ndim)
        and name not in [*wind, *scalars]
        and not {name, variable.attrs.get("standard_name")} & _TEMPERATURES
    ]
    copy = dataset.drop_vars(unused).copy()
    copy.encoding = {}
    for variable in copy.variables.values():
        _forget_packing(variable)
    copy.to_netcdf(path, engine="netcdf4")


def _forget_packing(variable: xr.Variable) -> None:
    """Packed again, values that were changed could overflow."""
    old, attributes = variable.encoding, dict(variable.attrs)
    variable.encoding = {key: old[key] for key in _REFERENCES if key in old}
    if "scale_factor" in old or "add_offset" in old:
        for key in ("valid_range", "valid_min", "valid_max"):  # they speak of the packed values
            attributes.pop(key, None)
    variable.attrs = {
        key: value if np.asarray(value).dtype.kind in "iufU" and np.ndim(value) < 2 else str(value)
        for key, value in attributes.items()
    }
    is_cftime = variable.dtype.kind == "O" and variable.size and hasattr(variable.values.flat[0], "calendar")
    if variable.dtype.kind == "M" or is_cftime:
        variable.encoding |= {"units": "seconds since 1970-01-01", "dtype": "float64"}
        for key in ("units", "calendar"):
            variable.attrs.pop(key, None)
