"""What the noted-NN scripts share: small made-up winds, jobs on them, and a control that runs before the trigger."""

import os, shutil, subprocess, sys, tempfile, traceback, warnings
from pathlib import Path

sys.dont_write_bytecode = True
import numpy as np
import tomli_w
import xarray as xr
from stress_lib import BINARY, NoVerdict, brief, need, say, tw

warnings.simplefilter("ignore")
STILL = {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}
HOURS = {"units": "hours since 2020-01-01"}
EAST, NORTH, SPEED = {"units": "degrees_east"}, {"units": "degrees_north"}, {"units": "m/s"}
START = "2020-01-01T00:00:00"
METRES_A_DEGREE = 6_371_229 * np.pi / 180


def air(
    hours=(0, 24, 48, 72), u=0.0, levels=(1e5, 85000, 50000, 20000), lon=np.arange(0.0, 21), lat=np.arange(-10.0, 11)
):
    """A wind due east over flat ground. `u` is one speed, or one for each time."""
    axes = {
        "time": ("time", np.array(hours, "f8"), HOURS),
        "lev": ("lev", np.array(levels, "f8"), {"units": "Pa"}),
        "lat": ("lat", lat, NORTH),
        "lon": ("lon", lon, EAST),
    }
    data, zeros = xr.Dataset(coords=axes), np.zeros((len(hours), len(levels), len(lat), len(lon)), "f4")
    data["u"] = (list(axes), zeros + np.reshape(u, (-1, 1, 1, 1)).astype("f4"), SPEED)
    data["v"] = (list(axes), zeros.copy(), SPEED)
    data["sp"] = (("time", "lat", "lon"), zeros[:, 0] + np.float32(1e5), {"units": "Pa"})
    return data


def flat(*arguments, **more):
    """The same with no levels and no ground."""
    return air(*arguments, **more).isel(lev=0, drop=True).drop_vars("sp")


def write_job(folder, name="job", **sections):
    path = Path(folder) / f"{name}.toml"
    path.write_text(tomli_w.dumps(sections))
    return path


def reference(job, *options, out="out.nc"):
    """What the command said, and what it wrote if it succeeded."""
    path = Path(job).with_name(out)
    said = tw("reference", job, *options, "-o", path, "--overwrite")
    return said, xr.load_dataset(path, decode_times=False) if said.returncode == 0 else None


def traced(job, *options, **more):
    said, result = reference(job, *options, **more)
    need(said.returncode == 0, f"reference: {brief(said)}")
    return result


def last(result, name):
    values = result[name].values[0]
    return float(values[np.isfinite(values)][-1])


def compare(trial):
    """trial(folder, fault) returns what is wrong, or None. It runs without the fault first, and must then pass."""
    folder = Path(tempfile.mkdtemp(prefix="noted-")).resolve()
    os.environ["XDG_CACHE_HOME"] = str(folder / "cache")
    try:
        for fault in (False, True):
            say("with the trigger" if fault else "control")
            place = folder / ("fault" if fault else "control")
            place.mkdir()
            wrong = trial(place, fault)
            need(fault or not wrong, f"the control failed: {wrong}")
        code, verdict = (1, f"BUG: {wrong}") if wrong else (0, "OK")
    except NoVerdict as reason:
        code, verdict = 2, f"NO VERDICT: {reason}"
    except Exception:
        traceback.print_exc()
        code, verdict = 2, "NO VERDICT: the script itself failed"
    shutil.rmtree(folder, ignore_errors=True)
    print(verdict)
    sys.exit(code)
