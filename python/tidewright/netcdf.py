"""This package's only way to the netCDF library, which is not thread-safe."""

import contextlib
import itertools
import math
import threading
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import xarray as xr
from xarray.backends import NetCDF4DataStore, locks
from xarray.backends.common import ArrayWriter
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from .command import StrPath

SLAB_BYTES = 256 << 20


class _Lock:
    """xarray's own lock, made re-entrant. xarray takes it for values, but not for all of opening a file."""

    _owner: int | None = None
    _depth = 0

    def acquire(self, blocking: bool = True) -> bool:
        if self._owner != threading.get_ident():
            if not locks.acquire(NETCDF4_PYTHON_LOCK, blocking):  # type: ignore[no-untyped-call]
                return False
            self._owner = threading.get_ident()
        self._depth += 1
        return True

    def release(self, *_: object) -> None:
        if self._depth > 1:
            self._depth -= 1
            return
        self._owner, self._depth = None, 0
        NETCDF4_PYTHON_LOCK.release()

    __enter__, __exit__ = acquire, release

    def __reduce__(self) -> str:
        return "LOCK"  # a lazy dataset may be copied, or pickled


LOCK: Any = _Lock()


def open_raw(path: StrPath) -> xr.Dataset:
    """A NetCDF file or a Zarr store, lazily, with nothing decoded."""
    if Path(path).is_dir():
        return xr.open_dataset(path, engine="zarr", decode_cf=False)
    with LOCK:
        return xr.open_dataset(path, engine="netcdf4", decode_cf=False, lock=LOCK)


def own_fill(path: StrPath, name: str) -> Any:
    """What is read where a variable was never written. None unless it is a value that only HDF5 knows of."""
    with LOCK, netCDF4.Dataset(path) as file:
        variable = file[name]
        can_tell = hasattr(variable, "get_fill_value")  # since netCDF4 1.7.2, but a system's own may be older
        fill = variable.get_fill_value() if can_tell and "_FillValue" not in variable.ncattrs() else None
        return None if fill is None or fill == netCDF4.default_fillvals.get(variable.dtype.str[1:]) else fill


def write(dataset: xr.Dataset, path: Path, encoding: Mapping[str, Any] | None = None) -> None:
    """As Dataset.to_netcdf. Fetching values may need the lock, so it is not held then."""
    dataset = dataset.copy()
    for variable in dataset.variables.values():
        if variable.chunks is None or variable.dtype.kind not in "biuf":
            variable.load()
    kind_of_store: Any = NetCDF4DataStore
    kind_of_writer: Any = ArrayWriter
    writer = kind_of_writer()
    with LOCK:
        store = kind_of_store.open(str(path), mode="w", lock=LOCK)
    try:
        with LOCK:
            dataset.dump_to_store(store, writer=writer, encoding=encoding)
        # dask may compute in other processes, and only this one may write.
        for source, target in zip(writer.sources, writer.targets, strict=True):
            for slab in _slabs(source.chunks, source.dtype.itemsize):
                target[slab] = np.asarray(source[slab])
    finally:
        with LOCK:
            store.close()


def _slabs(chunks: Sequence[Sequence[int]], item_bytes: int) -> Iterator[tuple[slice, ...]]:
    """Boxes of whole chunks that cover an array, each within SLAB_BYTES unless it is one chunk."""
    widths = [max(1, *lengths) for lengths in chunks]
    parts: list[list[slice]] = []
    for axis in reversed(range(len(chunks))):
        room = max(widths[axis], SLAB_BYTES * widths[axis] // (item_bytes * math.prod(widths)))
        spans = [slice(0, 0)]
        for end in itertools.accumulate(chunks[axis]):
            start = spans.pop().start if end - spans[-1].start <= room else spans[-1].stop
            spans.append(slice(start, end))
        widths[axis] = max(1, *(span.stop - span.start for span in spans))
        parts.insert(0, spans)
    return itertools.product(*parts)


def add_headers(variables: Mapping[Any, xr.Variable], path: Path) -> None:
    """Their names, shapes and texts. Their values are not fetched, and take no room."""
    if not variables:
        return
    with LOCK, netCDF4.Dataset(path, "a") as file:
        for name, variable in variables.items():
            with contextlib.suppress(RuntimeError, AttributeError):  # a name that no file can have tells nothing
                for axis, length in variable.sizes.items():
                    if str(axis) not in file.dimensions:
                        file.createDimension(str(axis), length)
                header = file.createVariable(str(name), "f4", tuple(map(str, variable.dims)))
                header.setncatts({key: text for key, text in variable.attrs.items() if isinstance(text, str)})
