"""If a back-up's folder hangs on the nodes' machines, but not on the client's, `backup` and `restore` wait for ever and say nothing.

The nodes have a mount that never answers at the folder's path, as when they have lost an NFS server that the login machine still reaches.
In the control they have an empty folder there, and each command copies by itself within seconds.

Promises: P370 (both commands outlast a lost node, and can be repeated), P15 (the others do not wait for a node that hangs).

Cause: Scribe::may_begin (src/export/scribe.cpp) answers "not yet" for as long as a task of the same store is in hand, however long that
has hung, and Dealer::is_hopeful (src/export/dealer.cpp) takes each such answer for hope. So Workforce::copy never does without the nodes.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from ops_lib import BINARY, Cluster, brief, command_line, gyre_job, need, run, say, until

# The device is never read, so whatever touches the mount waits.
MOUNT = """
import ctypes, os, sys, time
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
sys.exit(1) if ctypes.CDLL(None).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options) else print(flush=True)
time.sleep(3000)
"""


def story(folder):
    need(os.path.exists("/dev/fuse"), "this needs FUSE")
    shared = folder / "shared"
    shared.mkdir()
    holder = subprocess.Popen(["unshare", "--mount", "sh", "-c", f"mount -t tmpfs none {shared} && exec sleep 3000"])
    need(until(lambda: command_line(holder.pid).startswith("sleep"), 10, 0.02), "no namespace")
    enter = ["nsenter", "--target", str(holder.pid), "--mount"]
    program = folder / "on-a-node"
    program.write_text(f'#!/bin/sh\nexec {" ".join(enter)} {BINARY} "$@"\n')
    program.chmod(0o755)

    cluster = Cluster(folder, etcd=(0,), binary=program).start(range(3)).settle()
    cluster.binary = BINARY
    kept, gone = cluster.finish(gyre_job(folder)), cluster.finish(gyre_job(folder, count=500))
    say("control, backup:", brief(cluster.must("backup", shared / "one", gone)))
    cluster.must("delete", gone)
    restored = cluster.must("restore", shared / "one")
    say("control, restore:", brief(restored))
    cluster.must("delete", restored.stdout.split()[-1])

    server = subprocess.Popen([*enter, sys.executable, "-c", MOUNT, shared], stdout=subprocess.PIPE)
    need(server.stdout.readline(), "the mount failed")
    lines = [("backup", shared / "two", kept), ("restore", shared / "one")]
    seconds = int(os.environ.get("PATIENCE", 95))
    results = list(ThreadPoolExecutor().map(lambda line: cluster.call(*line, timeout=seconds), lines))
    server.kill()
    for line, result in zip(lines, results, strict=True):
        say(line[0], "while the place hangs for the nodes:", brief(result))
    if hung := [line[0] for line, result in zip(lines, results, strict=True) if result.returncode == 124]:
        return f"{' and '.join(hung)} had not ended after {seconds} s"


run(story)
