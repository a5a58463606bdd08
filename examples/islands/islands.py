"""Drifters pass three islands on a bent C-grid, in ROMS's layout. They slide along the coasts, and none strands.

    pip install ./python
    python examples/islands/islands.py islands.png

With a model's own files, only the call to tw.trace is needed: see docs/ocean.md.
"""

import sys

import numpy as np
import tidewright as tw
import xarray as xr
from matplotlib.figure import Figure

# The cells' corners, and a stream function that is level on each island, so that no water crosses a coast.
i, j = np.meshgrid(np.arange(121.0), np.arange(61.0))
lon, lat = 4 + 0.04 * i - 0.012 * j, 60 + 0.02 * j + 0.15 * np.sin(i / 25)
stream, dry = -600 * j, np.zeros(i.shape, bool)
for column, row, radius in [(35, 28, 8), (68, 42, 5), (88, 20, 6)]:
    distance = np.hypot(i - column, j - row) / radius
    nearness = np.exp(-1.5 * np.maximum(distance - 1, 0))
    stream += nearness * (-600 * row - stream)
    dry |= distance <= 1
    stream[distance <= 1] = -600 * row


def through_faces(axis):
    """The flow between two corners, over the metres between them."""
    east = np.diff(lon, axis=axis) * np.cos(np.radians(np.delete(lat, 0, axis)))
    return np.diff(stream, axis=axis) / (111_200 * np.hypot(east, np.diff(lat, axis=axis)))


sea = xr.Dataset(
    {
        "u": (("eta_u", "xi_u"), np.pad(-through_faces(0), [(1, 1), (0, 0)]), {"units": "m/s"}),
        "v": (("eta_v", "xi_v"), np.pad(through_faces(1), [(0, 0), (1, 1)]), {"units": "m/s"}),
        "lon_psi": (("eta_psi", "xi_psi"), lon),
        "lat_psi": (("eta_psi", "xi_psi"), lat),
    }
)


@tw.physics(days=0.0)
def drift(p, field, dt):
    tw.rk4(p, field, dt)
    p.days += dt / 86400


rows = np.linspace(8.3, 52.3, 70)
start = {name: np.interp(rows, j[:, 2], values[:, 2]) for name, values in (("lon", lon), ("lat", lat))}
paths = tw.trace(drift, sea, start, runtime="20d", step="2min", record_every="1h", progress=False)
assert (paths.lon.max("obs") > 8).all(), "a drifter did not get past the islands"

figure = Figure(figsize=(9, 5), dpi=100, layout="constrained")
panel = figure.subplots()
land = dry[1:, 1:] & dry[1:, :-1] & dry[:-1, 1:] & dry[:-1, :-1]
panel.pcolormesh(lon, lat, np.ma.masked_equal(land, False), cmap="copper", vmin=-3, vmax=2)
dots = panel.scatter(paths.lon, paths.lat, c=paths.days, s=1)
panel.set(xlabel="degrees east", ylabel="degrees north", aspect=2)
figure.colorbar(dots, label="days adrift", shrink=0.7)
figure.savefig(sys.argv[1])
