"""Tables of samples as pandas has them, and the values that come back."""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr


def is_sample_table(key: str, value: Any) -> bool:
    """Whether it stands for a sample's `file`."""
    return "sample" in key.split(".")[:2] and key.endswith(".file") and isinstance(value, pd.DataFrame)


def write_sample_tables(table: dict[str, Any], folder: Path) -> None:
    """Writes each into the folder, and leaves its file's name in its place."""
    for nth, sample in enumerate(table["sample"] if isinstance(table.get("sample"), list) else ()):
        if isinstance(sample, dict) and isinstance(rows := sample.get("file"), pd.DataFrame):
            if isinstance(rows.index, pd.DatetimeIndex) and rows.index.name is None:
                rows = rows.rename_axis("time")
            has_labels = any(name is not None and name not in rows.columns for name in rows.index.names)
            rows.to_csv(folder / f"sample-{nth}.csv", index=has_labels)
            sample["file"] = f"sample-{nth}.csv"


def with_names(samples: xr.Dataset) -> xr.Dataset:
    """The file lists each name once, and gives its rows a number."""
    if "site" not in samples.variables or "tidewright_sites" not in samples.attrs:
        return samples
    names = np.array(samples.attrs["tidewright_sites"].split("\n"), object)
    return samples.assign_coords(name=(samples["site"].dims, names[samples["site"].values]))
