"""The drawing half of `tidewright plot`, which has checked the arguments.

python -m tidewright.plot_command PNG file PATH COUNT TIME LAYER ZOOM | job ID COUNT CLUSTER_FILE ZOOM | load < HISTORY.json
"""

import contextlib
import json
import sys
import warnings

import xarray as xr

with contextlib.chdir("/"):  # it obeys a matplotlibrc in the current folder, where anyone may have put one
    from matplotlib.figure import Figure

from . import BadInput, Cluster, Job, TidewrightError, open_dataset
from .pictures import plot, plot_load

_MARK = "Drawn by tidewright plot"  # by which src/cli/plot.cpp knows a picture that it may replace


def _export(path: str) -> xr.Dataset:
    try:
        return open_dataset(path)
    except (OSError, ValueError, KeyError):
        raise BadInput(f"{path}: this is not an export; give a .nc or .zarr that tidewright wrote") from None


def _place(text: str) -> int | None:
    return None if text == "-" else int(text)


def _limits(text: str) -> list[float] | None:
    return [float(each) for each in text.split(",")] if text else None


def _figure(arguments: list[str]) -> Figure:
    match arguments:
        case ["file", path, count, time, layer, zoom]:
            return plot(_export(path), int(count), time=_place(time), layer=_place(layer), zoom=_limits(zoom))
        case ["job", job_id, count, cluster_file, zoom]:
            return plot(Job(Cluster(cluster_file), job_id).dataset(partial=True), int(count), zoom=_limits(zoom))
        case _:
            return plot_load(json.load(sys.stdin))


def main(png: str, *arguments: str) -> int:
    warnings.filterwarnings("ignore", "invalid value encountered in cast")  # older xarrays, on padded times
    try:
        _figure(list(arguments)).savefig(png, metadata={"Creator": _MARK})
    except (TidewrightError, OSError) as error:
        print(f"tidewright: {error}", file=sys.stderr)
        return 2 if isinstance(error, BadInput) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
