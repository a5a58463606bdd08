"""Trace particles on a Tidewright cluster, and get them as an xarray.Dataset. See docs/python.md."""

from .cluster import Cluster, Job, reference
from .command import BadInput, TidewrightError
from .pictures import plot
from .results import open_dataset

__all__ = ["BadInput", "Cluster", "Job", "TidewrightError", "open_dataset", "plot", "reference"]
