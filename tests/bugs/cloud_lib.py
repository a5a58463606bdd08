"""Private namespaces, small winds, and a mock web server.

Importing this runs the script again in network, process and mount namespaces of its own, which have only a loopback device
and end with the script. Every endpoint is one of the script's own mocks."""

import atexit
import contextlib
import email.utils
import http.server
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import warnings
from pathlib import Path
from urllib.parse import parse_qs, quote, unquote, urlsplit
from xml.sax.saxutils import escape

sys.dont_write_bytecode = True


def verdict(code, text):
    print(f"{['PASS', 'BUG', 'NO VERDICT'][code]}: {text}", flush=True)
    sys.exit(code)


if len(sys.argv) < 2:
    verdict(2, f"usage: {sys.argv[0]} PATH/TO/tidewright")
if os.environ.get("CLOUD_INSIDE") != "1":
    if os.geteuid():
        verdict(2, "this needs root, for its namespaces")
    _private = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net"]
    if subprocess.run([*_private, "true"]).returncode:
        verdict(2, "namespaces cannot be made here")
    os.execvpe(
        "unshare",
        [*_private, "bash", "-c", '"$@"; exit $?', "-", sys.executable, "-B", *sys.argv],
        os.environ | {"CLOUD_INSIDE": "1"},
    )


def _no_verdict(*error):
    traceback.print_exception(*error)
    print("NO VERDICT: the script itself failed", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _no_verdict
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
import numpy as np  # noqa: E402
import xarray as xr  # noqa: E402
import zarr  # noqa: E402, F401

warnings.simplefilter("ignore")
PROGRAM = str(Path(sys.argv[1]).resolve())
FOLDER = Path(tempfile.mkdtemp(prefix="cloud-"))
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
ROOT = FOLDER / "served"
(WIND := ROOT / "wind").mkdir(parents=True)  # is http://HOST/wind, and s3://wind
ENV = {
    "PATH": os.environ["PATH"],
    "HOME": str(FOLDER),
    "TMPDIR": str(FOLDER),
    "AWS_EC2_METADATA_DISABLED": "true",
    "TIDEWRIGHT_CLUSTER": str(FOLDER / "cluster/cluster.toml"),
}


def need(holds, otherwise):
    if not holds:
        verdict(2, otherwise)


def flat(u=10.0, v=1.0, hours=(0, 1, 2), points=8):
    """One level on a flat square of 1,000 km. `u` and `v` are broadcast to (time, y, x)."""
    axis, shape = np.linspace(0, 1e6, points), (len(hours), points, points)
    return xr.Dataset(
        {
            name: (("time", "y", "x"), np.broadcast_to(np.float32(speed), shape).copy(), {"units": "m/s"})
            for name, speed in (("u", u), ("v", v))
        },
        {
            "time": ("time", np.float64(hours), {"units": "hours since 2020-01-01"}),
            "y": ("y", axis, {"units": "m"}),
            "x": ("x", axis, {"units": "m"}),
        },
    )


def box():
    """The same with four heights, and a vertical wind of 0.1 m/s."""
    winds = flat().expand_dims(z=[0.0, 1000, 2000, 3000], axis=1).copy(deep=True)
    winds.z.attrs = {"units": "m", "standard_name": "height", "positive": "up"}
    winds["w"] = xr.full_like(winds.u, 0.1).assign_attrs(units="m/s", standard_name="upward_air_velocity")
    return winds


def write_job(
    files, hours=2, field='wind = ["u", "v"]', seeds=((1e5, 1e5, 0),), start="2020-01-01T00:00:00Z", name="job"
):
    (FOLDER / f"{name}.csv").write_text("x,y,z\n" + "".join("%r,%r,%r\n" % tuple(map(float, seed)) for seed in seeds))
    (FOLDER / f"{name}.toml").write_text(
        f'[time]\nstart = {start}\nruntime = "{hours}h"\nstep = 600\n[particles]\nfile = "{name}.csv"\n[physics]\nname = "rk4"\n'
        f"[field]\nfiles = {json.dumps(files if isinstance(files, list) else [str(files)])}\n{field}\n"
    )
    return f"{name}.toml"


def run(*arguments, timeout=150, before=(), **env):
    """Exit code 124 means that it did not end."""
    try:
        return subprocess.run(
            [*before, PROGRAM, *map(str, arguments)],
            env=ENV | env,
            cwd=FOLDER,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(arguments, 124, "", f"no end after {timeout} s")


class Outcome:
    """What a user gets: records, or else why there are none."""

    def __init__(self, records="", problem=""):
        self.records, self.problem = records, problem.strip().replace(f"{FOLDER}/", "")[-400:]

    def __str__(self):
        if not self.records:
            return "no result: " + self.problem
        return "ends at (" + ", ".join(f"{float(word):.6g}" for word in self.records.split()[-1].split(",")[2:5]) + ")"


def reference(job, **options):
    done = run("reference", job, **options)
    return Outcome(done.stdout) if done.returncode == 0 else Outcome(problem=f"exit {done.returncode}: {done.stderr}")


def control(job, **options):
    outcome = reference(job, **options)
    need(outcome.records, f"the control has {outcome}")
    return outcome


class Server(http.server.ThreadingHTTPServer):
    """Serves a folder with ranges, ETags, index pages and S3's listings. It checks no signature.
    `rule(request)` may answer in its place, with (status, body, headers); `request.usual()` is what it would have answered."""

    daemon_threads, request_queue_size = True, 512

    def __init__(self, root=ROOT, host="127.0.0.1", tls=None):
        super().__init__((host, 0), _Request)
        self.root, self.rule, self.seen = Path(root), None, []
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.address = f"{host}:{self.server_address[1]}"
        self.url = f"http{'s' * bool(tls)}://{self.address}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_bind(self):  # without looking its name up
        http.server.socketserver.TCPServer.server_bind(self)

    def handle_error(self, *_):
        if not isinstance(sys.exc_info()[1], OSError):
            traceback.print_exc()


def error(status, code="InternalError", **headers):
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {"Content-Type": "application/xml"} | headers


class _Request(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_GET(self):
        url = urlsplit(self.path)
        self.name, self.query = unquote(url.path), {key: values[0] for key, values in parse_qs(url.query).items()}
        self.file = self.server.root / self.name.lstrip("/")
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        self.range = tuple(map(int, re.findall(r"\d+", self.headers.get("Range", ""))))
        self.server.seen.append(
            {
                "at": time.monotonic(),
                "method": self.command,
                "path": self.path,
                "body": self.body,
                **{key.lower(): value for key, value in self.headers.items()},
            }
        )
        status, body, headers = (self.server.rule and self.server.rule(self)) or self.usual()
        self.send_response(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            if value is not None:
                self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_HEAD = do_POST = do_GET

    @staticmethod
    def etag(file):
        return f'"{file.stat().st_mtime_ns:x}-{file.stat().st_size:x}"'

    def usual(self):
        if "list-type" in self.query:
            return self.listing()
        if self.file.is_dir() and not self.name.endswith("/"):
            return 301, b"", {"Location": quote(self.name) + "/"}
        if self.file.is_dir():
            links = "".join(
                f'<a href="{quote(each.name)}{"/" * each.is_dir()}">{each.name}</a>\n'
                for each in sorted(self.file.iterdir())
            )
            return (
                200,
                f"<html><h1>Index of {self.name}</h1><pre>{links}</pre></html>".encode(),
                {"Content-Type": "text/html"},
            )
        if not self.file.is_file():
            return error(404, "NoSuchKey")
        whole = self.file.read_bytes()
        headers = {
            "ETag": self.etag(self.file),
            "Last-Modified": email.utils.formatdate(self.file.stat().st_mtime, usegmt=True),
            "Content-Type": "application/octet-stream",
            "Accept-Ranges": "bytes",
        }
        if not self.range:
            return 200, whole, headers
        first, last = self.range[0], min(self.range[1], len(whole) - 1)
        if first > last:
            return 416, b"", {"Content-Range": f"bytes */{len(whole)}"}
        return 206, whole[first : last + 1], headers | {"Content-Range": f"bytes {first}-{last}/{len(whole)}"}

    def listing(self):
        prefix, entries = self.query.get("prefix", ""), {}
        for path in sorted(self.file.rglob("*")):
            if path.is_file() and (key := str(path.relative_to(self.file))).startswith(prefix):
                if "delimiter" in self.query and (cut := key.find("/", len(prefix))) >= 0:
                    entries[key[: cut + 1]] = (
                        f"<CommonPrefixes><Prefix>{escape(key[: cut + 1])}</Prefix></CommonPrefixes>"
                    )
                else:
                    entries[key] = (
                        f"<Contents><Key>{escape(key)}</Key><Size>{path.stat().st_size}</Size><ETag>{self.etag(path)}</ETag></Contents>"
                    )
        page = f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(entries.values())}</ListBucketResult>"
        return 200, page.encode(), {"Content-Type": "application/xml"}
