"""Nodes 5, 6 and 7 of eight are cut off but for the link from 7 to 2. Node 5 is then called absent every 18 s, for ever.
In the control only 6 and 7 are behind that link, so that no group is divided.

It depends on timing.

Promises: P131 ("The view settles") and P50.
Cause: Route::straighten sends a node back to its group's gatherer 15 s after its last detour, without first finding a way there.
"""

import time

from lead_lib import judge, need, say, sh
from surge_lib import eight_nodes, split, verdicts


def trial(folder, fault):
    lab = eight_nodes(folder)
    try:
        split(lab, [5, 6, 7] if fault else [6, 7], [(7, 2)])
        time.sleep(8)
        need(lab.ready() >= 7, "no way round was found")
        before = len(verdicts(lab, "is absent"))
        time.sleep(38 if fault else 18)
        absences = len(verdicts(lab, "is absent")) - before
    finally:
        sh("nft delete table ip t")
    say(absences, "absences")
    if absences >= (2 if fault else 1):
        return f"a node that had a way round was called absent {absences} more times"


judge(trial)
