"""What the stall-NN scripts share, on top of stress_lib's clusters in private namespaces."""

import sys

sys.dont_write_bytecode = True
from pathlib import Path
from stress_lib import *

CONTROL = "--control" in sys.argv
SMALL = ("--field-memory", "32MiB", "--particle-memory", "64MiB")

DEAR = """#include <tidewright/physics.hpp>
#include <unistd.h>
namespace tw = tidewright;
struct Dear {
  double seconds, from, until;
  explicit Dear(const tw::Parameters& p) : seconds(p.number("seconds")), from(p.number("from")), until(p.number("until")) {}
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    if (p.time > from && p.time < until) usleep(useconds_t(seconds * 1e6));
    tw::rk4(p, field, dt);
  }
};
TIDEWRIGHT_PHYSICS(Dear)
"""


def job_file(folder, name, count=100, end=1.0, every=0.1, top="", physics='name = "rk4"', more="", seeds=None):
    path = Path(folder) / f"{name}.toml"
    particles = f'file = "{seeds}"' if seeds else f"count = {count}\nseed = 1"
    path.write_text(
        f'{top}\n[field]\nsource = "double-gyre"\ncells = [64, 32]\ninterval = 0.5\n[time]\nstart = 0.0\nend = {end}\n'
        f"step = 0.01\nrecord_every = {every}\n[particles]\n{particles}\n[physics]\n{physics}\n{more}\n"
    )
    return path


def dear_physics(folder, seconds, after=-1.0, before=1e9):
    """Between those times a step takes so long. It sleeps, so that it takes as long on any machine, however busy."""
    os.environ["XDG_CACHE_HOME"] = str(Path(folder) / "cache")
    (Path(folder) / "dear.cpp").write_text(DEAR)
    return f'source = "dear.cpp"\nparameters = {{seconds = {seconds:f}, from = {after:f}, until = {before:f}}}'


def seed_file(folder, rows, name="seeds.csv"):
    (Path(folder) / name).write_text(
        "x,y\n"
        + "".join(f"{0.1 + 1.8 * (i * 0.6180339 % 1):.9f},{0.1 + 0.8 * (i * 0.7548776 % 1):.9f}\n" for i in range(rows))
    )
    return name


def told(cluster, job):
    status = cluster.status(job)
    return f"{status['state']} ({status.get('reason') or 'no reason'})"


def is_done(cluster, job):
    return cluster.status(job)["state"] == "done"


def watch(cluster, job, seconds, every=10):
    """The seconds that the job took to be done, or None."""
    began = shown = time.time()
    while time.time() - began < seconds:
        status = cluster.status(job)
        if status["state"] == "done":
            return time.time() - began + 1e-3
        if time.time() - shown > every:
            shown = time.time()
            say(
                status["state"],
                f"stored {status.get('share_done', 0):.3f} stepped {status.get('share_stepped', 0):.3f}",
                (status.get("reason") or "")[:170],
            )
        time.sleep(0.3)


def show_logs(cluster, nodes, lines=25):
    if os.environ.get("STALL_LOGS"):
        for node in nodes:
            print(f"--- node {node}\n" + "\n".join(line[:220] for line in cluster.log(node).splitlines()[-lines:]))


def wind_job(folder, curved=False, count=2000, physics='name = "rk4"', top=""):
    """A job on a small NetCDF file in folder/wind."""
    import netCDF4, numpy as np

    (folder / "wind").mkdir(exist_ok=True)
    name = "curved" if curved else "plain"
    with netCDF4.Dataset(folder / "wind" / f"{name}.nc", "w") as file:

        def add(name, dimensions, values, **attributes):
            variable = file.createVariable(name, "f4" if len(dimensions) == 3 else "f8", dimensions)
            variable[:] = values
            variable.setncatts(attributes)

        y, x = ("y", "x") if curved else ("lat", "lon")
        for dimension, size in (("time", 25), (y, 60), (x, 80)):
            file.createDimension(dimension, size)
        add("time", ("time",), np.arange(25), units="hours since 2020-01-01")
        rows, columns = np.meshgrid(np.arange(60) * 0.5, np.arange(80) * 0.5, indexing="ij")
        add("lat", (y, x) if curved else (y,), rows + 0.05 * columns if curved else rows[:, 0], units="degrees_north")
        add("lon", (y, x) if curved else (x,), columns - 0.05 * rows if curved else columns[0], units="degrees_east")
        more = {"coordinates": "lon lat"} if curved else {}
        add(
            "u",
            ("time", y, x),
            np.broadcast_to(4 * np.sin(rows / 3), (25, 60, 80)),
            units="m s-1",
            standard_name="eastward_wind",
            **more,
        )
        add(
            "v",
            ("time", y, x),
            np.broadcast_to(4 * np.cos(columns / 3), (25, 60, 80)),
            units="m s-1",
            standard_name="northward_wind",
            **more,
        )
    path = folder / f"{name}.toml"
    path.write_text(
        f'{top}\n[field]\nfiles = "wind/{name}.nc"\n[time]\nruntime = "24h"\nstep = 600\nrecord_every = 3600\n'
        f"[particles]\ncount = {count}\nregion = [[8, 30], [8, 24]]\n[physics]\n{physics}\n"
    )
    return path


def start_without(cluster, node, hidden):
    """The node sees an empty folder there, as when a machine has come up without a mount."""
    line = [
        BINARY,
        "node",
        "--cluster",
        cluster.file,
        "--data",
        cluster.data(node),
        "--listen",
        cluster.address(node),
        "--threads",
        "1",
        *cluster.options,
    ]
    with open(cluster.folder / f"log{node}", "a") as log:
        cluster.running[node] = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', hidden, *line],
            stdout=log,
            stderr=log,
        )
    return cluster


LEAP = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long none, *leap = &none;
__attribute__((constructor)) static void begin(void) {
  int file = getenv("LEAP") ? open(getenv("LEAP"), O_RDONLY) : -1;
  if (file >= 0) leap = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0), close(file);
}
int clock_gettime(clockid_t clock, struct timespec* now) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, now);
  if (clock == CLOCK_MONOTONIC) now->tv_sec += *leap;
  return result;
}
int pthread_cond_clockwait(pthread_cond_t* cond, pthread_mutex_t* mutex, clockid_t clock, const struct timespec* until) {
  static int (*real)(pthread_cond_t*, pthread_mutex_t*, clockid_t, const struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  struct timespec truly = *until;
  if (clock == CLOCK_MONOTONIC) truly.tv_sec -= *leap;
  return real(cond, mutex, clock, &truly);
}
"""


def movable_clock(folder):
    """The file for suspend(), and the environment for the nodes."""
    (folder / "leap.c").write_text(LEAP)
    need(
        subprocess.run(["gcc", "-shared", "-fPIC", "-O", "-o", folder / "leap.so", folder / "leap.c"]).returncode == 0,
        "no gcc",
    )
    clock = folder / "clock"
    clock.write_bytes(bytes(8))
    return clock, {"LD_PRELOAD": str(folder / "leap.so"), "LEAP": str(clock)}


def suspend(cluster, clock, seconds, lost=(), real_seconds=1):
    """All nodes stop, and wake so many `seconds` later by their own steady clocks, as after `scontrol suspend`."""
    pids = [pid for node in cluster.running for pid in cluster.pids(node)]
    send(pids, signal.SIGSTOP)
    cluster.kill(lost)
    before = int.from_bytes(clock.read_bytes(), "little")
    with open(clock, "r+b") as file:
        file.write((before + seconds).to_bytes(8, "little"))
    time.sleep(real_seconds)
    send(pids, signal.SIGCONT)
