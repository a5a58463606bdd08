"""`cluster.jobs()` returns a stale node's list with no error or warning: it lacks a done job, and has a deleted one.

Promises: P458, "`cluster.jobs()` lists all jobs", and P27 and P45. Its docstring: "All that are not deleted".

Story: three nodes run etcd. One is cut off, and meanwhile one job is done and another deleted. Then the other two are stopped.
`tidewright status` gives its old list too, but says that no coordinator can be reached, and `backup` exits 1.
`cluster.jobs()` gives that list and nothing else. In the control no node is cut off, and the list is right.

Cause: python/tidewright/cluster.py, `Cluster.jobs`, raises only if there is trouble and the list is empty, or the trouble
has the words "not listed". It drops every other trouble, and the warning that etcd has lost a job.
"""

import warnings

from record_lib import Net
from store_lib import *

os.environ["TIDEWRIGHT_BIN"] = BINARY
sys.path.insert(0, str(Path(BINARY).parents[2] / "python"))
import tidewright


def trial(folder, fault):
    lab = Net(folder, 3).start(range(3)).settle()
    file = gyre_job(folder)
    kept, deleted = lab.finish(file), lab.finish(file)
    late = next(node for node in range(3) if node != lab.coordinator())
    time.sleep(1)
    if fault:
        lab.isolate([late])
    time.sleep(3)
    new = lab.finish(file)
    need(lab.call("delete", deleted).returncode == 0, "delete")
    time.sleep(1)
    lab.kill([node for node in range(3) if node != late])
    time.sleep(2)

    say(f"status: {lab.status().get('trouble')}")
    with warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        try:
            listed = [job.id for job in tidewright.Cluster(lab.file).jobs()]
        except tidewright.TidewrightError as error:
            return say(f"jobs() raises: {error}")
    say(f"jobs() gives {listed}, with {len(warned)} warnings; right is {[kept, new]}")
    if listed != [kept, new] and not warned:
        return (
            f"jobs() is wrong in silence: it lacks { ({kept, new} - {*listed}) }, and has { ({*listed} & {deleted}) }"
        )


judge(trial)
