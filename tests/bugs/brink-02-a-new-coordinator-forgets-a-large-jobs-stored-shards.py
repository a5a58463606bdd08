"""A new coordinator of a job with many shards says that stored trajectories are not there, and has them traced again.

Three nodes trace 300,000 small shards. When 80% are stored twice, the coordinator is stopped for 3 s. No disk or process is
lost. Its successor then shows the job as running, with no reason and a fraction of `finished`, and much of what is stored is
traced again. The control is the same pause in a job of 300 shards.

Promises: P48 (`finished`, `steps` and `stored_bytes` are exact), P415 (under a new coordinator only the lost node's work is redone).

Cause: a node tells of 1,024 shards in a report (InventoryFeed::delta). Desk answers from the catalog after `forming_max`, and
Coordinator::look_around calls itself informed after `informed_within`, though the nodes are still telling. Only ended jobs
have a backlog that readers and Supervisor respect.
"""

import signal
import time

from store_lib import Lab, gyre_job, need, run, say, send, until

SHARDS = 300_000


def trial(lab, job, share):
    """Returns the share of the stored steps that the next coordinator shows, or 1 if it gives a reason."""
    need(until(lambda: lab.status(job).get("share_done", 0) > share, 80), "the job is too slow")
    leader, before = lab.coordinator(), lab.status(job)
    need(leader is not None and before["state"] == "running", "the job was too fast")
    send([lab.running[leader].pid], signal.SIGSTOP)
    time.sleep(3)
    send([lab.running[leader].pid], signal.SIGCONT)
    time.sleep(3)
    need(lab.coordinator() not in (leader, None), "the coordinator did not change")
    after = lab.status(job)
    for key in ("steps", "finished", "stored_bytes", "state", "reason"):
        say(f"{key}: {before[key]!r}, and then {after[key]!r}")
    return 1 if after["reason"] else after["steps"] / before["steps"]


def story(folder):
    lab = Lab(folder / "cluster").start(range(3)).settle()
    sets = ("tuning.shard_size=1", "field.interval=100000.0", "tuning.leg_steps=20000")
    few = lab.submit(gyre_job(folder, "few", 300, 1e5, 1e3), *sets)
    need(trial(lab, few, 0.01) > 0.9, "the control fell too")
    lab.call("delete", few)
    many = lab.submit(gyre_job(folder, "many", SHARDS, 0.01, 0.01), *sets)
    share = trial(lab, many, 0.8)
    lab.call("wait", many, "--timeout", 60)
    repeated = lab.status(many)["steps_repeated"] / SHARDS
    if share <= 0.9 or repeated > 0.2:
        return f"with every copy alive, {share:.0%} of the stored steps were shown, and {repeated:.0%} were repeated"


run(story)
