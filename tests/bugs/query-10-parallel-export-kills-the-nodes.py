"""One `export --parallel` ends every node of the cluster, if a row of the export does not fit in a node's memory.

The job has six particles that stop after a dozen steps, in a run that allows 10^8 records. Its results are a few KB.
Each node allocates two padded rows, 6.4 GB, where the page promises "about 100 MB more memory". The nodes here may
grow by 1 GiB of address space (as under `ulimit -v` or Slurm), so each aborts with std::bad_alloc, and the client deals
the same part to the next. With no limit they take that memory. A plain export says "out of memory" and harms nobody.

Promise: P14 (no request crashes a node), P62, P55.
Cause: src/export/scribe.cpp: write_part catches nothing, and Scribe::collect rethrows on the node's event loop by
future::get. src/export/bands.cpp Filler holds whole padded rows, and nothing checks their size beforehand.
"""

from query_lib import *

import resource
import time

Path("brief.py").write_text("""import tidewright as tw
@tw.physics()
def step(p, field, dt):
    tw.rk4(p, field, dt)
    if p.time > 10 * dt:
        p.stop()
""")


def brief(record_every):
    return jet(
        6,
        physics={"source": "brief.py"},
        overcommit=True,
        time={"start": 0.0, "end": 1.0, "step": 1e-8, "record_every": record_every},
    )


with cluster(3) as lab:
    short, long = done(lab, brief(0.01)), done(lab, brief(1e-8))
    processes = nodes(3)
    for process in processes:
        process.rlimit(resource.RLIMIT_AS, (process.memory_info().vms + (1 << 30),) * 2)
        process.rlimit(resource.RLIMIT_CORE, (0, 0))
    code, _, said = attempt("export", short.id, "-o", "short.zarr", "--parallel")
    if code != 0 or not all(map(is_alive, processes)):
        unfit(f"the control, with short rows, failed: exit {code}: {said}")
    code, _, said = attempt("export", long.id, "-o", "long.zarr", "--parallel", timeout=25)
    time.sleep(1)
    dead = sum(not is_alive(process) for process in processes)
    print(f"the export: exit {code} {said.strip()[:200]}")
print(f"BUG: one parallel export ended {dead} of 3 nodes" if dead else "FIXED: all nodes outlived the export")
sys.exit(1 if dead else 0)
