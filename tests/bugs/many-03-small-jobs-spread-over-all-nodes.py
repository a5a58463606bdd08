"""Eight small jobs cost far more than one job with all their work, since each of them is spread over every node.

P8, P25, P163. 32 nodes, in pools of 4, trace eight jobs of one member each. The control is one job of the same eight members: the same steps,
through the same wind. The small jobs may take half as many packets again. The count is of TCP packets between nodes.

Cause. A job's width is the cluster's, whatever its work.
- count_pools (placement/pools.cpp) aims at pools of 32 nodes, but makes no more pools than members, and Pools::Pools deals out every
  seat. So four members on 4,099 nodes have pools of 1,025.
- choose_shard_size and choose_sum_parts (job/plan.cpp) and choose_tile (job/bricks.cpp) divide by all nodes too. Shards and tiles get
  smaller, and each stepping node sends results to every home of its pool, in ever smaller letters.
- Coordinator::pulse has every node start every job, and report on it in every beat.
Above 128 nodes in a pool letters also pass through gateways, and above 150 peers TcpNetwork::thin_out closes connections that
are soon dialled again. This script is too small for either.
"""

import concurrent.futures, time

from flow_lib import *
from edge_lib import Cluster

NODES, POOL, JOBS, LIMIT = 32, 4, 8, 1.5


def packets_so_far():
    listed = json.loads(sh("nft -j list counters table ip counts"))["nftables"]
    return sum(each["counter"]["packets"] for each in listed if "counter" in each)


def trial(cluster, files):
    """Returns the packets between nodes, and the steps."""
    before, began = packets_so_far(), time.time()
    with concurrent.futures.ThreadPoolExecutor(len(files)) as pool:
        jobs = list(pool.map(lambda file: cluster.finish(file, seconds=120), files))
    packets, steps = packets_so_far() - before, sum(cluster.status(job)["steps"] for job in jobs)
    say(f"{len(jobs)} jobs: {steps} steps, {packets} packets, {time.time() - began:.1f} s")
    for job in jobs:
        cluster.call("delete", job)
    return packets, steps


def story(folder):
    winds = [
        str(write_wind(folder / f"m{member}.nc", degrees=2.0, hours=6, every=1, levels=8)) for member in range(JOBS)
    ]

    def job(name, files):
        return job_file(
            folder,
            name,
            field={"files": files, "wind": ["u", "v", "w"]},
            particles={"count": 20000, "seed": 1, "region": [[0, 360], [-65, 65], [400, 800]]},
            time={"start": "2021-03-01T00:00:00Z", "runtime": "6h", "step": "3min", "record_every": "6h"},
            tuning={"pool_nodes": POOL},
        )

    cluster = Cluster(folder / "cluster", options=["--field-memory", "128MiB", "--particle-memory", "64MiB"]).form(
        NODES
    )
    rules = "".join(f'tcp {end} 5400 counter name "nodes"; ' for end in ("sport", "dport"))
    table = f"table ip counts {{ counter nodes {{}}; chain out {{ type filter hook output priority 0; {rules} }}; }}\n"
    need(subprocess.run(["nft", "-f", "-"], input=table, text=True).returncode == 0, "nft")
    whole, steps = trial(cluster, [job("whole", winds)])
    apart, same = trial(cluster, [job(f"part{member}", [wind]) for member, wind in enumerate(winds)])
    need(steps == same, "the two did different work")
    need(not cluster.upsets()[1], "nodes were called absent")
    if apart > LIMIT * whole:
        return f"{JOBS} jobs of one member took {apart / whole:.1f} times the packets of one job of the same {JOBS} members"


run(story)
