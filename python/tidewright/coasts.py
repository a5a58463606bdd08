"""Coastlines for maps, from files that Debian ships. Cartopy's own would need a download."""

import os
import warnings
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import shapefile
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection, PolyCollection

from .exports import Array
from .netcdf import LOCK

# Both are GSHHG. The first, from python-cartopy-data, is polygons good to 25 km. The second, from
# gmt-gshhg-low, is lines good to 1 km, cut into squares.
_IN_WHEEL = Path(__file__).parent / "bundle/share"
_SHARE = _IN_WHEEL if _IN_WHEEL.is_dir() else Path("/usr/share")
CRUDE = _SHARE / "cartopy/data/shapefiles/gshhs/c/GSHHS_c_L1.shp"
FINE = _SHARE / "gmt-gshhg/binned_GSHHS_i.nc"

REGION_DEGREES_MAX = 100  # on a wider map, the crude coast's corners are smaller than a few pixels


def draw_coasts(panel: Axes, *, fill: bool) -> None:
    """Within the panel's present limits. `fill` shades the land, where the coast is made of polygons."""
    (west, east), (south, north) = panel.get_xlim(), panel.get_ylim()
    chosen = os.environ.get("TIDEWRIGHT_COASTLINES")
    if not chosen and east - west <= REGION_DEGREES_MAX and FINE.exists():
        lines = _fine_lines(west, east, south, north)
    elif (path := Path(chosen or CRUDE)).exists():
        lines = _rings(path)
        if fill:
            panel.add_collection(PolyCollection(lines, facecolors="0.9", edgecolors="none", zorder=0), autolim=False)
    else:
        warnings.warn("no coastlines: install python-cartopy-data, or set TIDEWRIGHT_COASTLINES to a shapefile")
        return
    panel.add_collection(LineCollection(lines, colors="0.2", linewidths=0.5, zorder=2.5), autolim=False)


def turned_near(lon: Array, zoom: Sequence[float]) -> Array:
    """By whole turns, to within 180 degrees of the middle of a picture with that left and right."""
    return np.asarray(lon - 360 * np.round((lon - (zoom[0] + zoom[1]) / 2) / 360))


def _rings(path: Path) -> list[Array]:
    with shapefile.Reader(str(path)) as file:
        shapes: list[Any] = list(file.shapes())
    rings = [ring for shape in shapes for ring in np.split(np.array(shape.points), shape.parts[1:])]
    return [ring + (turn, 0) for ring in rings for turn in (-360, 0, 360)]


def _fine_lines(west: float, east: float, south: float, north: float) -> list[Array]:
    with LOCK, netCDF4.Dataset(FINE) as file:
        file.set_auto_mask(False)
        side = file["Bin_size_in_minutes"][0] / 60
        firsts, counts = file["Id_of_first_segment_in_a_bin"][:], file["N_segments_in_a_bin"][:]
        starts = file["Id_of_first_point_in_a_segment"][:]
        packed = file["Embedded_npts_levels_exit_entry_for_a_segment"][:]
        offsets = [file[f"Relative_{name}_from_SW_corner_of_bin"][:].view("u2") for name in ("longitude", "latitude")]
    points = np.column_stack(offsets) * (side / 65535)
    sizes, is_sea_shore = packed >> 9, packed >> 6 & 7 == 1
    columns, rows = round(360 / side), round(180 / side)
    lines = []
    for row in range(max(int((90 - north) // side), 0), min(int((90 - south) // side) + 1, rows)):
        for column in range(int(west // side), int(east // side) + 1):
            square, corner = row * columns + column % columns, (column * side, 90 - (row + 1) * side)
            segments = range(firsts[square], firsts[square] + counts[square])
            lines += [points[starts[s] : starts[s] + sizes[s]] + corner for s in segments if is_sea_shore[s]]
    return lines
