"""The wind's server gives the file itself to the first allocation, and sends the next to a mirror, as a busy one may. Both give one size, time
and ETag. The same `sbatch` command then takes the job for another, and traces it from the start. The control is never redirected.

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
    protocol_version, mirror, wind = "HTTP/1.1", None, b""

    def log_message(self, *_):
        pass

    def do_GET(self):
        status, body, headers = (
            200,
            self.wind,
            {"ETag": f'"{hashlib.md5(self.wind).hexdigest()}"', "Last-Modified": "Sun, 13 Sep 2020 12:26:40 GMT"},
        )
        if self.server.server_address[1] == 8000 and self.mirror:
            status, body, headers = 302, b"", {"Location": f"http://127.0.0.1:{self.mirror}{self.path}"}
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


def resumes(slurm, folder, second_mirror):
    folder.mkdir()
    (file, gate), noted = slow_job(folder), folder / "state/job"
    file.write_text(
        '[field]\nfiles = ["http://127.0.0.1:8000/w.nc"]\nwind = ["u", "v"]\n[time]\nruntime = "2h"\nstep = 1\n[particles]'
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
    xr.Dataset(
        {name: (("time", "y", "x"), np.ones((3, 8, 8), "f4"), {"units": "m/s"}) for name in "uv"},
        {
            "time": ("time", [0.0, 1, 2], {"units": "hours since 2020-01-01"}),
            "y": ("y", axis, {"units": "m"}),
            "x": ("x", axis, {"units": "m"}),
        },
    ).to_netcdf(folder / "w.nc", format="NETCDF3_64BIT")
    Handler.wind = (folder / "w.nc").read_bytes()
    for port in (8000, 8001):
        threading.Thread(
            target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True
        ).start()
    slurm = Slurm(folder)
    need(resumes(slurm, folder / "control", None), "the control failed")
    if not resumes(slurm, folder / "mirror", 8001):
        return "the same file from a mirror made the script trace its job anew"


run(story)
