"""Five `submit`s at once, on disks with room for the seeds of one, are all refused.

Promise: P181 (`submit` refuses no job that fits). journal/leads.md has it as seen once; the room now comes back within seconds.
Each upload passes the check at its start, they fill the disks together, and each is then refused for the room that the others hold. So
an array of jobs that start together gets none in. If one starts later, it may be taken. The control submits one alone.

Cause (from reading): check_upload (src/control/coordinator/disk_room.cpp) holds each piece against the room that is free now, and
room_for counts nothing as owed to an upload that has begun. A refused upload's pieces are erased only seconds later.
"""

from store_lib import *


def start_together(running):
    """Each is held from when it has read its seeds, and calls the cluster, until all have."""
    waiting = list(running)
    while waiting:
        for each in list(waiting):
            with contextlib.suppress(OSError):
                if each.poll() is not None or any(
                    os.readlink(fd).startswith("socket") for fd in Path(f"/proc/{each.pid}/fd").iterdir()
                ):
                    send([each.pid], signal.SIGSTOP)
                    waiting.remove(each)
        time.sleep(0.002)
    send([each.pid for each in running], signal.SIGCONT)


def trial(folder, fault):
    import numpy as np

    lab = Lab(folder, etcd=(0,)).own_disks([1, 2], 120).own_disks([0], 420).start(range(3)).settle()
    places = np.random.default_rng(1).uniform([0.1, 0.1], [1.9, 0.9], (2_200_000, 2))
    np.savetxt(folder / "seeds.csv", places, fmt="%.6f", delimiter=",", header="x,y", comments="")
    job = gyre_job(folder, end=0.01, every=0.01)
    job.write_text("overcommit = true\n" + job.read_text().replace("count = 1000\n", 'file = "seeds.csv"\n'))
    for _ in range(4 if fault else 1):
        line = [BINARY, "submit", job, "--cluster", lab.file]
        running = [
            subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            for _ in range(5 if fault else 1)
        ]
        start_together(running)
        said = [each.communicate(timeout=100) for each in running]
        say("exits:", [each.returncode for each in running], said[-1][1].strip()[:140])
        if not (taken := [out.strip() for out, _ in said if out.strip()]):
            return "all were refused, though any one of them fits"
        for each in taken:
            need(lab.call("delete", each).returncode == 0, "delete")
        time.sleep(10 * fault)


judge(trial)
