"""Maps of grids."""

import textwrap
from collections.abc import Sequence
from typing import Any

import numpy as np
import xarray as xr
from matplotlib.colors import ListedColormap, LogNorm, Normalize
from matplotlib.figure import Figure

from .coasts import draw_coasts, turned_near
from .command import BadInput
from .exports import Array

DECADES = 4  # of a logarithmic colour bar


def plot_grid(
    grid: xr.Dataset, *, time: int | None = None, layer: int | None = None, zoom: Sequence[float] | None = None
) -> Figure:
    """Draws a grid from above. For an ensemble there are two maps: the members' mean and their spread.

    `time` and `layer` are places along those axes. Without them, plain sums are added up over both. Of anything
    else, the layer nearest the ground is drawn: a footprint over all times, and the rest at the last time.
    A grid that has the share of members over a limit is drawn as that. A grid of one column, such as a zonal mean, is drawn from the side, unless a layer is given.
    """
    name = grid.attrs["tidewright_variable"]
    if (shares := f"{name}_exceedance") in grid:
        if grid.sizes.get("class", 1) > 1:
            raise BadInput("the shares of several classes cannot be added up: export one, with --class, or use a grid without classes")
        grid = grid.drop_dims("member", errors="ignore").rename({shares: name})
    has_members = name in grid  # a summary's spreads cannot be added up
    described = grid[name if has_members else f"{name}_mean"].attrs  # names say nothing: a user chooses the grid's
    grid = _with_all_axes(grid, [name] if has_members else [f"{name}_mean", f"{name}_spread"])
    adds_over_time = described.get("cell_methods") == "time: sum" and not described["long_name"].endswith("so far")
    is_sum = adds_over_time and name == grid.attrs["tidewright_grid"] and described["long_name"] != "footprint"
    if time is None and not (has_members and adds_over_time):
        time = -1
    is_section = layer is None and grid.sizes["x"] == 1 and grid.sizes["y"] > 1 and grid.sizes["z"] > 1
    axes = ("y", "z") if is_section else ("x", "y")
    if layer is None and not is_section and not (has_members and is_sum):
        layer = -1 if grid["z"].attrs.get("positive") == "down" else 0
    for axis, place in (("time", time), ("z", layer)):
        if place is not None and not -grid.sizes[axis] <= place < grid.sizes[axis]:
            raise BadInput(f"{axis} has no place {place}: give one from 0 to {grid.sizes[axis] - 1}")
    part = grid.isel({axis: [place] for axis, place in (("time", time), ("z", layer)) if place is not None})
    if zoom is not None:
        part = _within(_within(part, axes[0], zoom[:2]), axes[1], sorted(zoom[2:]))

    if has_members:
        members = [part[name].isel(member=m) for m in range(part.sizes["member"])] if "member" in part.dims else [part[name]]
        maps = np.stack([_added_up(member, axes) for member in members])
        mean, spread = maps.mean(axis=0), maps.std(axis=0)
    elif "class" in part.dims:
        raise BadInput("the spreads of several classes cannot be added up: export one, with --class")
    else:
        mean, spread = _added_up(part[f"{name}_mean"], axes), _added_up(part[f"{name}_spread"], axes)
    count = 1 if has_members and len(maps) == 1 else int(grid.attrs["tidewright_members"])
    panels = {"": mean} if count == 1 else {f"mean of {count} members": mean, "spread (standard deviation)": spread}
    if "deposition so far" in described["long_name"]:  # it lies on the ground, and in no layer
        part = part.assign(z_bounds=0 * part["z_bounds"])
    return _draw(part, panels, part[name if has_members else f"{name}_mean"], axes)


def _with_all_axes(grid: xr.Dataset, names: list[str]) -> xr.Dataset:
    """Selecting one time or layer takes its dimension away."""
    for axis in ("x", "y", "z", "time"):
        if axis not in grid.variables or f"{axis}_bounds" not in grid.variables:
            raise BadInput(f"the grid has lost its {axis}; give the grid, or a selection from it")
        if axis in ("x", "y") and axis not in grid.dims:
            raise BadInput(f"a single {axis} makes no map; select a list or a slice of them")
        if axis not in grid.dims:
            along = {name: grid[name].expand_dims(axis).variable for name in (*names, f"{axis}_bounds")}
            grid = grid.drop_vars([axis, *along]).assign_coords({axis: grid[axis].expand_dims(axis).variable}).assign(along)
    return grid


def _within(grid: xr.Dataset, axis: str, limits: Sequence[float]) -> xr.Dataset:
    """The cells that reach between the limits. Longitudes are turned to suit, as far as the cells stay side by side."""
    if grid[axis].attrs.get("standard_name") == "longitude":
        turns = turned_near(grid[axis].values, limits) - grid[axis].values
        if np.ptp(_edges(grid, axis)) < 360 - 1e-6:
            turns[:] = turns[len(turns) // 2]
        bounds = grid[f"{axis}_bounds"].variable + xr.Variable(axis, turns)
        grid = grid.assign({f"{axis}_bounds": bounds}).assign_coords({axis: grid[axis].copy(data=grid[axis].values + turns).variable})
        grid = grid.sortby(axis)
    low, high = np.sort(grid[f"{axis}_bounds"].values).T
    if not (shown := (high > limits[0]) & (low < limits[1])).any():
        raise BadInput(f"zoom: the grid's {axis} runs from {low.min():g} to {high.max():g}; give a part of that")
    return grid.isel({axis: shown})


def _added_up(variable: xr.DataArray, axes: tuple[str, str]) -> Array:
    others = [dimension for dimension in variable.dims if dimension not in ("time", *axes)]
    return np.asarray(sum(variable.isel(time=t).sum(others).values for t in range(variable.sizes["time"])))


def _edges(grid: xr.Dataset, axis: str) -> Array:
    bounds = grid[f"{axis}_bounds"].values
    return np.append(bounds[:, 0], bounds[-1, 1])


def colours_for(values: Array) -> dict[str, Any]:
    """matplotlib's `norm` and `cmap`: logarithmic for a plume, which thins out by decades. With sinks, 0 is in the middle."""
    filled = values[(values != 0) & ~np.isnan(values)]
    if filled.size == 0:
        return {"norm": Normalize(0, 1), "cmap": "YlOrRd"}
    if filled.min() < 0:
        return {"norm": Normalize(-abs(filled).max(), abs(filled).max()), "cmap": "RdBu_r"}
    if filled.max() < 30 * np.quantile(filled, 0.25):
        return {"norm": Normalize(0, filled.max()), "cmap": "YlOrRd"}
    return {"norm": LogNorm(max(filled.min(), filled.max() / 10**DECADES), filled.max()), "cmap": "YlOrRd"}


def _title(grid: xr.Dataset) -> str:
    times, layers = _edges(grid, "time")[[0, -1]], _edges(grid, "z")[[0, -1]]
    first, last = (f"{t:g}" if times.dtype.kind == "f" else str(t)[:16].replace("T", " ") for t in times)
    units = grid["z"].attrs.get("units", "1")
    depth = f", {layers[0]:g} to {layers[1]:g}" + ("" if units == "1" else f" {units}")
    is_aloft = layers[0] != layers[1] and not {"deposition", "deposition_mean"} & set(grid.data_vars)
    unfinished = "" if grid.attrs.get("tidewright_complete", 1) else ", unfinished"
    return f"{grid.attrs.get('title', '')}{unfinished}: {first} to {last}{depth if is_aloft else ''}"


def _label(grid: xr.Dataset, axis: str) -> str:
    described = grid[axis].attrs
    if axis != "z":
        return str(name if (name := described.get("standard_name")) in ("longitude", "latitude") else axis)
    units = described.get("units", "1")
    name = described.get("long_name", "z")
    name = "pressure" if name == "vertical position" and units in ("Pa", "hPa") else name
    return str(name) + ("" if units == "1" else f" ({units})")


def _losses(grid: xr.Dataset) -> str:
    kinds = {"missing_data": "ended on missing data", "left_domain": "left the field", "began_outside": "began outside the field"}
    counts = [f"{count:.0f} particles {words}" for kind, words in kinds.items() if (count := grid.attrs.get(f"tidewright_{kind}"))]
    return "\nIn the whole run, " + ", and ".join(counts) if counts else ""


def _draw(grid: xr.Dataset, maps: dict[str, Array], variable: xr.DataArray, axes: tuple[str, str]) -> Figure:
    x, y = (_edges(grid, axis) for axis in axes)
    is_section, sphere = axes[1] == "z", grid[axes[0]].attrs.get("standard_name") == "longitude"
    aspect = 1 / max(0.3, np.cos(np.radians(y[0] + y[-1]) / 2)) if sphere else 1.0
    shape = 0.4 if is_section else aspect * (y[-1] - y[0]) / (x[-1] - x[0])
    height = float(np.clip(6.3 * shape, 2.0, 5.5 / len(maps) ** 0.5)) + 0.55
    figure = Figure(figsize=(8, len(maps) * height + 0.5), dpi=110, layout="compressed")
    panels = figure.subplots(len(maps), squeeze=False, sharex=True)[:, 0]
    colours = colours_for(next(iter(maps.values())))
    unknown = (_added_up(variable.isnull(), axes) > 0) & (next(iter(maps.values())) == 0)
    for panel, (title, values) in zip(panels, maps.items(), strict=True):
        if unknown.any():
            panel.pcolormesh(x, y, np.ma.masked_equal(unknown, False), cmap=ListedColormap(["0.8"]), rasterized=True)
        mesh = panel.pcolormesh(x, y, np.ma.masked_equal(values, 0), rasterized=True, **colours)
        panel.set(title=title, ylabel=_label(grid, axes[1]), xlim=x[[0, -1]], ylim=y[[0, -1]])
        if is_section and grid["z"].attrs.get("positive") == "down":
            panel.invert_yaxis()
        if not is_section and 0.1 < shape < 5:
            panel.set_aspect(aspect)
        if sphere:
            draw_coasts(panel, fill=False)
    panels[-1].set_xlabel(_label(grid, axes[0]))
    label = textwrap.fill(variable.attrs["long_name"].removeprefix("ensemble mean of the "), 50)
    units = "" if variable.attrs["units"] == "1" else f" ({variable.attrs['units']})"
    figure.colorbar(mesh, ax=list(panels), label=label + units, aspect=30, extend="min" if isinstance(mesh.norm, LogNorm) else "neither")
    figure.suptitle(_title(grid) + _losses(grid) + "; grey is unknown" * bool(unknown.any()))
    return figure
