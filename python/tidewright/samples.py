"""Tables of samples as pandas has them, and the values that come back."""

import csv
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

_TIMES = (pd.DatetimeIndex, pd.PeriodIndex, xr.CFTimeIndex)


def is_sample_table(key: str, value: Any) -> bool:
    """Whether it stands for a sample's `file`."""
    return "sample" in key.split(".")[:2] and key.endswith(".file") and isinstance(value, pd.DataFrame)


def write_sample_tables(table: dict[str, Any], folder: Path) -> None:
    """Writes each into the folder, and leaves its file's name in its place."""
    for nth, sample in enumerate(table["sample"] if isinstance(table.get("sample"), list) else ()):
        if isinstance(sample, dict) and isinstance(rows := sample.get("file"), pd.DataFrame):
            levels = map(rows.index.get_level_values, range(rows.index.nlevels))
            rows = rows.rename_axis(
                ["time" if each.name is None and isinstance(each, _TIMES) else each.name for each in levels]
            )
            has_labels = any(name is not None and name not in rows.columns for name in rows.index.names)
            # Without quotes, a row that begins with # could be a comment.
            rows.to_csv(folder / f"sample-{nth}.csv", index=has_labels, quoting=csv.QUOTE_ALL)
            sample["file"] = f"sample-{nth}.csv"


def with_names(samples: xr.Dataset) -> xr.Dataset:
    """The file lists each name once, and gives its rows a number."""
    if "site" not in samples.variables or "tidewright_sites" not in samples.attrs:
        return samples
    names = np.array(samples.attrs["tidewright_sites"].split("\n"), object)
    return samples.assign_coords(name=(samples["site"].dims, names[samples["site"].values]))
