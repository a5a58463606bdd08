"""What clients sent and got back, and what was done to the cluster meanwhile: one JSON object a line.

Every event has `kind`, `began` and `ended`. Nothing is judged here.
"""

import contextlib
import hashlib
import itertools
import json
import re
import threading
import time

import netCDF4

FILE = "history.jsonl"
NETCDF = threading.Lock()  # the library serves one thread at a time


class History:
    def __init__(self, folder):
        self.folder = folder
        self._lock = threading.Lock()

    def add(self, kind, began, **facts):
        event = {"kind": kind, "began": began, "ended": time.time(), **facts}
        with self._lock, open(self.folder / FILE, "a") as file:
            print(json.dumps(event), file=file)
        return event

    @contextlib.contextmanager
    def fault(self, what, **facts):
        """Wraps the doing of harm. The judge knows two facts: `after_done`, and how many disks' copies it `destroys`."""
        began = time.time()
        yield
        self.add("fault", began, what=what, **facts)


def load(folder):
    with open(folder / FILE) as file:
        return [json.loads(line) for line in file]


def fingerprint(lines):
    return hashlib.blake2b("\n".join(lines).encode(), digest_size=8).hexdigest()


def digest_in(stderr):
    found = re.search(r"^digest (\w+)$", stderr, re.MULTILINE)
    return found and found[1]


def summary(csv):
    """What `read` printed: each run of lines of one trajectory as its name, its length and a hash."""
    *lines, unfinished = csv.split("\n")
    groups = itertools.groupby(lines[1:], lambda line: line.partition(",")[0])
    runs = [(name, list(run)) for name, run in groups]
    return {
        "header": lines[0] if lines else None,
        "runs": [(name, len(run), fingerprint(run)) for name, run in runs],
        "unfinished": unfinished,
    }


def summary_of_export(path):
    """A NetCDF export's label, and a hash of all its values."""
    with NETCDF, netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        values = b"".join(name.encode() + variable[:].tobytes() for name, variable in file.variables.items())
        return {"complete": bool(file.tidewright_complete), "content": hashlib.blake2b(values).hexdigest()[:16]}
