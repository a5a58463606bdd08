"""A node whose standard error is a full pipe no longer ends at SIGTERM, SIGINT or SIGHUP.

Its log goes to a reader that has stalled, such as a pager or a collector of logs. Before 487ae254 each of these signals
ended such a node at once. In the control the pipe has room.

Promises: none by number. Only SIGKILL stops the node.
Cause: on_ending_signal (src/node/crash_notes.cpp) waits without a limit to write the signal's name, before it acts on it.
"""

import contextlib
import os
import signal
import subprocess
import time

from ops_lib import BINARY, Cluster, need, run, say, until


def outlives(folder, number, full):
    cluster, (_, pipe) = Cluster(folder / f"{number.name}-{full}", etcd=[0]), os.pipe()
    signal.signal(number, signal.SIG_DFL)  # or the node might inherit that it is ignored
    line = [BINARY, "node", "--cluster", cluster.file, "--data", cluster.data(0), "--listen", cluster.address(0)]
    node = cluster.running[0] = subprocess.Popen([*line, "--threads", "1"], stderr=pipe)
    cluster.settle()
    time.sleep(3)
    filler = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while full:
            os.write(filler, b"\n")
    node.send_signal(number)
    ended = until(lambda: node.poll() is not None, 15)
    say(f"{number.name}, the pipe {'is full' if full else 'has room'}: exit {node.poll()}")
    cluster.kill()
    return not ended


def story(folder):
    numbers = signal.SIGTERM, signal.SIGINT, signal.SIGHUP
    need(not any(outlives(folder, number, full=False) for number in numbers), "the control failed")
    names = [number.name for number in numbers if outlives(folder, number, full=True)]
    return names and f"the node still runs 15 s after {', '.join(names)}"


run(story)
