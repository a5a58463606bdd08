"""What `tidewright` runs to write Parquet: python -m tidewright.parquet_command OUT

Its standard input is a socket, on which each message follows its length in 8 bytes. The first describes the columns.
Then each group of rows has one for each column, an empty one ends those, and the last has the file's attributes.
It answers "written", or why not. src/export/parquet_file.cpp is the other end.

With --places FILE, it prints what src/export/earlier_export.cpp asks of a file that is about to be replaced.
"""

import json
import os
import signal
import sys
from collections.abc import Mapping
from typing import Any, BinaryIO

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
        kind = pa.timestamp("us", tz="UTC") if self._has_dates else pa.from_numpy_dtype(self._dtype)
        self.field = pa.field(description["name"], kind, nullable=False, metadata=_texts(attributes))

    def array_of(self, message: bytes) -> Any:
        values = np.frombuffer(message, self._dtype)
        if self._has_dates:
            seconds = np.floor(values)
            values = seconds.astype(np.int64) * 1_000_000 + np.rint((values - seconds) * 1e6).astype(np.int64)
        return pa.Array.from_buffers(self.field.type, len(values), [None, pa.py_buffer(values)])


def write(out: str) -> None:
    columns = [_Column(each) for each in json.loads(_message())]
    schema = pa.schema([column.field for column in columns])
    options = {"compression": "zstd", "dictionary_pagesize_limit": 32 << 10}  # so it soon gives up on one for positions
    with open(out, "wb") as file, pq.ParquetWriter(file, schema, **options) as writer:
        while first := _message():
            arrays = [columns[0].array_of(first), *(column.array_of(_message()) for column in columns[1:])]
            writer.write_batch(pa.RecordBatch.from_arrays(arrays, schema=schema))
        writer.add_key_value_metadata(_texts(json.loads(_message())))


def _are_at(start: float, times: Any) -> Any:
    """Timestamps have been rounded to microseconds."""
    if pa.types.is_timestamp(times.type) and times.type.unit == "us":
        return abs(np.asarray(times.cast(pa.int64()), float) - start * 1e6) <= 1
    return np.asarray(times) == start


def print_places(path: str, out: BinaryIO) -> None:
    """Its kind, whether it is a selection, and the mark of its seeds.

    Then each record's trajectory, x, y and z, and whether it is at the job's start.
    """
    with open(path, "rb") as opened, pq.ParquetFile(opened) as file:
        said, names = file.metadata.metadata or {}, file.schema_arrow.names
        has_records = b"tidewright_start" in said and "trajectory" in names
        out.write(b"g" if b"tidewright_grid" in said else b"t" if has_records else b"-")
        out.write(b"1" if said.keys() & {b"tidewright_times", b"tidewright_condition"} else b"0")
        out.write(said.get(b"tidewright_seeds", b"").ljust(16)[:16])
        out.flush()
        wanted = ["trajectory", *(("lon", "lat") if {"lon", "lat"} & {*names} else "xy"), "z", "time"]
        for batch in file.iter_batches(columns=[name for name in wanted if name in names]) if has_records else ():
            columns = [batch[name] if name in names else np.full(len(batch), np.nan) for name in wanted]
            if "time" in names:
                columns[-1] = _are_at(float(said[b"tidewright_start"]), batch["time"])
            out.write(np.column_stack(columns).astype(np.float64).tobytes())
        out.flush()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if sys.argv[1] == "--places":
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        try:
            print_places(sys.argv[2], sys.stdout.buffer)
        except (OSError, ValueError, pa.ArrowException):
            sys.exit(1)
        sys.exit(0)
    try:
        write(sys.argv[1])
        os.write(0, b"written")
    except (OSError, MemoryError, pa.ArrowException) as error:
        os.write(0, (str(error) or type(error).__name__).encode(errors="replace"))
