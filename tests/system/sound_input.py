"""A corpus of sound winds: real samples, files in each known producer's form, and what common tools make of them.

`sound_input.json` has the digest of each. To add entries, run this file with the last release as TIDEWRIGHT_BIN.
It keeps those that are there, and adds a rewrite only if its paths are those of the file that it was made from.
"""

import json
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import closed_forms
import model_levels
import mountains
import numpy as np
import ocean_files
import other_formats
import plain_winds
import ring_files
import tomli_w
import wind_files
import xarray as xr
from harness import ROOT, Reference, shared_path

FROZEN = Path(__file__).with_suffix(".json")
EAST, NORTH, HOURS = {"units": "degrees_east"}, {"units": "degrees_north"}, {"units": "hours since 2020-01-01"}
DEPTH = {"units": "m", "positive": "down"}


def sample(job_file, **field):
    def link(folder):
        home = shared_path("data/" + job_file).parent
        for path in home.rglob("*"):
            if path.is_file() and path.suffix != ".toml":
                (folder / path.relative_to(home)).parent.mkdir(parents=True, exist_ok=True)
                (folder / path.relative_to(home)).symlink_to(path)
        own = ROOT / f"tests/cases/{home.name}.toml"
        job = tomllib.loads((own if own.exists() else home / Path(job_file).name).read_text())
        job["field"] |= field
        (folder / "job.toml").write_text(tomli_w.dumps(job))

    return link


def write(folder, parts, seeds, runtime="6h", **field):
    """Values are rounded, since the last bits of a sine depend on the processor."""
    for name, data in parts.items():
        for key in [key for key, each in data.variables.items() if each.dtype == "f8" and each.ndim > 1]:
            data[key].values = data[key].values.round(6)
        data.to_netcdf(folder / f"{name}.nc")
    np.savetxt(folder / "seeds.csv", seeds, "%.4f", ",", header="x,y,z"[: 2 * len(seeds[0]) - 1], comments="")
    job = {"field": {"files": [[f"{name}.nc" for name in parts if name != "mesh"]]} | field}
    job |= {"time": {"runtime": runtime, "step": 600}, "particles": {"file": "seeds.csv"}, "physics": {"name": "rk4"}}
    (folder / "job.toml").write_text(tomli_w.dumps(job))


def noise(shape, seed, scale):
    return (scale * np.random.default_rng(seed).integers(-64, 128, shape) / 128).astype("f4")


def on_axes(names, winds, level, *, speed=1.0, lon=None, lat=None, land=False, said=None, encoding=None, **marks):
    """`names` are those of time, z, y and x, `winds` have their units, and `level` is its labels and attributes."""

    def make(folder):
        t, z, y, x = dimensions = names.split()
        axes = {t: (t, [0.0, 3, 6], HOURS), z: (z, np.array(level[0], float), level[1])}
        axes[y] = (y, np.arange(10, 30.0) if lat is None else lat, NORTH)
        axes[x] = (x, np.arange(0, 24.0) if lon is None else lon, EAST)
        data = xr.Dataset(coords=axes, attrs=marks)
        for n, (name, units) in enumerate(winds.items()):
            values = noise([data.sizes[each] for each in dimensions], n, speed / (1 if n < 2 else 1024))
            if land:
                values[..., :3, :4] = values[:, -1, :, -6:] = np.nan
            data[name] = (dimensions, values, {"units": units} | (said or {}))
            data[name].encoding = dict(encoding or {})
        heights = np.interp([0.3, 0.8, 1.4], range(len(level[0])), level[0])
        write(folder, {"wind": data}, [(x, y, z) for x in (8.3, 11.6) for y in (17.2, 21.9) for z in heights])

    return make


def curved(make, levels=None, **field):
    """`make` gives the files of a steady sea. They get times, and the `levels` that are named for each."""

    def make_files(folder):
        parts = make()
        for name, data in parts.items():
            for key in [key for key in data if data[key].attrs.get("units") == "m/s"]:
                along = {"time": [0.0, 6]} | ({levels[name]: [5.0, 20, 60]} if levels else {})
                data[key] = data[key].expand_dims(along).copy()
                data["time"].attrs = HOURS
                if levels:
                    data[levels[name]].attrs = DEPTH
        seeds = ocean_files.seeds_through(ocean_files.patch, (30, 50), (25, 45), 12)
        write(folder, parts, np.c_[seeds, np.full(12, 12)] if levels else seeds, **field)

    return make_files


def nemo():
    with tempfile.TemporaryDirectory() as folder:
        ocean_files.write_nemo(Path(folder), ocean_files.patch, 80, 70)
        parts = {path.stem: xr.load_dataset(path) for path in sorted(Path(folder).iterdir())}
    depths = np.tile(np.array([5.0, 20, 60])[:, None, None], (1, 70, 80))
    depths[2, :20] = 45  # partial cells on the sea floor
    flags = {"ln_zco": np.int32(0), "ln_zps": np.int32(1), "ln_sco": np.int32(0)}
    parts["mesh"] = parts["mesh"].assign(**flags, gdept_0=(("z", "y", "x"), depths), gdept_1d=("z", [5.0, 20, 60]))
    return parts


def roms():
    data = ocean_files.roms(ocean_files.patch, 80, 70).assign_attrs(type="ROMS/TOMS history file")
    points, ahead = (ocean_files.at(ocean_files.patch, 81, 71, shift, -0.5) for shift in (-0.5, -0.49))
    east = np.cross([0, 0, 1], points)
    angle = np.arctan2((ahead * np.cross(points, east)).sum(-1), (ahead * east).sum(-1))
    data["angle"] = (data.lon_rho.dims, angle, {"units": "radians"})
    data["mask_rho"] = (data.number % 1000 > 4).astype(float)
    return {"sea": data}


def pop():
    data = ocean_files.a_grid(ocean_files.patch, 80, 70, True)
    for name in "uv":
        del data[name].attrs["standard_name"]
        data[name].attrs["long_name"] = f"Velocity in grid-{'x' if name == 'u' else 'y'} direction"
    return {"sea": data.rename(u="UVEL", v="VVEL", lon="ULONG", lat="ULAT").assign_attrs(source="CCSM POP2")}


def mitgcm():
    data = ocean_files.mitgcm(ocean_files.patch, 80, 70).rename(u="UVEL", v="VVEL")
    data.UVEL.attrs["long_name"] = "Zonal Component of Velocity (m/s)"
    data.VVEL.attrs["long_name"] = "Meridional Component of Velocity (m/s)"
    return {"sea": data}


def wrf():
    data = mountains.wrf(41, 37)
    angle = mountains.lambert(41, 37)[2]
    for name, values in (("COSALPHA", np.cos(angle)), ("SINALPHA", -np.sin(angle))):
        data[name] = data.HGT.copy(data=np.float32([values] * 3)).assign_attrs(units="")
    for name, values in zip(("U10", "V10"), mountains.along_map(4, 1, angle), strict=True):
        said = {"units": "m s-1", "description": f"{name[0]} at 10 M"}
        data[name] = data.HGT.copy(data=np.float32([values] * 3)).assign_attrs(said)
    eta = np.float32([1 - np.arange(13) / 12] * 3)
    return data.assign(ZNW=(("Time", "bottom_top_stag"), eta), ZNU=(("Time", "bottom_top"), mountains.middles(eta)))


def over_mountains(make, seeds=mountains.SEEDS, **field):
    return lambda folder: write(folder, {"air": make()}, seeds, "2h", longest_interval="2h", **field)


def hybrid(labels, arrays, marks=None, **attributes):
    def make(folder):
        model_levels.write(folder / "air.nc", labels, arrays=arrays, **attributes)
        with wind_files.edit(folder / "air.nc") as file:
            file.setncatts(marks or {})
        model_levels.write_job(folder)

    return make


def grib(edition):
    def make(folder):
        winds = other_formats.exact_winds()
        (folder / "air.grib").write_bytes(b"".join(other_formats.grib_messages(winds, edition)))
        wind_files.write_job(folder, winds, source="grib", files=["air.grib"])

    return make


def grib_with(**keys):
    def make(folder):
        winds = [(name, 100, 50_000, hour, noise((11, 11), hour, 8)) for hour in (0, 2) for name in "uv"]
        plain_winds.write_grib(folder / "air.grib", [plain_winds.grib_message(*wind, **keys) for wind in winds])
        plain_winds.job_for(folder, "air.grib", seed=(2, 3, 500))

    return make


def turned_to_east():
    data = ocean_files.a_grid(ocean_files.patch, 80, 70, False)
    for name in "uv":
        data[name].attrs["comment"] = "rotated from grid-relative"
    return {"sea": data}


def with_mass_transport(folder):
    data = closed_forms.box(levels=("lev", *DEPTHS), uo=noise((41, 61), 0, 1), vo=noise((41, 61), 1, 1), wmo=1e6)
    data.wmo.attrs = {"units": "kg s-1", "standard_name": "upward_ocean_mass_transport"}
    write(folder, {"sea": data}, [(8.3, 17.2, 20), (11.6, 21.9, 60)])


def c_grid_with_u_on_the_poles(folder):
    lon = np.arange(0, 360, 5)
    u = closed_forms.box(lon=lon + 2.5, lat=range(-90, 91, 4), u=noise((46, 72), 0, 8)).rename(lon="slon")
    v = closed_forms.box(lon=lon, lat=range(-88, 89, 4), v=noise((45, 72), 1, 8)).rename(lat="slat")
    write(folder, {"air": u.assign(v=v.v)}, [(x, y) for x in (0, 100) for y in (-80, 3, 50)])


def zarr(version):
    def make(folder):
        winds = other_formats.exact_winds()
        other_formats.write_zarr(folder / "air.zarr", other_formats.as_dataset(winds), version)
        wind_files.write_job(folder, winds, source="zarr", files=["air.zarr"])

    return make


def plain(winds):
    def make(folder):
        wind_files.write(folder / "air.nc", winds())
        wind_files.write_job(folder, winds())

    return make


def on_rings(make):
    return lambda folder: write(folder, {"air": make()}, [(x, y, 500) for x in (0, 100) for y in (-88, 3, 50)])


PRESSURES = ([1000, 850, 500, 300], {"units": "hPa"})
DEPTHS = ([5, 15, 40, 100], DEPTH)
HYBRID = {"standard_name": "atmosphere_hybrid_sigma_pressure_coordinate", "positive": "down"}
AP, B, NUMBERS = model_levels.AP, model_levels.B, np.arange(1.0, 9)
AIR = {"u": "m s**-1", "v": "m s**-1", "w": "Pa s**-1"}
ON_PRESSURES = [(x, y, 6e4) for x, y, _ in mountains.SEEDS[::3]]

SOURCES = {
    "alps": sample("atmosphere/era5_alps_hybrid/job.toml"),
    "alps-cds": sample(
        "atmosphere/era5_alps_hybrid/job.toml", files=["cds/*.nc"], wind=["u", "v", "w"], half_levels="cds/l137.csv"
    ),
    "flexpart": sample("atmosphere/era5_grib_flexpart/job.toml"),
    "ensemble": sample("atmosphere/era5_ensemble/netcdf.toml"),
    "ensemble-grib": sample("atmosphere/era5_ensemble/grib.toml"),
    "forecast-grib": sample("atmosphere/ifs_grib_forecast/job.toml"),
    "utm": sample("era5_utm32/job.toml", projection="ignore"),
    "healpix-ring": sample("native/healpix/job-cf-ring.toml"),
    "healpix-zarr": sample("native/healpix/job.toml"),
    "katrina": sample("native/wrf/job.toml"),
    **{
        name: sample(f"ocean/{name}/job.toml")
        for name in ("peninsula-c", "nemo-3d", "roms-nordic", "nemo-date-line", "arctic-stereographic", "pop-global")
    },
    "flat": plain(wind_files.flat_winds),
    "globe": plain(wind_files.globe_winds),
    "grib1": grib(1),
    "grib2": grib(2),
    "zarr2": zarr(2),
    "zarr3": zarr(3),
    "stretched": on_axes(
        "time level lat lon", AIR, PRESSURES, speed=8, lon=np.cumsum(np.r_[0, 4, 2, 1, [0.25] * 24, 0.5, 1, 2, 4, 8])
    ),
    "nested": on_axes("time level lat lon", AIR, PRESSURES, speed=8, lat=np.r_[0:15:3, 15:24:0.25, 24:40:3]),
    "irregular": on_axes(
        "time level lat lon", AIR, PRESSURES, speed=8, lon=np.cumsum([0, 2, 3, 1, 1, 3, 1, 2, 2, 3, 2, 1, 3])
    ),
    "calendar-in-words": on_axes("time level lat lon", AIR, PRESSURES, speed=8, calendar="Gregorian calendar"),
    "grib-dating-255": grib_with(significanceOfReferenceTime=255),
    "grib-source-255": grib_with(sourceOfGridDefinition=255),
    "grib-derived-255": grib_with(productDefinitionTemplateNumber=2, derivedForecast=255),
    "turned-to-east": curved(turned_to_east),
    "CMIP-wmo": with_mass_transport,
    "C-grid-poles": c_grid_with_u_on_the_poles,
    "NEMO": curved(nemo, {"grid_u": "depthu", "grid_v": "depthv"}, mesh="mesh.nc"),
    "ROMS": curved(roms),
    "POP": curved(pop, {"sea": "z_t"}),
    "MITgcm": curved(mitgcm),
    "curved-east": curved(lambda: {"sea": ocean_files.a_grid(ocean_files.patch, 80, 70, False)}),
    "MOM": on_axes(
        "time st_ocean yu_ocean xu_ocean",
        {"u": "m/sec", "v": "m/sec"},
        DEPTHS,
        land=True,
        said={"valid_range": np.float32([-10, 10])},
        encoding={"_FillValue": np.float32(-1e20)},
    ),
    "HYCOM": on_axes(
        "time depth lat lon",
        {"water_u": "m/s", "water_v": "m/s"},
        DEPTHS,
        land=True,
        said={"NAVO_code": 17},
        encoding={"dtype": "i2", "scale_factor": np.float32(0.001), "_FillValue": -30000},
    ),
    "ECMWF": on_axes(
        "valid_time pressure_level latitude longitude",
        AIR,
        PRESSURES,
        speed=8,
        said={"GRIB_dataType": "an", "GRIB_missingValue": 3.4028234663852886e38},
        GRIB_centre="ecmf",
    ),
    "NCEP": on_axes(
        "time level lat lon",
        {"uwnd": "m/s", "vwnd": "m/s"},
        PRESSURES,
        speed=8,
        said={"valid_range": np.int16([-32765, -8765]), "unpacked_valid_range": np.float32([-140, 100])},
        encoding={
            "dtype": "i2",
            "scale_factor": np.float32(0.01),
            "add_offset": np.float32(187.65),
            "_FillValue": 32766,
        },
        dataset="NCEP Reanalysis",
    ),
    "CMIP": hybrid(
        AP / 1e5 + B, [("ap", ["lev"], AP, "Pa"), ("b", ["lev"], B, "1")], formula_terms="ap: ap b: b ps: ps", **HYBRID
    ),
    "CAM": hybrid(
        model_levels.NOMINAL_HPA,
        [("hyam", ["lev"], AP / 1e5, None), ("hybm", ["lev"], B, None), ("P0", [], 1e5, "Pa")],
        {"source": "CAM"},
        formula_terms="a: hyam b: hybm p0: P0 ps: ps",
        units="level",
        **HYBRID,
    ),
    **{
        name: hybrid(
            NUMBERS[::way],
            [
                ("hyai", ["nhyi"], model_levels.HALF_AP[::way], "Pa"),
                ("hybi", ["nhyi"], model_levels.HALF_B[::way], "1"),
            ],
            marks,
            **HYBRID,
        )
        for name, marks, way in (
            ("ECHAM", {"source": "ECHAM6"}, 1),
            ("DWD", {"GRIB_centre": "edzw"}, 1),
            ("Meteo-France", {"GRIB_centre": "lfpw"}, 1),
            ("JMA", {"GRIB_centre": "rjtd"}, -1),
        )
    },
    "WRF": over_mountains(wrf),
    "WRF-10m": over_mountains(wrf, [seed[:2] for seed in mountains.SEEDS[::3]], wind=["U10", "V10"]),
    "ICON": over_mountains(mountains.icon),
    "sigma-map": over_mountains(
        lambda: mountains.on_pressures(is_map=True, is_hybrid=True).isel(lev=slice(None, None, 8)),
        ON_PRESSURES,
        wind=["u", "v", "omega"],
    ),
    "healpix": on_rings(lambda: ring_files.healpix(8)),
    "gaussian-cfgrib": on_rings(lambda: ring_files.as_cfgrib_opens(ring_files.gaussian_message("O32"))),
    "gaussian-cdo": on_rings(lambda: ring_files.as_cdo_writes(ring_files.gaussian_message("N32"))),
}


def command(*words):
    return lambda old, new: subprocess.run([*words, old, new], check=True, capture_output=True)


def by_xarray(change, **how):
    def rewrite(old, new):
        change(xr.load_dataset(old, decode_timedelta=False, **how)).to_netcdf(new)

    return rewrite


def north_first(data):
    return data.isel({name: slice(None, None, -1) for name in data.dims if name in ("lat", "latitude")})


REWRITES = {
    "as written": None,
    "cdo copy": command("cdo", "-s", "copy"),
    "cdo floats": command("cdo", "-s", "-b", "F32", "-f", "nc4", "copy"),
    "cdo invertlat": command("cdo", "-s", "invertlat"),
    "ncks classic": command("ncks", "-5"),
    "ncpdq packed": command("ncpdq"),
    "ncpdq unpacked": command("ncpdq", "-U"),
    "xarray": by_xarray(lambda data: data),
    "xarray unpacked": by_xarray(lambda data: data.drop_encoding(), decode_times=False, decode_coords=False),
    "xarray flipped": by_xarray(north_first, decode_times=False),
}
# In these, what was missing has become a wind.
UNSOUND = {(source, "ncpdq packed") for source in ("MOM", "utm", "nemo-3d", "pop-global")}


def make(folder, source, rewrite="as written"):
    """Writes one entry of the corpus, and returns its job file."""
    SOURCES[source](folder)
    for path in sorted(folder.rglob("*.nc")) if REWRITES[rewrite] else []:
        REWRITES[rewrite](path, folder / "rewritten")
        (folder / "rewritten").replace(path)
    return folder / "job.toml"


def digests_of(source):
    digests, first = {}, None
    for rewrite in REWRITES:
        if (source, rewrite) in UNSOUND:
            continue
        with tempfile.TemporaryDirectory() as folder:
            try:
                run = Reference(make(Path(folder), source, rewrite))
            except (AssertionError, subprocess.CalledProcessError, ValueError) as error:
                print(f"{source}, {rewrite}: {str(error).splitlines()[-1]}", file=sys.stderr)
                continue
            rows = np.loadtxt(run.csv.splitlines()[1:], delimiter=",")
            first = rows if first is None else first
            if rows.shape == first.shape and np.median(np.abs(rows - first).max(1) / np.abs(first[:, 2:]).max()) < 1e-4:
                digests[rewrite] = run.digest
            else:
                print(f"{source}, {rewrite}: other paths", file=sys.stderr)
            if ".nc" not in (Path(folder) / "job.toml").read_text():
                break
    return digests


if __name__ == "__main__":
    frozen = json.loads(FROZEN.read_text()) if FROZEN.exists() else {}
    with ProcessPoolExecutor(4) as pool:
        for name, found in zip(SOURCES, pool.map(digests_of, SOURCES), strict=True):
            frozen[name] = found | frozen.get(name, {})
    FROZEN.write_text(json.dumps(frozen, indent=1) + "\n")
