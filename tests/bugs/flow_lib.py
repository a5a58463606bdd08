"""Job files and a small wind file. It adds to stress_lib."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
from stress_lib import *  # noqa: F403


def toml(value, top=True):
    if isinstance(value, dict):
        pairs = [f"{key} = {toml(each, False)}" for key, each in value.items()]
        return "\n".join(pairs) + "\n" if top else "{" + ", ".join(pairs) + "}"
    return "[" + ", ".join(toml(each, False) for each in value) + "]" if isinstance(value, list) else json.dumps(value)


def job_file(folder, name, /, **spec):
    path = Path(folder) / f"{name}.toml"
    path.write_text(toml({"physics": {"name": "rk4"}} | spec))
    return path


def write_wind(path, degrees=4.0, hours=48, every=6, levels=4):
    """A smooth global wind."""
    import netCDF4
    import numpy as np

    axes = {
        "time": np.arange(0.0, hours + 1, every),
        "level": np.linspace(200, 1000, levels),
        "lat": np.arange(-90.0, 90.01, degrees),
        "lon": np.arange(0.0, 360, degrees),
    }
    units = {
        "time": "hours since 2021-03-01",
        "level": "hPa",
        "lat": "degrees_north",
        "lon": "degrees_east",
        "u": "m s-1",
        "v": "m s-1",
        "w": "Pa s-1",
    }
    z, y, x = np.meshgrid(axes["level"], np.radians(axes["lat"]), np.radians(axes["lon"]), indexing="ij", sparse=True)
    with netCDF4.Dataset(path, "w") as file:
        for name, points in axes.items():
            file.createDimension(name, len(points))
            file.createVariable(name, "f8", (name,))[:] = points
        for name in "uvw":
            file.createVariable(name, "f4", tuple(axes))
        for name, unit in units.items():
            file[name].units = unit
        for at, hour in enumerate(axes["time"]):
            file["u"][at] = np.cos(y) * (70 - z / 20 + 20 * np.sin(3 * x + hour / 15))
            file["v"][at] = 20 * np.cos(y) * np.sin(4 * x - hour / 15) + 0 * z
            file["w"][at] = 0.1 * np.sin(2 * x + 5 * y - hour / 15) + 0 * z
    return Path(path)


def gist(status):
    return f"{status.get('state')} at {status.get('share_done', 0):.0%} ({status.get('reason', '')[:260]})"
