"""What the lead-NN scripts share. They run in the private namespaces of stress_lib, and need root."""

import sys, tomllib
from pathlib import Path

sys.dont_write_bytecode = True
import ops_lib
from store_lib import *

MIB = 2**20


def must_do(result):
    need(result.returncode == 0, f"{result.args[1]}: {brief(result)}")
    return result


def reference(job_file):
    return must_do(tw("reference", job_file)).stdout


def gated_job(folder, count=100):
    """One shard for each 100 particles. It stores its first leg, and then crawls until the gate, a file, exists."""
    os.environ["XDG_CACHE_HOME"] = str(Path(folder).parent / "cache")
    return ops_lib.slow_job(folder, count=count)


def await_first_leg(cluster, job):
    need(until(lambda: (cluster.status(job).get("stored_until") or 0) > 0, 40), "the first leg was not stored")


def cpp_job(folder, source, count=1000):
    os.environ["XDG_CACHE_HOME"] = str(Path(folder).parent / "cache")
    (folder / "physics.cpp").write_text("#include <tidewright/physics.hpp>\nnamespace tw = tidewright;\n" + source)
    path = gyre_job(folder, count=count)
    path.write_text(path.read_text().replace('name = "rk4"', 'source = "physics.cpp"'))
    return path


def cancel_all(cluster, jobs):
    for job in jobs:
        cluster.call("cancel", job)


def forgotten(cluster, jobs, seconds=25):
    """Those of the jobs that the cluster does not come to list."""
    lacking = lambda: set(jobs) - {each["id"] for each in cluster.status().get("jobs", [])}
    until(lambda: not lacking(), seconds, 1)
    return [job for job in lacking() if cluster.state(job) == "error"]


class Up(Lab):
    """A cluster of `tidewright up`."""

    def __init__(self, folder, binary=BINARY):
        self.folder, self.binary = Path(folder) / "up", binary
        self.file = self.folder / "cluster.toml"

    def line(self, nodes):
        return ["up", "--dir", str(self.folder), "--nodes", str(nodes), "--threads", "1"]

    def up(self, nodes):
        must_do(tw(*self.line(nodes), binary=self.binary))
        return self

    def down(self):
        must_do(tw("down", "--dir", self.folder, binary=self.binary))

    def data(self, node):
        return self.folder / f"nodes/{node}/data"

    def pid(self, kind, number):
        return int((self.folder / f"{kind}/{number}/pid").read_text().split()[0])

    def command_line(self, node):
        return ops_lib.command_line(self.pid("nodes", node)).split("\0")[:-1]

    def signal(self, kind, numbers, number):
        send([pid for each in numbers for pid in family(self.pid(kind, each))], number)


class Renamed(Lab):
    """Nodes 2 and 3 are an old machine and its replacement. Both are called `worker`, and the old one still takes that for itself."""

    def __init__(self, folder):
        sh("ip addr add 10.9.9.1/24 dev lo")
        super().__init__(folder, etcd=(0,), names={2: "worker", 3: "worker"})
        for file in ("hosts", "old-hosts"):
            self.name(file, 2)
        must(f"mount --bind {folder}/hosts /etc/hosts")
        self.in_order(range(3)).kill([2])
        self.name("hosts", 3)
        self.start([3]).settle()

    def ip(self, node):
        return f"10.9.9.{node + 1}"

    def name(self, file, node):
        (self.folder / file).write_text(f"127.0.0.1 localhost\n{self.ip(node)} worker\n")

    def let_the_replacement_lead(self):
        others = [self.running[node].pid for node in (0, 1)]
        send(others, signal.SIGSTOP)
        time.sleep(6)
        send(others, signal.SIGCONT)
        time.sleep(2)
        need(self.settle().coordinator() == 3, "the replacement does not lead")

    def boot_the_old_machine(self):
        self.start_under(
            2, ["unshare", "-m", "sh", "-c", f'mount --bind {self.folder}/old-hosts /etc/hosts && exec "$@"', "-"]
        )


RECORD = """  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
    static const bool is_heavy = access((gate + ".heavy").c_str(), F_OK) == 0;
    out("mass", is_heavy && p.time > 1.01 && p.time < 1.04 ? 100.0 : 1.0);
  }
};
TIDEWRIGHT"""


def grid_total(cluster, job, seconds=25):
    import netCDF4

    out = cluster.folder.parent / "grid.nc"
    exported = cluster.call("export", job, "--grid", "g", "-o", out, timeout=seconds)
    say(cluster.state(job), "export:", brief(exported))
    if exported.returncode == 0:
        with netCDF4.Dataset(out) as data:
            return float(data["g"][:].sum())


def finish_twice(folder, differ=True):
    """Nodes 0 and 1 finish a job unknown to etcd. Nodes 2 and 3 then get it done, with the same records, and other sums if `differ`.

    Returns the cluster, with no node running; the job; its grid's total; and the nodes' command lines."""
    lab = Up(folder).up(4)
    lines = [lab.command_line(node) for node in range(4)]
    lab.signal("nodes", [2, 3], signal.SIGKILL)
    time.sleep(3)
    path, gate = gated_job(folder)
    (folder / "slow.cpp").write_text((folder / "slow.cpp").read_text().replace("};\nTIDEWRIGHT", RECORD))
    path.write_text(path.read_text() + '[[grid]]\nname = "g"\nx = [0, 2, 4]\ny = [0, 1, 2]\nweight = "mass"\n')
    job = lab.submit(path)
    await_first_leg(lab, job)
    ports = ", ".join(member["client"].rpartition(":")[2] for member in tomllib.loads(lab.file.read_text())["etcd"])
    must(
        f"nft 'add table ip t; add chain ip t i {{ type filter hook input priority 0; }}; add rule ip t i tcp dport {{ {ports} }} reject with tcp reset'"
    )
    gate.touch()
    time.sleep(2.5)
    lab.signal("nodes", [0, 1], signal.SIGKILL)
    time.sleep(1)
    must("nft delete table ip t")

    if differ:
        Path(f"{gate}.heavy").touch()
    second = [subprocess.Popen(line) for line in lines[2:]]
    need(until(lambda: lab.call("wait", job, "--timeout", 30).returncode == 0, 60), "the job did not finish")
    confirmed = need(grid_total(lab, job), "the grid cannot be exported")
    send([node.pid for node in second], signal.SIGKILL)
    return lab, job, confirmed, lines
