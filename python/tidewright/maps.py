"""Maps of grids."""

import numpy as np
import xarray as xr
from matplotlib.colors import ListedColormap, LogNorm, Normalize
from matplotlib.figure import Figure

from .coasts import draw_coasts
from .command import BadInput
from .exports import Array

DECADES = 4  # of a logarithmic colour bar


def plot_grid(grid: xr.Dataset, *, time: int | None = None, layer: int | None = None) -> Figure:
    """Draws a grid from above. For an ensemble there are two maps: the members' mean and their spread.

    `time` and `layer` are places along those axes. Without them, plain sums are added up over both. Of anything
    else, the layer nearest the ground is drawn: a footprint over all times, and the rest at the last time.
    """
    name = grid.attrs["tidewright_variable"]
    has_members = name in grid  # a summary's spreads cannot be added up
    described = grid[name if has_members else f"{name}_mean"].attrs  # names say nothing: a user chooses the grid's
    grid = _with_all_axes(grid, [name] if has_members else [f"{name}_mean", f"{name}_spread"])
    adds_over_time = described.get("cell_methods") == "time: sum"
    is_sum = adds_over_time and name == grid.attrs["tidewright_grid"] and described["long_name"] != "footprint"
    if time is None and not (has_members and adds_over_time):
        time = -1
    if layer is None and not (has_members and is_sum):
        layer = -1 if grid["z"].attrs.get("positive") == "down" else 0
    for axis, place in (("time", time), ("z", layer)):
        if place is not None and not -grid.sizes[axis] <= place < grid.sizes[axis]:
            raise BadInput(f"{axis} has no place {place}: give one from 0 to {grid.sizes[axis] - 1}")
    part = grid.isel({axis: [place] for axis, place in (("time", time), ("z", layer)) if place is not None})

    if has_members:
        members = [part[name].isel(member=m) for m in range(part.sizes["member"])] if "member" in part.dims else [part[name]]
        maps = np.stack([_added_up(member) for member in members])
        mean, spread = maps.mean(axis=0), maps.std(axis=0)
    elif "class" in part.dims:
        raise BadInput("the spreads of several classes cannot be added up: export one, with --class")
    else:
        mean, spread = _added_up(part[f"{name}_mean"]), _added_up(part[f"{name}_spread"])
    count = 1 if has_members and len(maps) == 1 else int(grid.attrs["tidewright_members"])
    panels = {"": mean} if count == 1 else {f"mean of {count} members": mean, "spread (standard deviation)": spread}
    return _draw(part, panels, part[name if has_members else f"{name}_mean"])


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


def _added_up(variable: xr.DataArray) -> Array:
    others = [dimension for dimension in variable.dims if dimension not in ("time", "y", "x")]
    return np.asarray(sum(variable.isel(time=t).sum(others).values for t in range(variable.sizes["time"])))


def _edges(grid: xr.Dataset, axis: str) -> Array:
    bounds = grid[f"{axis}_bounds"].values
    return np.append(bounds[:, 0], bounds[-1, 1])


def _scale(values: Array) -> Normalize:
    """Logarithmic for a plume, which thins out by decades."""
    filled = values[values != 0]
    if filled.size == 0:
        return Normalize(0, 1)
    if filled.min() < 0 or filled.max() < 30 * np.quantile(filled, 0.25):
        return Normalize(min(filled.min(), 0), filled.max())
    return LogNorm(max(filled.min(), filled.max() / 10**DECADES), filled.max())


def _title(grid: xr.Dataset) -> str:
    times, layers = _edges(grid, "time")[[0, -1]], _edges(grid, "z")[[0, -1]]
    first, last = (f"{t:g}" if times.dtype.kind == "f" else str(t)[:16].replace("T", " ") for t in times)
    units = grid["z"].attrs.get("units", "1")
    depth = f", {layers[0]:g} to {layers[1]:g}" + ("" if units == "1" else f" {units}")
    return f"{grid.attrs.get('title', '')}: {first} to {last}{depth if layers[0] != layers[1] else ''}"


def _losses(grid: xr.Dataset) -> str:
    kinds = {"missing_data": "ended on missing data", "left_domain": "left the field", "began_outside": "began outside the field"}
    counts = [f"{count:.0f} particles {words}" for kind, words in kinds.items() if (count := grid.attrs.get(f"tidewright_{kind}"))]
    return "\nIn the whole run, " + ", and ".join(counts) if counts else ""


def _draw(grid: xr.Dataset, maps: dict[str, Array], variable: xr.DataArray) -> Figure:
    x, y = _edges(grid, "x"), _edges(grid, "y")
    sphere = grid["x"].attrs.get("standard_name") == "longitude"
    aspect = 1 / max(0.3, np.cos(np.radians(y[0] + y[-1]) / 2)) if sphere else 1.0
    shape = aspect * (y[-1] - y[0]) / (x[-1] - x[0])
    height = float(np.clip(6.3 * shape, 2.0, 5.5 / len(maps) ** 0.5)) + 0.55
    figure = Figure(figsize=(8, len(maps) * height + 0.5), dpi=110, layout="compressed")
    panels = figure.subplots(len(maps), squeeze=False, sharex=True)[:, 0]
    scale = _scale(next(iter(maps.values())))
    unknown = (_added_up(variable.isnull()) > 0) & (next(iter(maps.values())) == 0)
    for panel, (title, values) in zip(panels, maps.items(), strict=True):
        if unknown.any():
            panel.pcolormesh(x, y, np.ma.masked_equal(unknown, False), cmap=ListedColormap(["0.8"]), rasterized=True)
        mesh = panel.pcolormesh(x, y, np.ma.masked_equal(values, 0), norm=scale, cmap="YlOrRd", rasterized=True)
        panel.set(title=title, ylabel="latitude" if sphere else "y", xlim=x[[0, -1]], ylim=y[[0, -1]])
        if 0.1 < shape < 5:
            panel.set_aspect(aspect)
        if sphere:
            draw_coasts(panel, fill=False)
    panels[-1].set_xlabel("longitude" if sphere else "x")
    label = variable.attrs["long_name"].removeprefix("ensemble mean of the ")
    units = "" if variable.attrs["units"] == "1" else f" ({variable.attrs['units']})"
    figure.colorbar(mesh, ax=list(panels), label=label + units, aspect=30, extend="min" if isinstance(scale, LogNorm) else "neither")
    figure.suptitle(_title(grid) + _losses(grid) + "; grey is unknown" * bool(unknown.any()))
    return figure
