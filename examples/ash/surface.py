"""Adds made-up surface fluxes and rain to the winds of examples/marrowfield: surface.py FILE..."""

import sys

import netCDF4
import numpy as np


def add_surface(file: netCDF4.Dataset) -> None:
    u, v, depth = file["u"][:, -1], file["v"][:, -1], file["blh"][:]
    rising = np.maximum(-file["w"][:, 5], 0)
    for name, values, units, meaning in (
        ("ustar", 0.1 + 0.04 * np.hypot(u, v), "m s-1", "magnitude_of_surface_friction_velocity_in_air"),
        ("hfss", (depth - 500) / 5, "W m-2", "surface_upward_sensible_heat_flux"),
        ("tp", 0.05 * rising, "m", "lwe_thickness_of_precipitation_amount"),
    ):
        if name not in file.variables:
            variable = file.createVariable(name, "f4", file["blh"].dimensions)
            variable[:], variable.units, variable.standard_name = values, units, meaning


for path in sys.argv[1:]:
    with netCDF4.Dataset(path, "a") as winds:
        add_surface(winds)
