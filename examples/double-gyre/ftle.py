"""Draws the double gyre's finite-time Lyapunov exponent: how fast neighbouring particles part.

    pip install ./python
    python examples/double-gyre/ftle.py ftle.png
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
import tidewright as tw
from matplotlib.figure import Figure

DURATION = 15.0

x, y = np.linspace(0, 2, 402)[1:-1], np.linspace(0, 1, 202)[1:-1]
seeds = np.stack(np.meshgrid(x, y), axis=-1).reshape(-1, 2)
changes = {"time.end": DURATION, "time.record_every": DURATION, "time.step": 0.05}

with tempfile.TemporaryDirectory() as folder, tw.Cluster.start(folder, nodes=2) as cluster:
    job = cluster.submit(Path(__file__).with_name("gyre.toml"), changes, seeds=seeds).wait()
    end = job.dataset(time=DURATION).isel(obs=0).load()

# The greatest stretching is the largest singular value of the flow map's gradient.
gradient = np.array([np.gradient(end[name].values.reshape(len(y), len(x)), y, x) for name in "xy"])
ftle = np.log(np.linalg.norm(gradient, ord=2, axis=(0, 1))) / DURATION

figure = Figure(figsize=(8, 3.9), dpi=100, layout="constrained")
panel = figure.subplots()
image = panel.imshow(ftle, origin="lower", extent=(0, 2, 0, 1), cmap="magma", vmin=0)
panel.set(xlabel="x", ylabel="y", title="Double gyre: particles on the two sides of a ridge will part")
figure.colorbar(image, label=f"FTLE from time 0 to {DURATION:g}", shrink=0.85)
figure.savefig(sys.argv[1])
