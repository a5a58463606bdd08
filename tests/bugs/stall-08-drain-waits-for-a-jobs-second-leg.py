"""`drain` does not end while a running job has stored fewer than two legs, however long that is. Some jobs have only two.

Two jobs of four legs have steps that are cheap at first and then dear, and minutes left in the leg in hand. With two legs stored,
the node hands over its shards within seconds: that is the control, inline. With one leg stored, `drain --timeout 90` fails:
the node "is handing over the shards that it traces". It is not, and will not before the second leg is stored.

Promise: P226 (a draining node hands over its work). P228 lists when `drain` waits, and this is not among them.
Cause: Homes::needs_home bears a slow or draining home for `leg_time_`. Supervisor::place_homes estimates that as the job's
running time over max(legs stored, 1), so the deadline moves on as fast as time does. A slow home is kept likewise.
"""

from stall_lib import *


def trial(folder, legs):
    cluster = Cluster(folder / str(legs), options=SMALL).start(range(4)).settle()
    job = cluster.submit(
        job_file(
            folder,
            "job",
            count=1200,
            every=0.5,
            physics=dear_physics(folder, 0.05, after=legs / 4 - 0.001),
            more="[tuning]\nleg_steps = 25",
        )
    )
    need(
        until(lambda: cluster.status(job).get("stored_until", 0) > legs / 4 - 0.01, 60),
        "the cheap steps were not stored",
    )
    drained = cluster.call("drain", cluster.address(3), "--timeout", 90, timeout=120)
    say(f"with {legs} stored: {brief(drained)}")
    need(cluster.status(job)["state"] == "running", "the job is not running")
    cluster.close()
    return drained


def story(folder):
    need(trial(folder, 2).returncode == 0, "the control did not finish")
    if (drained := trial(folder, 1)).returncode:
        return f"beside a sound job, on four sound nodes, drain gives {brief(drained)}"


run(story)
