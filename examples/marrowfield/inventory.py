"""Writes a made-up inventory of fossil CO2, and where a made-up satellite looks: inventory.py FOLDER"""

import sys
from pathlib import Path

import netCDF4
import numpy as np

HOURS, RADIUS_M = 7 * 24, 6_371_229
# Where, how wide, and kg/s: eastern China, eastern North America, western Europe and India.
REGIONS = [(116, 34, 4, 5, 300e3), (-83, 39, 7, 4, 110e3), (8, 50, 8, 3.5, 80e3), (79, 23, 5, 3.5, 80e3)]


def write_inventory(path: Path) -> None:
    """Hourly, in µmol m-2 s-1. More is emitted by day."""
    lon, lat, hours = np.arange(0.5, 360), np.arange(89.5, -90, -1), np.arange(HOURS) + 0.5
    areas = (RADIUS_M * np.radians(1)) ** 2 * np.cos(np.radians(lat))[:, None]
    mean = np.zeros((180, 360))
    for x, y, across, up, kg in REGIONS:
        shape = np.exp(-((((lon - x + 180) % 360 - 180) / across) ** 2) - ((lat[:, None] - y) / up) ** 2).round(2)
        mean += kg / 44.01e-9 * shape / (shape * areas).sum()
    daily = 1 - 0.3 * np.cos(np.radians(15 * hours[:, None, None] + lon))
    with netCDF4.Dataset(path, "w") as file:
        for name, size in (("time", HOURS), ("lat", 180), ("lon", 360), ("ends", 2)):
            file.createDimension(name, size)
        for name, dimensions, values, attributes in (
            ("lon", ["lon"], lon, {"units": "degrees_east"}),
            ("lat", ["lat"], lat, {"units": "degrees_north"}),
            ("time", ["time"], hours, {"units": "hours since 2020-01-01", "bounds": "time_bounds"}),
            ("time_bounds", ["time", "ends"], hours[:, None] + [-0.5, 0.5], {}),
            ("fossil", ["time", "lat", "lon"], mean * daily, {"units": "umol m-2 s-1"}),
        ):
            variable = file.createVariable(name, "f4", dimensions, compression="zlib", complevel=1)
            variable[:] = values
            variable.setncatts(attributes)


def write_soundings(path: Path) -> None:
    """Every 20 s of the last four days, northbound just after noon. A low sun sees less of the upper air."""
    seconds = np.arange(3 * 86_400, HOURS * 3600, 20)
    lat = 360 * (seconds / 5930 % 1) - 90
    seconds, lat = seconds[(lat > 0) & (lat < 70)], lat[(lat > 0) & (lat < 70)]
    lon = (15 * (13.5 - seconds / 3600) - 0.2 * lat + 180) % 360 - 180
    lines = ["time,lon,lat," + ",".join(f"kernel_{level}" for level in range(3))]
    for time, x, y in zip(np.datetime64("2020-01-01T00:00:00") + seconds, lon, lat, strict=True):
        kernel = 1 - (0.4 + y / 300) * np.linspace(1, 0, 3) ** 2
        lines.append(",".join([str(time), *(f"{each:.3f}" for each in (x, y, *kernel))]))
    path.write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    write_inventory(folder / "inventory.nc")
    write_soundings(folder / "soundings.csv")
