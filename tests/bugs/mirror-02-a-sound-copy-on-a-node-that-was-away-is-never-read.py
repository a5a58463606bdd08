"""Machines with sound copies of a wind of over 2 GiB never read them if they came after `submit`, so the job pauses for good.

Promises: P12, P15 (any node may be lost for good), P21 (nodes may join a running job, and are given work). 0.16.0 finishes the job.

Story: nodes 0 and 1 have the files that `submit` sees. Node 2 has no wind, and only keeps etcd. Nodes 3 and 4 join with
sound copies that were made beforehand, and then 0 and 1 are lost. In the control, 3 and 4 join just before `submit`.

Cause: pin_for_cluster (src/client/wind_copies.cpp) asks only the nodes of the moment, and a job cannot gain checksums later.
"""

from mirror_lib import *


def trial(folder, fault):
    write_wind(folder / "wind/w.nc")
    must(f"cp -a {folder}/wind {folder}/copy && mkdir {folder}/empty")
    time.sleep(1.1)
    wanted = tw("reference", file := job_on(folder), "--fast")
    lab = Lab(folder, etcd=(2,)).start([0, 1]).start_under(2, seeing(folder, "empty"))

    def join():
        for node in 3, 4:
            lab.start_under(node, seeing(folder, "copy"))
        lab.settle()

    lab.settle() if fault else join()
    ahead = fill_queue(lab)
    job = lab.submit(file)
    if fault:
        join()
    lab.kill([0, 1])
    for each in ahead:
        lab.call("delete", each)
    status = outcome(lab, job, 25)
    if status["state"] != "done" or status["digest"] not in wanted.stderr:
        return f"25 s after two nodes with sound copies took over, the job is {status['state']}: {status['reason']}"


judge(trial)
