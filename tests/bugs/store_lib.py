"""What the store-NN scripts share: disks that fill, hang and die, damage to files, and jobs that cannot be traced again.

All of it runs in the private namespaces of stress_lib, and needs root. Some scripts need strace, or mkfs.ext4, mkfs.xfs and loop devices.
"""

import fcntl, random, struct, sys
from pathlib import Path

sys.dont_write_bytecode = True
import stress_lib
from stress_lib import *

SHUT_DOWN, FREEZE, THAW = 0x8004587D, 0xC0045877, 0xC0045878
FROZEN = []
NEVER_STORES = ("time.step=0.001", "time.record_every=100000.0", "field.interval=10000.0", "tuning.leg_steps=10000000")


def must(command):
    done = subprocess.run(command, shell=True, text=True, capture_output=True)
    need(done.returncode == 0, f"{command}: {done.stderr.strip()}")


class Disk:
    """A small file system of its own. A dead ext4 still lists what the kernel has cached, and a dead XFS lists nothing."""

    def __init__(self, path, mebibytes=400, kind="ext4"):
        self.path = Path(path)
        self.path.mkdir(parents=True)
        make, options = ("mkfs.ext4 -q -m0", "loop,noinit_itable") if kind == "ext4" else ("mkfs.xfs -q", "loop")
        must(f"truncate -s {mebibytes}M {path}.img && {make} {path}.img && mount -o {options} {path}.img {path}")
        self.path.chmod(0o700)

    def control(self, request, argument=0):
        need(os.path.ismount(self.path), "the disk is not mounted")
        folder = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, request, struct.pack("I", argument))
        finally:
            os.close(folder)

    def die(self):
        self.control(SHUT_DOWN, 2)

    def freeze(self):
        self.control(FREEZE)
        FROZEN.append(self)

    def thaw(self):
        FROZEN.remove(self)
        self.control(THAW)

    def fill(self, but=0):
        room = os.statvfs(self.path)
        if but:
            return must(f"fallocate -l {room.f_bavail * room.f_frsize - but} {self.path}/filler")
        sh(
            f"fallocate -l {room.f_bavail * room.f_frsize - 2**20} {self.path}/filler; head -c 8M /dev/zero >> {self.path}/filler; sync -f {self.path}"
        )


class Lab(Cluster):
    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        self.disks, self.tracers = {}, []

    def own_disks(self, nodes, mebibytes=400, kind="ext4"):
        for node in nodes:
            self.disks[node] = Disk(self.folder / f"disk{node}", mebibytes, kind)
        return self

    def data(self, node):
        return self.disks[node].path / "data" if node in self.disks else super().data(node)

    def start_under(self, node, wrapper, *more):
        with open(self.folder / f"log{node}", "a") as log:
            self.running[node] = subprocess.Popen(
                [
                    *map(str, wrapper),
                    self.binary,
                    "node",
                    "--cluster",
                    self.file,
                    "--data",
                    self.data(node),
                    "--listen",
                    self.address(node),
                    "--threads",
                    "1",
                    *more,
                ],
                stdout=log,
                stderr=log,
            )
        return self

    def inject(self, node, calls, what, files=()):
        """From now on those system calls of the node fail or are slow, on `files` or on all."""
        self.tracers.append(
            subprocess.Popen(
                [*strace(calls, what, files), "-p", str(self.running[node].pid)], stderr=subprocess.DEVNULL
            )
        )
        need(
            until(lambda: "TracerPid:\t0" not in Path(f"/proc/{self.running[node].pid}/status").read_text(), 5),
            "strace did not attach",
        )
        time.sleep(0.3)
        return self.tracers[-1]

    def files(self, node, job, kind):
        try:
            return sorted(self.data(node).glob(f"{job}*.{kind}"))
        except OSError:
            return []

    def having(self, job, kind):
        return [node for node in self.running if self.files(node, job, kind)]

    def healthy(self):
        return self.status().get("healthy") is True

    def stays_healthy(self, seconds):
        return not until(lambda: not self.healthy(), seconds, 0.5)

    def coordinator(self):
        status = self.status()
        address = next(
            (each["address"] for each in status.get("nodes", []) if each["id"] == status["coordinator"]), None
        )
        return next((node for node in self.running if self.address(node) == address), None)

    def in_order(self, nodes, *more):
        """One at a time, so that their numbers are in this order."""
        for node in nodes:
            self.start([node], *more).settle()
        return self

    def state(self, job):
        return self.status(job)["state"]

    def move_to(self, nodes, etcd=None):
        """The manual's remedy for an etcd that cannot come back."""
        self.kill()
        moved = self.call("move", "--etcd", ",".join(map(self.address, etcd or nodes[:1])), "--nodes", len(nodes))
        need(moved.returncode == 0, f"move: {brief(moved)}")
        return self.start(nodes).settle()

    def knows(self, job, seconds=20):
        return until(lambda: self.state(job) != "error", seconds, 1)


def strace(calls, what, files=()):
    need(shutil.which("strace"), "this needs strace")
    return [
        "strace",
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        f"trace={calls}",
        "-e",
        f"inject={calls}:{what}",
        *[word for file in files for word in ("-P", str(file))],
    ]


def spoil(path, every=512, first=0, end=None):
    """Flips a bit in every so many bytes. The size stays."""
    with open(path, "r+b") as file:
        content = bytearray(file.read())
        for at in range(first + 40, end or len(content), every):
            content[at] ^= 16
        file.seek(0)
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def seeded_job(folder, rows=2000, name="seeded", end=2.0):
    dice = random.Random(1)
    (Path(folder) / f"{name}.csv").write_text(
        "x,y\n" + "".join(f"{dice.uniform(0.1, 1.9)},{dice.uniform(0.1, 0.9)}\n" for _ in range(rows))
    )
    path = gyre_job(folder, name, end=end)
    path.write_text(path.read_text().replace("count = 1000\n", f'file = "{name}.csv"\n'))
    return path


def file_job(folder, particles="count = 2000", every="1h"):
    """A job on folder/wind.nc. Once that is removed, what is lost cannot be traced again."""
    import netCDF4
    import numpy as np

    with netCDF4.Dataset(Path(folder) / "wind.nc", "w") as data:
        for axis, units, values in (
            ("time", "hours since 2020-01-01", np.arange(3) * 6.0),
            ("lat", "degrees_north", np.linspace(-60, 60, 13)),
            ("lon", "degrees_east", np.arange(36) * 10.0),
        ):
            data.createDimension(axis, len(values))
            variable = data.createVariable(axis, "f8", (axis,))
            variable.units, variable[:] = units, values
        for part, speed in (("u", 20.0), ("v", 1.0)):
            variable = data.createVariable(part, "f4", ("time", "lat", "lon"))
            variable.units, variable[:] = "m/s", speed * np.random.default_rng(1).uniform(-1, 1, (3, 13, 36))
    path = Path(folder) / "job.toml"
    path.write_text(
        '[field]\nsource = "netcdf"\nfiles = ["wind.nc"]\nwind = ["u", "v"]\n[time]\nruntime = "12h"\nstep = "10min"\n'
        f'record_every = "{every}"\n[particles]\n{particles}\n[physics]\nname = "rk4"\n'
    )
    return path


def fill_queue(lab):
    """Eight jobs that take hours and store next to nothing, so that the next one is queued."""
    path = gyre_job(lab.folder, "long", count=2000, end=100000.0)
    return [lab.submit(path, *NEVER_STORES) for _ in range(8)]


def judge(trial):
    """trial(folder, fault) returns what is wrong, or None. It runs without the fault first, and must then pass."""

    def story(folder):
        for fault in (False,) if "--control" in sys.argv else (False, True):
            say("with the trigger" if fault else "control")
            place = folder / ("fault" if fault else "control")
            place.mkdir()
            try:
                wrong = trial(place, fault)
            finally:
                for disk in list(FROZEN):
                    disk.thaw()
                send(family(os.getpid())[1:], signal.SIGKILL)
                time.sleep(0.5)
            need(fault or not wrong, f"the control failed: {wrong}")
        return wrong

    stress_lib.run(story)
