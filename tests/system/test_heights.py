"""Levels whose heights are given for each point, the ground under a map, and a vertical speed on pressures."""

import os
import signal

import numpy as np
import pytest
import ring_files
import xarray as xr
from harness import Reference, tidewright
from mountains import (
    FLOW,
    RUN,
    SCALE_HEIGHT,
    SEEDS,
    TOP,
    assert_near,
    ends,
    exact_ends,
    icon,
    job_of,
    lambert,
    on_pressures,
    pressure_at,
    records,
    regular,
    terrain,
    wrf,
)

import tidewright as tw


def complaint(job):
    return tidewright("reference", job, expect=2).stderr


@pytest.mark.parametrize(
    "arrange",
    [
        lambda data: data,
        lambda data: [data.isel(Time=[n]) for n in range(3)],
        lambda data: data.drop_vars(["HGT", "XLONG_U", "XLAT_U", "XLONG_V", "XLAT_V"]),
        lambda data: data.isel(west_east=slice(3, 58), west_east_stag=slice(3, 59)),
    ],
)
def test_wrf_over_mountains_with_turned_winds(tmp_path, arrange):
    assert_near(ends(job_of(tmp_path, arrange(wrf()))), exact_ends(SEEDS), 10, 0.2)


def test_wrf_backward_and_with_two_winds(tmp_path):
    assert_near(ends(job_of(tmp_path, wrf(), exact_ends(SEEDS)), '--set=time.runtime="-2h"'), SEEDS, 10, 0.2)
    level = FLOW * [[1], [1], [0], [1]]
    assert_near(ends(job_of(tmp_path, wrf(), wind=["U", "V"])), exact_ends(SEEDS, flow=level), 10, 1e-6)


@pytest.mark.parametrize("end", [0, -1])
def test_the_outermost_faces_count(tmp_path, end):
    data, (lon, lat, _) = wrf(9, 8), lambert(9, 8, 4500)  # 0.4 and 0.35 of a cell from the outermost centres
    for name in "UVW":
        data[name][:] = 0
    data.U[..., end], data.V[..., end, :] = 3e-2, 4e-2
    seed = (lon[end, end], lat[end, end], 5000)
    east, north, _ = np.radians(ends(job_of(tmp_path, data, [seed]))[0] - seed) * 6.37e6
    assert np.hypot(east * np.cos(np.radians(seed[1])), north) == pytest.approx(RUN * np.hypot(3e-3, 6e-3), rel=0.04)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("names", [["z_ifc"], ["z_mc"], ["z_mc", "topography_c"]])
def test_icon_with_its_heights_in_a_file_of_their_own(tmp_path, names, order):
    data = icon().isel(height=slice(None, None, order), height_2=slice(None, None, order))
    constants = (
        data[names].expand_dims(time=data.time[:1]).assign_coords(time=data.time[:1]) if order < 0 else data[names]
    )
    job = job_of(tmp_path, [data[list("uvw")], constants])
    assert_near(ends(job), exact_ends(SEEDS), 5, 0.05)
    assert f"{names[0]}, at the" in tidewright("describe", job).stdout


@pytest.mark.parametrize("make", [wrf, icon])
def test_a_dataset_brings_its_heights_along(tmp_path, make):
    make().to_netcdf(tmp_path / "a.nc")
    x, y, z = np.transpose(SEEDS)
    with xr.open_dataset(tmp_path / "a.nc") as data:
        paths = tw.trace(
            "rk4", data, {"x": x, "y": y, "z": z}, runtime="2h", step=120, radius=6.37e6, longest_interval="2h"
        )
    assert_near(np.column_stack([paths[name][:, -1] for name in ("lon", "lat", "z")]), exact_ends(SEEDS), 10, 0.2)


def test_heights_over_a_pole_and_the_seam(tmp_path):
    """The air turns about an axis in the equator's plane, and faster with height."""
    lon, lat = np.arange(0, 360, 2.0), np.arange(-89, 90, 2.0)
    x, y = np.radians(np.meshgrid(lon, lat))
    z = 1500 * np.cos(y) * np.cos(x) + np.array([0, 2000, 5000, 9000])[:, None, None]
    speed, on = np.radians(20) * 6.37e6 / RUN * z / 4000, ("k", "lat", "lon")
    variables = {"u": speed * np.sin(y) * np.sin(x), "v": speed * np.cos(x)}
    data = xr.Dataset(
        {name: (on, values, {"units": "m/s"}) for name, values in variables.items()}
        | {"alt": (on, z / 1000, {"units": "km"})},
        {"lon": ("lon", lon, {"units": "degrees_east"}), "lat": ("lat", lat, {"units": "degrees_north"})},
    )
    found = ends(job_of(tmp_path, data, [(-1e-7, 78, 4000), (-1e-7, 78, 6000)], level_heights="alt", fastest=1000))
    assert_near(np.abs(found), [(180, 82, 4000), (180, 72, 6000)], 20, 1e-6)


def test_pressure_levels_with_their_heights(tmp_path):
    data = on_pressures(is_map=False, is_hybrid=False)
    for name in ("u", "v", "w", "geopotential"):
        data[name] = data[name].where(data.lev < data.sp)
    job = job_of(tmp_path, data, wind=list("uvw"), level_heights="geopotential", ground_height="orog")
    assert_near(ends(job), exact_ends(SEEDS), 5, 0.05)


IN_PASCALS = [(x, y, pressure_at(z)) for x, y, z in SEEDS]


@pytest.mark.parametrize("is_hybrid", [False, True])
@pytest.mark.parametrize(("is_map", "third"), [(False, "w"), (True, "w"), (True, "omega")])
def test_levels_of_pressure_on_a_map_or_with_a_vertical_speed(tmp_path, is_map, is_hybrid, third):
    data = on_pressures(is_map=is_map, is_hybrid=is_hybrid)
    found = ends(job_of(tmp_path, data, IN_PASCALS, wind=["u", "v", third], temperature="t", surface_pressure="sp"))
    found[:, 2] = -SCALE_HEIGHT * np.log(found[:, 2] / 1e5)
    assert_near(found, exact_ends(SEEDS), 10, 0.2)


OF_PRESSURES = {"wind": list("uvw"), "temperature": "t", "surface_pressure": "sp"}
FIELDS = {
    "WRF": (wrf, {}),
    "ICON": (lambda: icon().drop_vars("topography_c"), {}),
    "ICON's full levels": (lambda: icon().drop_vars("z_ifc"), {}),
    "pressures on a map": (lambda: on_pressures(is_map=True, is_hybrid=False), OF_PRESSURES),
    "hybrid levels on a map": (lambda: on_pressures(is_map=True, is_hybrid=True), OF_PRESSURES),
    "a standard atmosphere": (lambda: on_pressures(is_map=True, is_hybrid=True), {"wind": ["u", "v", "omega"]}),
}


def plume(folder, kind):
    make, keys = FIELDS[kind]
    more = {
        "particles": {"count": 1500, "region": [[9.2, 10.9], [44.4, 45.6]], "height": 30},
        "physics": {"name": "atmosphere", "parameters": {"boundary_layer_height": 800, "mixing_time_s": 0}},
        "grid": [{"name": "map", "x": [7, 13, 6], "y": [43, 47, 4], "vertical": "height", "z": [0, 400, 5000]}],
        "tuning": {"brick": [12, 7, 4]},
    }
    return job_of(folder, make(), more=more, top_and_bottom="reflect", **keys)


@pytest.mark.parametrize("kind", list(FIELDS)[:-1])
def test_a_release_and_its_boundary_layer_follow_the_terrain(tmp_path, kind):
    rows = records(plume(tmp_path, kind), "--set=time.runtime=120")
    altitudes = -SCALE_HEIGHT * np.log(rows["z"] / 1e5) if "map" in kind else rows["z"]
    np.testing.assert_allclose(rows["height"], altitudes - terrain(rows["lon"], rows["lat"]), atol=2)
    np.testing.assert_allclose(rows["height"][::2], 30, atol=0.01)
    np.testing.assert_allclose(np.quantile(rows["height"][1::2], [0, 0.5, 1]), [0, 400, 800], atol=35)
    assert rows["height"].min() >= 0


def test_a_cluster_gives_the_bits_of_the_reference_though_it_loses_a_node(tmp_path, start_cluster):
    cluster, jobs = start_cluster(3), []
    for kind in FIELDS:
        (folder := tmp_path / str(len(jobs))).mkdir()
        jobs.append(plume(folder, kind))
    ids = [cluster.submit(job) for job in jobs]
    os.kill(cluster.pid(2), signal.SIGKILL)
    for job, job_id in zip(jobs, ids, strict=True):
        assert cluster.wait(job_id)["digest"] == Reference(job).digest
        cluster("export", job_id, "--grid=map", "-o", ours := job.with_name("ours.nc"))
        tidewright("reference", job, "--grid=map", "-o", theirs := job.with_name("theirs.nc"))
        assert xr.load_dataset(ours)["map"].equals(expected := xr.load_dataset(theirs)["map"])
        assert 0.3 < expected.isel(z=0).sum() / expected.sum() < 0.6


@pytest.mark.parametrize("way", [-1, 1])
def test_the_ground_and_the_top_hold_a_particle_or_let_it_leave(tmp_path, way):
    data = wrf()
    data.W[:] = 3 * way
    found = ends(job_of(tmp_path, data, SEEDS[:3]))
    np.testing.assert_allclose(found[:, 2], TOP if way > 0 else terrain(*found.T[:2]), atol=2)
    assert np.ptp(records(job_of(tmp_path, data, SEEDS[:3], top_and_bottom="leave"))["time"]) < RUN / 2


@pytest.mark.parametrize(("z", "words"), [(1000, "under the ground, which is at 127"), (12_001, "above the top level")])
def test_a_seed_must_be_in_the_air(tmp_path, z, words):
    assert words in complaint(job_of(tmp_path, wrf(), [(10, 45, z)]))


def moved(data):
    data.XLONG[2] += 0.06
    data.XLONG_U[2] += 0.06
    data.XLONG_V[2] += 0.06
    return data


def flat():
    return on_pressures(is_map=False, is_hybrid=False)


REFUSED = [
    (lambda: moved(wrf()), {}, "moving nest"),
    (lambda: [moved(wrf()).isel(Time=[n]) for n in range(3)], {}, "grids disagree"),
    (lambda: wrf().drop_vars("PH"), {}, "PH and PHB"),
    (lambda: wrf().isel(west_east=slice(3, 58)), {}, "faces are not those"),
    (lambda: wrf().isel(west_east=slice(3, 58), west_east_stag=slice(3, 58)), {}, "faces are not those"),
    (lambda: wrf().isel(south_north=slice(3, 50), south_north_stag=slice(2, 50)), {}, "faces are not those"),
    (lambda: wrf().isel(bottom_top=slice(8), bottom_top_stag=slice(8)), {}, "half levels around"),
    (lambda: wrf().isel(bottom_top=[0]), {"wind": ["U", "V"]}, "WRF's staggered grid"),
    (wrf, {"wind_along": "east and north"}, "nor as east and north"),
    (wrf, {"level_heights": "T"}, "neither a height's"),
    (wrf, {"level_heights": "PHB"}, "PH and PHB"),
    (wrf, {"ground_height": "PHB"}, "it has levels"),
    (wrf, {"z_positive": "down"}, "given by their heights"),
    (lambda: icon().isel(height_2=slice(12)), {}, "half levels around"),
    (lambda: icon().isel(height=slice(2, 12), height_2=slice(1, 12)), {}, "half levels around"),
    (lambda: icon().isel(height=slice(None, None, -1)), {}, "half levels around"),
    (lambda: icon().drop_vars(["z_ifc", "z_mc"]), {}, "z_ifc"),
    (flat, {"wind": list("uvw")}, "level_heights"),
    (flat, {"wind": list("uvw"), "level_heights": "t", "units": {"t": "m"}}, "neither rises nor falls"),
    (flat, {"wind": list("uvw"), "level_heights": "t", "units": {"t": "Pa"}}, "3-D pressure"),
    (flat, {"wind": ["u", "v", "omega"], "level_heights": "geopotential"}, "cannot be converted"),
    (flat, {"wind": list("uv"), "ground_height": "orog"}, "leave out"),
]


@pytest.mark.parametrize(("make", "keys", "words"), REFUSED)
def test_what_is_in_doubt_or_not_covered_is_refused(tmp_path, make, keys, words):
    assert words in complaint(job_of(tmp_path, make(), **keys))


@pytest.mark.parametrize("kind", FIELDS)
def test_the_kernels_have_the_bits_of_the_definition_up_to_the_edges(tmp_path, kind):
    make, keys = FIELDS[kind]
    lon, lat, _ = lambert(61, 57, 4990) if "ICON" not in kind else (*regular()[1:], None)
    z = terrain(lon, lat) + np.random.default_rng(1).uniform(150, 9000, lon.shape)
    seeds = np.column_stack([lon.ravel(), lat.ravel(), (pressure_at(z) if keys else z).ravel()])[::4]
    job = job_of(tmp_path, make(), seeds, {"tuning": {"brick": [10, 7, 4]}}, **keys)
    assert Reference(job, "--fast").digest == Reference(job).digest


@pytest.mark.parametrize("heights", ["zghalf", "zg"])
def test_half_levels_on_healpix(tmp_path, heights, start_cluster):
    def add(name, levels, values, units):
        data[name] = ((levels, "cell"), np.float32(values), {"units": units, "grid_mapping": "crs"})

    (lon, lat), data = ring_files.healpix_points(32, "nested"), ring_files.healpix(32).drop_dims(["time", "level"])
    data.coords.update({"level_full": np.arange(1, 5), "level_half": np.arange(1, 6)})
    faces = np.array([9000, 6000, 3000, 1000, 0])[:, None] + 1500 * ring_files.unit(lon, lat)[:, 0]
    add("zghalf", "level_half", faces, "m")
    add("zg", "level_full", (faces[1:] + faces[:-1]) / 2, "m")
    add("w", "level_half", faces * 3e-5, "m/s")
    for name in "uv":
        add(name, "level_full", np.tile(ring_files.rotation(lon, lat)[name], (4, 1)), "m/s")
    x, y, _ = ring_files.hard_places().values()
    keys = {"wind": list("uvw"), "level_heights": heights, "w_positive": "up"}
    found = ends(job := job_of(tmp_path, data, np.column_stack([x, y, 0 * x + 4000]), **keys))
    assert np.abs(ring_files.unit(*found.T[:2]) - ring_files.rotated(x, y, RUN)).max() * 6.37e6 < 1000
    np.testing.assert_allclose(found[:, 2], 4000 * np.exp(3e-5 * RUN), atol=0.01)
    cluster = start_cluster(2)
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


def test_a_vertical_speed_on_healpix(tmp_path):
    data = ring_files.healpix(8)
    data.t[:], data.w[:] = 260, 0.1
    data.w.attrs |= {"units": "m/s", "positive": "up"}
    job = job_of(tmp_path, data, [(5, 5, 500)], wind=list("uvw"), temperature="t", longest_interval="6h")
    assert ends(job)[0, 2] == pytest.approx(500 * np.exp(-0.1 * RUN / SCALE_HEIGHT), abs=0.002)


def test_a_physics_reads_scalars_and_heights(tmp_path):
    @tw.physics
    def probe(p, field, dt):
        tw.rk4(p, field, dt)

    @probe.record
    def _(p, field):
        return {"theta": field.scalar("T", p), "over": field.height(p), "mixed": field.scalar("PBLH", p)}

    wrf().to_netcdf(tmp_path / "a.nc")
    seeds = dict(zip("xyz", np.transpose(SEEDS), strict=True))
    paths = tw.trace(probe, tmp_path / "a.nc", seeds, runtime="2h", step=120, longest_interval="2h")
    np.testing.assert_allclose(paths.theta, paths.z / 100, atol=1e-3)
    np.testing.assert_allclose(paths.over, paths.z - terrain(paths.lon, paths.lat), atol=2)
    assert (paths.mixed == 800).all()


def test_a_run_goes_on_from_particles_that_lie_on_the_ground(tmp_path):
    data = wrf()
    data.W[:] = -3
    whole = ends(job := job_of(tmp_path, data))
    tidewright("reference", job, '--set=time.runtime="50min"', "-o", tmp_path / "first.nc")
    time = {"start": "2020-01-01T00:50:00Z", "runtime": "70min", "step": 120}
    assert_near(ends(job_of(tmp_path, data, more={"particles": {"from": "first.nc"}, "time": time})), whole, 1, 0.1)
