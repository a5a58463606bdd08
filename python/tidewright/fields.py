"""A field as people have it, turned into a job's [field]."""

import os
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Any

import xarray as xr

from .command import BadInput
from .field_file import with_plain_attributes, write_field
from .headers import variables_to_read
from .job_file import escaped


def field_section(field: Any, options: Mapping[str, Any], read: Collection[str], folder: Path) -> dict[str, Any]:
    """The physics reads those variables. A Dataset is written into the folder."""
    members = []
    if isinstance(field, Mapping) and not isinstance(field, xr.Dataset):
        section = {**field, **options}
        if "files" not in section:
            return section
    else:
        members, section = _members_of(field), dict(options)
    wind, scalars = section.get("wind", []), section.get("scalars", [])
    if isinstance(wind, str):
        raise BadInput('wind: give a name for each component, as in wind=["u", "v"]')
    scalars = list(dict.fromkeys([*([scalars] if isinstance(scalars, str) else scalars), *read]))
    if holds_datasets(members):
        named = _texts_in(list(options.values()))
        wind, grounds = variables_to_read(members, list(wind), [*scalars, *named], section)
        paths = [folder / f"field-{number}.nc" for number in range(len(members))]
        for member, ground, path in zip(members, grounds, paths):
            write_field(member, wind, scalars, [*ground, *named], options, path)
        section = {"wind": wind} | section | {"source": "netcdf", "files": [escaped(str(path)) for path in paths]}
    elif members:
        section["files"] = [[_pattern(name) for name in member] for member in members]
    return section | {"scalars": [name for name in scalars if name not in wind] or None}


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
        if len(items) > 1 and not set.intersection(*(set(item.data_vars) for item in items)):
            raise BadInput(
                "field: a list of Datasets is an ensemble, with one for each member, but these share no variable; "
                "if they are parts of one field, join them with xarray.merge"
            )
        return [with_plain_attributes(item) for item in items]
    members = [items] if all(map(is_path, items)) else items
    if all(isinstance(member, list | tuple) and member and all(map(is_path, member)) for member in members):
        return [[os.fspath(path) for path in member] for member in members]
    raise BadInput(
        "field: give an xarray.Dataset, a file, a pattern or a list of files; "
        "or for an ensemble a list of Datasets, or of lists of files"
    )


def _pattern(name: str) -> str:
    return escaped(name) if os.path.exists(name) else os.path.expanduser(name)


def _texts_in(value: Any) -> list[str]:
    if isinstance(value, list | tuple | dict):  # the keys of `units` name variables too
        return [text for each in value for text in _texts_in(each)]
    return [value] if isinstance(value, str) else []
