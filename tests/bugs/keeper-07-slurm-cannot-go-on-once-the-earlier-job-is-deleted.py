"""Row known-63. Under Slurm, a job that goes on from an earlier one can never be resumed once that one is deleted.

The manual says that the earlier job may be deleted after submission, and the script that it is "kept until you delete it". The
later job has its own seeds. But each further allocation exits 2 at once, so it is never finished or exported. The control keeps
the earlier job.

Promises: P255 (the same command goes on from what was stored), P126.
Cause: deploy/trace.sbatch finds its job only by `fingerprint`, and print_fingerprint (src/cli/jobs.cpp) reads the earlier job again.
"""

from ops_lib import Slurm, gyre_job, need, run, say, slow_job, tw, until


def attempt(slurm, folder, deleted):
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
    if deleted:
        need(tw("delete", earlier, "--cluster", state / "cluster.toml").returncode == 0, "delete")
    slurm("scancel", second)
    need(slurm.end_of(second, 60) is not None, "the allocation did not end")
    gate.touch()
    third = allocate(file)
    ended = slurm.end_of(third, 60)
    say("deleted:" if deleted else "control:", ended, slurm.last_words(third))
    return None if ended == 0 else f"the same command exits {ended}: {slurm.last_words(third)}"


def story(folder):
    slurm = Slurm(folder)
    need(not attempt(slurm, folder / "control", False), "the control failed")
    return attempt(slurm, folder / "fault", True)


run(story)
