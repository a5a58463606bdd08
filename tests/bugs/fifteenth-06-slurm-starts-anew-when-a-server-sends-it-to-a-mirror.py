"""The wind's server gives the file itself to the first allocation, and sends the next to a mirror, as a busy one may. Both give one size, time
and ETag. The same `sbatch` command then takes the job for another, and traces it from the start. The control is never redirected.
That is fixed for this NetCDF file. What is left shows with a Zarr store.

Promises: P255 (the same command goes on from what was stored), P56. A regression from the fix of left-16.
Cause: src/platform/real/objects/web_store.cpp, object_in(), sets `by_count` in the edition behind any redirect, and a sample is then taken.
print_fingerprint (src/cli/jobs.cpp) hashes both.
"""

import hashlib
import http.server
import re
import threading

import numpy as np
import xarray as xr
from ops_lib import Slurm, need, run, say, slow_job, until


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, mirror, folder = "HTTP/1.1", None, None

    def log_message(self, *_):
        pass

    def do_GET(self):
        path = self.folder / self.path[1:]
        self.wind = path.read_bytes() if path.is_file() else b""
        status, body, headers = (
            200,
            self.wind,
            {"ETag": f'"{hashlib.md5(self.wind).hexdigest()}"', "Last-Modified": "Sun, 13 Sep 2020 12:26:40 GMT"},
        )
        if self.server.server_address[1] == 8000 and self.mirror:
            status, body, headers = 302, b"", {"Location": f"http://127.0.0.1:{self.mirror}{self.path}"}
        elif not path.is_file():
            status, headers = 404, {}
        elif "Range" in self.headers:
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            status, body = 206, body[first : last + 1]
            headers["Content-Range"] = f"bytes {first}-{first + len(body) - 1}/{len(self.wind)}"
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET


def resumes(slurm, folder, second_mirror, wind):
    folder.mkdir()
    (file, gate), noted = slow_job(folder), folder / "state/job"
    file.write_text(
        f'[field]\nfiles = ["http://127.0.0.1:8000/{wind}"]\nwind = ["u", "v"]\n[time]\nruntime = "2h"\nstep = 1\n[particles]'
        + file.read_text().split("[particles]")[1]
    )
    Handler.mirror = None
    allocation = slurm.allocate(["--nodes=2"], noted.parent, file, folder / "out.nc")
    first = need(until(lambda: noted.exists() and noted.read_text().strip(), 60), "no job was submitted")
    slurm("scancel", allocation)
    need(
        slurm.end_of(allocation, 60) is not None and not (folder / "out.nc").exists(),
        "the first allocation was not cut short",
    )
    Handler.mirror = second_mirror
    gate.touch()
    allocation = slurm.allocate(["--nodes=2"], noted.parent, file, folder / "out.nc")
    need(slurm.end_of(allocation, 60) == 0, "the second allocation failed")
    say(folder.name, "first job", first, "exported job", noted.read_text().strip())
    return noted.read_text().strip() == first


def story(folder):
    axis = np.linspace(0, 1e6, 8)
    wind = xr.Dataset(
        {name: (("time", "y", "x"), np.ones((3, 8, 8), "f4"), {"units": "m/s"}) for name in "uv"},
        {
            "time": ("time", [0.0, 1, 2], {"units": "hours since 2020-01-01"}),
            "y": ("y", axis, {"units": "m"}),
            "x": ("x", axis, {"units": "m"}),
        },
    )
    wind.to_netcdf(folder / "w.nc", format="NETCDF3_64BIT")
    wind.to_zarr(folder / "w.zarr", zarr_format=2, encoding={name: {"compressors": None} for name in "uv"})
    Handler.folder = folder
    for port in (8000, 8001):
        threading.Thread(
            target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True
        ).start()
    slurm = Slurm(folder)
    for name in "w.nc", "w.zarr":
        need(resumes(slurm, folder / f"control-{name}", None, name), "the control failed")
        if not resumes(slurm, folder / f"mirror-{name}", 8001, name):
            return f"the same {name} from a mirror made the script trace its job anew"


run(story)
