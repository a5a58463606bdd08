"""Trace particles on a Tidewright cluster, and get them as an xarray.Dataset. See docs/python.md."""

from .cluster import Cluster, Job, reference
from .command import BadInput, TidewrightError
from .exports import open_dataset
from .pictures import plot

__all__ = ["BadInput", "Cluster", "Job", "TidewrightError", "open_dataset", "plot", "reference"]
