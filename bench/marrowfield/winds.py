"""Writes a made-up global ensemble as CF NetCDF, laid out as a weather centre would ship it.

Each hemisphere has a meandering westerly jet. In the tropics, air crosses the equator northward near the
ground and returns aloft, and a travelling wave sways it to and fro. Members differ in their waves' phases.
"""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import netCDF4
import numpy as np

DAY_S = 86400
RADIUS_M = 6_371_229
TOP_HPA, GROUND_HPA = 100, 1000
COMPONENTS = {
    "u": ("eastward_wind", "m s-1"),
    "v": ("northward_wind", "m s-1"),
    "w": ("lagrangian_tendency_of_air_pressure", "Pa s-1"),
}


@dataclass(frozen=True)
class Ensemble:
    members: int = 3
    shape: tuple[int, int, int] = (12, 46, 90)  # levels, latitudes, longitudes
    days: int = 20
    interval_h: int = 6
    snapshots_per_file: int = 1
    format: str = "NETCDF4"
    compress: bool = False
    chunk: tuple[int, int, int, int] | None = None  # the library chooses, if None

    def hours(self):
        return np.arange(0, 24 * self.days + 1, self.interval_h)

    def axes(self):
        levels, rows, columns = self.shape
        return {
            "level": TOP_HPA + (GROUND_HPA - TOP_HPA) * np.sin(np.linspace(0, 1.2, levels)) / np.sin(1.2),
            "latitude": np.linspace(90, -90, rows),
            "longitude": np.arange(columns) * 360 / columns,
        }


def wind(axes, member, seconds):
    """u, v and w. Each is a sum of maps times vertical profiles, which is quick to compute."""
    lon, lat = np.radians(axes["longitude"])[None, :], np.radians(axes["latitude"])[:, None]
    height = (GROUND_HPA - axes["level"]) / (GROUND_HPA - TOP_HPA)
    days, phase = seconds / DAY_S, 2.4 * member

    jet_u = jet_v = 0
    for centre, waves, period_days in ((0.7, 5, 9), (-0.8, 4, 7)):
        angle = waves * lon - 2 * np.pi * days / period_days + phase
        speed = 50 * np.exp(-(((lat - centre - 0.12 * np.sin(angle)) / 0.16) ** 2))
        jet_u = jet_u + speed * np.cos(lat) / np.cos(centre)
        jet_v = jet_v + speed * 0.12 * waves * np.cos(angle) / np.cos(centre)

    tropics = np.exp(-((lat / 0.4) ** 2))
    sway = 7 * tropics * np.sin(3 * lon + 2 * np.pi * days / 6 + 1.7 * phase)
    overturning = 4 * tropics * (1 + 0.6 * np.cos(lon - 1.4 + 0.2 * phase))
    # Air rises where the surface flow slows down, so that none is lost.
    rising = overturning * 2 * lat / 0.4**2 / RADIUS_M * (GROUND_HPA - TOP_HPA) * 100 / np.pi

    def times(profile, chart):
        return profile.astype("f4")[:, None, None] * np.broadcast_to(chart, jet_u.shape).astype("f4")

    jet = 0.15 + 0.85 * np.exp(-(((height - 0.83) / 0.35) ** 2))
    return {
        "u": times(jet, jet_u) + times(1 - 0.6 * height, -6 * tropics),
        "v": times(jet, jet_v + sway) + times(np.cos(np.pi * height), overturning),
        "w": times(np.sin(np.pi * height), -rising),
    }


def write_file(path, ensemble, member, hours):
    axes = ensemble.axes()
    snapshots = [wind(axes, member, 3600 * hour) for hour in hours]
    units = ("hours since 2020-01-01 00:00:00", "hPa", "degrees_north", "degrees_east")
    unfinished = path.with_suffix(".part")
    with netCDF4.Dataset(unfinished, "w", format=ensemble.format) as file:
        file.Conventions = "CF-1.11"
        file.set_fill_off()
        for (name, values), unit in zip(({"time": hours} | axes).items(), units, strict=True):
            file.createDimension(name, len(values))
            file.createVariable(name, "f8", (name,)).units = unit
        for name, (meaning, unit) in COMPONENTS.items():
            chunk = ensemble.chunk and np.minimum(ensemble.chunk, (len(hours), *ensemble.shape))
            variable = file.createVariable(
                name, "f4", ("time", *axes), zlib=ensemble.compress, complevel=1, chunksizes=chunk
            )
            variable.setncatts({"standard_name": meaning, "units": unit})
        for name, values in ({"time": hours} | axes).items():
            file[name][:] = values
        for name in COMPONENTS:
            file[name][:] = np.stack([snapshot[name] for snapshot in snapshots])
    unfinished.rename(path)


def write(folder, ensemble):
    """Writes the files that `folder` does not have yet, as m00/wind_0000.nc and so on."""
    hours, each = ensemble.hours(), ensemble.snapshots_per_file
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as workers:
        writing = []
        for member in range(ensemble.members):
            (folder / f"m{member:02}").mkdir(parents=True, exist_ok=True)
            for first in range(0, len(hours), each):
                path = folder / f"m{member:02}/wind_{hours[first]:04}.nc"
                if not path.exists():
                    writing.append(
                        workers.submit(write_file, path, ensemble, member, hours[first : first + each])
                    )
        for file in writing:
            file.result()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name in ("members", "days", "interval-h", "snapshots-per-file"):
        parser.add_argument(f"--{name}", type=int)
    parser.add_argument("--shape", type=int, nargs=3, metavar=("LEVELS", "LATITUDES", "LONGITUDES"))
    parser.add_argument("--chunk", type=int, nargs=4, metavar=("TIMES", "LEVELS", "LATITUDES", "LONGITUDES"))
    parser.add_argument("--format", choices=("NETCDF4", "NETCDF3_64BIT_OFFSET"))
    # Writes winds as most archives keep them. Off, since inflating then hides the engine's own time: 3.5 to 5.5 CPU
    # seconds a GB, against 0.5 to 0.6. Turn it on to time reading. See journal/reading-files-once.md.
    parser.add_argument("--compress", action="store_true")
    given = {name: value for name, value in vars(parser.parse_args()).items() if value is not None}
    write(given.pop("folder"), Ensemble(**given))


if __name__ == "__main__":
    main()
