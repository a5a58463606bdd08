"""What the stress-NN scripts share: a cluster of `init` and `node`, in namespaces that end with the script."""

import contextlib, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback
from pathlib import Path

sys.dont_write_bytecode = True
BINARY = str(Path(sys.argv[1]).resolve()) if len(sys.argv) > 1 else sys.exit("usage: SCRIPT PATH/TO/tidewright")
BEGAN = time.time()
CORES = sorted(os.sched_getaffinity(0))


class NoVerdict(Exception):
    """The set-up did not reach the state that the script is about."""


def private():
    """Runs this script again in its own pid, mount and network namespaces."""
    if os.environ.get("STRESS_INSIDE") != "1":
        if os.geteuid():
            print("NO VERDICT: this needs root, for its namespaces")
            sys.exit(2)
        os.execvpe(
            "unshare",
            [
                "unshare",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                "--net",
                "bash",
                "-c",
                '"$@"; exit $?',
                "-",
                sys.executable,
                "-B",
                *sys.argv,
            ],
            {**os.environ, "STRESS_INSIDE": "1"},
        )
    sh("ip link set lo up")


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


def sh(command):
    return subprocess.run(command, shell=True, text=True, capture_output=True).stdout.strip()


def until(test, seconds, pause=0.2):
    end = time.time() + seconds
    while True:
        if (found := test()) or time.time() > end:
            return found
        time.sleep(pause)


def need(found, what):
    if not found:
        raise NoVerdict(what)
    return found


def brief(result):
    return f"exit {result.returncode} in {result.took:.1f} s: {(result.stderr.strip().splitlines() or [''])[-1][:300]}"


def tw(*arguments, timeout=120, binary=None, out=subprocess.PIPE):
    began = time.time()
    try:
        result = subprocess.run(
            [binary or BINARY, *map(str, arguments)], stdout=out, stderr=subprocess.PIPE, text=True, timeout=timeout
        )
    except subprocess.TimeoutExpired:
        result = subprocess.CompletedProcess(arguments, 124, "", f"no end after {timeout} s")
    result.took = time.time() - began
    return result


def family(pid):
    """A process and its descendants."""
    children = {}
    for entry in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            children.setdefault(int(Path(f"/proc/{entry}/stat").read_text().rsplit(")", 1)[1].split()[1]), []).append(
                int(entry)
            )
    found = [pid]
    for each in found:
        found += children.get(each, [])
    return found


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def gyre_job(folder, name="gyre", count=1000, end=2.0, every=0.1):
    path = Path(folder) / f"{name}.toml"
    path.write_text(
        f'[field]\nsource = "double-gyre"\ncells = [64, 32]\ninterval = 0.5\n[time]\nstart = 0.0\nend = {end}\n'
        f'step = 0.01\nrecord_every = {every}\n[particles]\ncount = {count}\nseed = 1\n[physics]\nname = "rk4"\n'
    )
    return path


class Cluster:
    """Each node has a loopback address, and so a host, of its own."""

    is_new = False

    def __init__(self, folder, etcd=(0, 1, 2), options=(), pin=None, names=None):
        self.folder, self.options, self.pin, self.names = Path(folder), list(options), pin, names or {}
        self.folder.mkdir(parents=True, exist_ok=True)
        self.file, self.running, self.silent, self.binary = self.folder / "cluster.toml", {}, [], BINARY
        need(tw("init", "--cluster", self.file, "--etcd", ",".join(map(self.address, etcd))).returncode == 0, "init")
        self.is_new = True

    def ip(self, node):
        return f"127.0.9.{node + 1}"

    def address(self, node):
        return f"{self.names.get(node, self.ip(node))}:5400"

    def data(self, node):
        return self.folder / f"data{node}"

    def log(self, node):
        return (self.folder / f"log{node}").read_text()

    def start(self, nodes, *more, env=None):
        for node in nodes:
            pin = ["taskset", "-c", str(self.pin(node))] if self.pin else []
            with open(self.folder / f"log{node}", "a") as log:
                self.running[node] = subprocess.Popen(
                    [
                        *pin,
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
                        *self.options,
                        *more,
                    ],
                    stdout=log,
                    stderr=log,
                    env={**os.environ, **(env or {})},
                )
        return self

    def pids(self, node):
        return family(self.running[node].pid)

    def kill(self, nodes=None, wipe=False, number=signal.SIGKILL):
        nodes = list(self.running if nodes is None else nodes)
        send(
            [
                pid
                for node in nodes
                for pid in (self.pids(node) if number == signal.SIGKILL else [self.running[node].pid])
            ],
            number,
        )
        for node in nodes:
            self.running.pop(node).wait()
            if wipe:
                shutil.rmtree(self.data(node), ignore_errors=True)

    def vanish(self, nodes):
        """The machines go without a word, and for good."""
        ips = ", ".join(map(self.ip, nodes))
        for node in nodes:
            self.silent += self.pids(node)
            del self.running[node]
        send(self.silent, signal.SIGSTOP)
        rules = f"table ip t {{ chain i {{ type filter hook input priority 0; ip daddr {{ {ips} }} drop; ip saddr {{ {ips} }} drop; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def close(self):
        self.kill()
        if self.silent:
            send(self.silent, signal.SIGKILL)
            sh("nft delete table ip t")
        time.sleep(0.3)
        for data in self.folder.glob("data*"):
            shutil.rmtree(data, ignore_errors=True)

    def call(self, *arguments, **more):
        return tw(*arguments, "--cluster", self.file, **{"binary": self.binary, **more})

    def status(self, job=None):
        result = self.call("status", *([job] if job else []), "--json", timeout=40)
        with contextlib.suppress(ValueError):
            return json.loads(result.stdout)
        return {"state": "error", "reason": brief(result)}

    def ready(self):
        return sum(
            bool(node.get("ready")) and node.get("standing", node.get("state")) != "absent"
            for node in self.status().get("nodes", [])
        )

    def settle(self, seconds=60):
        need(until(lambda: self.ready() == len(self.running), seconds), "the cluster did not form")
        if self.is_new:
            self.is_new = False
            self.call("begin")  # an earlier version has none
        return self

    def submit(self, job_file, *sets):
        result = self.call("submit", job_file, *[word for each in sets for word in ("--set", each)])
        need(result.returncode == 0, f"submit: {brief(result)}")
        return result.stdout.strip()

    def finish(self, job_file, *sets, seconds=300):
        job = self.submit(job_file, *sets)
        waited = self.call("wait", job, "--timeout", seconds, timeout=seconds + 20)
        need(waited.returncode == 0, f"wait: {brief(waited)}")
        return job

    def stored(self, node):
        return sum(path.stat().st_size for path in self.data(node).glob("*.chunks"))

    def stored_mb(self):
        return {node: self.stored(node) // 10**6 for node in self.running}

    def memory(self, key="VmHWM"):
        """Of each node's own process, in MiB."""
        return [
            int(Path(f"/proc/{p.pid}/status").read_text().split(key + ":")[1].split()[0]) // 1024
            for p in self.running.values()
            if p.poll() is None
        ]

    def processor_seconds(self):
        total = 0
        for node in self.running:
            for pid in self.pids(node):
                with contextlib.suppress(OSError):
                    total += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]))
        return total / 100


def run(story):
    """story(folder) returns None if all is well, or else what is wrong."""
    private()
    folder = Path(tempfile.mkdtemp(prefix="stress-")).resolve()
    try:
        wrong = story(folder)
        code, verdict = (1, f"BUG: {wrong}") if wrong else (0, "OK")
    except NoVerdict as reason:
        code, verdict = 2, f"NO VERDICT: {reason}"
    except Exception:
        traceback.print_exc()
        code, verdict = 2, "NO VERDICT: the script itself failed"
    send(family(os.getpid())[1:], signal.SIGKILL)
    time.sleep(0.5)
    for line in Path("/proc/mounts").read_text().splitlines():
        if line.split()[1].startswith(f"{folder}/"):
            sh(f"umount -l {line.split()[1]}")
    shutil.rmtree(folder, ignore_errors=True)
    print(verdict)
    sys.exit(code)
