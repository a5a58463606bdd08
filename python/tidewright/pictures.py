"""Pictures of trajectories, and of how busy the nodes were."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr
from matplotlib.axes import Axes
from matplotlib.cm import ScalarMappable
from matplotlib.collections import LineCollection
from matplotlib.colors import Normalize
from matplotlib.figure import Figure
from matplotlib.text import Text

from .coasts import draw_coasts, turned_near
from .command import BadInput
from .exports import Array
from .maps import plot_grid
from .sample_pictures import plot_samples

SEGMENTS_MAX = 400_000  # about ten seconds of drawing


def plot(
    dataset: xr.Dataset,
    count: int = 500,
    *,
    time: int | None = None,
    layer: int | None = None,
    zoom: Sequence[float] | None = None,
) -> Figure:
    """Draws a sample of at most `count` trajectories, coloured by time, with a dot at each one's end.

    They are seen from above, on a map for a sphere, and also from the side if they move vertically.
    A grid is drawn as a map instead: see maps.plot_grid, which takes `time` and `layer`. Samples are series or dots.
    `zoom` is the left, right, bottom and top of what is shown, in the units of the picture's axes.
    """
    if zoom is not None and not (
        len(zoom) == 4 and np.isfinite(zoom).all() and zoom[0] < zoom[1] and zoom[2] != zoom[3]
    ):
        raise BadInput("zoom: give the left, right, bottom and top, such as 170,190,-10,10 across the date line")
    if "tidewright_sample" in dataset.attrs:
        return _without_formulas(plot_samples(dataset, zoom))
    if "tidewright_fluxes" in dataset.attrs:
        raise BadInput("a footprint times a flux has no places to draw; draw the footprint itself")
    if "tidewright_grid" in dataset.attrs:
        return _without_formulas(plot_grid(dataset, time=time, layer=layer, zoom=zoom))
    sphere = "lon" in dataset.variables and "lat" in dataset.variables
    across, along = ("lon", "lat") if sphere else ("x", "y")
    if across not in dataset.variables or along not in dataset.variables:
        raise BadInput("there is no position to draw: call out.position(p) in the physics' record()")
    if "time" not in dataset.variables or set(dataset[across].dims) - {"trajectory", "obs"} or not dataset[across].size:
        raise BadInput("there are no trajectories to draw: give a result, or a part of one that has its times")
    dataset = dataset.reset_coords()[[name for name in (across, along, "z", "time") if name in dataset.variables]]
    if dataset[across].dims != ("trajectory", "obs"):
        lacking = [axis for axis in ("trajectory", "obs") if axis not in dataset.dims]
        dataset = dataset.expand_dims(lacking).transpose("trajectory", "obs")
    total = dataset.sizes["trajectory"]
    sample = dataset.isel(trajectory=_spread(total, min(count, SEGMENTS_MAX // dataset.sizes["obs"] + 1)))
    x, y = sample[across].load(), sample[along].load()
    if x.isnull().all():
        raise BadInput("there is nothing to draw: no record is stored yet")
    if sphere:
        x = (
            _away_from_the_seam(x)
            if zoom is None
            else x.copy(data=turned_near(x.values, zoom)).assign_attrs(modulo=360)
        )
    z = sample["z"].load() if "z" in sample.variables else None
    if z is not None and z.min() == z.max():
        z = None
    elapsed, time_label = _elapsed(sample["time"], x.notnull().values)

    # A degree of longitude is shorter than one of latitude.
    left, right, bottom, top = map(float, (x.min(), x.max(), y.min(), y.max()) if zoom is None else zoom)
    aspect = 1 / max(0.3, np.cos(np.radians(bottom + top) / 2)) if sphere else 1.0
    shape = aspect * abs(top - bottom) / max(right - left, 1e-300)
    heights = [float(np.clip(6.5 * shape, 2.5, 5.0))] + ([] if z is None else [2.2])
    figure = Figure(figsize=(8, sum(heights) + 0.9), dpi=110, layout="constrained")
    panels = figure.subplots(len(heights), squeeze=False, height_ratios=heights)[:, 0]

    lines = _draw(panels[0], x, y, elapsed)
    if zoom is not None:
        panels[0].set(xlim=(left, right), ylim=(bottom, top))
    panels[0].legend(loc="upper right", markerscale=2, fontsize="small", handletextpad=0)
    if sphere:
        draw_coasts(panels[0], fill=True)
    if z is not None:
        _draw(panels[1], x, z, elapsed)
        panels[1].set_xlim(panels[0].get_xlim())
        if z.attrs.get("positive") == "down":
            panels[1].invert_yaxis()
    elif 0.2 < shape < 5:
        panels[0].set_aspect(aspect)
    scale = ScalarMappable(lines.norm, lines.cmap)  # without the lines' transparency
    figure.colorbar(scale, ax=list(panels), label=time_label, shrink=0.8, aspect=30)
    unfinished = "" if dataset.attrs.get("tidewright_complete", 1) else ", unfinished"
    panels[0].set_title(f"{dataset.attrs.get('title', '')}: {len(x):,} of {total:,} trajectories{unfinished}")
    return _without_formulas(figure)


def _without_formulas(figure: Figure) -> Figure:
    """Titles, labels and legends hold users' names, in which "$" is plain. Only matplotlib's own ticks are formulas."""
    for text in figure.findobj(Text):
        if "$" in text.get_text() and "\\mathdefault" not in text.get_text():
            text.set_parse_math(False)
    return figure


def plot_load(history: Mapping[str, Any]) -> Figure:
    """`history` has the times of the samples, `at`, and for each the percentage by node, `stepping`."""
    at = np.array(history["at"])
    nodes = max(map(len, history["stepping"]))
    load = np.array([row + [np.nan] * (nodes - len(row)) for row in history["stepping"]])
    # No samples are taken between jobs, so leave such gaps blank.
    usual = np.median(np.diff(at)) if len(at) > 1 else 1.0
    begins = np.where(np.diff(at, prepend=-np.inf) > 3 * usual, at - usual, np.roll(at, 1))
    edges = np.column_stack([begins, at]).ravel() - begins[0]
    cells = np.full((len(edges) - 1, nodes), np.nan)
    cells[::2] = load

    figure = Figure(figsize=(8, 4.5), dpi=110, layout="constrained")
    panel = figure.subplots()
    mesh = panel.pcolormesh(edges, np.arange(nodes + 1) - 0.5, cells.T, vmin=0, vmax=100, cmap="magma")
    panel.set(xlabel="seconds", ylabel="node", title=f"Load on {nodes} nodes: {np.nanmean(load):.0f}% on average")
    panel.locator_params(axis="y", integer=True)
    figure.colorbar(mesh, label="time spent stepping (%)")
    return figure


def _spread(total: int, count: int) -> Array:
    """Rows from all over the job. Of a large one, a few runs: each is a single fetch."""
    if total <= 50_000:
        return np.sort(np.random.default_rng(0).choice(total, min(count, total), replace=False))
    run = -(-count // 20)
    firsts = np.linspace(0, total - run, 20).astype(np.int64)
    return np.unique(firsts[:, None] + np.arange(run))[:count]


def _away_from_the_seam(lon: xr.DataArray) -> xr.DataArray:
    """Centres the map on the date line if that makes it much narrower."""
    shifted = lon.copy(data=lon.values % 360)
    narrower = shifted.max() - shifted.min() < 0.8 * (lon.max() - lon.min())
    return (shifted if narrower else lon).assign_attrs(modulo=360)


def _elapsed(time: xr.DataArray, recorded: Array) -> tuple[Array, str]:
    values = time.values
    if values.dtype.kind == "f":
        return values, "time"
    first = values[recorded].min()
    hours = np.full(values.shape, np.nan)
    hours[recorded] = (values[recorded] - first).astype("timedelta64[s]").astype(float) / 3600
    since = str(first)[:16].replace("T", " ")
    return (hours / 24, f"days since {since}") if np.nanmax(hours) > 96 else (hours, f"hours since {since}")


def _draw(panel: Axes, x: xr.DataArray, y: xr.DataArray, elapsed: Array) -> LineCollection:
    points = np.stack([x.values, y.values], axis=-1)
    segments = np.stack([points[:, :-1], points[:, 1:]], axis=2)
    # The comparison drops both the padding and the jumps round a periodic axis.
    longest = np.array([axis.attrs.get("modulo", np.inf) / 2 for axis in (x, y)])
    drawn = (np.abs(np.diff(points, axis=1)) < longest).all(axis=-1)
    order = np.argsort(elapsed[:, 1:][drawn], kind="stable")  # the latest on top
    colours = Normalize(np.nanmin(elapsed), np.nanmax(elapsed))
    lines = LineCollection(list(segments[drawn][order]), linewidths=0.6, alpha=0.7, cmap="viridis", norm=colours)
    lines.set_array(elapsed[:, 1:][drawn][order])
    panel.add_collection(lines)

    records = x.notnull().values.sum(axis=1)
    ends = points[records > 0, records[records > 0] - 1]
    panel.scatter(ends[:, 0], ends[:, 1], s=4, c="crimson", linewidths=0, zorder=3, label="last position")
    panel.margins(0.02)
    panel.autoscale_view()
    panel.set(xlabel=_label(x), ylabel=_label(y))
    return lines


def _label(variable: xr.DataArray) -> str:
    units = variable.attrs.get("units", "1")
    return str(variable.name) if units == "1" else f"{variable.name} ({units.replace('_', ' ')})"
