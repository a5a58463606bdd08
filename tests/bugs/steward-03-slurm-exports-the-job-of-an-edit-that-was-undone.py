"""The Slurm script exports another job than its job file describes, and exits 0.

The job file is edited while the allocation waits for a late machine, so the edited job is submitted. The allocation is cancelled as
soon as `status` shows that job. The edit is undone, and the same command is given again. It exports the edited job. In the control
the allocation is cancelled some seconds later, once the script has begun to wait.

Promises: P256 (a new job is traced if the job may have changed, and the earlier one is never exported in its place), P2.
Cause: deploy/trace.sbatch notes the id under the fingerprint that it took before waiting for the nodes. Only a second fingerprint,
after `submit` has returned, takes a false note back. Large seeds make both slow, and a note that was never confirmed is believed.
"""

import json

import netCDF4
from ops_lib import Slurm, command_line, family, gyre_job, need, run, say, tw, until


def jobs_in(state):
    told = tw("status", "--json", "--cluster", state / "cluster.toml")
    return json.loads(told.stdout)["jobs"] if told.returncode == 0 else []


def is_running(command):
    return any(f"\0{command}\0" in command_line(pid) for pid in family(1))


def digest_in(path):
    with netCDF4.Dataset(path) as file:
        return file.tidewright_digest


def attempt(slurm, folder, is_early):
    folder.mkdir()
    file, state = gyre_job(folder, end=0.02, every=0.02), folder / "state"
    (folder / "seeds.csv").write_text("x,y,z\n" + "0.5000000001,0.2000000001,0\n" * 1000000)
    meant = file.read_text().replace("count = 1000\nseed = 1", 'file = "seeds.csv"')
    file.write_text(meant)
    need(tw("reference", file, "-o", folder / "true.nc").returncode == 0, "reference")
    line = (["--nodes=4"], state, file, folder / "out.nc", "--threads", "1")
    slurm.late("n4", 20)
    first = slurm.allocate(*line)
    need(until(lambda: is_running("fingerprint"), 60, 0.02), "the script took no fingerprint")
    need(until(lambda: not is_running("fingerprint"), 60), "the fingerprint did not end")
    file.write_text(meant.replace("end = 0.02", "end = 0.04"))
    need(until(lambda: jobs_in(state), 60, 0.02), "no job was submitted")
    if not is_early:
        need(until((state / "job").exists, 60), "the script does not wait")
    slurm("scancel", first)
    need(slurm.end_of(first, 60) is not None, "the first allocation did not end")
    file.write_text(meant)
    slurm.late("n4", 0)
    second = slurm.allocate(*line)
    need(slurm.end_of(second, 90) == 0, f"the second allocation: {slurm.last_words(second)}")
    got, true = digest_in(folder / "out.nc"), digest_in(folder / "true.nc")
    found = f"the script exits 0 with an export of digest {got}, and `reference` gives {true}"
    say("cancelled at once:" if is_early else "control:", found)
    return None if got == true else found


def story(folder):
    slurm = Slurm(folder)
    need(not attempt(slurm, folder / "control", False), "the control failed")
    return attempt(slurm, folder / "fault", True)


run(story)
