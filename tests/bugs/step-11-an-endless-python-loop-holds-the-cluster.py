"""An endless loop in Python physics round a costly call neither fails its job nor yields to `cancel`, and stops all jobs.

The loop mixes a particle until it is under the ground, which reflects it. The job stays `running`. After `cancel`, the
nodes' threads go on with it, and a tiny sound job cannot take a step. The limit of 50 million operations is
not reached within minutes. Broken: P76, P89, P25. The control's loop, round tw.rk4, fails within seconds.

Cause: src/physics/program/program.cpp, Assembler::encode(): every call costs ten operations, though `diffuse` takes up to
256 hops, and all 64 lanes must spend their allowance. machine.cpp, Machine::interpret(), looks at neither a clock nor the
job's stop token, and runs on the node's own thread.
"""

import time

from step_lib import *

PHYSICS = """
@tw.physics()
def settle(p, field, dt):
    while p.z < 2000:
        %s
"""
SECONDS = 60


def processor_seconds(cluster):
    pids = [path.read_text().strip() for path in cluster.folder.glob("nodes/*/pid")]
    times = [Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[11:13] for pid in pids]
    return sum(int(ticks) for pair in times for ticks in pair) / os.sysconf("SC_CLK_TCK")


with scratch() as folder, Cluster(folder) as cluster:
    where = dict(
        count=5000,
        field=write_air(folder),
        time='runtime = "2h"\nstep = "1h"',
        particles="region = [[11, 12], [46, 47]]\nheight = 100",
    )
    sound = write_job(folder, "sound.py", "@tw.physics()\ndef drift(p, field, dt):\n    tw.rk4(p, field, dt)\n")
    began = time.time()
    control = cluster.trace(write_job(folder, "control.py", PHYSICS % "tw.rk4(p, field, 1e-6)", **where), SECONDS)
    if "line 7" not in control.stderr or cluster.trace(sound, 30).returncode != 0:
        verdict(2, "the control: " + said(control))
    print(f"the control failed with its line, and a sound job was done, within {time.time() - began:.0f} s")

    job = write_job(folder, "trigger.py", PHYSICS % "tw.atmosphere.diffusion(p, field, dt, 0.0, 3000.0)", **where)
    got, found = cluster.trace(job, SECONDS), []
    if "line " not in got.stderr:
        found.append(f"the endless job has not failed after {SECONDS} s ({said(got)[:80]})")
    if cluster.last:
        cluster.run("cancel", cluster.last)
    time.sleep(10)
    before = processor_seconds(cluster)
    time.sleep(5)
    if (spent := processor_seconds(cluster) - before) > 2:
        found.append(f"10 s after `cancel`, the nodes still spend {spent:.1f} s of processor time in 5 s")
    if (after := cluster.trace(sound, 30)).returncode != 0:
        found.append(f"a sound job of 2,000 steps is then not done in 30 s ({said(after)[:80]})")
verdict(1, "; ".join(found)) if found else verdict(0, "the job failed with its line, and the next was done")
