"""While any one node keeps restarting, `drain` of another never ends, and `status` of an unknown job never says so.

One node of five dies 0.4 s after each start, and is started again after a second, as the systemd unit does. It holds nothing
that is needed. The control, inline, leaves it dead.

Promises: P15 (any node may be killed, and the others do not wait), P226, P228.
Cause: Coordinator::look_around sets `gathering` for 1.5 s after any join, with no bound, unlike Nodes::any_checking and
Deeds::restore. Desk::judge_departure, Desk::try_to_answer and SeedFiles::sweep all wait for it to end.
"""

from stall_lib import *


def story(folder):
    cluster = Cluster(folder, etcd=(0,), options=SMALL).start([0]).settle().start(range(1, 4)).settle()
    cluster.finish(job_file(folder, "job", count=5000))
    cluster.start([4]).settle().kill([4])
    need(cluster.call("drain", cluster.address(3), "--timeout", 60).returncode == 0, "the control did not finish")
    over = threading.Event()

    def restart():
        while not over.wait(1):
            cluster.start([4])
            time.sleep(0.4)
            cluster.kill([4])

    thread = threading.Thread(target=restart)
    thread.start()
    time.sleep(4)
    say("status of an unknown job:", brief(cluster.call("status", "0123456789abcdef", timeout=30)))
    drained = cluster.call("drain", cluster.address(2), "--timeout", 60)
    over.set()
    thread.join()
    say("drain:", brief(drained))
    if drained.returncode:
        return f"while another node keeps restarting, drain gives {brief(drained)}"


run(story)
