"""Ties a lazy dataset to the export that was opened, since another may take its path before a value is read."""

import os
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import netCDF4
import xarray as xr
from xarray.backends import BackendArray, CachingFileManager, NetCDF4DataStore
from xarray.core import indexing

from .command import StrPath, TidewrightError
from .netcdf import LOCK, open_raw

Stamp = tuple[int, int]
Contents = frozenset[tuple[str, str]]


def open_tied(path: StrPath) -> xr.Dataset:
    """As open_raw, but reading gives this export's values or fails."""
    path = Path(path).expanduser().absolute()
    if not path.is_dir():
        kind_of_store: Any = NetCDF4DataStore
        stamp = _stamp(path)
        with LOCK, netCDF4.Dataset(path) as file:
            manager = CachingFileManager(_SameFile(stamp, _contents(vars(file))), path, lock=LOCK)
            raw = xr.open_dataset(kind_of_store(manager, mode="r", lock=LOCK), decode_cf=False)
        raw.encoding["source"] = str(path)
        return raw
    stamps = {each.name: _stamp(each) for each in path.iterdir()}
    raw = open_raw(path)
    for name, variable in raw.variables.items():
        variable.encoding["source"] = str(path)
        if name not in raw.indexes:
            chunks = _SameChunks(path / str(name), stamps[str(name)], variable.copy(deep=False), raw.attrs)
            lazy: Any = indexing.LazilyIndexedArray(chunks)
            variable.data = indexing.MemoryCachedArray(indexing.CopyOnWriteArray(lazy))  # type: ignore[no-untyped-call]
    return raw


def _stamp(path: Path) -> Stamp:
    status = os.stat(path)
    return status.st_ino, status.st_mtime_ns


def _contents(attributes: Mapping[Any, Any]) -> Contents:
    """What says which records an export holds. It is empty if nothing does."""
    if "tidewright_digest" not in attributes or "tidewright_grid" in attributes:
        return frozenset()
    return frozenset((name, str(value)) for name, value in attributes.items() if name.startswith("tidewright_"))


def _replaced(path: Path) -> TidewrightError:
    return TidewrightError(
        f"{path} has been replaced or removed since this dataset was opened; open it again, or to keep a result, "
        "give each run its own name or call .load() first"
    )


@dataclass(frozen=True)
class _SameFile:
    """Opens a NetCDF file. xarray asks again whenever it has been closed."""

    stamp: Stamp
    contents: Contents

    def __call__(self, path: Path, **_: Any) -> Any:
        file = netCDF4.Dataset(path)
        if _stamp(path) != self.stamp and not (self.contents and _contents(vars(file)) == self.contents):
            file.close()
            raise _replaced(path)
        return file


class _SameChunks(BackendArray):
    """A variable of a Zarr store, whose chunks are found by their paths. One that is gone reads as padding."""

    def __init__(self, folder: Path, stamp: Stamp, variable: xr.Variable, attributes: Mapping[Any, Any]) -> None:
        self._folder, self._stamp, self._variable, self._contents = folder, stamp, variable, _contents(attributes)
        self.shape, self.dtype = variable.shape, variable.dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self._checked)

    def _checked(self, key: tuple[Any, ...]) -> Any:
        self._check()
        while True:
            values = self._variable[key].values
            if self._check():
                return values

    def _check(self) -> bool:
        """False if the same records have been written anew."""
        store = self._folder.parent
        if not self._folder.exists():
            raise _replaced(store)
        if (stamp := _stamp(self._folder)) == self._stamp:
            return True
        with open_raw(store) as now:
            layouts = [(each.shape, each.encoding["chunks"]) for each in (now[self._folder.name], self._variable)]
            if not self._contents or _contents(now.attrs) != self._contents or layouts[0] != layouts[1]:
                raise _replaced(store)
        self._stamp = stamp
        return False
