"""Stores as large archives publish them are read, or refused by their own names."""

import gzip
import json

import archives
import numpy as np
import pytest
import tomli_w
import xarray
import zarr
from archives import complaint, trace
from harness import tidewright
from other_formats import as_dataset, exact_winds, write_zarr

bucket, job = archives.bucket, archives.job


def test_zarr_with_an_unused_empty_array(job, bucket):
    store = write_zarr(bucket / "w.zarr", as_dataset(exact_winds()), version=2)
    expected = trace(job("wind/w.zarr"))
    consolidated = json.loads((store / ".zmetadata").read_text())
    empty = {
        "crs/.zarray": consolidated["metadata"]["u/.zarray"] | {"shape": [0], "chunks": [0]},
        "crs/.zattrs": {"_ARRAY_DIMENSIONS": ["crs"]},
    }
    (store / "crs").mkdir()
    consolidated["metadata"] |= empty
    for key, document in (empty | {".zmetadata": consolidated}).items():
        (store / key).write_text(json.dumps(document))
    assert zarr.open_group(store, mode="r")["crs"].shape == (0,)
    assert trace(job("wind/w.zarr")) == expected


def test_zarr_whose_gzip_chunks_have_two_members(job, bucket):
    data = as_dataset(exact_winds())
    store = write_zarr(bucket / "w.zarr", data, compressors=[zarr.codecs.GzipCodec()])
    expected = trace(job("wind/w.zarr"))
    for chunk in store.glob("u/c/*/*/*/*"):
        plain = gzip.decompress(chunk.read_bytes())
        chunk.write_bytes(gzip.compress(plain[:32]) + gzip.compress(plain[32:]))
    np.testing.assert_array_equal(zarr.open_group(store, mode="r")["u"][:], data.u)
    assert trace(job("wind/w.zarr")) == expected


def westerly_job(folder, z, **field):
    """One particle starts on the equator at 100° E, and flies for an hour."""
    (folder / "seeds.csv").write_text(f"x,y,z\n100,0,{z}\n")
    job = {"time": {"runtime": "1h", "step": 600}, "particles": {"file": "seeds.csv"}, "physics": {"name": "rk4"}}
    (folder / "job.toml").write_text(tomli_w.dumps(job | {"field": field}))
    return folder / "job.toml"


def assert_flew_east_at_10_m_s(csv):
    end = [float(value) for value in csv.splitlines()[-1].split(",")[2:4]]
    assert end == pytest.approx([100 + np.degrees(36 / 6371), 0], abs=1e-3)


@pytest.mark.parametrize("units", ["hPa", "Hectopascal(hPa)"])
def test_model_levels_with_the_surface_pressure_of_a_store_that_has_winds_too(tmp_path, units):
    """ARCO-ERA5 keeps it beside winds of the same names on pressure levels."""
    speeds = {"u_component_of_wind": 10, "v_component_of_wind": 0}
    axes = {
        "time": ("time", [0, 1], {"units": "hours since 1900-01-01"}),
        "latitude": ("latitude", np.linspace(90, -90, 7), {"units": "degrees_north"}),
        "longitude": ("longitude", np.arange(12) * 30.0, {"units": "degrees_east"}),
    }

    def winds(level, values, scale, **attributes):
        dimensions, ones = ("time", level, "latitude", "longitude"), np.ones((2, len(values), 7, 12), "f4")
        variables = {name: (dimensions, scale * speed * ones, {"units": "m s**-1"}) for name, speed in speeds.items()}
        return xarray.Dataset(variables, axes | {level: (level, values, attributes)})

    ground = {"surface_pressure": (tuple(axes), np.full((2, 7, 12), 1e5, "f4"), {"units": "Pa"})}
    (tmp_path / "half.csv").write_text("a,b\n0,0\n20000,0.1\n10000,0.6\n0,1\n")
    field = {"source": "zarr", "half_levels": "half.csv"}
    job = westerly_job(tmp_path, 50000, files=[["model.zarr", "other.zarr"]], wind=list(speeds), **field)
    write_zarr(tmp_path / "model.zarr", winds("hybrid", np.float32([1, 2, 3]), 1), version=2)
    write_zarr(tmp_path / "other.zarr", xarray.Dataset(ground, axes), version=2)
    assert_flew_east_at_10_m_s(trace(job))
    write_zarr(tmp_path / "other.zarr", winds("level", [400, 1000], 2, units=units).assign(ground), version=2)
    assert_flew_east_at_10_m_s(trace(job))
    assert "not read" in tidewright("describe", job).stdout
    other_way = {"files": [["other.zarr", "model.zarr"]], **field}
    assert_flew_east_at_10_m_s(trace(westerly_job(tmp_path, 50000, **other_way)))

    # What the model's store lacks is not made up from the other's levels.
    write_zarr(
        tmp_path / "model.zarr", winds("hybrid", np.float32([1, 2, 3]), 1).drop_vars("v_component_of_wind"), version=2
    )
    assert '"v_component_of_wind" is missing' in complaint(
        westerly_job(tmp_path, 50000, wind=list(speeds), **other_way)
    )


REFERENCES = {".zgroup": '{"zarr_format": 2}', "u/.zattrs": '{"GRIB_name": "u"}', "u/0.0": ["w.nc", 0, 8]}
UNREAD = {
    "kerchunk 0": ("", json.dumps(REFERENCES)),
    "kerchunk 1": ("", json.dumps({"version": 1, "refs": REFERENCES})),
    "kerchunk Parquet": (".zmetadata", json.dumps({"metadata": {".zgroup": {"zarr_format": 2}}, "record_size": 10000})),
    "Icechunk 1": ("refs/branch.main/ref.json", '{"snapshot": "1CECHNKREP0F1RSTCMT0"}'),
    "Icechunk 2": ("repo", "ICE\N{ICE CUBE}CHUNK"),
}


@pytest.mark.parametrize("keys", [{}, {"source": "zarr", "wind": ["u", "v"]}])
@pytest.mark.parametrize("kind", UNREAD)
def test_references_and_repositories_are_refused_by_name(tmp_path, kind, keys):
    (path := tmp_path / "store" / UNREAD[kind][0]).parent.mkdir(parents=True, exist_ok=True)
    path.write_text(UNREAD[kind][1])
    assert f" {kind.split()[0]} re" in complaint(westerly_job(tmp_path, 0, files=["store"], **keys))


@pytest.mark.parametrize(
    ("dimensions", "attributes", "name"),
    [
        (("face", "j", "i_g"), {}, "LLC"),
        (("k", "tile", "j", "i"), {}, "LLC"),
        (("lev", "ncol"), {}, "unstructured mesh"),
        (("nCells", "nVertLevels"), {}, "unstructured mesh"),
        (("height", "cell"), {"CDI_grid_type": "unstructured"}, "unstructured mesh"),
    ],
)
def test_faces_and_meshes_are_refused_by_name(tmp_path, dimensions, attributes, name):
    wind = (("time", *dimensions), np.ones((2, *[13] * len(dimensions)), "f4"), attributes | {"units": "m/s"})
    time = ("time", [0, 1], {"units": "hours since 2020-01-01"})
    xarray.Dataset({"u": wind, "v": wind}, {"time": time}).to_netcdf(tmp_path / "w.nc")
    assert name in complaint(westerly_job(tmp_path, 0, files=["w.nc"]))
