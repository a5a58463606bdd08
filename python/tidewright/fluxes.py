"""A release's flux map as xarray has it, turned into the file that the command line takes."""

from pathlib import Path
from typing import Any

import xarray as xr

from .command import BadInput
from .fills import check_lost_fill, note_fills
from .joins import check_join
from .limits import settle_limits
from .netcdf import open_raw
from .origins import origins_of, sources_of, unreadable_ignored


def is_flux_map(key: str, value: Any) -> bool:
    """Whether it stands for a release's `flux`, or for that table's `files`."""
    is_its_key = "release" in key.split(".")[:2] and key.endswith((".flux", ".flux.files"))
    return is_its_key and isinstance(value, xr.Dataset | xr.DataArray)


def write_fluxes(table: dict[str, Any], folder: Path) -> None:
    """Writes each into the folder, and leaves its file's name in its place."""
    for nth, release in enumerate(table["release"] if isinstance(table.get("release"), list) else ()):
        flux = release.get("flux") if isinstance(release, dict) else None
        keys = flux if isinstance(flux, dict) else {"files": flux}
        if not isinstance(data := keys.get("files"), xr.Dataset | xr.DataArray):
            continue
        if isinstance(data, xr.DataArray):
            data = data.to_dataset(name=str(keys.get("variable") or data.name or "flux")).assign_attrs(
                _of_its_file(data)
            )
        maps = [str(name) for name in data.data_vars if not str(name).endswith(("bnds", "bounds"))]
        name = keys.get("variable", maps[0] if len(maps) == 1 else None)
        if name not in maps:
            raise BadInput(f"release.flux.variable: name one of {', '.join(maps)}")
        bounds = [each.attrs.get("bounds") for each in data.coords.values()]
        others = [each for each in maps if each != name and each not in bounds]
        # An encoding may be left from the file, and would pack the values that were worked out since.
        data = _with_marks_settled(data, str(name)).drop_vars(others).drop_encoding()
        for variable in data.variables.values():
            if variable.dtype.kind in "MO" and "bounds" in variable.attrs:
                variable.encoding = {"units": "seconds since 1970-01-01", "dtype": "float64"}
        data.to_netcdf(folder / f"flux-{nth}.nc")
        release["flux"] = keys | {"files": [f"flux-{nth}.nc"], "variable": name}


def _of_its_file(array: xr.DataArray) -> dict[Any, Any]:
    """The file's attributes may give the sign or the species. xarray forgets the source once values are changed."""
    if "source" in array.encoding:
        with unreadable_ignored(), open_raw(str(array.encoding["source"])) as raw:
            return {key: value for key, value in raw.attrs.items() if isinstance(value, str)}
    return {}


def _with_marks_settled(data: xr.Dataset, name: str) -> xr.Dataset:
    """As for a wind: xarray leaves some marks for what is missing among the values, and keeps stale limits."""
    origins, copy = origins_of(name, data, sources_of(data)), data.copy()
    variable = copy.variables[name]
    try:
        check_join(data[name], origins)
        check_lost_fill(name, variable, origins)
        note_fills(variable, origins)
        settle_limits(name, variable, origins, is_sampled=True, is_wind=False)
    except BadInput as error:
        raise BadInput(f"release.flux: {str(error).removeprefix('field: ')}") from None
    return copy
