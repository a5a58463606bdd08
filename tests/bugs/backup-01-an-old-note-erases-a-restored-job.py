"""A job that was deleted, and then restored and done, is deleted again when an old disk returns.

Node 2 is away while etcd and the other disks are lost, and the cluster is begun anew. In the control the job was never deleted.

Promises: P370, and that a done job is kept until it is deleted.
Cause: Restorer::submit (src/backup/restore.cpp) takes the first id that the cluster does not know as deleted, and
Deeds::best (src/control/coordinator/deeds.cpp) lets any note of a deletion outrank a deed, however much older it is.
"""

from lead_lib import Lab, gyre_job, judge, must_do, need, shutil, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(3)).settle()
    job = lab.submit(gyre_job(folder))
    must_do(lab.call("wait", job, "--timeout", 30))
    records = must_do(lab.call("read", job)).stdout
    must_do(lab.call("backup", folder / "saved"))
    if fault:
        must_do(lab.call("delete", job))
        need(until(lambda: not lab.having(job, "chunks"), 20), "the job is not erased")
    lab.kill()
    for node in (0, 1):
        shutil.rmtree(lab.data(node))
    lab.start([0, 1])
    need(until(lambda: lab.call("begin").returncode == 0, 40), "the cluster has not begun")
    lab.settle()
    must_do(lab.call("restore", folder / "saved"))
    (back,) = (each["id"] for each in lab.status()["jobs"])
    need(lab.state(back) == "done", "the restored job is not done")
    lab.start([2])
    need(until(lambda: "forget" in lab.status().get("trouble", ""), 20), "the old disk names no lost ones")
    must_do(lab.call("forget", "--absent"))
    lab.settle()
    if until(lambda: lab.state(back) != "done", 8) or lab.call("read", back).stdout != records:
        return f"the restored job was done, and now: {lab.call('status', back).stderr.strip()}"


judge(trial)
