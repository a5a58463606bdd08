"""Datasets whose values are fetched later: results that were opened, and winds that dask would compute."""

import copy
import pickle
import shutil

import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from test_python_language import traced
from tidewright import netcdf


@pytest.mark.parametrize("name", ["run.zarr", "run.nc"])
def test_a_result_never_takes_the_values_of_the_next_run(tmp_path, name):
    expected = traced(tw.rk4).x.values
    first = traced(tw.rk4, out=tmp_path / name)
    copies = [copy.deepcopy(first), pickle.loads(pickle.dumps(first))]
    np.testing.assert_array_equal(copies[1].x[[3, 1], -1], expected[[3, 1], -1])
    other = tw.open_dataset(tmp_path / name)
    for each in (first, other, *copies):
        each.close()

    traced(tw.rk4, out=tmp_path / name, overwrite=True).close()  # the same records
    np.testing.assert_array_equal(other.x, expected)

    traced(tw.euler, out=tmp_path / name, overwrite=True).close()
    for each in (first, *copies):
        with pytest.raises(tw.TidewrightError, match="has been replaced"):
            each.x.load()


def test_a_file_that_is_still_open_keeps_its_values(tmp_path):
    with traced(tw.rk4, out=tmp_path / "run.nc") as first:
        traced(tw.euler, out=tmp_path / "run.nc", overwrite=True).close()
        np.testing.assert_array_equal(first.x, traced(tw.rk4).x)


def test_a_store_that_is_gone_does_not_read_as_padding(tmp_path):
    first = traced(tw.rk4, out=tmp_path / "run.zarr")
    shutil.rmtree(tmp_path / "run.zarr")
    with pytest.raises(tw.TidewrightError, match="removed"):
        first.x.load()


class Chunked:
    """As much of a dask array as it takes to compute it. It cannot be asked to write itself, as other processes would."""

    def __init__(self, values, chunks, computed):
        self.values, self.chunks, self.computed = values, chunks, computed
        self.shape, self.dtype, self.ndim = values.shape, values.dtype, values.ndim

    def __getitem__(self, key):
        self.computed.append(self.values[key].nbytes)
        return self.values[key]

    def __array_function__(self, *_):
        return NotImplemented

    __array_ufunc__ = __array_function__


@pytest.mark.parametrize(("limit", "slabs"), [(1, 18), (230, 6), (10_000, 1)])
def test_chunks_are_computed_in_slabs_and_written_by_this_process(tmp_path, monkeypatch, limit, slabs):
    monkeypatch.setattr(netcdf, "SLAB_BYTES", limit, raising=False)
    values, computed = np.arange(5 * 4 * 7, dtype="i8").reshape(5, 4, 7), []
    lazy = Chunked(values, ((2, 2, 1), (2, 2), (3, 3, 1)), computed)
    netcdf.write(xr.Dataset({"u": (("time", "y", "x"), lazy)}), tmp_path / "wind.nc")
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "wind.nc").u, values)
    assert (len(computed), sum(computed)) == (slabs, values.nbytes) and max(computed) <= max(limit, 96)
