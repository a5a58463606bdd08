"""One of etcd's nodes is behind a link of 500 kbit/s. It is present until the seeds fill that link. `submit` then returns without its copy.
In about one run of six it fails instead, after 70 s, though the four other nodes are sound.

Promises: P240 (each piece of seeds goes to each of three nodes that run etcd), P13.
Cause: SeedFiles::awaits_copies (src/control/coordinator/seed_files.cpp) does not wait for a member that is called absent.
"""

from lead_lib import Lab, brief, judge, must, need, say, seeded_job

ROWS, ROW_BYTES = 75_000, 28


def trial(folder, fault):
    lab = Lab(folder).start(range(5)).settle()
    if fault:
        slow = 1 if lab.coordinator() == 0 else 0
        must("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb")
        must("tc class add dev lo parent 1: classid 1:1 htb rate 500kbit")
        must(f"tc filter add dev lo parent 1: u32 match ip dst {lab.ip(slow)} flowid 1:1")
        lab.settle()
    submitted = lab.call("submit", seeded_job(folder, rows=ROWS, end=0.2), timeout=150)
    if submitted.returncode != 0:
        need("too few nodes" in submitted.stderr or "two nodes' disks" in submitted.stderr, brief(submitted))
        return f"one slow node of five fails submit: {brief(submitted)}"
    job = submitted.stdout.strip()
    held = [sum(file.stat().st_size for file in lab.files(node, job, "seeds")) for node in range(3)]
    say("bytes of seeds on etcd's nodes:", held, [node["standing"] for node in lab.status().get("nodes", [])])
    if min(held) < ROWS * ROW_BYTES:
        return f"submit returned while a node of etcd had {min(held)} of {max(held)} bytes of seeds"


judge(trial)
