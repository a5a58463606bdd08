"""A job's results as a lazy dataset: each page of trajectories is a small export."""

import datetime
import math
import re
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

from .command import BadInput, TidewrightError
from .exports import Array, at_risk, decoded, undecodable
from .netcdf import open_raw
from .times import bare, moment_text

Time = float | str | datetime.datetime | np.datetime64
Numbers = range | Array  # of trajectories; a range stays small for billions of them
Exporter = Callable[[Path, range, bool], object]  # the last says whether prefixes will do

PAGE_BYTES = 64 << 20
CACHE_BYTES = 1 << 30  # xarray asks for one variable after another, and a page holds them all

_lock = threading.Lock()  # of the caches, since dask has threads

_MOMENT = re.compile(
    r"(?P<day>-?\d+-\d\d?-\d\d?)"
    r"(?:(?:[T_]| +)(?P<hour>[01]?\d|2[0-3])(?::(?P<minute>[0-5]?\d)(?::(?P<second>[0-5]?\d(?:\.\d*)?))?)?"
    r" *(?:(?P<sign>[+-])(?P<hours>\d\d?)(?::?(?P<minutes>\d\d))?)?)? *(?:Z|UTC|GMT)?",
    re.IGNORECASE,
)


def _read(path: Path, rows: slice = slice(None)) -> xr.Dataset:
    with open_raw(path) as dataset:
        return dataset.isel(trajectory=rows).load()


def _fetch(export: Exporter, ids: range, partial: bool = False) -> xr.Dataset:
    with tempfile.TemporaryDirectory(prefix="tidewright-") as folder:
        export(path := Path(folder, "page.nc"), ids, partial)
        return _read(path)


def _whole_page(export: Exporter, ids: range) -> xr.Dataset:
    try:
        return _fetch(export, ids)
    except TidewrightError as error:  # the nodes within reach may never have heard of the end
        raise type(error)(str(error).partition("; use --partial")[0]) from None


class _Snapshot:
    """A running job's prefixes at one moment."""

    def __init__(self, export: Exporter, ids: range) -> None:
        self._folder = tempfile.TemporaryDirectory(prefix="tidewright-")
        self._path = Path(self._folder.name, "prefixes.nc")
        self._first = ids.start
        export(self._path, ids, True)

    def __call__(self, ids: range) -> xr.Dataset:
        return _read(self._path, slice(ids.start - self._first, ids.stop - self._first))


class _Period:
    """Keeps the records between two times, and moves them to the start of their rows."""

    def __init__(self, time: Time | slice, sample: xr.Dataset) -> None:
        start, every = sample.attrs["tidewright_start"], sample.attrs["tidewright_record_every"]
        last = sample.sizes["obs"] - 1
        if isinstance(time, slice) and time.step is not None:
            raise BadInput("time: a slice has no step here; thin the result with .isel(obs=...)")
        ends = (time.start, time.stop) if isinstance(time, slice) else (time, time)
        # Counted in recording intervals from the start, whichever way the job runs.
        first, final = (
            whole if end is None else (self._seconds(end, sample) - start) / every
            for end, whole in zip(ends, (0, last))
        )
        if None not in ends:
            first, final = sorted((first, final))
        # 0.3 must match 30 steps of 0.01. Times are rounded to a double, and dates to a microsecond.
        rounding = 0 if "tidewright_synthetic" in sample["time"].attrs else 1e-6
        near = min(1e-6, 5e-4 / abs(every))  # a millionth of a long interval could be whole steps
        slack = near + (rounding + 2 * math.ulp(abs(start) + last * abs(every))) / abs(every)
        self._start, self._every, self._bounds = start, every, (first - slack, final + slack)
        # A release, or an ending, may add a record between two multiples of the interval.
        self.obs = min(last, math.ceil(final - slack)) - max(0, math.floor(first + slack)) + 1
        if self.obs < 1:
            raise BadInput(f"time: {time} is outside the run")

    @staticmethod
    def _seconds(time: Time, sample: xr.Dataset) -> float:
        text = moment_text("time", time)
        if isinstance(text, float) and math.isfinite(text):
            return text
        if not (parts := _MOMENT.fullmatch(str(text).strip())):
            raise BadInput(f'time: {time!r} is not understood; write it as "2020-01-02" or "2020-01-02T12:00"')
        calendar = sample["time"].attrs["calendar"]
        try:  # by cftime, since the day may exist only in the field's calendar
            day = cftime.num2date(0, f"seconds since {parts['day']}", calendar)
            midnight = float(cftime.date2num(day, sample["time"].attrs["units"], calendar))
        except ValueError:
            raise BadInput(f"time: the calendar {calendar} has no day {parts['day']}") from None
        hour, minute, second, hours, minutes = (
            float(part or 0) for part in parts.group("hour", "minute", "second", "hours", "minutes")
        )
        zone = (60 * hours + minutes) * (-1 if parts["sign"] == "-" else 1)
        return midnight + 60 * (60 * hour + minute - zone) + second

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
            parts = [_within(chosen, member * count, (member + 1) * count) for member in wanted.tolist()] or [range(0)]
            chosen = parts[0] if len(parts) == 1 else np.concatenate([np.asarray(p, np.int64) for p in parts])
        if len(chosen) == 0:
            raise BadInput("the selection has no trajectory in it")
        return chosen


def _checked(name: str, given: int | Iterable[int], end: int) -> Array:
    given = bare(given)
    numbers = np.atleast_1d(list(given) if isinstance(given, Iterable) and not hasattr(given, "dtype") else given)
    if numbers.dtype == bool and numbers.shape == (end,) and isinstance(given, Iterable):
        return np.flatnonzero(numbers)
    are_whole = numbers.ndim == 1 and numbers.dtype.kind in "iuf" and np.all(numbers == np.floor(numbers))
    if not are_whole or len(numbers) == 0 or numbers.min() < 0 or numbers.max() >= end:
        raise BadInput(f"{name}: give whole numbers from 0 to {end - 1}, or a mask of {end} truths")
    return numbers.astype(np.int64)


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
    def open_dataset(self, rows: Any, *, drop_variables: Any = None, kept: Any = ()) -> xr.Dataset:
        variables = {
            name: (like.dims, indexing.LazilyIndexedArray(_LazyVariable(rows, name)), like.attrs)
            for name, like in rows.sample.data_vars.items()
        }
        return decoded(xr.Dataset(variables, attrs=rows.sample.attrs), kept)


def job_dataset(
    export: Exporter, status: Mapping[str, Any], partial: bool, selection: Selection, chunks: Mapping[str, int] | None
) -> xr.Dataset:
    """Once the job is known to be done, prefixes never do."""
    sample = _fetch(export, range(1), partial and not status.get("digest"))  # tells the names, types and attributes
    numbers = selection.numbers(status["trajectories"], int(sample.attrs["tidewright_members"]))
    period = None if selection.time is None else _Period(selection.time, sample)
    complete = sample.attrs["tidewright_complete"] == 1
    fetch = (lambda ids: _whole_page(export, ids)) if complete else _Snapshot(export, _span(numbers))
    kept = undecodable(sample)
    if at_risk(sample):
        span = _span(numbers)  # the type depends on the values, so a page's worth of them is looked at
        for ids in [span] if len(span) * sample.nbytes <= PAGE_BYTES else [span[:1], span[-1:]]:
            kept |= undecodable(fetch(ids))

    rows: Any = _Rows(fetch, sample, numbers, period)
    dataset = xr.open_dataset(rows, engine=_Backend, chunks=chunks and dict(chunks), kept=sorted(kept))
    dataset = dataset.assign_coords(trajectory=pd.Index(numbers))
    dataset["trajectory"].attrs.update(sample["trajectory"].attrs)
    # Those of the sample speak of one trajectory.
    del dataset.attrs["tidewright_ids"], dataset.attrs["tidewright_digest"]
    if status.get("digest") and all(part is None for part in vars(selection).values()):
        dataset.attrs["tidewright_digest"] = status["digest"]
    return dataset
