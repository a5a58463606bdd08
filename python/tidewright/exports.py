"""Opens exports, and decodes their times."""

import contextlib
import warnings
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import cftime
import numpy as np
import numpy.typing as npt
import pandas as pd
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing

from .command import BadInput, StrPath, TidewrightError
from .netcdf import open_raw, write
from .same_export import open_tied
from .samples import with_names
from .times import NUMPY_CALENDARS

Array = npt.NDArray[Any]

_NUMPY_START_MAX, _NUMPY_END_MAX = 6e9, 9.2e9  # seconds either side of 1970; datetime64[ns] ends just after the second
_SEARCHED_MAX = 1 << 24  # values of a variable, when an export is opened


class LargeInteger(TidewrightError):
    """It has turned up in a variable that was taken to fit in doubles, or in numpy's dates."""


def open_dataset(path: StrPath) -> xr.Dataset:
    """Opens an export lazily.

    Unlike xarray.open_dataset, it leaves a synthetic flow's times as numbers, and keeps the padding NaN
    in a model calendar.
    """
    return _decoded_export(open_tied(path), _SEARCHED_MAX)


def load_dataset(path: StrPath, piped: Mapping[str, Array] | None = None) -> xr.Dataset:
    """As open_dataset, in memory. `piped` has the bytes of the variables whose values the file lacks."""
    with open_raw(path) as raw:
        for name, data in (piped or {}).items():
            raw[name].variable.data = data.view(raw[name].dtype).reshape(raw[name].shape)
        dataset = _decoded_export(raw, np.inf)
        if (
            "obs" in dataset.dims
            and dataset["time"].dtype.kind == "M"
            and dataset["time"].dims == ("trajectory", "obs")
            and raw["time"].size
        ):
            dataset["time"].variable.data = _dates_by_rows(raw["time"].variable)
        return dataset.load()


def _dates_by_rows(time: xr.Variable) -> Array:
    """As xarray decodes them, which is slow. So it gets only one row, and the times that differ from that."""
    seconds = time.values
    usual = np.fmax.reduce(seconds[:: len(seconds) // 16 + 1])
    others = seconds != usual
    numbers, distinct = pd.factorize(seconds[others], use_na_sentinel=False)
    few = xr.Dataset({"time": ("n", np.concatenate([usual, distinct]), time.attrs)})
    known = xr.decode_cf(few, decode_timedelta=False)["time"].values
    dates: Array = seconds.view(known.dtype)
    dates[:] = known[: len(usual)]
    dates[others] = known[len(usual) :][numbers]
    return dates


def _decoded_export(raw: xr.Dataset, searched_max: float) -> xr.Dataset:
    if "tidewright_sample" in raw.attrs:
        return with_names(xr.decode_cf(raw, decode_timedelta=False))
    if not raw.attrs.keys() & {"tidewright_start", "tidewright_grid"}:
        raw.close()
        raise BadInput("that file is no export of Tidewright's; open it with xarray.open_dataset")
    if "tidewright_grid" not in raw.attrs:
        rows = int(min(raw.sizes.get("trajectory", 1), searched_max / raw.sizes.get("obs", 1) + 1))
        ends = [raw.isel(trajectory=part, missing_dims="ignore") for part in (slice(rows), slice(-1, None))]
        return decoded(raw, set().union(*map(undecodable, ends)))
    has_dates = "time" in raw and "tidewright_synthetic" not in raw["time"].attrs
    return _with_names_of_classes(xr.decode_cf(raw, decode_times=has_dates, decode_timedelta=False))


def _with_names_of_classes(grid: xr.Dataset) -> xr.Dataset:
    """The file lists them in attributes, as it does those of the flux maps."""
    named = grid
    if "class" in grid.variables and "tidewright_names" in grid["class"].attrs:
        names = np.array([*grid["class"].attrs["tidewright_names"].split("\n"), ""], object)
        named = named.assign_coords(name=("class", names[np.minimum(grid["class"].values, len(names) - 1)]))
    if "flux" in grid.dims and "tidewright_fluxes" in grid.attrs:
        named = named.assign_coords(flux=grid.attrs["tidewright_fluxes"].split("\n"))
    if named is not grid:
        named.set_close(grid.close)
    return named


def undecodable(raw: xr.Dataset) -> set[str]:
    """The recorded variables that doubles might round, or that numpy's dates cannot hold."""
    return {name for name in at_risk(raw) if _would_spoil(raw[name].values, raw[name].attrs, _has_numpys_dates(raw))}


def at_risk(raw: xr.Dataset) -> list[str]:
    return [
        str(name)
        for name, each in raw.data_vars.items()
        if name != "time"
        and "_FillValue" in each.attrs
        and (each.dtype == np.int64 or _has_numpys_dates(raw) and "since" in str(each.attrs.get("units")))
    ]


def _has_numpys_dates(raw: xr.Dataset) -> bool:
    time, start = raw["time"].attrs, raw.tidewright_start
    length = (raw.sizes.get("obs", 1) - 1) * raw.attrs.get("tidewright_record_every", 0)
    end = raw.attrs.get("tidewright_end", start + length)
    fits = time["calendar"] in NUMPY_CALENDARS and abs(start) < _NUMPY_START_MAX and abs(end) < _NUMPY_END_MAX
    return bool(fits and "tidewright_synthetic" not in time)


def _would_spoil(values: Array, attributes: Mapping[Any, Any], makes_dates: bool) -> bool:
    values = values[(values != attributes["_FillValue"]) & ~np.isnan(values)]
    ends = np.array([values.min(), values.max()] if values.size else [], values.dtype)
    if ends.dtype == np.int64 and np.any((ends > 2**53) | (ends < -(2**53))):
        return True
    if not makes_dates or "since" not in str(attributes.get("units")):
        return False
    with contextlib.suppress(ValueError, OverflowError), warnings.catch_warnings(action="ignore"):
        padded = xr.Dataset({"dates": ("n", np.append(ends, np.nan), {"units": attributes["units"]})})
        dates = xr.decode_cf(padded)["dates"].values
        return bool(dates.dtype.kind != "M" or np.isnat(dates).sum() != 1 or np.isinf(ends).any())
    return True


def decoded(raw: xr.Dataset, kept: Collection[str]) -> xr.Dataset:
    """Those that are `kept` stay as they are, with their padding. Other integers become doubles, padded with NaN."""
    file, raw, makes_dates = raw, raw.copy(), _has_numpys_dates(raw)
    for name in at_risk(raw):
        each = raw[name].variable
        checked = indexing.LazilyIndexedArray(_Decodable(name, each, makes_dates))
        raw[name] = xr.Variable(each.dims, checked, each.attrs, each.encoding)
    time = raw["time"].variable
    dataset = xr.decode_cf(raw.drop_vars(kept), decode_times=makes_dates, decode_timedelta=False)
    for name in kept:
        dataset[name] = file[name].variable.copy(deep=False)
        dataset[name].attrs.pop("coordinates", None)
    if "tidewright_synthetic" not in time.attrs and not makes_dates:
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
    if dataset["time"].dtype.kind == "O":
        dataset["time"] = _with_padding_undated(dataset)
    final = dataset.sizes["obs"] - 1
    places = final - dataset["time"].notnull().values[:, ::-1].argmax(axis=1)
    pairs = np.column_stack([places, np.minimum(places + 1, final)])
    last = dataset.isel(obs=xr.Variable(("trajectory", "obs"), pairs)).drop_encoding()
    if last["time"].dtype.kind == "O":  # xarray cannot write cftime's dates with padding among them
        last["time"] = _in_seconds(last["time"].variable)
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


def _with_padding_undated(dataset: xr.Dataset) -> xr.Variable:
    """In a model's calendar, xarray opens the padding of `time` as 1970-01-01. It has no position."""
    time = dataset["time"].variable
    place = next((dataset[name] for name in ("lon", "x") if name in dataset and dataset[name].dims == time.dims), None)
    if place is None:
        return time
    dates, unplaced = time.values.copy(), place.isnull().values
    dates[unplaced] = [np.nan if str(date) == "1970-01-01 00:00:00" else date for date in dates[unplaced]]
    return time.copy(data=dates)


def _in_seconds(dates: xr.Variable) -> xr.Variable:
    recorded, units = dates.notnull().values, "seconds since 1970-01-01"
    seconds = np.full(dates.shape, np.nan)
    seconds[recorded] = cftime.date2num(dates.values[recorded], units)
    calendar = {"calendar": date.calendar for date in dates.values[recorded][:1]}
    return xr.Variable(dates.dims, seconds, dates.attrs | {"units": units} | calendar)


class _Decodable(BackendArray):
    """Numbers that are to become doubles or dates."""

    def __init__(self, name: str, numbers: xr.Variable, makes_dates: bool) -> None:
        self._name, self._numbers, self._makes_dates = name, numbers, makes_dates
        self.shape, self.dtype = numbers.shape, numbers.dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self._checked)

    def _checked(self, key: tuple[Any, ...]) -> Array:
        if _would_spoil(values := self._numbers[key].values, self._numbers.attrs, self._makes_dates):
            raise LargeInteger(
                f"`{self._name}` has whole numbers here that a double would round, or times beyond numpy's; ask "
                "Job.dataset for fewer trajectories, or open an export with xarray.open_dataset(path, decode_cf=False)"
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
