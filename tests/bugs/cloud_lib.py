"""What the cloud-NN scripts share: private namespaces, small winds, a mock web and S3 server, and a local cluster.

Importing this runs the script again in network, process and mount namespaces of its own, which have only a loopback device
and end with the script. Every key is made up, and every endpoint is one of the script's own mocks."""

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
KEYS = {"AWS_ACCESS_KEY_ID": "MADEUPID", "AWS_SECRET_ACCESS_KEY": "made-up-secret"}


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


def by_hour(*speeds):
    return np.float32(speeds)[:, None, None]


def write_job(
    files, hours=2, field='wind = ["u", "v"]', seeds=((1e5, 1e5, 0),), start="2020-01-01T00:00:00Z", name="job"
):
    (FOLDER / f"{name}.csv").write_text("x,y,z\n" + "".join("%r,%r,%r\n" % tuple(map(float, seed)) for seed in seeds))
    (FOLDER / f"{name}.toml").write_text(
        f'[time]\nstart = {start}\nruntime = "{hours}h"\nstep = 600\n[particles]\nfile = "{name}.csv"\n[physics]\nname = "rk4"\n'
        f"[field]\nfiles = {json.dumps(files if isinstance(files, list) else [str(files)])}\n{field}\n"
    )
    return f"{name}.toml"


def write_home(name, text):
    (FOLDER / name).parent.mkdir(parents=True, exist_ok=True)
    (FOLDER / name).write_text(text)
    return FOLDER / name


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

    def contradicts(self, *truths):
        return bool(self.records) and all(self.records != truth.records for truth in truths)


def reference(job, **options):
    done = run("reference", job, **options)
    return Outcome(done.stdout) if done.returncode == 0 else Outcome(problem=f"exit {done.returncode}: {done.stderr}")


def control(job, **options):
    outcome = reference(job, **options)
    need(outcome.records, f"the control has {outcome}")
    return outcome


def cluster_up(*options, **env):
    atexit.register(run, "down", "--dir", "cluster")
    done = run("up", "--dir", "cluster", "--nodes", 2, "--threads", 1, *options, **env)
    need(done.returncode == 0, f"the cluster did not start: {done.stderr}")


def status_of(job):
    return json.loads(run("status", job, "--json").stdout or '{"state": "unknown"}')


def await_state(job, seconds, *states):
    deadline = time.monotonic() + seconds
    while (status := status_of(job))["state"] not in states and time.monotonic() < deadline:
        time.sleep(0.2)
    return status


def submit(job, **options):
    done = run("submit", job, **options)
    need(done.returncode == 0, f"submit failed: {done.stderr}")
    return done.stdout.strip()


def outcome_of(job, seconds=40):
    status = await_state(job, seconds, "done", "failed")
    return (
        Outcome(run("read", job).stdout)
        if status["state"] == "done"
        else Outcome(problem=f"{status['state']}: {status.get('reason')}")
    )


def on_cluster(job, seconds=40, **options):
    done = run("submit", job, **options)
    return (
        Outcome(problem=f"submit exits {done.returncode}: {done.stderr}")
        if done.returncode
        else outcome_of(done.stdout.strip(), seconds)
    )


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

    def as_s3(self):
        ENV.update(KEYS, AWS_ENDPOINT_URL=self.url)
        return self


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


class Outage:
    """A rule: from the first request for which `begins(request)` holds, that URL answers 500 for three seconds, and at least eight times.
    It happens once."""

    def __init__(self, begins, seconds=3.0, answer=error(500)):
        self.begins, self.seconds, self.answer, self.path, self.until, self.count = begins, seconds, answer, None, 0, 0

    def __call__(self, request):
        if self.path is None and self.begins(request):
            self.path, self.until = request.path, time.monotonic() + self.seconds
        self.count += request.path == self.path
        return self.answer if request.path == self.path and (time.monotonic() < self.until or self.count <= 8) else None


def nth(number, matches):
    """Holds for that one of the requests that match, counted from 1."""
    counter = iter(range(1, 10**9))
    return lambda request: matches(request) and next(counter) == number


def write_grib(path, heights):
    """Winds at those heights above the ground, for three hours. The eastward one is 30 m/s at 100 m, and 10 m/s elsewhere."""
    import eccodes

    with open(path, "wb") as file:
        for hour, height, number in (
            (hour, height, number) for hour in range(3) for height in heights for number in (2, 3)
        ):
            message = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
            for key, value in dict(
                dataDate=20200101,
                dataTime=100 * hour,
                discipline=0,
                parameterCategory=2,
                parameterNumber=number,
                typeOfFirstFixedSurface=103,
                scaleFactorOfFirstFixedSurface=0,
                scaledValueOfFirstFixedSurface=height,
                Ni=11,
                Nj=11,
                latitudeOfFirstGridPointInDegrees=10,
                latitudeOfLastGridPointInDegrees=0,
                longitudeOfFirstGridPointInDegrees=0,
                longitudeOfLastGridPointInDegrees=10,
                iDirectionIncrementInDegrees=1,
                jDirectionIncrementInDegrees=1,
            ).items():
                eccodes.codes_set(message, key, value)
            eccodes.codes_set_values(message, np.full(121, 1.0 if number == 3 else 30.0 if height == 100 else 10.0))
            eccodes.codes_write(message, file)
            eccodes.codes_release(message)


def as_client():
    """Gives `submit` a password that the nodes lack, so that a rule can tell their requests apart."""
    write_home("client/.netrc", "machine 127.0.0.1 login me password made-up\n")
    return {"HOME": str(FOLDER / "client")}


def is_a_nodes(request):
    return "Authorization" not in request.headers


def forecasts():
    """Hourly forecasts for two hours ahead, of a wind that grows by the hour."""
    hours = np.arange(8)
    winds = flat(u=by_hour(*(10 + 5 * hours)), hours=hours).assign_coords(
        step=([], 2.0, {"units": "hours", "standard_name": "forecast_period"})
    )
    winds.time.attrs["standard_name"] = "forecast_reference_time"
    return winds
