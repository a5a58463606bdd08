#!/usr/bin/python3
"""Draws journal/scaling-of-0.1.0.png from the measured runs in scaling.csv."""

import csv
from pathlib import Path

from matplotlib.figure import Figure

HERE = Path(__file__).resolve().parent

runs = list(csv.DictReader((HERE / "scaling.csv").read_text().splitlines()))
figure = Figure(figsize=(6, 3.4), layout="constrained")
axes = figure.subplots()
for workload, marker in (("jet", "o"), ("vortices", "s")):
    own = [run for run in runs if run["workload"] == workload]
    ratios = [float(run["seconds"]) / float(run["ideal_s"]) for run in own]
    axes.plot([int(run["nodes"]) for run in own], ratios, marker, label=workload)
axes.axhline(2.5, color="grey", linestyle="--", label="target at 1,000 nodes")
axes.set(xscale="log", xlabel="nodes, 8 on each machine", ylabel="time over the ideal", ylim=(0, 2.8))
sizes = [16, 64, 256, 1000]
axes.set_xticks(sizes, map(str, sizes))
axes.minorticks_off()
axes.set_title("Measured on cloud machines; each point is one run")
axes.legend(loc="lower right")
figure.savefig(HERE.parent / "journal/scaling-of-0.1.0.png", dpi=100)
