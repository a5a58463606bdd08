"""Small Datasets whose answers are plain, for the tests of the Python package."""

import numpy as np
import pandas as pd
import xarray as xr

JET = {"source": "jet", "cells": [8, 8, 8], "interval": 0.25}
QUIET = {"progress": False, "threads": 1}


def _uniform(axes, variables):
    shape = xr.Dataset(coords=axes).sizes
    full = tuple(shape[name] for name in axes)
    return xr.Dataset(
        {name: (tuple(axes), np.full(full, value), {"units": units}) for name, (value, units) in variables.items()}, axes
    )


def box(time=None, **more):
    """1,000 km by 1,000 km by 1 km, with a wind of (-1, 0.5, 0.001) m/s. `more` are pairs of a value and its units."""
    metres = np.linspace(0, 1e6, 11)
    axes = {
        "time": pd.date_range("2020-01-01", periods=4) if time is None else time,
        "z": ("z", [0.0, 100, 300, 1000], {"units": "m", "positive": "up"}),
        "y": ("y", metres, {"units": "m"}),
        "x": ("x", metres, {"units": "m"}),
    }
    return _uniform(axes, {"u": (-1.0, "m/s"), "v": (0.5, "m/s"), "w": (1e-3, "m/s")} | more)


def globe(**more):
    """10 m/s eastward, on levels of pressure."""
    axes = {
        "time": pd.date_range("2020-01-01", periods=3),
        "level": ("level", [300.0, 500, 850], {"units": "hPa"}),
        "lat": ("lat", np.linspace(-80, 80, 17), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(0.0, 360, 20), {"units": "degrees_east"}),
    }
    return _uniform(axes, {"u": (10.0, "m/s"), "v": (0.0, "m/s")} | more)
