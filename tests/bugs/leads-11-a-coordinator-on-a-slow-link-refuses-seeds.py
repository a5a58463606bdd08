"""Only the coordinator's link is slow, at 1 Mbit/s. A job with 100,000 seeds is refused, and the others are blamed.
Its node has the only member of etcd, or another node would mostly take the lead.

Promises: P13 and P19.
Cause: all seeds pass through the coordinator, whose courier gives a piece 3 s to arrive.
"""

from lead_lib import Lab, brief, judge, must, need, seeded_job


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order([0]).start([1, 2, 3]).settle()
    need(lab.coordinator() == 0, "another node leads")
    if fault:
        must("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb")
        must(f"tc filter add dev lo parent 1: prio 1 u32 match ip src {lab.ip(0)} match ip dst {lab.ip(0)} flowid 1:0")
        for number, end in ((1, "dst"), (2, "src")):
            must(f"tc class add dev lo parent 1: classid 1:{number} htb rate 1mbit")
            must(f"tc filter add dev lo parent 1: prio 2 u32 match ip {end} {lab.ip(0)} flowid 1:{number}")
    submitted = lab.call("submit", seeded_job(folder, rows=100000, end=0.2), timeout=200)
    if submitted.returncode != 0:
        need("cannot be stored on two disks" in submitted.stderr, brief(submitted))
        return brief(submitted)


judge(trial)
