"""`export --parallel` aborts a node that has only a few descriptors to spare. With a plain export the node lives.

Four nodes of five are brought, step by step, to their hard limit on open files.

Promise: P157 (a lack of descriptors is outlasted, and ends no node), P14.
Cause: for each part, src/cli/cluster_commands.cpp make_scribe opens a whole client inside the node. Its event loop throws
if it gets no descriptor, src/export/scribe.cpp write_part catches nothing, and Scribe::collect rethrows on the node's loop.
"""

from query_lib import *

import resource
import time


def outlives(*options):
    with cluster(5) as lab:
        job = done(lab, jet(250_000))
        time.sleep(3)
        used = {node: node.num_fds() for node in nodes(5)[1:]}
        # How many a node has open varies by a few, so its limit is lowered one at a time.
        for spare in sorted([*range(-3, 6)] * 2, reverse=True):
            for node, count in used.items():
                with contextlib.suppress(psutil.NoSuchProcess):
                    node.rlimit(resource.RLIMIT_CORE, (0, 0))
                    node.rlimit(resource.RLIMIT_NOFILE, (count + spare,) * 2)
            code, _, said = attempt("export", job.id, "-o", "out.zarr", *options, timeout=12)
            time.sleep(0.2)
            lives = all(map(is_alive, used))
            print(f"{spare} to spare, export {' '.join(options)}: exit {code} {said.strip()[:200]}; all live: {lives}")
            if not lives or (code != 0 and spare < 1):
                break
        for log in Path().glob("cluster/nodes/*/log"):  # only to be shown
            print(*(line + "\n" for line in log.read_text().splitlines() if "what()" in line), end="")
    shutil.rmtree("cluster")
    return lives


if not outlives():
    unfit("the control failed: a node died during a plain export")
lives = outlives("--parallel")
print(
    "FIXED: all nodes outlived the export"
    if lives
    else "BUG: a parallel export ended a node that was short of descriptors"
)
sys.exit(0 if lives else 1)
