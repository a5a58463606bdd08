"""Opens exports, and decodes their times."""

from pathlib import Path
from typing import Any

import cftime
import numpy as np
import numpy.typing as npt
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing

from .command import BadInput, StrPath

Array = npt.NDArray[Any]

_NUMPY_CALENDARS = ("standard", "gregorian", "proleptic_gregorian")
_NUMPY_SECONDS_MAX = 6e9  # either side of 1970; datetime64[ns] ends at 9.2e9, and the run needs room


def open_dataset(path: StrPath) -> xr.Dataset:
    """Opens an export lazily.

    Unlike xarray.open_dataset, it leaves a synthetic flow's times as numbers, and keeps the padding NaN
    in a model calendar.
    """
    engine = "zarr" if Path(path).is_dir() else "netcdf4"
    raw = xr.open_dataset(path, engine=engine, decode_cf=False)
    if "tidewright_grid" not in raw.attrs:
        return decoded(raw)
    return xr.decode_cf(raw, decode_times="tidewright_synthetic" not in raw["time"].attrs, decode_timedelta=False)


def decoded(raw: xr.Dataset) -> xr.Dataset:
    time = raw["time"].variable
    has_dates = "tidewright_synthetic" not in time.attrs
    fits_numpy = time.attrs["calendar"] in _NUMPY_CALENDARS and abs(raw.tidewright_start) < _NUMPY_SECONDS_MAX
    dataset = xr.decode_cf(raw, decode_times=has_dates and fits_numpy, decode_timedelta=False)
    if has_dates and not fits_numpy:
        attributes = dict(dataset["time"].attrs)
        encoding = {key: attributes.pop(key) for key in ("units", "calendar")}
        dataset["time"] = xr.Variable(time.dims, indexing.LazilyIndexedArray(_Dates(time)), attributes, encoding)
    return dataset.reset_coords()  # xarray takes the position for a coordinate only if more was recorded


def write_last_records(dataset: xr.Dataset, path: Path) -> None:
    """As an export with one record for each trajectory."""
    if "time" not in dataset or dataset["time"].dims != ("trajectory", "obs"):
        raise BadInput("continue_from: give a Dataset of trajectories, as tw.trace returns one")
    dataset = dataset.reset_coords()
    last = dataset.isel(obs=(dataset["time"].notnull().sum("obs") - 1).compute()).drop_encoding()
    for name in [name for name, each in dataset.data_vars.items() if each.dims == dataset["time"].dims]:
        last[name] = last[name].expand_dims("obs", axis=1)
    seconds = {"units": "seconds since 1970-01-01", "dtype": "f8"} if last["time"].dtype.kind in "MO" else {}
    last.to_netcdf(path, encoding={"time": seconds})


class _Dates(BackendArray):
    """cftime's dates, with NaN for padding. xarray's own decoding would make that 1970-01-01."""

    def __init__(self, seconds: xr.Variable) -> None:
        self._seconds = seconds
        self.shape, self.dtype = seconds.shape, np.dtype(object)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self._dates)

    def _dates(self, key: tuple[Any, ...]) -> Array:
        seconds, attributes = self._seconds[key].values, self._seconds.attrs
        recorded = ~np.isnan(seconds)
        distinct, places = np.unique(seconds[recorded], return_inverse=True)
        dates = np.full(seconds.shape, np.nan, dtype=object)
        dates[recorded] = cftime.num2date(distinct, attributes["units"], attributes["calendar"])[places]
        return dates
