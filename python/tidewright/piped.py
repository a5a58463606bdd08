"""Takes records from `tidewright reference --pipe-records` while it traces. See src/export/netcdf_file.hpp."""

import io
import unicodedata
from collections.abc import Callable

import numpy as np

from .exports import Array


def read_records(pipe: io.BufferedReader, show: Callable[[float], object]) -> dict[str, Array]:
    """Returns each variable's bytes, which are whole if the program succeeds. `show` is told the share that is done."""
    arrays: dict[str, Array] = {}
    while (line := pipe.readline()).endswith(b"\n"):
        *numbers, last = line[:-1].decode().split(" ", 3)
        if not numbers:
            show(float(last))
            continue
        whole, first, size = map(int, numbers)
        if (name := unicodedata.normalize("NFC", last)) not in arrays:  # as netCDF spells it
            arrays[name] = np.empty(whole, np.uint8)
        pipe.readinto(arrays[name][first : first + size].data)
    return arrays
