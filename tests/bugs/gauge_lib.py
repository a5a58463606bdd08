"""Flux maps, samples and footprints in even air. It adds to wind_lib, and takes its `--cluster` too."""

from wind_lib import *

AREA = RADIUS**2 * np.radians(4) * np.sin(np.radians(4))  # of a map's 16 cells
STILL = {"name": "atmosphere", "parameters": {"horizontal_diffusivity": 0.0, "vertical_diffusivity": 0.0}}


def air(top=200, u=0.0, w=0.0, times=None, spacing=1.0):
    """From 0 to 20 east, 10 south to 10 north, and 1,000 hPa to the top. Returns the job's [field]."""
    levels = [level * 100.0 for level in (1000, 925, 850, 700, 500, 300, 200) if level >= top]
    axes = {
        "time": pd.date_range("2020-01-01", periods=6) if times is None else times,
        "lev": ("lev", levels, {"units": "Pa"}),
        "lat": ("lat", np.arange(-10, 10.01, spacing), NORTH),
        "lon": ("lon", np.arange(0, 20.01, spacing), EAST),
    }
    data = xr.Dataset(coords=axes)
    for name, value, units in (("u", u, "m s-1"), ("v", 0, "m s-1"), ("w", w, "Pa s-1")):
        data[name] = (list(axes), np.full([data.sizes[each] for each in axes], value, "f4"), {"units": units})
    data["sp"] = (0 * data.u.isel(lev=0, drop=True) + 1e5).assign_attrs(units="Pa")
    return {"files": [save(data)], "wind": ["u", "v", "w"], "surface_pressure": "sp", "top_and_bottom": "reflect"}


def flux_map(values, attributes, edges=None):
    """The variable `co2`, with one value for each period between the edges, or a lone one."""
    axes = {"lat": ("lat", np.arange(0.5, 4), NORTH), "lon": ("lon", np.arange(4.5, 8), EAST)}
    axes = axes if edges is None else {"time": edges[:-1]} | axes
    data = xr.Dataset({"co2": (list(axes), np.asarray(values)[..., None, None] * np.ones((4, 4)), attributes)}, axes)
    if edges is not None:
        data["time_bnds"] = (("time", "nv"), np.stack([edges[:-1], edges[1:]], 1))
        data.time.attrs["bounds"] = "time_bnds"
        data.time.encoding |= {"units": "hours since 2000-01-01", "dtype": "f8"}
    return data


def export(*words, **sections):
    """The path of a job's export, and whether it came with a warning."""
    job = {"time": {"runtime": "1d", "step": "10min"}, "physics": STILL} | sections
    command = (
        ["run", "--nodes", "2", "--threads", "1", "--field-memory", "256MiB", "--particle-memory", "256MiB"]
        if "--cluster" in sys.argv
        else ["reference"]
    )
    command += [text_file(tomli_w.dumps(job), ".toml"), "-o", out := new(".nc"), *words]
    done = subprocess.run([PROGRAM, *command], capture_output=True, text=True, timeout=150)
    if done.returncode == 2:
        raise Refused(" ".join(done.stderr.replace(f"{HOME}/", "").split()))
    if done.returncode != 0:
        raise RuntimeError(f"exit {done.returncode}: {done.stderr}")
    return out, "warning" in done.stderr


def releases(right, *maps, **keys):
    """A case for judge(): the maps release that many kg on 1 January 2020."""

    def case():
        flux = {"files": [save(each) for each in maps], "variable": "co2"} | keys
        out, _ = export(field=air(), particles={"count": 50}, release=[{"flux": flux, "height": 10}])
        ratio = float(xr.load_dataset(out).mass.isel(obs=0).sum()) / right
        return None if abs(ratio - 1) < 1e-4 else f"{ratio:.3g} times the true mass is released"

    return case
