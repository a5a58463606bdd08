"""Which parcels changed hemisphere, and when? The nodes find them, and only those parcels are fetched.

examples/marrowfield/run FOLDER
PYTHONPATH=python build/venv/bin/python examples/marrowfield/hemispheres.py FOLDER    # draws FOLDER/hemispheres.png
"""

import sys
import tempfile
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
import tidewright as tw

# The job's own regions are too far north for their air to reach the equator in a week.
RELEASES = [
    {"name": "Gulf of Guinea", "region": [[-5, 9], [5, 10]], "height": [0, 300], "rate": 5_000.0},
    {"name": "Java", "region": [[105, 114], [-8, -6]], "height": [0, 300], "rate": 12_000.0},
]


def changed_hemisphere(p: tw.Record) -> object:
    return p.lat * p.first.lat < 0


folder = Path(sys.argv[1])
with tempfile.TemporaryDirectory() as data, tw.Cluster.start(data, 4) as cluster:
    job = cluster.submit(folder / "job.toml", {"release": RELEASES, "time.record_every": "3h"}).wait()
    found = job.scan(changed_hemisphere)  # each one's first record in the other hemisphere
    paths = job.dataset(trajectory=found.trajectory, variables=["lon", "lat"]).load()
    title = f"{found.sizes['trajectory']:,} of {job.status()['trajectories']:,} parcels changed hemisphere"

print(title, found[["time", "lon", "source", "ensemble_member"]].to_pandas(), sep="\n")
days = (found.time - np.datetime64("2020-01-01")) / np.timedelta64(1, "D")
figure, (where, when) = plt.subplots(1, 2, figsize=(11, 3.8), width_ratios=[2.2, 1], layout="constrained")
where.plot(paths.lon.T, paths.lat.T, color="black", alpha=0.06, linewidth=0.4)
where.axhline(0, color="black", linewidth=0.6)
dots = where.scatter(found.lon, found.lat, c=days, s=9, zorder=3)
where.set(title=title, xlabel="longitude", ylabel="latitude")
figure.colorbar(dots, label="day of crossing")
for member in np.unique(found.ensemble_member):
    crossings = np.sort(days[found.ensemble_member == member])
    when.step(crossings, 1 + np.arange(len(crossings)), where="post", label=f"member {member}")
when.set(title="Parcels that have crossed", xlabel="day")
when.legend()
figure.savefig(folder / "hemispheres.png", dpi=100)
