"""Pictures of samples."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import xarray as xr
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from .coasts import draw_coasts, turned_near
from .command import BadInput
from .maps import colours_for

SERIES_MAX = 10  # as many as have colours of their own


def plot_samples(samples: xr.Dataset, zoom: Sequence[float] | None = None) -> Figure:
    """A few fixed places are drawn as series in time, and any other samples on a map. Classes are added up."""
    if "sample" not in samples.dims or not {"time", "lon", "lat", "height"} <= samples.coords.keys():
        raise BadInput("the samples have lost their rows or coordinates; give them, or a selection of their rows")
    if "mixing_ratio" in samples:
        each = samples["mixing_ratio"]
        each = each.sum("class", skipna=False, keep_attrs=True) if "class" in each.dims else each
        each = each if "member" in each.dims else each.expand_dims("member")
        mean, spread, described = each.values.mean(axis=0), each.values.std(axis=0), each.attrs
    elif "class" in samples.dims:
        raise BadInput("the spreads of several classes cannot be added up: export one, with --class")
    else:
        mean, spread = samples["mixing_ratio_mean"].values, samples["mixing_ratio_spread"].values
        described = samples["mixing_ratio_mean"].attrs
    label = f"{described['long_name'].removeprefix('ensemble mean of the ')} ({described['units']})"
    figure = Figure(figsize=(8, 4.2), dpi=110, layout="constrained")
    panel = figure.subplots()
    if zoom is not None:
        panel.set(xlim=tuple(zoom[:2]), ylim=tuple(zoom[2:]))
    places = np.column_stack([samples["lon"], samples["lat"], samples["height"].fillna(-1)])
    sites = np.unique(places, axis=0, return_inverse=True)[1].ravel()
    if sites.max(initial=0) < SERIES_MAX and sites.max(initial=0) + 1 < len(sites):
        _draw_series(panel, samples, sites, mean, spread)
        panel.set_ylabel(label)
        shown = "mean and spread of the members" if spread.any() else ""
    else:
        order = np.argsort(np.nan_to_num(abs(mean)))  # the strongest on top
        lon = turned_near(places[order, 0], (-180, 180) if zoom is None else zoom)
        size = np.clip(20_000 / max(len(order), 1), 2, 30)
        style: dict[str, Any] = {"s": size, "linewidths": 0, "rasterized": True}
        panel.scatter(lon, places[order, 1], c="0.85", **style)  # where nothing was found
        dots = panel.scatter(lon, places[order, 1], c=np.ma.masked_equal(mean[order], 0), **style, **colours_for(mean))
        panel.set(xlabel="longitude", ylabel="latitude")
        draw_coasts(panel, fill=False)
        figure.colorbar(dots, label=label)
        shown = "mean of the members" if spread.any() else ""
    unfinished = "" if samples.attrs.get("tidewright_complete", 1) else "unfinished"
    title = f"{samples.attrs.get('title', '')}: {samples.tidewright_sample}"
    panel.set_title(", ".join(filter(None, [title, unfinished, shown])))
    return figure


def _draw_series(panel: Axes, samples: xr.Dataset, sites: np.ndarray, mean: np.ndarray, spread: np.ndarray) -> None:
    times = samples["time"].values
    days = (times - times.min()).astype("timedelta64[s]").astype(float) / 86400
    for site in dict.fromkeys(sites):
        rows = np.flatnonzero(sites == site)
        rows = rows[np.argsort(days[rows])]
        first = samples.isel(sample=rows[0])
        name = first["name"].item() if "name" in first.coords else f"{first['lon'].item():g}, {first['lat'].item():g}"
        (line,) = panel.plot(days[rows], mean[rows], marker=".", markersize=3, linewidth=1, label=name)
        low, high = mean[rows] - spread[rows], mean[rows] + spread[rows]
        panel.fill_between(days[rows], low, high, color=line.get_color(), alpha=0.2, linewidth=0)
    panel.set_xlabel(f"days since {str(times.min())[:16].replace('T', ' ')}")
    panel.legend(fontsize="small")
