"""256 members of 4,294,967,295 particles are within the stated 2^40, but no tuning gets them taken. 32 members are taken.

Promise: P264.
Cause: a job has 2,000,000 shards at most, and a shard's chunk, with its States, 12 MiB.
"""

from lead_lib import Lab, brief, gyre_job, judge


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(2))
    members = 256 if fault else 32
    settings = [
        "overcommit=true",
        f"field.members={members}",
        f"tuning.shard_size={2150 * members}",
        "tuning.leg_steps=1",
    ]
    path = gyre_job(folder, count=2**32 - 1, end=0.1)
    submitted = lab.call("submit", path, *(f"--set={each}" for each in settings))
    if submitted.returncode != 0:
        return brief(submitted)


judge(trial)
