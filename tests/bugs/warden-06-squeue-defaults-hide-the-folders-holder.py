"""The user's environment has a default for `squeue`, here SQUEUE_PARTITION. A second allocation on a folder that is in use does not exit 2.
It takes the next turn, and holds its machines while it tries `move` again and again. The control has no such default, and exits 2 at once.

Promise: P255 (one that finds the folder in use exits 2).
Cause: deploy/trace.sbatch lets `squeue` obey SQUEUE_*, and gives it no --all for hidden partitions.
"""

from ops_lib import Slurm, need, run, say, slow_job, until


def story(folder):
    slurm = Slurm(folder)
    slurm("scontrol", "create", "PartitionName=short", "Nodes=n4")
    (file, _), state = slow_job(folder), folder / "state"
    slurm.allocate(["--nodelist=n1,n2"], state, file, folder / "out.nc")
    need(until((state / "job").exists, 60), "no job was submitted")
    ends = []
    for exported in ("ALL", "ALL,SQUEUE_PARTITION=short"):
        second = slurm.allocate(["--nodelist=n3,n4", f"--export={exported}"], state, file, folder / "out.nc")
        ends.append(slurm.end_of(second, 25))
        say(exported, "exit", ends[-1], slurm.last_words(second))
    need(ends[0] == 2, "the control failed")
    if ends[1] != 2:
        return "the second allocation did not see that the folder is in use"


run(story)
