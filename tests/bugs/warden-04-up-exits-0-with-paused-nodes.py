"""Two of three nodes are paused by SIGSTOP. `up` exits 0 and says nothing of them, though they are not ready and no job can be submitted.
Waking them, or exiting 1, would do. The control kills them instead, and `up` brings them back.

Promise: P201 (`up` returns when every node is ready).
Cause: src/deploy/local_cluster.cpp, LocalNodes::start_and_await leaves paused processes out of those that are late, and then returns success.
"""

import signal
import time

from ops_lib import brief, gyre_job, need, run, say, send, tw


def story(folder):
    need(tw("up", "--dir", folder / "c", "--nodes", 3, "--threads", 1).returncode == 0, "up")
    for number in (signal.SIGKILL, signal.SIGSTOP):
        send([int((folder / f"c/nodes/{node}/pid").read_text().split()[0]) for node in (1, 2)], number)
        time.sleep(3)
        up = tw("up", "--dir", folder / "c", timeout=60)
        submitted = tw("submit", gyre_job(folder), "--cluster", folder / "c/cluster.toml")
        say(number.name, "up:", brief(up), repr(up.stdout), "submit:", brief(submitted))
        need(number == signal.SIGSTOP or up.returncode == submitted.returncode == 0, "the control failed")
    if up.returncode == 0 and submitted.returncode != 0:
        return "`up` exited 0 with two of three nodes not ready"


run(story)
