"""What the outside-* scripts share: a wind with a known answer, and a small S3 or web server on loopback that can be told how to answer."""

import atexit
import hashlib
import http.server
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import warnings
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape


def _no_verdict(*error):
    traceback.print_exception(*error)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _no_verdict
warnings.simplefilter("ignore")
import numpy as np  # noqa: E402
import xarray as xr  # noqa: E402


def verdict(code, text):
    print(f"{['PASS', 'FAIL', 'SET-UP DID NOT BITE'][code]}: {text}", flush=True)
    sys.exit(code)


if len(sys.argv) < 2:
    verdict(2, f"usage: {sys.argv[0]} PATH/TO/tidewright")
PROGRAM = str(Path(sys.argv[1]).resolve())
FOLDER = Path(tempfile.mkdtemp(prefix="outside-"))
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
(BUCKET := FOLDER / "wind").mkdir()
# Whatever keys or proxies the machine has must not be used.
ENV = {
    k: v
    for k, v in os.environ.items()
    if not k.startswith(("AWS_", "SLURM", "SBATCH")) and not k.lower().endswith("_proxy")
}
ENV |= {
    "HOME": str(FOLDER),
    "AWS_EC2_METADATA_DISABLED": "true",
    "TIDEWRIGHT_CLUSTER": str(FOLDER / "cluster/cluster.toml"),
}
KEYS = {"AWS_ACCESS_KEY_ID": "MADEUP", "AWS_SECRET_ACCESS_KEY": "made-up"}


def wind(hours=3):
    """10 m/s along x, on a flat square of 10,000 km."""
    axis = np.linspace(0, 1e7, 8)
    return xr.Dataset(
        {
            name: (("time", "y", "x"), np.full((hours, 8, 8), speed, "f4"), {"units": "m/s"})
            for name, speed in (("u", 10), ("v", 1))
        },
        {
            "time": ("time", np.arange(hours) * 1.0, {"units": "hours since 2020-01-01"}),
            "y": ("y", axis, {"units": "m"}),
            "x": ("x", axis, {"units": "m"}),
        },
    )


def write_zarr(name="w.zarr", version=2, **encoding):
    wind().to_zarr(
        BUCKET / name,
        zarr_format=version,
        consolidated=version == 2,
        encoding={n: {"chunks": (1, 4, 4), **encoding} for n in "uv"},
    )
    return BUCKET / name


def write_aws(name, text):
    (FOLDER / ".aws").mkdir(exist_ok=True)
    (FOLDER / ".aws" / name).write_text(text)


def run(*arguments, **env):
    return subprocess.run(
        [PROGRAM, *map(str, arguments)], env=ENV | env, cwd=FOLDER, capture_output=True, text=True, timeout=240
    )


def write_job(files, hours=2, winds=("u", "v"), more=""):
    source = "zarr" if ".zarr" in str(files) else "grib" if ".grib" in str(files) else "netcdf"
    (FOLDER / "seeds.csv").write_text("x,y,z\n100000,100000,0\n")
    (FOLDER / "job.toml").write_text(
        f'[time]\nruntime = "{hours}h"\nstep = 600\n[particles]\nfile = "seeds.csv"\n[physics]\nname = "rk4"\n'
        f'[field]\nsource = "{source}"\nfiles = [{json.dumps(str(files))}]\nwind = {json.dumps(list(winds))}\n{more}\n'
    )


def trace(files, **env):
    """None if the particle ends where it should. Otherwise what went wrong."""
    write_job(files)
    done = run("reference", "job.toml", **env)
    if done.returncode:
        return done.stderr.strip().replace(f"{FOLDER}/", "")
    x = float(done.stdout.split()[-1].split(",")[2])
    return None if abs(x - 172000) < 1 else f"x is {x}, and should be 172000"


def control(files, **env):
    if problem := trace(files, **env):
        verdict(2, f"the control fails: {problem}")


class Server(http.server.ThreadingHTTPServer):
    """Serves BUCKET as /wind. `rule(request)` may answer in its place, with (status, body, headers). It checks no signature."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self, tls=None):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.rule, self.more_headers, self.seen = lambda request: None, {}, []
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.url = f"http{'s' * bool(tls)}://127.0.0.1:{self.server_port}"
        self.env = KEYS | {"AWS_ENDPOINT_URL": self.url}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


def s3_error(status, code, message="", **headers):
    body = f'<?xml version="1.0"?><Error><Code>{code}</Code><Message>{message}</Message></Error>'
    return status, body.encode(), {"Content-Type": "application/xml"} | headers


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_GET(self):
        url = urlsplit(self.path)
        self.key, self.query = (
            unquote(url.path).removeprefix("/wind").removeprefix("/"),
            {k: v[0] for k, v in parse_qs(url.query).items()},
        )
        self.server.seen.append(time.monotonic())
        status, body, headers = self.server.rule(self) or (
            self.listing() if "list-type" in self.query else self.object()
        )
        self.send_response(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET

    def object(self):
        if not (BUCKET / self.key).is_file():
            return s3_error(404, "NoSuchKey")
        body = (BUCKET / self.key).read_bytes()
        headers = {
            "ETag": f'"{hashlib.md5(body).hexdigest()}"',
            "Content-Type": "binary/octet-stream",
            "Accept-Ranges": "bytes",
        } | self.server.more_headers
        if not self.headers["Range"]:
            return 200, body, headers
        first, last = map(int, self.headers["Range"][6:].split("-"))
        return (
            206,
            body[first : last + 1],
            headers | {"Content-Range": f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"},
        )

    def listing(self):
        prefix, entries = self.query.get("prefix", ""), {}
        for path in sorted(BUCKET.rglob("*")):
            if path.is_file() and (key := str(path.relative_to(BUCKET))).startswith(prefix):
                if "delimiter" in self.query and (cut := key.find("/", len(prefix))) >= 0:
                    entries[key[: cut + 1]] = (
                        f"<CommonPrefixes><Prefix>{escape(key[: cut + 1])}</Prefix></CommonPrefixes>"
                    )
                else:
                    body = path.read_bytes()
                    entries[key] = (
                        f'<Contents><Key>{escape(key)}</Key><Size>{len(body)}</Size><ETag>"{hashlib.md5(body).hexdigest()}"</ETag></Contents>'
                    )
        return (
            200,
            f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(entries.values())}</ListBucketResult>".encode(),
            {"Content-Type": "application/xml"},
        )


def cluster_up(**env):
    atexit.register(run, "down", "--dir", "cluster")
    if (done := run("up", "--dir", "cluster", "--nodes", 2, "--threads", 1, **env)).returncode:
        verdict(2, f"the cluster did not start: {done.stderr}")


def await_state(job, seconds, *states):
    deadline = time.monotonic() + seconds
    while True:
        status = json.loads(run("status", job, "--json").stdout or '{"state": "unknown"}')
        if status["state"] in states or time.monotonic() > deadline:
            return status
        time.sleep(0.3)
