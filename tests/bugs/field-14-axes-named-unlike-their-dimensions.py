"""lon(longitude) and lat(latitude), with CF's units, are not found unless the wind's `coordinates` names them.

With the key `coordinates` the plain grid is called curvilinear, and needs `staggering` and `wind_along` as well.

Usage: SCRIPT TIDEWRIGHT [--no-trigger]. Exit 1: the fault is there. 0: it is not. 2: could not judge.
"""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True


def finish(code, text):
    print(("ok: ", "BUG: ", "COULD NOT JUDGE: ")[code] + " ".join(str(text).split()))
    sys.exit(code)


try:
    import numpy as np
    import xarray as xr

    BINARY = Path(sys.argv[1]).absolute()
except Exception as error:
    finish(2, repr(error))
FOLDER = tempfile.mkdtemp(prefix="field-")
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
os.chdir(FOLDER)
DEGREE = np.pi * 6371229 / 180
EAST, NORTH, SPEED = {"units": "degrees_east"}, {"units": "degrees_north"}, {"units": "m s-1"}
HOURS = {"units": "hours since 2020-01-01"}


class Refused(Exception):
    pass


def trace(field, seeds, time='runtime = "6h"'):
    """The last record of the one particle: time, x, y, z."""
    Path("seeds.csv").write_bytes(seeds.encode())
    source = "" if "source" in field else 'source = "netcdf"'
    Path("job.toml").write_text(
        f'[field]\n{source}\n{field}\n[time]\n{time}\nstep = "5min"\n'
        '[particles]\nfile = "seeds.csv"\n[physics]\nname = "rk4"\n'
    )
    done = subprocess.run([BINARY, "reference", "job.toml"], capture_output=True, text=True, timeout=100)
    if done.returncode == 2:
        raise Refused(done.stderr.replace(FOLDER + "/", ""))
    done.check_returncode()
    return [float(word) for word in done.stdout.split()[-1].split(",")[1:5]]


def winds(lon=np.arange(0.0, 40, 2), lat=np.arange(-10.0, 11, 2)):
    """10 m/s due east."""
    one, on = np.ones((2, len(lat), len(lon)), "f4"), ("time", "lat", "lon")
    return xr.Dataset(
        {"u": (on, 10 * one, SPEED), "v": (on, 0 * one, SPEED)},
        {"time": ("time", [0.0, 6], HOURS), "lat": ("lat", lat, NORTH), "lon": ("lon", lon, EAST)},
    )


def judge(got, start):
    want = start + 10 * 21600 / DEGREE
    return abs(
        (got - want + 180) % 360 - 180
    ) < 1e-4, f"the particle ends at longitude {got:.4f}; the closed form gives {want:.4f}"


def attempt(trigger):
    air = winds().drop_indexes(["lon", "lat"]).rename_dims(lon="longitude", lat="latitude")
    (air.reset_coords(["lon", "lat"]) if trigger else air).to_netcdf("winds.nc")
    return judge(trace('files = ["winds.nc"]\nwind = ["u", "v"]', "x,y,z\n5,0,0\n")[1], 5)


try:
    right, text = attempt(False)
    if not right:
        finish(2, "the control is wrong: " + text)
    try:
        right, text = attempt("--no-trigger" not in sys.argv)
    except Refused as refusal:
        finish(1, f"refused: {refusal}")
except Exception as error:
    finish(2, repr(error))
finish(0 if right else 1, text)
