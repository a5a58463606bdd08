"""Machines whose names, locks, memory or disks are not those of a plain Debian."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE_S, Cluster, until, write_job
from ports import free_ports

# As on NFS, an exclusive lock of a file needs that to be open for writing.
NFS_FLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
int flock(int file, int operation) {
  struct stat status;
  if (fstat(file, &status) == 0 && S_ISREG(status.st_mode) && (operation & LOCK_EX) &&
      (fcntl(file, F_GETFL) & O_ACCMODE) == O_RDONLY)
    return errno = EBADF, -1;
  return ((int (*)(int, int))dlsym(RTLD_NEXT, "flock"))(file, operation);
}
"""
FINDS_NO_MEMORY = """
#include <new>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Short {
  void step(tw::Particle<>& p, const tw::Field&, double, tw::Random&) const {
    if (p.time > 0.5) throw std::bad_alloc();
  }
};
TIDEWRIGHT_PHYSICS(Short)
"""


def run_seeing(folder: Path, files: dict[str, str], script: str, *flags: str) -> subprocess.CompletedProcess[str]:
    """Runs a script in namespaces where those files have that text. `$TW` is the program."""
    private = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", *flags]
    if subprocess.run([*private, "true"], capture_output=True, check=False).returncode:
        pytest.skip("needs root, for its namespaces")
    mounts = ""
    for number, (path, text) in enumerate(files.items()):
        (folder / f"seen{number}").write_text(text)
        mounts += f"mount --bind seen{number} {path}\n"
    line, env = [*private, "bash", "-ec", mounts + script], os.environ | {"TW": str(BINARY)}
    return subprocess.run(line, cwd=folder, env=env, capture_output=True, text=True, timeout=PATIENCE_S, check=False)


def test_a_name_may_stand_for_the_loopback_address_of_ipv6_alone(tmp_path: Path) -> None:
    if not Path("/proc/net/if_inet6").exists():
        pytest.skip("needs IPv6")
    script = f"""
        ip link set lo up
        export TIDEWRIGHT_CLUSTER=cluster.toml
        $TW init --cluster cluster.toml --etcd six:5400
        for node in 0 1; do $TW node --cluster cluster.toml --data $node --listen six:540$node --threads 1 & done
        until [[ $($TW status --json | grep -c '"ready": *true') == 2 ]]; do ((SECONDS < 120)); sleep 0.2; done
        $TW begin
        $TW wait $($TW submit {write_job(tmp_path)})
    """
    ended = run_seeing(tmp_path, {"/etc/hosts": "127.0.0.1 localhost\n::1 six\n"}, script, "--net")
    assert ended.returncode == 0, ended.stderr


@pytest.mark.parametrize("left_gib, is_excused", [(1, True), (9, False)])
def test_a_machine_that_grants_no_more_memory_takes_the_blame(tmp_path: Path, left_gib: int, is_excused: bool) -> None:
    sizes = re.sub(r"(CommitLimit|Committed_AS):.*\n", "", Path("/proc/meminfo").read_text())
    sizes += f"CommitLimit: {(20 + left_gib) << 20} kB\nCommitted_AS: {20 << 20} kB\n"
    files = {"/proc/meminfo": sizes, "/proc/sys/vm/overcommit_memory": "2\n"}
    job = write_job(tmp_path, code=FINDS_NO_MEMORY, particles={"count": 1})
    ended = run_seeing(tmp_path, files, f"$TW run {job} --nodes 2 --threads 1 -o out.nc")
    assert ended.returncode == 1 and "ran out of memory" in ended.stderr, ended.stderr
    assert ("strict overcommit" in ended.stderr) == is_excused, ended.stderr


def test_a_spare_lock_keeps_no_node_out_on_nfs(start_cluster, tmp_path: Path) -> None:
    library = tmp_path / "flock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=NFS_FLOCK, text=True, check=True)
    cluster = start_cluster(2)
    cluster.down()
    (cluster.node_folder(0) / "data/spare.lock").touch(0o600)
    cluster.up(env={"LD_PRELOAD": str(library)}).trace(write_job(tmp_path))


def test_a_node_that_names_no_zone_has_its_host_for_one(cluster: Cluster) -> None:
    nodes = cluster.status()["nodes"]
    assert all(node["zone"] == node["host"] != "" for node in nodes)
    cluster("drain", "--undo", "--zone", nodes[0]["zone"])


class Shrinking(Cluster):
    """Three stopped nodes that each have a done job's deed, and are to be moved to two."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.root, self.trace_file = folder / "data", folder / "calls"
        self.addresses = [f"127.0.0.1:{port}" for port in free_ports(3)]
        self("init", "--etcd", self.addresses[0])
        line = [BINARY, "node", "--cluster", self.file, "--threads", "1"]
        nodes = [
            subprocess.Popen([*line, "--data", self.root / str(node), "--listen", address])
            for node, address in enumerate(self.addresses)
        ]
        try:
            until(lambda: len(re.findall(r'"ready": *true', self("status", "--json", expect=None).stdout)) == 3, "up")
            job = self.begin().trace(write_job(folder))
        finally:
            for node in nodes:
                node.kill()
                node.wait()
        self.deeds = [self.root / str(node) / f"{job}.job" for node in range(3)]
        fullest = max((deed.read_bytes() for deed in self.deeds if deed.exists()), key=len)
        for deed in self.deeds:
            deed.write_bytes(fullest)

    def move_under_strace(self, *options: str) -> subprocess.CompletedProcess[str]:
        line = ["move", "--cluster", self.file, "--etcd", self.addresses[0], "--nodes", "2", "--data", self.root]
        strace = ["strace", "-y", "-o", self.trace_file, *options]
        return subprocess.run([*strace, BINARY, *line], capture_output=True, text=True, timeout=PATIENCE_S, check=False)


def test_move_syncs_the_deeds_that_stay_before_it_removes_another(tmp_path: Path) -> None:
    cluster = Shrinking(tmp_path)
    assert cluster.move_under_strace("-e", "trace=fsync,unlink").returncode == 0
    before, _ = re.split(r'unlink\(".*\.job"\)', cluster.trace_file.read_text())
    assert all(f"<{deed}>" in before and f"<{deed.parent}>" in before for deed in cluster.deeds[:2])


def test_move_keeps_the_only_deed_that_it_can_read(tmp_path: Path) -> None:
    cluster = Shrinking(tmp_path)
    moved = cluster.move_under_strace(*(f"-P{deed}" for deed in cluster.deeds[:2]), "-e", "inject=read:error=EIO")
    assert len(list(cluster.root.glob("*/*.job"))) == 3
    assert moved.returncode == 1 and "mend that file" in moved.stderr, moved.stderr
    cluster.deeds[0].unlink()
    assert cluster.move_under_strace(f"-P{cluster.deeds[1]}", "-e", "inject=read:error=EIO").returncode == 0
    assert cluster.deeds[0].stat().st_size > 0
