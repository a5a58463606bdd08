"""After etcd and one listed disk are lost, a done job is not served until a person runs `forget --absent`.

Promise: P12. The control loses etcd alone. In both, every chunk has a living copy.
"""

from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(3)).settle()
    job = lab.finish(gyre_job(folder))
    need(until(lab.healthy, 30), "the cluster is not healthy")
    lab.kill()
    shutil.rmtree(lab.data(0) if fault else lab.data(0) / "etcd")
    lab.start(range(3))
    if not until(lambda: lab.state(job) == "done", 45, 1):
        reason = lab.status(job)["reason"]
        need("forget" in reason, reason)
        return reason


judge(trial)
