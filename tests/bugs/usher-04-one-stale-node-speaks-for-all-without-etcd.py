"""While etcd is down, clients believe one node that has missed the news, though the nodes beside it know better.

Of five nodes, one that runs etcd is cut off. Meanwhile one job is deleted, one is cancelled, and one with three copies gets done. Then
the other two machines of etcd are lost, the coordinator among them, and the link is mended. The done job cannot be read, though
nodes 3 and 4 hold all of it, and know that it is done. `status` leaves it out, lists the deleted job, and calls the cancelled one
`paused`. In the control no node is cut off, and all is right.

Promises: P31 (results can be read while etcd is down), P45 (`delete` holds), P44 (`cancel` holds), P209 (`status` asks the nodes).
Cause: Enquirer (src/client/enquirer.cpp) asks only the cluster file's contacts. It learns of other nodes only after it has settled on
an answer about the cluster, and never for a question about one job.
"""

import time

from lead_lib import await_first_leg, brief, gated_job, gyre_job, must_do, need, reference, run, say, until
from record_lib import Net


def wrong_answers(folder, is_cut):
    lab = Net(folder, 5).start(range(3)).settle().start([3, 4]).settle()
    deleted = lab.finish(gyre_job(folder))
    cancelled = lab.submit(gated_job(folder)[0])
    await_first_leg(lab, cancelled)
    need(lab.coordinator() in (0, 1, 2), "no node of etcd leads")
    survivor = (lab.coordinator() + 1) % 3
    if is_cut:
        lab.isolate([survivor])
    time.sleep(3)
    must_do(lab.call("delete", deleted))
    must_do(lab.call("cancel", cancelled))
    if lab.coordinator() in (3, 4):  # the cut may have cost the first one its lead
        lab.kill([3, 4])
        need(until(lambda: lab.coordinator() is not None, 30), "nobody leads")
        lab.start([3, 4])
        need(until(lambda: lab.ready() >= 4, 30), "the nodes did not rejoin")
    path = gyre_job(folder, "three")
    path.write_text("copies = 3\n" + path.read_text())
    done = lab.finish(path)
    time.sleep(3)
    need(lab.coordinator() in {0, 1, 2} - {survivor}, "the coordinator would survive")
    lab.kill({0, 1, 2} - {survivor})
    lab.mend()
    time.sleep(10)

    states = {job["id"]: job["state"] for job in lab.status().get("jobs", [])}
    read = lab.call("read", done, timeout=90)
    say(folder.name, [states.get(job) for job in (deleted, cancelled, done)], "read:", brief(read))
    lab.kill()
    faults = {
        "a done job cannot be read": read.returncode != 0 or read.stdout != reference(path),
        "a done job is not listed": done not in states,
        "a deleted job is listed": deleted in states,
        "a cancelled job is paused": states.get(cancelled) == "paused",
    }
    return [what for what, is_so in faults.items() if is_so]


def story(folder):
    need(not wrong_answers(folder / "control", False), "the control failed")
    return "; ".join(wrong_answers(folder / "trigger", True))


run(story)
