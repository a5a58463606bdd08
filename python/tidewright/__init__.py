"""Trace particles with physics written in Python, and get them as an xarray.Dataset. See docs/python.md."""

import importlib
from typing import TYPE_CHECKING, Any

from .command import BadInput, TidewrightError
from .language import imports  # noqa: F401  It notes the modules that are imported from now on.
from .language.api import Field, Particle, Record, euler, midpoint, rk4
from .language.physics import Physics, physics

if TYPE_CHECKING:
    from . import atmosphere
    from .cluster import Cluster, Job, reference, reference_grid
    from .exports import open_dataset
    from .language.conditions import condition
    from .pictures import plot
    from .tracing import trace

# These wait until they are used, since xarray and matplotlib take a second to import.
_LATER = {
    "Cluster": "cluster",
    "Job": "cluster",
    "reference": "cluster",
    "reference_grid": "cluster",
    "open_dataset": "exports",
    "condition": "language.conditions",
    "plot": "pictures",
    "trace": "tracing",
}

__all__ = ["BadInput", "Cluster", "Field", "Job", "Particle", "Physics", "TidewrightError"]
__all__ += ["atmosphere", "euler", "midpoint", "open_dataset", "physics", "plot", "reference", "reference_grid"]
__all__ += ["Record", "condition", "rk4", "trace"]


def __getattr__(name: str) -> Any:
    if name == "atmosphere":
        return importlib.import_module(".atmosphere", __name__)
    if name not in _LATER:
        raise AttributeError(f"module 'tidewright' has no attribute '{name}'")
    return getattr(importlib.import_module(f".{_LATER[name]}", __name__), name)


def __dir__() -> list[str]:
    return __all__
