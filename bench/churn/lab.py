"""A cluster of real nodes, the main job, a shared store, and a check against `reference`, in namespaces of their own."""

import contextlib
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

MEMBER = Path(__file__).resolve().parents[1] / "member"
CACHE = Path(tempfile.gettempdir()) / "tidewright-churn"  # of compiled programs and reference answers
CORES = len(os.sched_getaffinity(0))
ARCHIVE_PORT, STORE_PORT = 9401, 9400
ETCD_MEMBERS = 3
MAP = (
    "grid=[{name='mass', weight='mass', x=[-180, 180, 360], y=[-90, 90, 180], "
    "z=[0, 200, 300, 400, 500, 600, 700, 800, 900, 1001], every='24h'}]"
)
now = time.monotonic


@dataclass
class Place:
    program: Path
    folder: Path

    @classmethod
    def enter(cls, program: Path) -> Self:
        """Runs the script again with its own processes, mounts and loopback, and a folder that goes when it ends."""
        if "CHURN_FOLDER" not in os.environ:
            with tempfile.TemporaryDirectory(prefix="churn-") as folder:
                inside = ["unshare", "-npf", "--mount-proc", "--kill-child", "bash", "-c"]
                command = [*inside, 'ip link set lo up; "$@"; exit $?', "-", sys.executable, "-B", *sys.argv]
                sys.exit(subprocess.call(command, env=os.environ | {"CHURN_FOLDER": folder}))
        CACHE.mkdir(exist_ok=True)
        os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{STORE_PORT}", AWS_NO_SIGN_REQUEST="true")
        return cls(program, Path(os.environ["CHURN_FOLDER"]))

    def call(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([self.program, *map(str, arguments)], capture_output=True, text=True)
        if check and done.returncode:
            sys.exit(f"{arguments[0]} exited {done.returncode}: {done.stderr}")
        return done


def built(source: Path) -> Path:
    program = CACHE / f"{source.stem}-{hashlib.sha1(source.read_bytes()).hexdigest()[:8]}"
    if not program.exists():
        flags = ["-std=c++20", "-O3", "-march=native", "-ffp-contract=off", "-pthread", "-static"]
        with tempfile.TemporaryDirectory(dir=CACHE) as folder:  # since runs may begin side by side
            subprocess.run(["g++", *flags, source, "-o", f"{folder}/draft"], check=True)
            os.replace(f"{folder}/draft", program)
    return program


def family(pid: int) -> Iterator[int]:
    yield pid
    for file in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in file.read_text().split():
                yield from family(int(child))


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def get(port: int, path: str) -> bytes:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("GET", f"/{path}")
        return connection.getresponse().read()


class Store(contextlib.AbstractContextManager["Store"]):
    """The archive of ../member behind its store, or without limits the bare archive."""

    def __init__(self, limits: list[str]) -> None:
        self.is_limited = bool(limits)
        port = ARCHIVE_PORT if limits else STORE_PORT
        commands = [[built(MEMBER / "archive.cpp"), port]]
        commands += [[built(MEMBER / "store.cpp"), STORE_PORT, port, *limits]] if limits else []
        self.running = [subprocess.Popen(list(map(str, command))) for command in commands]
        time.sleep(0.5)
        # The archive works out each hour's flow when it is first asked, which is not to be timed.
        with ThreadPoolExecutor(CORES) as pool:
            list(pool.map(lambda hour: get(port, f"240x2x2/m0/w{hour:03}.nc"), range(241)))

    def bytes_served(self) -> int:
        if self.is_limited:
            return int(json.loads(get(STORE_PORT, "counts"))["bytes"])
        return int(get(STORE_PORT, "served"))

    def __exit__(self, *_: object) -> None:
        for process in self.running:
            process.kill()
            process.wait()


class Job:
    """The job of ../member at another size. Its answers are made once for each program, with the bare archive."""

    def __init__(self, place: Place, grid: str, count: int, hours: int, even: bool, has_map: bool, s3: bool) -> None:
        self.place, self.has_map = place, has_map
        keys = [f"time.runtime='{hours}h'", f"particles.count={count}", *[MAP] * has_map]
        keys.append(f"physics.parameters.uneven={str(not even).lower()}")
        names = ",".join(f"{hour:03}" for hour in range(hours + 1))
        files = f"{'s3:/' if s3 else f'http://127.0.0.1:{STORE_PORT}'}/{grid}/m0/w{{{names}}}.nc"
        sets = [part for key in [*keys, f"field.files=['{files}']"] for part in ("--set", key)]
        self.arguments = [MEMBER / "job.toml", *sets]
        self.sample = [f"{i}:{i + 1}" for i in random.Random(1).sample(range(count), 2)]
        version = place.call("--version").stdout
        file = CACHE / f"answer-{hashlib.sha1(repr([grid, keys, version]).encode()).hexdigest()[:12]}.json"
        if not file.exists():
            with Store([]):
                file.write_text(json.dumps(self.reference()))
        self.answers: list[str] = json.loads(file.read_text())

    def reference(self) -> list[str]:
        """The digest of all trajectories from `reference --fast`, two of them from the plain one, and the map."""
        fast = ["reference", *self.arguments, "--fast", "--threads", CORES]
        whole = self.place.call(*fast, "-o", self.place.folder / "answer.zarr")
        shutil.rmtree(self.place.folder / "answer.zarr")
        rows = [self.place.call("reference", *self.arguments, "--ids", ids).stdout for ids in self.sample]
        return [re.findall(r"\b[0-9a-f]{16,}\b", whole.stderr)[-1], *rows, *self.maps(*fast)]

    def maps(self, *command: object) -> list[str]:
        if not self.has_map:
            return []
        out = self.place.folder / "map.zarr"
        self.place.call(*command, "--grid", "mass", "-o", out)
        values = b"".join(chunk.read_bytes() for chunk in sorted(out.glob("mass/[0-9]*")))
        assert values
        shutil.rmtree(out)
        return [hashlib.sha1(values).hexdigest()]

    def is_right(self, job_id: str, digest: str) -> bool:
        rows = [self.place.call("read", job_id, "--ids", ids).stdout for ids in self.sample]
        return [digest, *rows, *self.maps("export", job_id)] == self.answers


Fault = Callable[["Cluster", threading.Event], None]


class Cluster(contextlib.AbstractContextManager["Cluster"]):
    """Each node has one thread and an address, and so a host, of its own. The first three run etcd."""

    def __init__(self, place: Place, nodes: int, logs: Path | None) -> None:
        self.place, self.folder, self.size, self.logs = place, place.folder / "cluster", nodes, logs
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.lost: list[int] = []
        self.lost_pids: list[int] = []
        self.started = 0
        self.folder.mkdir()
        os.environ["TIDEWRIGHT_CLUSTER"] = str(self.folder / "cluster.toml")
        members = ",".join(map(self.address, range(ETCD_MEMBERS)))
        place.call("init", "--cluster", self.folder / "cluster.toml", "--etcd", members)
        self.add(nodes)
        deadline = now() + 180
        while sum(node["ready"] for node in self.status().get("nodes", [])) < nodes:
            if now() > deadline:
                sys.exit("the nodes did not start")
            time.sleep(0.2)
        place.call("begin", check=False)  # versions before 0.14.0 lack it, and need none

    @staticmethod
    def ip(node: int) -> str:
        return f"127.0.{9 + node // 250}.{node % 250 + 1}"

    def address(self, node: int) -> str:
        return f"{self.ip(node)}:5400"

    def add(self, count: int) -> None:
        sizes = ["--threads=1", "--field-memory=256MiB", "--particle-memory=256MiB", f"--nodes-here={self.size}"]
        for node in range(self.started, self.started + count):
            command = [str(self.place.program), "node", f"--data={self.folder}/data{node}", *sizes]
            with open(self.folder / f"log{node}", "a") as log:
                self.running[node] = subprocess.Popen(
                    [*command, "--listen", self.address(node)], stdout=log, stderr=log
                )
        self.started += count

    def pids(self, nodes: list[int]) -> list[int]:
        return [pid for node in nodes if (process := self.running.get(node)) for pid in family(process.pid)]

    def kill(self, nodes: list[int]) -> None:
        send(self.pids(nodes), signal.SIGKILL)
        for node in nodes:
            self.running.pop(node).wait()

    def lose(self, nodes: list[int]) -> None:
        """The machines go without a word, and for good."""
        for node in nodes:
            pids, ip = self.pids([node]), self.ip(node)
            send(pids, signal.SIGSTOP)
            self.lost_pids += pids
            self.lost.append(node)
            del self.running[node]
            rules = f"type filter hook input priority 0; ip daddr {ip} drop; ip saddr {ip} drop;"
            subprocess.run(["nft", f"table ip t {{ chain i {{ {rules} }}; }}"], check=True)

    def status(self, *job: str) -> dict[str, Any]:
        asked = self.place.call("status", *job, "--json", check=False)
        return json.loads(asked.stdout) if asked.stdout else {}

    def coordinator(self) -> int:
        status = self.status()
        address = next(node["address"] for node in status["nodes"] if node["id"] == status["coordinator"])
        return next(node for node in self.running if self.address(node) == address)

    def processor_seconds(self) -> float:
        ticks = 0
        for pid in self.pids(list(self.running)) + self.lost_pids:
            with contextlib.suppress(OSError):
                ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]))
        return ticks / os.sysconf("SC_CLK_TCK")

    def count_logged(self, pattern: str) -> int:
        """The sum of the numbers that the pattern's group matches, or without a group the number of its matches."""
        found = [match for log in self.folder.glob("log*") for match in re.finditer(pattern, log.read_text())]
        return sum(int(match[1]) if match.groups() else 1 for match in found)

    def trace(self, job: Job, store: Store, fault: Fault, at: float, timeout: int, verbose: bool) -> dict[str, Any]:
        """Times a job from `submit` to done. Once that share of it is stepped, the fault runs on a thread."""
        served, used, began = store.bytes_served(), self.processor_seconds(), now()
        job_id = self.place.call("submit", *job.arguments).stdout.strip()
        figures: dict[str, Any] = {}
        ended = threading.Event()

        def wait() -> None:
            is_done = self.place.call("wait", job_id, "--timeout", timeout, check=False).returncode == 0
            figures.update(seconds=now() - began, done_in_time=is_done, cpu_s=self.processor_seconds() - used)
            figures.update(read_gb=(store.bytes_served() - served) / 1e9)
            ended.set()

        threading.Thread(target=wait).start()
        striking = threading.Thread(target=fault, args=(self, ended))
        while not ended.wait(0.5):
            status = self.status(job_id)
            if verbose:
                keys = ("state", "share_stepped", "share_done", "source_bytes_read", "reason")
                print(f"{now() - began:6.1f}", *map(status.get, keys), file=sys.stderr)
            if not striking.ident and (status.get("share_stepped") or 0) >= at:
                striking.start()
        if striking.ident:
            striking.join()
        self.place.call("wait", job_id, "--timeout", timeout, check=False)
        end = self.status(job_id)
        return figures | {
            "nodes_lost": len(self.lost),
            "repeated_pct": 100 * end["steps_repeated"] / max(end["steps"], 1),
            "found_by_roll_calls": self.count_logged(r"(\d+) particles did not answer"),
            "found_late": self.count_logged(r"(\d+) particles are late"),
            "recounts": self.count_logged("counted again"),
            "right": bool(end.get("digest")) and job.is_right(job_id, end["digest"]),
        }

    def __exit__(self, *_: object) -> None:
        self.kill(list(self.running))
        send(self.lost_pids, signal.SIGKILL)
        if self.lost:
            subprocess.run(["nft", "delete table ip t"], check=True)
        time.sleep(0.3)
        if self.logs:
            self.logs.mkdir(parents=True, exist_ok=True)
            for log in self.folder.glob("log*"):
                shutil.copy(log, self.logs)
        shutil.rmtree(self.folder)
