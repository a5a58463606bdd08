"""Turbulence against Prairie Grass's measurements, and against FLEXPART 11 on the first 15 hours of ETEX."""

import tomllib

import numpy as np
import pandas as pd
import tomli_w
import xarray as xr
from flat_air import KARMAN, air, heat_flux, result, write_job
from harness import shared_path

ARCS = [50, 100, 200, 400, 800]


def similarity_wind(z, friction, obukhov, roughness=0.006):
    def correction(zeta):
        x = (1 - 16 * np.minimum(zeta, 0)) ** 0.25
        return -5 * np.maximum(zeta, 0) + np.log((1 + x) ** 2 * (1 + x * x) / 8) - 2 * np.arctan(x) + np.pi / 2

    z = np.maximum(z, roughness)
    return friction / KARMAN * (np.log(z / roughness) - correction(z / obukhov) + correction(roughness / obukhov))


def crosswind_integrals(folder, runs, height, count):
    """From 1 to 2 m, over the source's rate. Each run is a member."""
    heights = np.array([*(0.1 * 1.5 ** np.arange(26, -1, -1)), 0])
    for n, run in enumerate(runs.itertuples()):
        scales = {
            "h": (run.depth_m, "m"),
            "ustar": (run.ustar_m_s, "m s-1"),
            "heat": (heat_flux(run.ustar_m_s, run.obukhov_m), "W m-2"),
        }
        wind = similarity_wind(np.minimum(heights, 100), run.ustar_m_s, run.obukhov_m)
        air(heights=heights, u=wind, east=1000, **scales).to_netcdf(folder / f"run{n}.nc")
    parameters = {"boundary_layer": "h", "friction_velocity": "ustar", "heat_flux": "heat"}
    field = {"files": [f"run{n}.nc" for n in range(len(runs))], "positive": {"heat": "up"}}
    grid = {"name": "g", "x": [5, 905, 90], "y": [-1e6, 1e6, 1], "vertical": "height", "z": [1, 2]}
    job = write_job(folder, parameters, {"height": height, "count": count}, 900, 0.5, field=field, grid=[grid])
    stays = result(job, "--grid", "g").g.squeeze(["time", "z", "y"]) / (count * 10)
    return np.transpose([stays.sel(x=slice(0.9 * arc, 1.1 * arc)).mean("x") for arc in ARCS])


def test_prairie_grass(tmp_path):
    runs = pd.read_csv(shared_path("data/dispersion/prairie_grass/runs.csv")).query("ustar_m_s >= 0.15 and depth_m > 0")
    runs = runs.sort_values("source_height_m", kind="stable")
    model = np.vstack(
        [crosswind_integrals(tmp_path, some, height, 2000) for height, some in runs.groupby("source_height_m")]
    )
    seen = runs[[f"cy_{arc}" for arc in ARCS]].values / runs.q_g_s.values[:, None]
    medians = np.nanmedian(model / seen, axis=0)
    model, seen = model[~np.isnan(seen)], seen[~np.isnan(seen)]
    within_two = np.mean((model > seen / 2) & (model < 2 * seen))
    bias = 2 * (seen.mean() - model.mean()) / (seen.mean() + model.mean())
    scatter = np.mean((seen - model) ** 2) / (seen.mean() * model.mean())
    print(f"FAC2 {within_two:.3f}, FB {bias:.3f}, NMSE {scatter:.3f}; median ratios by arc {medians.round(2)}")
    assert (len(runs), len(seen)) == (55, 269)
    assert within_two >= 0.85 and abs(bias) < 0.3 and scatter < 1.5


def test_the_start_of_etex(tmp_path):
    folder = shared_path("data/dispersion/etex")
    job = tomllib.loads((folder / "job.toml").read_text())
    job["field"] |= {"files": [str(folder / "era5.nc")], "positive": {"sshf": "down"}}
    job["field"]["periods"] = dict.fromkeys(["sshf", "metss", "mntss"], "1h")
    job["particles"]["count"] = 50_000
    job["physics"]["parameters"] |= {"stress_x": "metss", "stress_y": "mntss", "heat_flux": "sshf"}
    (tmp_path / "job.toml").write_text(tomli_w.dumps(job))
    ours = (
        1e15
        * result(tmp_path / "job.toml", "--grid", "pmch", "--as", "concentration").concentration.fillna(0).squeeze()
    )
    theirs = xr.load_dataset(folder / "flexpart.nc").fine
    areas = np.cos(np.radians(theirs.lat.values))[:, None]
    ratio = (ours.values * areas).sum() / (theirs.values * areas).sum()
    correlation = np.corrcoef(ours.values.ravel(), theirs.values.ravel())[0, 1]
    print(f"mass below 100 m {ratio:.3f} of FLEXPART's; correlation {correlation:.3f}")
    assert abs(ratio - 1) < 0.1 and correlation > 0.9
