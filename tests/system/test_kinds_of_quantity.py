"""An energy or a height is never taken for one of another kind."""

import numpy as np
import pytest
import tidewright as tw
import xarray as xr

PRESSURES = ([1000.0, 850, 700, 500, 200, 100], {"units": "hPa"})
ALTITUDE, HEIGHT = {"standard_name": "altitude"}, {"standard_name": "height"}


def calm(levels=PRESSURES, **surfaces):
    axes = {
        "time": ([0.0, 72], {"units": "hours since 2020-01-01"}),
        "level": levels,
        "lat": ([-5.0, 0, 5], {"units": "degrees_north"}),
        "lon": ([5.0, 10, 15], {"units": "degrees_east"}),
    }
    data = xr.Dataset(coords={name: (name, *axis) for name, axis in axes.items()})
    for name in "uv":
        data[name] = list(axes), np.zeros((2, len(levels[0]), 3, 3)), {"units": "m/s"}
    for name, (value, attributes) in surfaces.items():
        data[name] = ("time", "lat", "lon"), np.full((2, 3, 3), float(value)), attributes
    return data


def trace(physics, field, **more):
    return tw.trace(physics, field, **{"runtime": "1d", "step": "10min", "progress": False} | more)


def cpp(folder, body):
    head = "#include <tidewright/atmosphere.hpp>\nnamespace tw = tidewright;\n"
    (folder / "mine.cpp").write_text(f"{head}struct Mine {{ {body} }};\nTIDEWRIGHT_PHYSICS(Mine)")
    return folder / "mine.cpp"


@pytest.mark.parametrize("form", ["built in", "python", "plain", "particle", "batch"])
def test_convection_needs_joules_and_a_top_above_the_ground(tmp_path, form):
    steps = {
        "particle": "Particle<>& p, const tw::Field& f, double dt, tw::Random& r) const { c.apply(p.position, p.time + dt, f, dt, r); }",
        "batch": "Batch<>& batch, const tw::Field& f, double dt) const { c.apply(batch, f, dt); }",
    }
    physics = "atmosphere" if form == "built in" else tw.atmosphere.convection
    if form in steps:
        physics = cpp(
            tmp_path, "tw::Convection c; explicit Mine(const tw::Parameters& p) : c(p) {} void step(tw::" + steps[form]
        )

    def highest(units="J kg-1", **top):
        field = calm(sp=(7e4, {"units": "Pa"}), cape=(1000, {"units": units}), top=(3000, {"units": "m"} | top))
        more = {"parameters": {"cape": "cape", "cloud_top": "top", "convection_time_s": 0}, "plain": form == "plain"}
        more |= {"surface_pressure": "sp", "scalars": ["cape", "top"], "record_every": "10min"}
        return float(trace(physics, field, lon=10, lat=0, z=690, **more).z.min())

    assert 470 < highest(long_name="cloud top above the ground, not above sea level") < 490
    with pytest.raises(tw.TidewrightError, match="must be in J/kg"):
        highest("kJ kg-1")
    for top in ({"standard_name": "cloud_top_altitude"}, {"long_name": "Cloud top above mean sea level"}):
        with pytest.raises(tw.TidewrightError, match="is said to be above the sea"):
            highest(**top)


def in_metres(attributes, levels=(10.0, 500, 4000)):
    return calm((list(levels), {"units": "m", "positive": "up"} | attributes))


def go_on(earlier, field, **more):
    return trace(tw.rk4, field, continue_from=earlier, start="2020-01-02", **more)


@pytest.mark.parametrize(("first", "other"), [(ALTITUDE, HEIGHT), (HEIGHT, {"long_name": "height above sea level"})])
def test_going_on_keeps_altitudes_and_heights_apart(first, other):
    earlier = trace(tw.rk4, in_metres(first), lon=10, lat=0, z=1500)
    assert earlier.z.standard_name == first["standard_name"]
    assert [go_on(earlier, in_metres(same)).z[0, -1] for same in (first, {})] == [1500, 1500]
    assert go_on(earlier, in_metres(other, [1500.0])).z.standard_name == first["standard_name"]
    with pytest.raises(tw.BadInput, match="its z is counted from the"):
        go_on(earlier, in_metres(other))


def test_levels_that_are_traced_by_their_heights_give_altitudes():
    field = calm()
    field["zg"] = (field.u + 8000 * np.log(1000 / field.level)).assign_attrs(
        units="m", standard_name="geopotential_height"
    )
    earlier = trace(tw.rk4, field, level_heights="zg", lon=10, lat=0, z=1500)
    assert go_on(earlier, in_metres(ALTITUDE)).z[0, -1] == 1500
    with pytest.raises(tw.BadInput, match="its z is counted from the sea"):
        go_on(earlier, in_metres(HEIGHT))


def test_a_stored_job_knows_its_kind_of_height_and_its_files_must_agree(tmp_path, cluster):
    def job(files, day, particles):
        (path := tmp_path / "job.toml").write_text(
            f'[field]\nfiles = {files}\n[time]\nstart = 2020-01-0{day}\nruntime = "1d"\nstep = "1d"\n'
            f'[particles]\n{particles}\n[physics]\nname = "rk4"\n'
        )
        return path

    in_metres(ALTITUDE).to_netcdf(tmp_path / "wind1.nc")
    in_metres(HEIGHT).to_netcdf(tmp_path / "heights.nc")
    going_on = f'from = "{cluster.trace(job(["wind1.nc"], 1, "count = 2"))}"'
    cluster.trace(job(["wind1.nc"], 2, going_on))
    assert "its z is counted from the sea" in cluster("submit", job(["heights.nc"], 2, going_on), expect=2).stderr

    later = in_metres(HEIGHT)
    later.assign_coords(time=later.time.copy(data=[144.0, 216])).to_netcdf(tmp_path / "wind2.nc")
    assert "is counted from the ground" in cluster("submit", job(["wind?.nc"], 4, "count = 2"), expect=2).stderr
