"""After a power cut, five members of etcd never get a quorum, though all are there and one reaches every other.

Members 1 and 2 have the greatest log, and each reaches only member 3, which has an empty disk. Members 0, 3 and 4 all reach each
other, and so could be a quorum. In the control member 2 reaches 4 in the place of 3.

Promises: P143 (etcd recovers despite a cut link), though with more cuts than it names; the fine print of 0.8.0 ("if too few reach
that log directly, a node that does copies its files").
Cause: should_copy (src/deploy/etcd/start_rule.cpp) is false for member 3, since it reaches every holder and three of five run.
should_copy_from_afar is false for 0 and 4, since 3 "will bring it nearer".
"""

import shutil
import time

from lead_lib import gyre_job, judge, need, say, until
from record_lib import Net


def trial(folder, fault):
    lab = Net(folder, 5, etcd=range(5)).start(range(5)).settle()
    need(until(lab.healthy, 60), "the cluster is not healthy")
    lab.kill([0, 4])
    time.sleep(3)
    need(until(lambda: lab.status().get("trouble") == "", 30), "three members do not go on")
    lab.finish(gyre_job(folder, count=50))
    time.sleep(2)
    lab.kill([3])
    lab.kill()
    shutil.rmtree(lab.data(3) / "etcd")
    lab.cut([1], [0, 2, 4])
    lab.cut([2], [0, 4] if fault else [0, 3])
    lab.start(range(5))
    began = time.time()
    is_back = until(lambda: lab.status().get("trouble") == "", 100, 1)
    say(f"a quorum: {bool(is_back)}, after {time.time() - began:.0f} s")
    if not is_back:
        lab.mend()
        need(until(lambda: lab.status().get("trouble") == "", 30, 1), "there is no quorum with whole links either")
        return "etcd had no quorum for 100 s, until the links were mended"


judge(trial)
