"""A job's results as a lazy dataset: each page of trajectories is a small export."""

import datetime
import math
import tempfile
import threading
from collections import OrderedDict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cftime
import numpy as np
import pandas as pd
import xarray as xr
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from .command import BadInput
from .exports import Array, decoded

Time = float | str | datetime.datetime | np.datetime64
Numbers = range | Array  # of trajectories; a range stays small for billions of them
Exporter = Callable[[Path, range], object]

PAGE_BYTES = 64 << 20
CACHE_BYTES = 1 << 30  # xarray asks for one variable after another, and a page holds them all

_lock = threading.Lock()  # netCDF is not thread-safe, and dask has threads


def _read(path: Path, rows: slice = slice(None)) -> xr.Dataset:
    with _lock, xr.open_dataset(path, engine="netcdf4", decode_cf=False) as dataset:
        return dataset.isel(trajectory=rows).load()


def _fetch(export: Exporter, ids: range) -> xr.Dataset:
    with tempfile.TemporaryDirectory(prefix="tidewright-") as folder:
        export(path := Path(folder, "page.nc"), ids)
        return _read(path)


class _Snapshot:
    """A running job's prefixes at one moment."""

    def __init__(self, export: Exporter, ids: range) -> None:
        self._folder = tempfile.TemporaryDirectory(prefix="tidewright-")
        self._path = Path(self._folder.name, "prefixes.nc")
        self._first = ids.start
        export(self._path, ids)

    def __call__(self, ids: range) -> xr.Dataset:
        return _read(self._path, slice(ids.start - self._first, ids.stop - self._first))


class _Period:
    """Keeps the records between two times, and moves them to the start of their rows."""

    def __init__(self, time: Time | slice, sample: xr.Dataset) -> None:
        start, every = sample.attrs["tidewright_start"], sample.attrs["tidewright_record_every"]
        last = sample.sizes["obs"] - 1
        ends = (time.start, time.stop) if isinstance(time, slice) else (time, time)
        # Counted in recording intervals from the start, whichever way the job runs.
        first, final = (
            whole if end is None else (self._seconds(end, sample) - start) / every
            for end, whole in zip(ends, (0, last))
        )
        if None not in ends:
            first, final = sorted((first, final))
        slack = 1e-6  # 0.3 must match 30 steps of 0.01
        self._start, self._every, self._bounds = start, every, (first - slack, final + slack)
        # A release, or an ending, may add a record between two multiples of the interval.
        self.obs = min(last, math.ceil(final - slack)) - max(0, math.floor(first + slack)) + 1
        if self.obs < 1:
            raise BadInput(f"time: {time} is outside the run")

    @staticmethod
    def _seconds(time: Time, sample: xr.Dataset) -> float:
        if isinstance(time, int | float | np.number):
            return float(time)
        calendar = sample["time"].attrs["calendar"]
        text = str(time).replace("T", " ").removesuffix("Z")
        # Read by cftime, since the date may exist only in the field's calendar.
        date = cftime.num2date(0, f"seconds since {text}", calendar)
        return float(cftime.date2num(date, sample["time"].attrs["units"], calendar))

    def crop(self, page: xr.Dataset) -> xr.Dataset:
        place = (page["time"].values - self._start) / self._every
        wanted = (place >= self._bounds[0]) & (place <= self._bounds[1])
        order = np.argsort(~wanted, axis=1, kind="stable")[:, : self.obs]
        kept = np.take_along_axis(wanted, order, axis=1)

        def cropped(variable: xr.Variable) -> xr.Variable:
            if variable.ndim == 1:
                return variable
            values = np.take_along_axis(variable.values, order, axis=1)
            return xr.Variable(variable.dims, np.where(kept, values, variable.attrs["_FillValue"]))

        return xr.Dataset({name: cropped(page.variables[name]) for name in page.data_vars})


@dataclass(frozen=True)
class Selection:
    trajectory: int | slice | Iterable[int] | None = None
    member: int | Iterable[int] | None = None
    time: Time | slice | None = None

    def numbers(self, trajectories: int, members: int) -> Numbers:
        chosen: Numbers = range(trajectories)
        if isinstance(self.trajectory, slice):
            chosen = chosen[self.trajectory]
        elif self.trajectory is not None:
            chosen = _checked("trajectory", self.trajectory, trajectories)
        if self.member is not None:
            wanted, count = _checked("member", self.member, members), trajectories // members
            parts = [_within(chosen, member * count, (member + 1) * count) for member in wanted.tolist()]
            chosen = parts[0] if len(parts) == 1 else np.concatenate([np.asarray(p, np.int64) for p in parts])
        if len(chosen) == 0:
            raise BadInput("the selection has no trajectory in it")
        return chosen


def _checked(name: str, given: int | Iterable[int], end: int) -> Array:
    numbers = np.array(list(given) if isinstance(given, Iterable) else [given], dtype=np.int64)
    if len(numbers) == 0 or numbers.min() < 0 or numbers.max() >= end:
        raise BadInput(f"{name}: give numbers from 0 to {end - 1}")
    return numbers


def _within(numbers: Numbers, first: int, end: int) -> Numbers:
    if isinstance(numbers, range) and numbers.step == 1:
        return range(max(numbers.start, first), min(numbers.stop, end))
    listed = np.asarray(numbers, np.int64)
    return listed[(listed >= first) & (listed < end)]


def _span(numbers: Numbers) -> range:
    ends = np.array([numbers[0], numbers[-1]]) if isinstance(numbers, range) else numbers
    return range(int(ends.min()), int(ends.max()) + 1)


class _Rows:
    """The selected trajectories, fetched by the page."""

    def __init__(
        self, fetch: Callable[[range], xr.Dataset], sample: xr.Dataset, numbers: Numbers, period: _Period | None
    ) -> None:
        self.sample, self.numbers = sample, numbers
        self.obs = period.obs if period else sample.sizes["obs"]
        self._fetch, self._period = fetch, period
        self._page_rows = max(1, PAGE_BYTES // sample.nbytes)
        self._cache: OrderedDict[range, xr.Dataset] = OrderedDict()

    def values(self, name: str, key: tuple[int | slice | Array, ...]) -> Array:
        rows, *others = key
        if isinstance(rows, slice):
            wanted = np.asarray(self.numbers[rows], np.int64)
        else:
            wanted = np.array([self.numbers[row] for row in np.atleast_1d(rows).tolist()], np.int64)
        shape = np.empty(self.obs)[others[0]].shape if others else ()
        values = np.empty((len(wanted), *shape), self.sample[name].dtype)

        order = np.argsort(wanted, kind="stable")
        page_starts = np.flatnonzero(np.diff(wanted[order] // self._page_rows, prepend=-1))
        for places in np.split(order, page_starts)[1:]:
            ids = _span(wanted[places])
            values[places] = self._page(ids)[name].values[(slice(None), *others)][wanted[places] - ids.start]
        return values if isinstance(rows, slice) or np.ndim(rows) else np.asarray(values[0])

    def _page(self, ids: range) -> xr.Dataset:
        with _lock:
            page = self._cache.pop(ids, None)
        if page is None:
            page = self._period.crop(self._fetch(ids)) if self._period else self._fetch(ids)
        with _lock:
            self._cache[ids] = page
            while len(self._cache) > 256 or sum(held.nbytes for held in self._cache.values()) > CACHE_BYTES:
                self._cache.popitem(last=False)
        return page


class _LazyVariable(BackendArray):
    def __init__(self, rows: _Rows, name: str) -> None:
        self._rows, self._name = rows, name
        self.dtype = rows.sample[name].dtype
        self.shape = (len(rows.numbers), rows.obs)[: rows.sample[name].ndim]

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(
            key, self.shape, indexing.IndexingSupport.OUTER, lambda plain: self._rows.values(self._name, plain)
        )


class _Backend(BackendEntrypoint):
    def open_dataset(self, rows: Any, *, drop_variables: Any = None) -> xr.Dataset:
        variables = {
            name: (like.dims, indexing.LazilyIndexedArray(_LazyVariable(rows, name)), like.attrs)
            for name, like in rows.sample.data_vars.items()
        }
        return decoded(xr.Dataset(variables, attrs=rows.sample.attrs))


def job_dataset(
    export: Exporter, status: Mapping[str, Any], selection: Selection, chunks: Mapping[str, int] | None
) -> xr.Dataset:
    sample = _fetch(export, range(1))  # tells the names, types and attributes
    numbers = selection.numbers(status["trajectories"], int(sample.attrs["tidewright_members"]))
    period = None if selection.time is None else _Period(selection.time, sample)
    complete = sample.attrs["tidewright_complete"] == 1
    fetch = (lambda ids: _fetch(export, ids)) if complete else _Snapshot(export, _span(numbers))

    rows: Any = _Rows(fetch, sample, numbers, period)
    dataset = xr.open_dataset(rows, engine=_Backend, chunks=chunks and dict(chunks))
    dataset = dataset.assign_coords(trajectory=pd.Index(numbers))
    dataset["trajectory"].attrs.update(sample["trajectory"].attrs)
    # Those of the sample speak of one trajectory.
    del dataset.attrs["tidewright_ids"], dataset.attrs["tidewright_digest"]
    if status.get("digest") and all(part is None for part in vars(selection).values()):
        dataset.attrs["tidewright_digest"] = status["digest"]
    return dataset
