"""HEALPix and reduced Gaussian grids: where their values are, in every format, alone and on a cluster."""

import os
import signal

import healpy
import numpy as np
import pytest
import ring_files as rings
import tidewright as tw
import tomli_w
from harness import Reference, until
from model_levels import HALF_AP, HALF_B
from ring_files import RADIUS, gaussian_message, healpix, healpix_message, write_grib

RUN = {"runtime": "12h", "step": "10min", "progress": False, "threads": 2}


@tw.physics(east=0.0, north=0.0, warmth=0.0)
def sample(p, field, dt):
    p.east, p.north, p.warmth = field.u(p), field.v(p), field.t(p)


def sampled(field, lon, lat, **keys):
    return tw.trace(sample, field, {"x": lon, "y": lat, "z": 500.0}, **RUN | {"runtime": "10min"}, **keys).isel(obs=-1)


def ends(field, **keys):
    end = tw.trace(tw.rk4, field, rings.hard_places(), **RUN, **keys).isel(obs=-1)
    return np.array([end.lon, end.lat, end.z])


def assert_rotates(field, tolerance_m, **keys):
    start, (lon, lat, z) = rings.hard_places(), ends(field, **keys)
    errors = RADIUS * np.linalg.norm(rings.unit(lon, lat) - rings.rotated(start["x"], start["y"], 43200), axis=1)
    assert errors.max() < tolerance_m
    np.testing.assert_allclose(z, 500 + 432 * rings.OMEGA, atol=1e-3)


# Paths are up to 1,700 km long. Between columns that are h radians apart, the wind may be off by a share of h² / 2.
@pytest.mark.parametrize(("nside", "tolerance_m"), [(32, 2048), (128, 128)])
def test_a_rotation_on_healpix_converges_at_second_order(nside, tolerance_m):
    assert_rotates(healpix(nside, flow=rings.rotation), tolerance_m)


@pytest.mark.parametrize(("name", "edition", "tolerance_m"), [("N48", 1, 1000), ("O48", 1, 1000), ("O160", 2, 100)])
def test_a_rotation_on_a_gaussian_grid(tmp_path, name, edition, tolerance_m):
    assert_rotates(write_grib(tmp_path / "w.grib", gaussian_message(name, edition), rings.rotation), tolerance_m)


@pytest.mark.parametrize(("nside", "order", "chunk"), [(1, "nested", 5), (6, "ring", 100), (512, "nested", 700_001)])
def test_each_column_has_healpys_value(tmp_path, nside, order, chunk):
    values = np.random.default_rng(1).random(12 * nside**2, "f4")
    data = healpix(nside, order, lambda *_: dict.fromkeys("uvt", values), healpix_nside=nside, healpix_order=order)
    data = data.isel(time=0, level=0, drop=True)
    data.to_zarr(tmp_path / "w.zarr", zarr_format=2, encoding={name: {"chunks": chunk} for name in "uvt"})
    random = np.random.default_rng(2)
    rows = np.unique(rings.healpix_points(nside, "ring")[1])
    lon, lat = random.integers(0, 4 * nside, 5000) * 90 / nside, random.choice(rows, 5000)
    expected = healpy.get_interp_val(values, lon, lat, nest=order == "nested", lonlat=True)
    np.testing.assert_allclose(sampled(tmp_path / "w.zarr", lon, lat).warmth, expected, atol=1e-5)


@pytest.mark.parametrize("name", ["N32", "O32", "nested", "ring"])
def test_each_column_lies_between_the_points_that_eccodes_gives(tmp_path, name):
    grid = healpix_message(8, name) if name.islower() else gaussian_message(name)
    lon, lat = rings.points_of(grid)
    values = rings.noise(lon, lat)
    rows, counts = np.unique(lat.round(10), return_counts=True)
    columns = np.arange(counts.max()) * 360 / counts.max()
    got = sampled(write_grib(tmp_path / "w.grib", grid), np.tile(columns, len(rows)), np.repeat(rows, len(columns)))

    def along(row, values, turning):
        ring = np.flatnonzero(lat.round(10) == row)
        ring = ring[np.argsort(lon[ring])]
        around, angle = (
            np.r_[lon[ring] - 360, lon[ring], lon[ring] + 360],
            turning * np.radians(np.sin(np.radians(row))),
        )
        return np.interp(columns, around, np.tile(values[ring], 3) * np.exp(angle * around)) * np.exp(-angle * columns)

    np.testing.assert_allclose(got.warmth, np.ravel([along(row, values["t"], 0) for row in rows]), atol=1e-4)
    winds = np.ravel([along(row, values["u"] + 1j * values["v"], 1j) for row in rows])
    np.testing.assert_allclose(got.east + 1j * got.north, winds, atol=1e-4)


def saved(data, path, **encoding):
    write = data.to_zarr if path.suffix == ".zarr" else data.to_netcdf
    write(path, encoding=dict.fromkeys(data.data_vars, encoding))
    return path


def unmarked(data):
    return rings.dataset({name: values[0, 0].values for name, values in data.items()})


HEALPIX_FORMS = {
    "ring order": lambda _: healpix(8, "ring"),
    "zarr": lambda at: saved(healpix(8), at / "w.zarr", chunks=(2, 2, 50)),
    "netcdf": lambda at: saved(healpix(8), at / "w.nc", zlib=True, chunksizes=(1, 2, 64)),
    "cells first": lambda _: healpix(8).transpose("cell", ...),
    "ring order, levels last": lambda _: healpix(8, "ring").transpose(..., "level"),
    "nextgems": lambda _: healpix(8, healpix_nside=8, healpix_order="nest").rename(cell="ncells"),
    "icon's levels": lambda _: healpix(8).assign_coords(
        level=healpix(8).level.assign_attrs(standard_name="height", long_name="generalized_height", positive="up")
    ),
    "crs along time": lambda _: unmarked(healpix(8)).assign_coords(crs=("time", [np.nan] * 3, healpix(8).crs.attrs)),
    "index": lambda _: healpix(8).assign_coords(cell=("cell", np.arange(768), {"standard_name": "healpix_index"})),
    "xdggs": lambda _: unmarked(healpix(8)).assign_coords(
        cell_ids=("cell", np.arange(768), {"grid_name": "healpix", "level": 3, "indexing_scheme": "nested"})
    ),
    "grib": lambda at: write_grib(at / "w.grib", healpix_message(8), packing="grid_ccsds"),
    "grib that eccodes unpacks": lambda at: write_grib(at / "w.grib", healpix_message(8, "ring"), packing="grid_ieee"),
    "destination earth": lambda at: write_grib(
        at / "w.grib",
        healpix_message(8),
        productionStatusOfProcessedData=12,
        setLocalDefinition=1,
        dataset="climate-dt",
    ),
}


@pytest.fixture(scope="module")
def healpix_ends():
    return ends(healpix(8), wind=["u", "v", "w"])


@pytest.mark.parametrize("form", HEALPIX_FORMS)
def test_every_form_of_healpix_gives_the_same_bits(tmp_path, healpix_ends, form):
    assert np.array_equal(ends(HEALPIX_FORMS[form](tmp_path)), healpix_ends)


def test_the_job_may_give_the_order(healpix_ends):
    assert np.array_equal(ends(unmarked(healpix(8, "ring")), healpix_order="ring"), healpix_ends)
    assert np.array_equal(ends(rings.as_cfgrib_opens(healpix_message(8)), healpix_order="nested"), healpix_ends)


def test_every_form_of_a_gaussian_grid_gives_the_same_bits(tmp_path):
    grid = gaussian_message("O32")
    expected = ends(write_grib(tmp_path / "2.grib", grid), wind=["u", "v", "w"])
    for field in (
        write_grib(tmp_path / "1.grib", gaussian_message("O32", 1)),
        rings.as_cfgrib_opens(grid),
        saved(rings.as_cfgrib_opens(grid), tmp_path / "w.zarr", chunks=(1, 1, 999)),
        saved(rings.as_cdo_writes(grid), tmp_path / "w.nc"),
    ):
        assert np.array_equal(ends(field), expected)


def test_model_levels_over_a_mountain(tmp_path, cluster):
    def ground(lon, lat):
        return {"lnsp": np.log(90_000 + 8000 * rings.unit(lon, lat)[:, 1])}

    def air(lon, lat):
        return rings.rotation(lon, lat) | {"t": 250 + 0 * lon}

    keys = {"typeOfLevel": "hybrid", "PVPresent": 1, "pv": np.r_[HALF_AP, HALF_B]}
    for name, grid in ("healpix", healpix_message(32)), ("gaussian", gaussian_message("O48")):
        write_grib(tmp_path / f"{name}-air.grib", grid, air, levels=range(1, 9), **keys)
        write_grib(tmp_path / f"{name}-ground.grib", grid, ground, levels=[1], **keys)
        job = write_job(tmp_path, f"{name}-*.grib", {"count": 500, "height": 1000}, temperature="t")
        reference = Reference(job)
        lon, lat, z = np.loadtxt(reference.csv.splitlines()[1::2], delimiter=",", usecols=(2, 3, 4)).T
        np.testing.assert_allclose(z, np.exp(ground(lon, lat)["lnsp"] - 1000 * 9.80665 / 287.05 / 250), rtol=1e-3)
        assert cluster.wait(cluster.submit(job))["digest"] == reference.digest


def test_a_missing_cell_ends_only_the_particles_beside_it(tmp_path):
    hole = healpy.ang2pix(8, 45, 4.78, lonlat=True)  # in a ring whose points are on the columns
    lon, lat = healpy.pix2ang(8, hole + np.array([0, 1, 2]), lonlat=True)

    def flow(lon, _):
        ones = np.where(np.arange(len(lon)) == hole, np.nan, 1)
        return {"u": 8 * ones, "v": 0 * ones, "t": (256 + (lon > 180)) * ones}

    field = write_grib(tmp_path / "w.grib", healpix_message(8, "ring"), flow)
    np.testing.assert_allclose(sampled(field, lon + 0.01, lat).east, [np.nan, 8, 8], atol=1e-4)


def test_land_may_be_still():
    hole = healpy.ang2pix(8, 50.6, 0, lonlat=True)  # half way between two columns
    data = healpix(8, "ring", lambda lon, _: {"u": 8 + 0 * lon, "v": 0 * lon, "t": 256 + 0 * lon})
    got = sampled(data.where(data.cell != hole), [33.75, 45, 56.25], 0.0, land="still")
    np.testing.assert_allclose([got.east, got.warmth], [[8, 4, 4], [256] * 3], atol=1e-4)


def write_job(folder, files, particles, **field):
    job = {"field": {"files": [files]} | field, "time": {"runtime": "12h", "step": "5min"}, "physics": {"name": "rk4"}}
    (folder / "job.toml").write_text(tomli_w.dumps(job | {"particles": particles}))
    return folder / "job.toml"


@pytest.fixture(scope="module", params=["nested", "octahedral"])
def rough_job(request, tmp_path_factory):
    """No two values are alike, and particles are from pole to pole."""
    folder = tmp_path_factory.mktemp("rings")
    is_nested = request.param == "nested"
    data = (
        healpix(128, flow=rings.rotation)
        if is_nested
        else rings.as_cfgrib_opens(gaussian_message("O160"), rings.rotation)
    )
    for values in data.values():
        values.values *= np.random.default_rng(4).uniform(0.5, 1.5, values.shape)
    saved(data, folder / "w.zarr", chunks=(1, 2, 4**6 if is_nested else 10_000))
    job = write_job(folder, "w.zarr", {"count": 3000})
    return job, Reference(job)


@pytest.mark.parametrize("tuning", [[], ["--set=tuning.brick=[37, 11, 1]", "--set=tuning.halo=[1, 2, 1]"]])
def test_a_cluster_has_the_references_bits(cluster, rough_job, tuning):
    job, reference = rough_job
    assert cluster.wait(cluster.submit(job, *tuning))["digest"] == reference.digest


def test_each_chunk_is_read_once(start_cluster, rough_job):
    job, reference = rough_job
    cluster = start_cluster(4, threads=2)
    status = cluster.wait(cluster.submit(job))
    stored = sum(chunk.stat().st_size for chunk in job.parent.glob("w.zarr/[uvw]/c/*/*/*"))
    assert status["digest"] == reference.digest
    assert stored <= status["source_bytes_read"] < 1.02 * stored


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_a_reader_is_lost(start_cluster, rough_job, harm):
    """It is paused first, so that the job cannot end before the fault."""
    job, reference = rough_job
    cluster = start_cluster(5, field_memory="8MiB")
    os.kill(victim := cluster.pid(4), signal.SIGSTOP)
    try:
        job_id = cluster.submit(job)
        until(lambda: cluster.status(job_id)["state"] != "queued", "it starts")
        os.kill(victim, harm)
        assert cluster.wait(job_id)["digest"] == reference.digest
    finally:
        if harm == signal.SIGSTOP:
            os.kill(victim, signal.SIGCONT)


def test_jobs_that_give_one_file_different_orders_share_no_slabs(cluster, tmp_path):
    saved(unmarked(healpix(16)), tmp_path / "w.nc")
    job = write_job(tmp_path, "w.nc", {"count": 2000})
    orders = [f'--set=field.healpix_order="{order}"' for order in ("nested", "ring")]
    ids = [cluster.submit(job, order) for order in orders]
    digests = [cluster.wait(job_id)["digest"] for job_id in ids]
    assert digests == [Reference(job, order).digest for order in orders]
    assert digests[0] != digests[1]
