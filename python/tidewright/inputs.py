"""Keeps an output off the files behind a job's Datasets. The program sees only copies of those, and guards the rest."""

import os
from collections.abc import Iterator

import xarray as xr

from .command import BadInput, StrPath


def _sources_of(given: object) -> Iterator[str]:
    if isinstance(given, list | tuple):
        for each in given:
            yield from _sources_of(each)
    elif isinstance(given, xr.Dataset):
        encodings = [given.encoding, *(each.encoding for each in given.variables.values())]
        yield from (str(each["source"]) for each in encodings if "source" in each)


def refuse_to_overwrite(out: StrPath | None, *inputs: object) -> None:
    if out is None or not os.path.exists(out):
        return
    for source in _sources_of(inputs):
        if os.path.exists(source) and os.path.samefile(source, out):
            raise BadInput(f"out: that would overwrite the job's own input {source}; choose another name")
