"""The Slurm script cannot trace a job anew from the ends that it kept, though the manual lets the user delete the earlier job.

A job goes on from an earlier one, which is then deleted, since "`earlier/` keeps the ends of the jobs that `from` names". The later
job is cancelled. The same command says that the job is traced anew, and then exits 2, as it does ever after. No command can use the
kept ends, so the earlier job must be traced again too. The control keeps the earlier job.

Promise: P256 (the script traces a new job if the old one failed, was cancelled or deleted, or if its inputs have changed).
Cause: the fix of keeper-07 gave --keep-ends only to `fingerprint`. `submit` (src/cli/jobs.cpp) still reads from the cluster.
"""

from ops_lib import Slurm, gyre_job, need, run, say, slow_job, tw, until


def attempt(slurm, folder, is_deleted):
    folder.mkdir()
    state, (file, gate) = folder / "state", slow_job(folder)

    def allocate(job):
        return slurm.allocate(["--nodes=2"], state, job, job.with_suffix(".nc"), "--threads", "1")

    def last():
        return (state / "job").read_text().strip()

    need(slurm.end_of(allocate(gyre_job(folder)), 60) == 0, "the first job")
    earlier = last()
    file.write_text(
        file.read_text()
        .replace("count = 400\nseed = 1", f'from = "{earlier}"')
        .replace("start = 0.0\nend = 2.0", "start = 2.0\nend = 4.0")
    )
    second = allocate(file)
    need(until(lambda: last() not in ("", earlier), 60), "the second job was not submitted")
    if is_deleted:
        need(tw("delete", earlier, "--cluster", state / "cluster.toml").returncode == 0, "delete")
    tw("cancel", last(), "--cluster", state / "cluster.toml")  # the nodes may be stopped before they answer
    need(slurm.end_of(second, 60) is not None, "the allocation did not end")
    gate.touch()
    third = allocate(file)
    ended = slurm.end_of(third, 60)
    say("deleted:" if is_deleted else "control:", ended, slurm.last_words(third))
    return None if ended == 0 else f"the same command exits {ended}: {slurm.last_words(third)}"


def story(folder):
    slurm = Slurm(folder)
    need(not attempt(slurm, folder / "control", False), "the control failed")
    return attempt(slurm, folder / "fault", True)


run(story)
