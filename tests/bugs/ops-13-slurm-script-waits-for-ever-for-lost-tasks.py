"""On two machines, the job does not outlive the loss of the first one's task: the script waits until the allocation's time is up.

Each machine has 16 cores, and so two nodes. The task on n1 is killed. It had the only member of etcd, nothing starts it again,
and the script's `wait` lasts for ever, holding both machines. Either going on or ending with an error would do, since the next
allocation resumes the job. The control kills the task on n2, and the job is exported.

Promise: P257 (the job outlives a lost task), P56.
Cause: deploy/trace.sbatch gives etcd one member on fewer than three machines, does not restart a lost task, and no longer looks
at srun or at etcd once it has reached `wait`.
"""

from ops_lib import *


def attempt(slurm, folder, machine):
    folder.mkdir()
    (file, gate), state, out = slow_job(folder), folder / "state", folder / "out.nc"
    allocation = slurm.allocate(["--nodelist=n1,n2"], state, file, out)
    need(until(lambda: (state / "job").exists() and (state / "job").read_text().strip(), 90), "no job was submitted")
    task = [
        pid
        for pid in family(1)
        if command_line(pid).split("\0")[0].endswith("bash")
        and "run_machine" in command_line(pid)
        and f"SLURMD_NODENAME={machine}\0" in Path(f"/proc/{pid}/environ").read_text()
    ]
    send(family(need(task, "no task was found")[0]), signal.SIGKILL)
    time.sleep(1)
    gate.touch()
    end = slurm.end_of(allocation, 100)
    say(f"the task on {machine} is lost: exit {end}, exported: {out.exists()};", slurm.last_words(allocation))
    return end


def story(folder):
    slurm = Slurm(folder, cores=16)
    need(attempt(slurm, folder / "control", "n2") == 0, "the control failed")
    if attempt(slurm, folder / "first", "n1") is None:
        return "100 s after one of two tasks was lost, the script has neither gone on nor ended"


run(story)
