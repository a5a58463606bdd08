"""A request of an earlier `drain --undo` that was held up on its way ends a later drain, after that said "safe to stop".

The client is cut from the coordinator, and so goes through a relay. The relay pauses with the request of `drain --undo` unread. The
client asks again through another node, and exits 0. The operator then drains nodes 3 to 6: "safe to stop". The relay wakes and passes
the old request on, and the four serve again, though nobody asked. A job gets done, they are destroyed, and its chunks have no copy.
In the control the relay pauses just after the undo. (The undo names its nodes many times, only so that its packet can be told by size.)

Promises: P173, P229 (an address keeps draining until `drain --undo` or `forget`), P226, P26, P15, P18.
Cause: ask::SetService carries neither a serial that it expects nor an id, so Desk::on_request and Departures::begin
(src/control/coordinator) obey every copy whenever it arrives, and Roster::set_service gives it a new serial.
"""

import signal
import threading
import time

from lead_lib import Lab, brief, gyre_job, judge, must, must_do, need, say, send, sh, until

LEAVING = [3, 4, 5, 6]


def trial(folder, fault):
    lab = Lab(folder).start(range(3)).settle().start(LEAVING).settle()
    names, lead = [lab.address(node) for node in LEAVING], lab.coordinator()
    need(lead in range(3), "a leaving node leads")
    must_do(lab.call("drain", *names, "--timeout", 30))
    must(f"""nft 'table ip t {{ set seen {{ type ipv4_addr; flags dynamic; }};
        chain cut {{ type filter hook input priority 0; ip saddr 127.0.0.1 ip daddr {lab.ip(lead)} tcp dport 5400 drop; }};
        chain hold {{ type filter hook input priority 1; ip saddr 127.0.0.1 tcp dport 5400 meta length > 5000 add @seen {{ ip daddr }} drop; }}; }}'""")
    answers = []
    undo = threading.Thread(target=lambda: answers.append(lab.call("drain", "--undo", *names * 100)))
    undo.start()
    seen = need(
        until(lambda: [node for node in range(3) if lab.ip(node) in sh("nft list set ip t seen")], 15, 0.002),
        "no request was seen",
    )
    relay = [lab.running[seen[0]].pid]
    if fault:
        send(relay, signal.SIGSTOP)
    must("nft flush chain ip t hold")
    undo.join()
    send(relay, signal.SIGSTOP)
    say("undo:", brief(must_do(answers[0])))
    must("nft delete table ip t")
    time.sleep(5)
    say(must_do(lab.call("drain", *names, "--timeout", 30)).stdout.splitlines())
    time.sleep(2)
    send(relay, signal.SIGCONT)
    time.sleep(3)
    need(lab.coordinator() == lead, "the coordinator changed")
    serving = [node["address"] for node in lab.status()["nodes"] if node["address"] in names and not node["draining"]]
    job = lab.finish(gyre_job(folder, count=20000), "tuning.shard_size=200")
    lab.kill(LEAVING, wipe=True)
    missing = until(lambda: lab.status(job).get("chunks_missing"), 6, 0.05) or 0
    say(f"serving again: {serving}; chunks with no copy: {missing}")
    if serving or missing:
        return f"{len(serving)} nodes that were safe to stop served again unasked; destroying them left {missing} chunks of a done job with no copy"


judge(trial)
