"""If an allocation ends just after the job was taken, the next one submits it a second time, and traces both without a word.

The script notes the job's id only after `submit` has returned and it has read all the job's inputs once more. With a large
seed file or many wind files, that is long. Here the allocation is cancelled as soon as `status` shows the job. The same
command then starts from nothing, and the first job, which nobody knows of, goes on beside it and takes half of the cores and
as much room again. The control cancels the allocation once the script has begun to wait.

Promise: P255 (the same command goes on from what was stored).
Cause: deploy/trace.sbatch writes STATE/submitted/FINGERPRINT after the second `fingerprint`, and `submit` has no way to be
given an id, or to be repeated safely.
"""

import json

from ops_lib import *


def jobs_in(state):
    told = tw("status", "--json", "--cluster", state / "cluster.toml")
    return (
        [job["id"] for job in json.loads(told.stdout)["jobs"] if job["state"] not in ("cancelled", "failed")]
        if told.returncode == 0
        else []
    )


def is_waiting():
    return any("\0wait\0" in command_line(pid) for pid in family(1))


def attempt(slurm, folder, early):
    folder.mkdir()
    (file, _), state = slow_job(folder), folder / "state"
    (folder / "seeds.csv").write_text("x,y,z\n" + "0.5000000001,0.5000000001,0\n" * 1500000)
    file.write_text(
        file.read_text()
        .partition("[tuning]")[0]
        .replace("count = 400\nseed = 1", 'file = "seeds.csv"')
        .replace("every = 0.05", "every = 2.0")
        .replace("start = 0.0", "start = 0.5")
    )
    line = (["--nodes=3"], state, file, folder / "out.nc", "--threads", "1")
    first = slurm.allocate(*line)
    need(until(lambda: jobs_in(state), 120, 0.02), "no job was submitted")
    if not early:
        need(until(is_waiting, 60), "the script does not wait")
    slurm("scancel", first)
    need(slurm.end_of(first, 60) is not None, "the first allocation did not end")
    second = slurm.allocate(*line)
    need(until(is_waiting, 120), "the second script does not wait")
    time.sleep(5)
    jobs = need(until(lambda: jobs_in(state), 60), "no job came back")
    say("ended early:" if early else "control:", jobs)
    slurm("scancel", second)
    slurm.end_of(second, 60)
    shutil.rmtree(folder, ignore_errors=True)
    return len(jobs)


def story(folder):
    slurm = Slurm(folder)
    need(attempt(slurm, folder / "control", False) == 1, "the control failed")
    if attempt(slurm, folder / "early", True) > 1:
        return "the second allocation submitted the same job again, and traces both"


run(story)
