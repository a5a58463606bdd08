"""A job's results as a lazy dataset: each page of trajectories is a small export."""

import tempfile
import threading
from collections import OrderedDict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from .command import TidewrightError
from .exports import Array, at_risk, decoded, undecodable
from .netcdf import open_raw
from .selections import Numbers, Selection, ascending

Exporter = Callable[[Path, Numbers, bool], object]  # the last says whether prefixes will do

PAGE_BYTES = 64 << 20
CACHE_BYTES = 1 << 30  # xarray asks for one variable after another, and a page holds them all

_lock = threading.Lock()  # of the caches, since dask has threads


def _read(path: Path, rows: slice | Array = slice(None)) -> xr.Dataset:
    with open_raw(path) as dataset:
        return dataset.isel(trajectory=rows).load()


def _fetch(export: Exporter, ids: Numbers, partial: bool = False) -> xr.Dataset:
    with tempfile.TemporaryDirectory(prefix="tidewright-") as folder:
        export(path := Path(folder, "page.nc"), ids, partial)
        return _read(path)


def _whole_page(export: Exporter, ids: Numbers) -> xr.Dataset:
    try:
        return _fetch(export, ids)
    except TidewrightError as error:  # the nodes within reach may never have heard of the end
        raise type(error)(str(error).partition("; use --partial")[0]) from None


class _Snapshot:
    """A running job's prefixes at one moment."""

    def __init__(self, export: Exporter, ids: Numbers) -> None:
        self._folder = tempfile.TemporaryDirectory(prefix="tidewright-")
        self._path = Path(self._folder.name, "prefixes.nc")
        self._ids = pd.Index(ids)
        export(self._path, ids, True)

    def __call__(self, ids: Numbers) -> xr.Dataset:
        rows = self._ids.get_indexer(ids)
        return _read(self._path, slice(rows[0], rows[-1] + 1) if rows[-1] - rows[0] < len(rows) else rows)


class _Rows:
    """The selected trajectories, fetched by the page."""

    def __init__(self, fetch: Callable[[Numbers], xr.Dataset], sample: xr.Dataset, numbers: Numbers) -> None:
        self.sample, self.numbers = sample, numbers
        self.obs = sample.sizes["obs"]
        self._fetch = fetch
        self._page_rows = max(1, PAGE_BYTES // sample.nbytes)
        self._cache: OrderedDict[range | bytes, xr.Dataset] = OrderedDict()

    def values(self, name: str, key: tuple[int | slice | Array, ...]) -> Array:
        rows, *others = key
        if isinstance(rows, slice):
            wanted = pd.Index(self.numbers[rows]).to_numpy()
        else:
            wanted = np.array([self.numbers[row] for row in np.atleast_1d(rows).tolist()], np.int64)
        shape = np.empty(self.obs)[others[0]].shape if others else ()
        values = np.empty((len(wanted), *shape), self.sample[name].dtype)

        order = np.argsort(wanted, kind="stable")
        for first in range(0, len(order), self._page_rows):
            places = order[first : first + self._page_rows]
            ids = wanted[places]
            in_page = np.cumsum(np.diff(ids, prepend=ids[0]) > 0)
            values[places] = self._page(ascending(ids))[name].values[(slice(None), *others)][in_page]
        return values if isinstance(rows, slice) or np.ndim(rows) else np.asarray(values[0])

    def _page(self, ids: Numbers) -> xr.Dataset:
        key = ids if isinstance(ids, range) else ids.tobytes()
        with _lock:
            page = self._cache.pop(key, None)
        if page is None:
            page = self._fetch(ids)
        with _lock:
            self._cache[key] = page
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


def recorded_in(export: Exporter, partial: bool) -> dict[str, bool]:
    """A job's recorded variables, and whether each is an integer."""
    variables = _fetch(export, range(1), partial).data_vars
    return {str(name): each.dtype.kind == "i" for name, each in variables.items() if each.ndim == 2 and name != "time"}


def members_in(export: Exporter) -> int:
    return int(_fetch(export, range(1)).attrs["tidewright_members"])


def job_dataset(
    export: Exporter, status: Mapping[str, Any], partial: bool, selection: Selection, chunks: Mapping[str, int] | None
) -> xr.Dataset:
    """Once the job is known to be done, prefixes never do."""
    sample = _fetch(export, range(1), partial and not status.get("digest"))  # tells the names, types and attributes
    numbers = selection.numbers(status["trajectories"], int(sample.attrs["tidewright_members"]))
    complete = sample.attrs["tidewright_complete"] == 1
    fetch = (lambda ids: _whole_page(export, ids)) if complete else _Snapshot(export, ascending(numbers))
    kept = undecodable(sample)
    if at_risk(sample):
        span = ascending(numbers)  # the type depends on the values, so a page's worth of them is looked at
        for ids in [span] if len(span) * sample.nbytes <= PAGE_BYTES else [span[:1], span[-1:]]:
            kept |= undecodable(fetch(ids))

    rows: Any = _Rows(fetch, sample, numbers)
    dataset = xr.open_dataset(rows, engine=_Backend, chunks=chunks and dict(chunks), kept=sorted(kept))
    dataset = dataset.assign_coords(trajectory=pd.Index(numbers))
    dataset["trajectory"].attrs.update(sample["trajectory"].attrs)
    # Those of the sample speak of one trajectory.
    del dataset.attrs["tidewright_ids"], dataset.attrs["tidewright_digest"]
    dataset.attrs.pop("tidewright_without_nan", None)
    if status.get("digest") and all(part is None for part in vars(selection).values()):
        dataset.attrs["tidewright_digest"] = status["digest"]
    return dataset
