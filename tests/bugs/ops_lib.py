"""What the ops-NN scripts share. Each runs in namespaces of its own (see stress_lib), so its ports are free and nothing outlives it."""

import hashlib, os, shutil, signal, socket, subprocess, sys, time
from pathlib import Path

sys.dont_write_bytecode = True
import stress_lib
from stress_lib import BINARY, NoVerdict, brief, family, gyre_job, need, run, say, send, sh, tw, until


class Cluster(stress_lib.Cluster):
    """Node i listens on 127.0.9.(i+1), and has the data folder FOLDER/data/n<i> unless `folders` names another."""

    def __init__(self, folder, etcd=(0, 1, 2), copy_of=None, binary=BINARY):
        self.folder, self.options, self.pin, self.names = Path(folder), [], None, {}
        self.root, self.folders = self.folder / "data", {}
        self.root.mkdir(parents=True, exist_ok=True)
        self.file, self.running, self.silent, self.binary = self.folder / "cluster.toml", {}, [], binary
        if copy_of:
            shutil.copy2(copy_of, self.file)
        else:
            need(self.call("init", "--etcd", ",".join(map(self.address, etcd))).returncode == 0, "init")
            self.is_new = True

    def data(self, node):
        return self.folders.get(node, self.root / f"n{node}")

    def stop(self, nodes=None):
        self.kill(nodes, number=signal.SIGTERM)

    def must(self, *arguments, **more):
        result = self.call(*arguments, **more)
        need(result.returncode == 0, f"{arguments[0]}: {brief(result)}")
        return result

    def try_move(self, nodes, *more, data=False, members=3):
        """The first of the nodes run etcd. With `data`, they get the folders 0, 1, ... in their order."""
        nodes = list(nodes)
        result = self.call(
            "move",
            "--etcd",
            ",".join(map(self.address, nodes[:members])),
            "--nodes",
            len(nodes),
            *(["--data", self.root] if data else []),
            *more,
        )
        if data and result.returncode == 0:
            self.folders = {node: self.root / str(nth) for nth, node in enumerate(nodes)}
        return result

    def move(self, *arguments, **more):
        result = self.try_move(*arguments, **more)
        need(result.returncode == 0, f"move: {brief(result)}")
        return self

    def records(self, job, timeout=100):
        """A hash of what `read` prints, or None if it fails."""
        result = self.call("read", job, timeout=timeout)
        return hashlib.sha1(result.stdout.encode()).hexdigest() if result.returncode == 0 else None

    def node(self, node):
        return next((each for each in self.status().get("nodes", []) if each["address"] == self.address(node)), {})

    def health(self):
        told = self.status()
        return {key: told.get(key) for key in ("healthy", "trouble", "warnings")} | {
            "jobs": [job["state"] for job in told.get("jobs", [])]
        }

    def await_health(self, seconds=60):
        need(until(lambda: self.status().get("healthy"), seconds), f"the cluster did not get healthy: {self.health()}")
        return self


def command_line(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_text()
    except OSError:
        return ""


def older(variable):
    return need(os.environ.get(variable), f"{variable} is not set")


class Slurm:
    """A real Slurm on this machine, with the machines n1 to n4."""

    def __init__(self, folder, cores=1):
        need(shutil.which("slurmctld") and shutil.which("munged"), "this needs Slurm")
        places = [Path.cwd(), *Path(sys.argv[1]).absolute().parents, *Path(BINARY).parents]
        self.script = need(
            next((p / "deploy/trace.sbatch" for p in places if (p / "deploy/trace.sbatch").exists()), None),
            "no deploy/trace.sbatch",
        )
        self.folder = folder = Path(folder) / "slurm"
        folder.mkdir()
        # With nothing but loopback, getaddrinfo(AI_ADDRCONFIG) gives Slurm no address.
        sh("ip addr add 10.9.9.9/32 dev lo")
        host = socket.gethostname().partition(".")[0]
        (folder / "slurm.conf").write_text(
            f"ClusterName=ops\nSlurmctldHost={host}(127.0.0.1)\nSlurmctldPort=6100\nSlurmUser=root\nAuthInfo=socket={folder}/munge.sock\n"
            f"StateSaveLocation={folder}/state\nSlurmdSpoolDir={folder}/spool-%n\nSlurmctldPidFile={folder}/ctld.pid\n"
            f"SlurmdPidFile={folder}/%n.pid\nProctrackType=proctrack/linuxproc\nSelectType=select/cons_tres\n"
            f"SlurmdParameters=config_overrides\nReturnToService=2\n"
            f"NodeName=n[1-4] NodeHostname={host} NodeAddr=127.0.0.1 Port=[6101-6104] CPUs={cores}\nPartitionName=all Nodes=n[1-4] Default=YES\n"
        )
        (folder / "key").write_bytes(os.urandom(64))
        # The real program, which starts late on a machine for which there is a file late-NAME with the seconds.
        program = folder / "tidewright"
        program.write_text(
            f'#!/bin/sh\nlate={folder}/late-$SLURMD_NODENAME\n[ "$1" = node -a -e $late ] && sleep $(cat $late)\nexec {BINARY} "$@"\n'
        )
        program.chmod(0o755)
        self.env = os.environ | {"SLURM_CONF": str(folder / "slurm.conf"), "TIDEWRIGHT": str(program)}
        log = open(folder / "log", "a")
        start = lambda *line: subprocess.Popen(line, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        start(
            "munged",
            "-F",
            "-f",
            f"--key-file={folder}/key",
            f"--socket={folder}/munge.sock",
            f"--pid-file={folder}/munge.pid",
            f"--seed-file={folder}/seed",
        )
        need(until((folder / "munge.sock").exists, 20), "munge did not start")
        start("slurmctld", "-D")
        for number in range(1, 5):
            start("slurmd", "-D", "-N", f"n{number}")
        need(
            until(lambda: self("sinfo", "--noheader", "--format=%D %T") == "4 idle", 60),
            "Slurm did not start: " + (folder / "log").read_text()[-300:],
        )

    def __call__(self, *line):
        return subprocess.run(
            list(map(str, line)), env=self.env, capture_output=True, text=True, timeout=60
        ).stdout.strip()

    def late(self, machine, seconds):
        (self.folder / f"late-{machine}").write_text(str(seconds))

    def allocate(self, options, *arguments):
        return need(
            self("sbatch", "--parsable", f"--output={self.folder}/%j.out", *options, self.script, *arguments), "sbatch"
        )

    def end_of(self, allocation, seconds):
        """The script's exit status, or None if it still runs."""
        if not until(lambda: allocation not in self("squeue", "--noheader", "--format=%A").split(), seconds, 0.5):
            return None
        return int(self("scontrol", "--oneliner", "show", "job", allocation).split(" ExitCode=")[1].split(":")[0])

    def last_words(self, allocation):
        lines = (self.folder / f"{allocation}.out").read_text().splitlines()
        return " | ".join([line for line in lines if not line.startswith(("srun", "slurmstepd"))][-2:])[:400]


def slow_job(folder, name="slow", count=400, extra=""):
    """A job that stores its first leg, and then crawls until the file NAME.gate exists. Returns it and that path."""
    folder = Path(folder)
    (folder / "slow.cpp").write_text("""#include <unistd.h>
#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Slow {
  std::string gate;
  mutable bool open = false;
  explicit Slow(const tw::Parameters& p) : gate(p.text("gate")) {}
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (p.time < 0.25 || open) return;
    open = access(gate.c_str(), F_OK) == 0;
    usleep(1000);
  }
};
TIDEWRIGHT_PHYSICS(Slow)
""")
    path, gate = folder / f"{name}.toml", folder / f"{name}.gate"
    path.write_text(
        f'{extra}[field]\nsource = "double-gyre"\ncells = [64, 32]\ninterval = 0.5\n[time]\nstart = 0.0\nend = 2.0\nstep = 0.0005\n'
        f'record_every = 0.05\n[particles]\ncount = {count}\nseed = 1\n[physics]\nsource = "slow.cpp"\n'
        f'parameters = {{ gate = "{gate}" }}\n[tuning]\nleg_steps = 500\nshard_size = 100\n'
    )
    return path, gate
