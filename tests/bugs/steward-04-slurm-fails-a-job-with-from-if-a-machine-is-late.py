"""Under Slurm, one late machine fails the allocation of a job that goes on from an earlier one.

The first allocation traces a job. The second, whose job names that one in `from`, has one machine of four start 45 s late. The
script exits 1 before it has submitted anything, though it means to give late machines two minutes. In the control no machine is late.

Promises: P255 (the command goes on from what was stored, on any machines), P13, P15.
Cause: deploy/trace.sbatch runs `fingerprint` as soon as two nodes are ready. That reads the earlier job, which the moved cluster
restores only once all nodes have come, or a minute has passed. The client gives up sooner, and `set -e` ends the script.
"""

from ops_lib import Slurm, gyre_job, need, run, say


def attempt(slurm, folder, late_s):
    folder.mkdir()
    state, file = folder / "state", gyre_job(folder)
    line = (["--nodes=4"], state, file, folder / "out.nc", "--threads", "1")
    need(slurm.end_of(slurm.allocate(*line), 60) == 0, "the first job")
    file.write_text(
        file.read_text()
        .replace("count = 1000\nseed = 1", f'from = "{(state / "job").read_text().strip()}"')
        .replace("start = 0.0\nend = 2.0", "start = 2.0\nend = 4.0")
    )
    slurm.late("n4", late_s)
    second = slurm.allocate(*line)
    ended = slurm.end_of(second, 120)
    found = f"with a machine {late_s} s late, the script exits {ended}: {slurm.last_words(second)}"
    say(found)
    return None if ended == 0 else found


def story(folder):
    slurm = Slurm(folder)
    need(not attempt(slurm, folder / "control", 0), "the control failed")
    return attempt(slurm, folder / "fault", 45)


run(story)
