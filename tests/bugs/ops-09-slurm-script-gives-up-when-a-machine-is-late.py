"""If one machine's node starts 25 s late, the Slurm script does not trace a cancelled job anew: it fails, and exports nothing.

The job is cancelled in the first allocation, and the same command is submitted again. The script asks about the job as soon
as two nodes are ready. The moved cluster answers "still telling which jobs they hold" (exit 1) until all have come, which
is_gone takes for "not gone". cannot_end then waits, ignores how `wait` ended, and the last `wait` fails the allocation. A node that
needs that long to check its disk does the same, every time. In the control no machine is late, and a new job is exported.

Promise: P256 (a new job is traced if the old one failed, was cancelled or deleted), P56.
Cause: deploy/trace.sbatch goes on after `await_nodes 2`, though a moved cluster knows its jobs only when all nodes are ready;
is_gone reads exit 1 as an answer, and is not asked again after cannot_end.
"""

from ops_lib import *


def attempt(slurm, folder, late):
    folder.mkdir()
    (file, gate), state, out = slow_job(folder), folder / "state", folder / "out.nc"
    line = (["--nodes=4"], state, file, out, "--threads", "1")
    first = slurm.allocate(*line)
    job = need(
        until(lambda: (state / "job").exists() and (state / "job").read_text().strip(), 90), "no job was submitted"
    )
    # The script ends the nodes as soon as its `wait` hears of it, which may be before `cancel` has its answer.
    waiting = need(
        until(lambda: [pid for pid in family(1) if f"wait\0{job}" in command_line(pid)], 10), "the script does not wait"
    )
    send(waiting, signal.SIGSTOP)
    cancelled = tw("cancel", job, "--cluster", state / "cluster.toml")
    send(waiting, signal.SIGCONT)
    need(cancelled.returncode == 0, f"cancel: {brief(cancelled)}")
    need(slurm.end_of(first, 60) is not None, "the first allocation did not end")
    gate.touch()
    slurm.late("n4", late)
    second = slurm.allocate(*line)
    end = slurm.end_of(second, 150)
    say(f"n4 is {late} s late: exit {end}, exported: {out.exists()};", slurm.last_words(second))
    return end == 0 and out.exists()


def story(folder):
    slurm = Slurm(folder)
    need(attempt(slurm, folder / "control", 0), "the control failed")
    if not attempt(slurm, folder / "late", 25):
        return "with one machine 25 s late, the script failed on the cancelled job instead of tracing it anew"


run(story)
