"""What `tidewright` runs to write Parquet: python -m tidewright.parquet_command OUT

Its standard input is a socket, on which each message follows its length in 8 bytes. The first describes the columns.
Then each group of rows has one for each column, an empty one ends those, and the last has the file's attributes.
It answers "written", or why not. src/export/parquet_file.cpp is the other end.
"""

import json
import os
import signal
import sys
from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .times import NUMPY_CALENDARS


def _read(size: int) -> bytes:
    if len(part := sys.stdin.buffer.read(size)) < size:
        sys.exit(1)  # the export was given up
    return part


def _message() -> bytes:
    return _read(int.from_bytes(_read(8), "little"))


def _texts(attributes: Mapping[str, object]) -> dict[str, str]:
    return {name: str(value) for name, value in attributes.items()}


class _Column:
    def __init__(self, description: Mapping[str, Any]) -> None:
        attributes, self._dtype = dict(description["attributes"]), np.dtype(description["type"])
        self._has_dates = attributes.get("calendar") in NUMPY_CALENDARS and "tidewright_synthetic" not in attributes
        if self._has_dates:
            del attributes["units"]
        # A class beyond the names, and the class -1, get the empty one at the end.
        listed = attributes.pop("tidewright_names", None)
        self._names = None if listed is None else pa.array([*listed.split("\n"), ""])
        kind = pa.timestamp("us", tz="UTC") if self._has_dates else pa.from_numpy_dtype(self._dtype)
        self.field = pa.field(description["name"], kind, nullable=False, metadata=_texts(attributes))

    def named_fields(self) -> list[Any]:
        return [] if self._names is None else [pa.field("name", pa.string(), nullable=False)]

    def names_of(self, classes: Any) -> list[Any]:
        if self._names is None:
            return []
        return [self._names.take(np.minimum(classes.to_numpy().astype(np.uint32), len(self._names) - 1))]

    def array_of(self, message: bytes) -> Any:
        values = np.frombuffer(message, self._dtype)
        if self._has_dates:
            seconds = np.floor(values)
            values = seconds.astype(np.int64) * 1_000_000 + np.rint((values - seconds) * 1e6).astype(np.int64)
        return pa.Array.from_buffers(self.field.type, len(values), [None, pa.py_buffer(values)])


def write(out: str) -> None:
    columns = [_Column(each) for each in json.loads(_message())]
    schema = pa.schema(
        [column.field for column in columns] + [each for column in columns for each in column.named_fields()]
    )
    options = {"compression": "zstd", "dictionary_pagesize_limit": 32 << 10}  # so it soon gives up on one for positions
    with open(out, "wb") as file, pq.ParquetWriter(file, schema, **options) as writer:
        while first := _message():
            arrays = [columns[0].array_of(first), *(column.array_of(_message()) for column in columns[1:])]
            arrays += [each for column, array in zip(columns, arrays, strict=True) for each in column.names_of(array)]
            writer.write_batch(pa.RecordBatch.from_arrays(arrays, schema=schema))
        writer.add_key_value_metadata(_texts(json.loads(_message())))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    try:
        write(sys.argv[1])
        os.write(0, b"written")
    except (OSError, MemoryError, pa.ArrowException) as error:
        os.write(0, (str(error) or type(error).__name__).encode(errors="replace"))
