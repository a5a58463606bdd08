"""Variables on different sets of levels: the result is that of files which hold only the shared ones."""

from dataclasses import replace

import model_levels as model
import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from harness import Reference, tidewright
from other_formats import as_dataset, exact_winds, grib_messages, write_zarr
from wind_files import write_job

BASE = exact_winds()
LEVELS = [100, 150, 200, 300, 500, 700, 850, 1000]


def on_eight_levels():
    rows = np.random.default_rng(1).integers(0, 5, (3, 8))
    values = {
        name: np.roll(BASE.values[name][:, row], 1, 0) + np.arange(8, dtype="f4")[:, None, None] * (name != "w")
        for name, row in zip("uvw", rows, strict=True)
    }
    return replace(BASE, axes=BASE.axes | {"level": np.array(LEVELS)}, values=values)


WINDS = on_eight_levels()
SETS = {"lower": [2, 3, 4, 5, 6, 7], "upper": [0, 1, 2, 3, 4, 5, 6], "scattered": [1, 2, 4, 7]}


def cut(places, names="uvw"):
    values = {name: WINDS.values[name][:, places] for name in names}
    seeds = np.minimum(WINDS.seeds, [np.inf, np.inf, 840])
    return replace(WINDS, axes=WINDS.axes | {"level": WINDS.axes["level"][places]}, values=values, seeds=seeds)


def truth(folder, places):
    as_dataset(cut(places)).to_netcdf(folder / "truth.cdf")
    return Reference(write_job(folder, cut(places), files=["truth.cdf"])).digest


FORMS = {
    "plain": lambda data: data,
    "turned": lambda data: data.isel(level=slice(None, None, -1)),
    "levels last": lambda data: data.transpose("time", "lat", "lon", "level"),
    "doubles": lambda data: data.astype("f8"),
}


def save(data, path, source):
    chunks = tuple(
        {"level": 3, "lat": 7}.get(name, 2 if name == "time" else size)
        for name, size in next(iter(data.values())).sizes.items()
    )
    if source == "zarr":
        write_zarr(path, data, chunks=chunks)
    elif source == "classic":
        data.to_netcdf(path, format="NETCDF3_64BIT")
    else:
        data.to_netcdf(path, encoding={name: {"zlib": True, "chunksizes": chunks} for name in data})


@pytest.mark.parametrize("source", ["netcdf", "classic", "zarr"])
@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("places", SETS)
def test_a_vertical_wind_on_fewer_levels(tmp_path, places, form, source):
    expected = truth(tmp_path, SETS[places])
    save(FORMS[form](as_dataset(cut(slice(None), "uv"))), tmp_path / "uv.data", source)
    save(as_dataset(cut(SETS[places], "w")), tmp_path / "w.data", source)
    job = write_job(tmp_path, cut(SETS[places]), source=source.replace("classic", "netcdf"), files=["*.data"])
    assert Reference(job).digest == expected
    assert f"levels: the {len(SETS[places])} from" in tidewright("describe", job).stdout


@pytest.mark.parametrize("places", SETS)
def test_in_one_grib_file(tmp_path, places):
    (tmp_path / "cut.grib").write_bytes(b"".join(grib_messages(cut(SETS[places]))))
    (tmp_path / "gfs.grib").write_bytes(
        b"".join([*grib_messages(cut(slice(None), "uv")), *grib_messages(cut(SETS[places], "w"))])
    )
    jobs = (write_job(tmp_path, cut(SETS[places]), source="grib", files=[name]) for name in ("cut.grib", "gfs.grib"))
    assert len({Reference(job).digest for job in jobs}) == 1


def test_a_vertical_wind_on_more_levels_in_other_units(tmp_path):
    places = SETS["scattered"]
    expected = truth(tmp_path, places)
    as_dataset(cut(places, "uv")).to_netcdf(tmp_path / "uv.nc")
    w = as_dataset(cut(slice(None), "w"))
    w.assign_coords(level=("level", w.level.values * 100, {"units": "Pa"})).to_netcdf(tmp_path / "w.nc")
    assert Reference(write_job(tmp_path, cut(places), files=["*.nc"])).digest == expected


def test_u_and_v_must_have_the_same_levels_and_w_no_others(tmp_path):
    for name, places in {"u": slice(None), "v": SETS["lower"], "w": SETS["lower"]}.items():
        as_dataset(cut(places, name)).to_netcdf(tmp_path / f"{name}.nc")
    job = write_job(tmp_path, cut(SETS["lower"]), files=["*.nc"])
    assert "disagree" in tidewright("describe", job, expect=2).stderr
    for name in "uv":
        as_dataset(cut(SETS["upper"], name)).to_netcdf(tmp_path / f"{name}.nc")
    assert "disagree" in tidewright("describe", job, expect=2).stderr


def recording(folder, places, files, **field):
    (folder / "reads.py").write_text(
        "import tidewright as tw\n@tw.physics(value=0.0)\ndef reads(p, field, dt):\n    tw.rk4(p, field, dt)\n    p.value = field.scalar('q', p)\n"
    )
    job = write_job(folder, cut(places), files=files, scalars=["q"], **field)
    job.write_text(job.read_text().replace('name = "rk4"', 'source = "reads.py"'))
    return job


def test_a_scalar_takes_no_levels_from_the_field_unless_the_job_says_so(tmp_path):
    def scalar(places):
        return as_dataset(cut(places, "u")).rename(u="q")

    def expected(places):
        as_dataset(cut(places)).merge(scalar(places)).to_netcdf(tmp_path / "truth.cdf")
        return Reference(recording(tmp_path, places, ["truth.cdf"])).digest

    lower, both = SETS["lower"], [2, 4, 7]
    digests = expected(lower), expected(both)
    as_dataset(cut(slice(None), "uv")).to_netcdf(tmp_path / "uv.nc")
    as_dataset(cut(lower, "w")).to_netcdf(tmp_path / "w.nc")
    scalar(slice(None)).to_netcdf(tmp_path / "q.nc")
    assert Reference(recording(tmp_path, lower, ["*.nc"])).digest == digests[0]
    scalar(SETS["scattered"]).to_netcdf(tmp_path / "q.nc")
    assert (
        "[field] shared_levels = true" in tidewright("describe", recording(tmp_path, both, ["*.nc"]), expect=2).stderr
    )
    assert Reference(recording(tmp_path, both, ["*.nc"], shared_levels=True)).digest == digests[1]


def test_jobs_on_other_levels_of_one_file_share_no_slabs(cluster, tmp_path):
    """Both take four levels of u, so only which four tells their slabs apart in a node's cache."""
    as_dataset(cut(slice(None), "uv")).to_netcdf(tmp_path / "uv.nc")
    for number, places in enumerate([[1, 2, 4, 7], [0, 3, 5, 7], [1, 2, 4, 7]]):
        expected = truth(tmp_path, places)
        as_dataset(cut(places, "w")).to_netcdf(tmp_path / f"w{number}.nc")
        job = write_job(tmp_path, cut(places), files=[["uv.nc", f"w{number}.nc"]])
        assert cluster.status(cluster.trace(job))["digest"] == expected


def test_on_a_dimension_of_its_own_in_a_dataset():
    """As netCDF-Java serves GFS."""
    places = SETS["scattered"]
    both = as_dataset(cut(slice(None), "uv")).merge(as_dataset(cut(places, "w")).rename(level="isobaric4"))
    how = {
        "lon": [10, 50],
        "lat": 20,
        "z": 600,
        "runtime": "6h",
        "step": "1h",
        "wind": list("uvw"),
        "longest_interval": "3h",
        "progress": False,
    }
    ours, theirs = (tw.trace(tw.rk4, xr.decode_cf(data), **how) for data in (both, as_dataset(cut(places))))
    assert ours.z.equals(theirs.z) and ours.lon.equals(theirs.lon)


@pytest.mark.parametrize("places", SETS)
def test_on_a_curvilinear_grid(tmp_path, places):
    def curved(winds):
        data = as_dataset(winds).isel(lat=slice(3, -3), lon=slice(20)).rename(lat="j", lon="i")
        lat, lon = xr.broadcast(data.j, data.i)
        sheets = {
            "lon": (("j", "i"), (lon + lat / 10).values, data.i.attrs),
            "lat": (("j", "i"), lat.values, data.j.attrs),
        }
        return data.drop_vars(["i", "j"]).assign_coords(sheets)

    winds = cut(SETS[places])
    winds = replace(winds, seeds=winds.seeds * [0.2, 0.5, 1] + [90, 0, 0])
    curved(winds).to_netcdf(tmp_path / "truth.cdf")
    curved(cut(slice(None), "uv")).to_netcdf(tmp_path / "uv.nc")
    curved(cut(SETS[places], "w")).to_netcdf(tmp_path / "w.nc")
    jobs = (write_job(tmp_path, winds, files=[name], wind_along="east and north") for name in ("truth.cdf", "*.nc"))
    assert len({Reference(job).digest for job in jobs}) == 1


def test_on_hybrid_levels(tmp_path):
    def write(name, names, levels):
        arrays = [("ap", ["lev"], model.AP[levels], "Pa"), ("b", ["lev"], model.B[levels], "1")]
        model.write(
            tmp_path / name, model.NOMINAL_HPA / 1000, names, levels, arrays, formula_terms="ap: ap b: b ps: ps"
        )

    places = [1, 2, 4, 5, 7]
    write("truth.cdf", ["u", "v", "w", "ps"], places)
    write("uv.nc", ["u", "v", "ps"], slice(None))
    write("w.nc", ["w"], places)
    jobs = (model.write_job(tmp_path, field={"files": [name]}) for name in ("truth.cdf", "*.nc"))
    assert len({Reference(job).digest for job in jobs}) == 1
