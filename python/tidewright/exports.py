"""Opens exports, and decodes their times."""

from collections.abc import Collection
from pathlib import Path
from typing import Any

import cftime
import numpy as np
import numpy.typing as npt
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing

from .command import BadInput, StrPath, TidewrightError
from .netcdf import open_raw, write

Array = npt.NDArray[Any]

_NUMPY_CALENDARS = ("standard", "gregorian", "proleptic_gregorian")
_NUMPY_START_MAX, _NUMPY_END_MAX = 6e9, 9.2e9  # seconds either side of 1970; datetime64[ns] ends just after the second
_SEARCHED_MAX = 1 << 24  # values of a variable, when an export is opened


class LargeInteger(TidewrightError):
    """It has turned up in a variable that was taken to fit in doubles."""


def open_dataset(path: StrPath) -> xr.Dataset:
    """Opens an export lazily.

    Unlike xarray.open_dataset, it leaves a synthetic flow's times as numbers, and keeps the padding NaN
    in a model calendar.
    """
    return _decoded_export(open_raw(path), _SEARCHED_MAX)


def load_dataset(path: StrPath) -> xr.Dataset:
    """As open_dataset, in memory."""
    with open_raw(path) as raw:
        return _decoded_export(raw, np.inf).load()


def _decoded_export(raw: xr.Dataset, searched_max: float) -> xr.Dataset:
    if "tidewright_grid" not in raw.attrs:
        rows = int(min(raw.sizes.get("trajectory", 1), searched_max / raw.sizes.get("obs", 1) + 1))
        ends = [raw.isel(trajectory=part, missing_dims="ignore") for part in (slice(rows), slice(-1, None))]
        return decoded(raw, set().union(*map(large_integers, ends)))
    return xr.decode_cf(raw, decode_times="tidewright_synthetic" not in raw["time"].attrs, decode_timedelta=False)


def large_integers(raw: xr.Dataset) -> set[str]:
    """The recorded variables that doubles might round."""
    return {str(name) for name in _integers_in(raw) if _has_large(raw[name].values, raw[name].attrs["_FillValue"])}


def _integers_in(raw: xr.Dataset) -> list[Any]:
    return [name for name, each in raw.data_vars.items() if each.dtype == np.int64 and "_FillValue" in each.attrs]


def _has_large(values: Array, padding: int) -> bool:
    return bool(np.any((values != padding) & ((values > 2**53) | (values < -(2**53)))))


def decoded(raw: xr.Dataset, integers: Collection[str]) -> xr.Dataset:
    """Those `integers` stay so, with their padding. Any others become doubles, so that theirs can be NaN."""
    file, raw = raw, raw.copy()
    for name in _integers_in(raw):
        each = raw[name].variable
        raw[name] = xr.Variable(each.dims, indexing.LazilyIndexedArray(_Small(name, each)), each.attrs, each.encoding)
    time = raw["time"].variable
    has_dates = "tidewright_synthetic" not in time.attrs
    start = raw.tidewright_start
    length = (raw.sizes.get("obs", 1) - 1) * raw.attrs.get("tidewright_record_every", 0)
    end = raw.attrs.get("tidewright_end", start + length)
    fits_numpy = time.attrs["calendar"] in _NUMPY_CALENDARS and abs(start) < _NUMPY_START_MAX and abs(end) < _NUMPY_END_MAX
    dataset = xr.decode_cf(raw.drop_vars(integers), decode_times=has_dates and fits_numpy, decode_timedelta=False)
    for name in integers:
        dataset[name] = file[name].variable.copy(deep=False)
        dataset[name].attrs.pop("coordinates", None)
    if has_dates and not fits_numpy:
        attributes = dict(dataset["time"].attrs)
        encoding = {key: attributes.pop(key) for key in ("units", "calendar")}
        dataset["time"] = xr.Variable(time.dims, indexing.LazilyIndexedArray(_Dates(time)), attributes, encoding)
    dataset = dataset.reset_coords()  # xarray takes the position for a coordinate only if more was recorded
    dataset.set_close(file.close)
    return dataset


def write_last_records(dataset: xr.Dataset, path: Path) -> None:
    """As an export with each trajectory's last record, and then its padding, or that record again if it has none."""
    if "time" not in dataset or dataset["time"].dims != ("trajectory", "obs"):
        raise BadInput("continue_from: give a Dataset of trajectories, as tw.trace returns one")
    dataset = dataset.reset_coords()
    dataset = dataset.drop_vars([name for name, each in dataset.variables.items() if each.dims == ("obs",)])
    final = dataset.sizes["obs"] - 1
    places = final - dataset["time"].notnull().values[:, ::-1].argmax(axis=1)
    pairs = np.column_stack([places, np.minimum(places + 1, final)])
    last = dataset.isel(obs=xr.Variable(("trajectory", "obs"), pairs)).drop_encoding()
    # What was decoded into dates or durations goes back into the units in which it was recorded.
    dates = {
        name: {key: dataset[name].encoding[key] for key in ("units", "calendar") if key in dataset[name].encoding}
        for name, each in last.data_vars.items()
        if each.dtype.kind in "MOm" and "obs" in each.dims
    }
    for name, encoding in dates.items():
        if name == "time":
            encoding["units"] = "seconds since 1970-01-01"
        elif "units" not in encoding and last[name].dtype.kind in "Mm":
            raise BadInput(f"continue_from: the times in `{name}` have lost their units; give the export instead")
    write(last, path, {str(name): each | {"dtype": "f8"} for name, each in dates.items() if "units" in each})


class _Small(BackendArray):
    """Integers that are to become doubles."""

    def __init__(self, name: str, integers: xr.Variable) -> None:
        self._name, self._integers = name, integers
        self.shape, self.dtype = integers.shape, integers.dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self._checked)

    def _checked(self, key: tuple[Any, ...]) -> Array:
        if _has_large(values := self._integers[key].values, self._integers.attrs["_FillValue"]):
            raise LargeInteger(
                f"`{self._name}` has whole numbers here that a double would round; ask Job.dataset for fewer "
                "trajectories, or open an export with xarray.open_dataset(path, mask_and_scale=False)"
            )
        return values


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
