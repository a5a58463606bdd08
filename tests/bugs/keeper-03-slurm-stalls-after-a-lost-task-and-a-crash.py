"""Row known-40. Under Slurm, after one task is lost, one crash of a node on another machine stalls the allocation to its end.

Four machines trace a job. The third's task is lost, and the job goes on. Later the node on the second is killed, and the script
starts it again. Three machines and two of etcd's three members are then up, with sound disks, but etcd waits for the lost one,
and the script waits until its time runs out. In the control the node that is killed is on the fourth machine.

Promises: P257 (a crashed node is started again, and the job outlives a lost task), P56, P15.
Cause: without a quorum, a member starts only once all have compared logs (src/deploy/etcd/warden.cpp). deploy/trace.sbatch neither
starts a lost task again nor moves the cluster, and does not watch its last `wait`.
"""

import shutil
import signal
import time
from pathlib import Path

from ops_lib import BINARY, Slurm, command_line, family, need, run, say, send, slow_job, tw, until


def on_machine(name):
    found = []
    for pid in family(1):
        try:
            if f"SLURMD_NODENAME={name}\0" in Path(f"/proc/{pid}/environ").read_text(
                errors="replace"
            ) and "run_machine" in command_line(pid):
                found += family(pid)
        except OSError:
            pass
    return need(found, f"no task on {name}")


def attempt(slurm, folder, crashing):
    folder.mkdir()
    (file, gate), state = slow_job(folder), folder / "state"
    allocation = slurm.allocate(["--nodes=4"], state, file, folder / "out.nc", "--threads", "1")
    need(until((state / "job").exists, 90), "no job was submitted")
    time.sleep(3)
    send(on_machine("n3"), signal.SIGKILL)
    time.sleep(8)
    need(
        '"running"' in tw("status", "--json", "--cluster", state / "cluster.toml").stdout,
        "the job did not go on without the task",
    )
    send([pid for pid in on_machine(crashing) if command_line(pid).startswith(f"{BINARY}\0node\0")], signal.SIGKILL)
    time.sleep(2)
    gate.touch()
    ended = slurm.end_of(allocation, 75)
    told = (state / "logs/1.log").read_text().splitlines()
    say(f"a crash on {crashing}: the script's exit is {ended};", [line for line in told if "etcd" in line][-2:])
    slurm("scancel", allocation)
    slurm.end_of(allocation, 60)
    shutil.rmtree(folder, ignore_errors=True)
    return ended


def story(folder):
    slurm = Slurm(folder)
    need(attempt(slurm, folder / "control", "n4") == 0, "the control failed")
    if (ended := attempt(slurm, folder / "fault", "n2")) != 0:
        return (
            "the allocation stands still, with three of four machines up"
            if ended is None
            else f"the script exited {ended}"
        )


run(story)
