"""A coordinator that is cut off from the other nodes, and has no successor, hides results from a client that reaches every holder.

Promises: P31 (results can be read while etcd is down), P176 and P239 (`export --partial` gives what survives), P179.

One of etcd's three members is down, and the coordinator's machine, which runs another, is cut off from the other nodes. So etcd has no quorum.
Every node runs, and the client reaches them all. `read` and `scan` of a done job fail after a minute: "none that can be reached has them".
`export --partial` exits 0, says that "results are lost", and writes empty trajectories. With the coordinator killed as well, all is read at once.

Cause: `Client::locate` (src/client/client.cpp) asks the nodes only if no coordinator answers at all. It takes the unconfirmed answer of one
that has lost etcd and calls the holders absent, since `answer_in` drops `Outcome::confirmed`, and `Results::drive` asks the same one again.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from record_lib import Net
from store_lib import brief, gyre_job, judge, need, say


def trial(folder, fault):
    lab = Net(folder, 6).start(range(3)).settle().start(range(3, 6)).settle()
    job = lab.finish(gyre_job(folder, count=3000), "tuning.shard_size=100")
    asks = {
        "read": ["read", job],
        "scan": ["scan", job, "p.x > 1"],
        "export": ["export", job, "--partial", "-o", folder / "out.nc"],
    }
    before = {name: lab.call(*words) for name, words in asks.items()}
    need(all(each.returncode == 0 for each in before.values()), "the job cannot be read with no fault")
    leader = lab.coordinator()
    need(leader in range(3), "the coordinator runs no member of etcd")
    lab.signal_etcd([(leader + 1) % 3])
    lab.isolate([leader])
    if not fault:
        lab.kill([leader])
    time.sleep(8)
    with ThreadPoolExecutor() as pool:
        after = dict(zip(asks, pool.map(lambda words: lab.call(*words, timeout=100), asks.values()), strict=True))
    for name, each in after.items():
        say(name, brief(each))
    wrong = [
        name
        for name, each in after.items()
        if each.returncode or each.stdout != before[name].stdout or "lost" in each.stderr
    ]
    return f"{', '.join(wrong)} did not give a done job, though the client reaches all its holders" if wrong else None


judge(trial)
