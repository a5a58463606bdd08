"""If the leaving node is away for a moment while `drain` rereads one job, all later jobs pass as reread, and their only sound copy goes.

Three nodes hold two done jobs. The second job's file has rotted unseen on nodes 0 and 1. Node 2 is drained. While the others reread
the first job (slowed, as if it were large), node 2 is cut off for six seconds. `drain` exits 0 without anybody having reread the second
job, node 2 is destroyed, and that job is lost. The control has the same rot and no cut, and loses nothing.

Promises: P173 (nodes that are safe to stop take no copy that a done job needs), P226, P16, P33.
Cause: can_do_without and is_held_elsewhere (src/client/audit.cpp) take the leaver's claims from Locate, which leaves out absent nodes.
No claims count as "held elsewhere", and Client::departure (src/client/client.cpp) keeps that in reread_ after the node is back.
"""

import threading
import time

from lead_lib import Lab, brief, file_job, judge, must, must_do, need, say, sh, spoil, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(3))
    first, second = sorted(lab.finish(path) for path in [file_job(folder, "count = 20000", "10min")] * 2)
    records = must_do(lab.call("read", second)).stdout
    size = 2 * lab.status(second)["stored_bytes"]
    need(until(lambda: all(lab.stored(node) >= size for node in range(3)), 60), "no third copy was made")
    time.sleep(2)
    need(lab.coordinator() != 2, "node 2 leads")
    (folder / "wind.nc").unlink()
    for node in (0, 1):
        for file in lab.files(node, second, "chunks"):
            spoil(file, every=65536, first=file.stat().st_size * 2 // 5)
        lab.inject(node, "pread64,preadv2", "delay_enter=3s", lab.files(node, first, "chunks"))
    answers = []
    drain = threading.Thread(target=lambda: answers.append(lab.call("drain", lab.address(2), "--timeout", 60)))
    drain.start()
    time.sleep(2)
    if fault:
        must(
            f"nft 'table ip t {{ chain i {{ type filter hook input priority 0; ip daddr {lab.ip(2)} drop; ip saddr {lab.ip(2)} drop; }}; }}'"
        )
    time.sleep(3)
    for tracer in lab.tracers:
        tracer.kill()
    time.sleep(3)
    sh("nft delete table ip t")
    drain.join()
    say("drain:", answers[0].stdout.strip(), brief(answers[0]))
    if answers[0].returncode != 0:
        return None if fault else "drain failed"
    lab.kill([2], wipe=True)
    say("verify:", brief(lab.call("verify", second)))
    read = lab.call("read", second, timeout=20)
    if read.returncode != 0 or read.stdout != records:
        missing = need(lab.status(second).get("chunks_missing"), f"read: {brief(read)}")
        return f"drain exited 0, the node was destroyed, and {missing} chunks of a done job have no copy"


judge(trial)
