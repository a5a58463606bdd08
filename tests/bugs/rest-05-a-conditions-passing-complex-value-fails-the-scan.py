"""A condition puts the root of a negative number in a keyword, and the next line replaces it, unused. The scan fails.
Plain Python runs that, and so does a physics.

Promises: P178, P73.
Cause: python/tidewright/language/conditions.py, set() calls real() at once, and not when the condition ends (fourth-04).
"""

from user_lib import *


@tw.condition(root=0.0)
def guarded(p):
    p.root = (p.lon - 9) ** 0.5 if p.lon >= 9 else 0.0
    return p.root > 1


@tw.condition(root=0.0)
def replaced(p):
    p.root = (p.lon - 9) ** 0.5
    if p.lon < 9:
        p.root = 0.0
    return p.root > 1


def scan(condition):
    with tw.Cluster.start(condition.function.__name__, nodes=2, threads=1) as cluster:
        job = cluster.submit(job_file(wind(), particles={"file": saved("lon,lat\n5,0\n15,0\n", ".csv")})).wait(
            progress=False
        )
        try:
            return differs("found", job.scan(condition).trajectory.values.tolist(), [1])
        except tw.TidewrightError as error:
            return "the scan fails: " + str(error).splitlines()[0]


judge({"never complex": lambda: scan(guarded)}, {"complex for one line": lambda: scan(replaced)})
