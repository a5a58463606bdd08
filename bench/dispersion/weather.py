"""The files that `run` and `own` trace through: the fleet's winds, with a temperature and what mixing needs."""

import subprocess
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

HERE = Path(__file__).resolve().parent


def call(*command: object) -> str:
    return subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True, check=True).stdout


def add(file: Any, name: str, dimensions: tuple[str, ...], values: Any, units: str, kind: str = "f4") -> None:
    variable = file.createVariable(name, kind, dimensions)
    variable[:], variable.units = values, units


def add_scalars(file: Path) -> None:
    with (
        netCDF4.Dataset(file) as winds,
        netCDF4.Dataset(file.with_name("s" + file.name), "w", format="NETCDF3_64BIT_OFFSET") as out,
    ):
        for name in ("time", "level", "lat", "lon"):
            out.createDimension(name, len(winds[name]))
            add(out, name, (name,), winds[name][:], winds[name].units, "f8")
        hour, hpa = float(winds["time"][0]), winds["level"][:][:, None, None]
        lon, lat = np.radians(np.meshgrid(winds["lon"][:], winds["lat"][:]))
        sun = np.maximum(-np.cos(2 * np.pi * hour / 24 + lon), 0)[None] * np.cos(lat)
        add(
            out,
            "t",
            ("time", "level", "lat", "lon"),
            np.maximum((300 - 45 * np.sin(lat) ** 2) * (hpa / 1000) ** 0.19, 210)[None],
            "K",
        )
        for name, values, units in (
            ("sp", 1e5 + 0 * sun, "Pa"),
            ("blh", 400 + 1500 * sun, "m"),
            ("cape", 1500 * np.exp(-((lat / 0.35) ** 2)) * sun, "J kg-1"),
        ):
            add(out, name, ("time", "lat", "lon"), values, units)


def write(folder: Path) -> None:
    """Into winds/: six hours on 360 x 181 points and 60 levels of pressure."""
    (folder / "winds").mkdir()
    call(
        "g++",
        "-std=c++20",
        "-O3",
        "-fopenmp",
        "-ffp-contract=off",
        HERE / "../fleet/winds.cpp",
        "-o",
        folder / "make-winds",
    )
    call(folder / "make-winds", folder / "winds", 360, 181, 60, 6)
    for file in sorted(folder.glob("winds/*.nc")):
        add_scalars(file)


def put_on_model_levels(folder: Path) -> None:
    """Makes those levels hybrid, over mountains."""
    for path in folder.glob("winds/*.nc"):
        with netCDF4.Dataset(path, "a") as file:
            eta = file["level"][:] / 1002
            file["level"][:] = eta
            file["level"].setncatts({"units": "1", "formula_terms": "ap: ap b: b ps: sp", "positive": "down"})
            file["level"].standard_name = "atmosphere_hybrid_sigma_pressure_coordinate"
            add(file, "ap", ("level",), 1e5 * (eta - eta**1.5), "Pa", "f8")
            add(file, "b", ("level",), eta**1.5, "1", "f8")
            if "sp" in file.variables:
                lon, lat = np.radians(np.meshgrid(file["lon"][:], file["lat"][:]))
                file["sp"][0] = 1e5 - 2e4 * np.maximum(np.sin(7 * lon) * np.sin(9 * lat), 0) * np.cos(lat)
