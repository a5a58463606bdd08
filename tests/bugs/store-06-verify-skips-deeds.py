"""`verify` exits 0 and reports no damage, though every deed of the job is ruined. `move` then loses the done job.

Two of etcd's three members are lost, so the operator runs `verify` and then `move`, as the manual says. With etcd gone the deeds are the only record
of the job. `verify` has each holder reread its deed, but never hears the outcome. Until the nodes stop, the results could still have been
exported.

Promises: P37 (exit 0 only if every piece is intact twice), P200, P186, P237.
Cause: Store::Parts::handle(Verify) (src/store/store.cpp) calls papers.check() and does not wait for it. `Verified` has no place for
the deed, and RollCall::has_its_copies (src/client/roll_call.cpp) counts none either, so `status` too goes on saying `done`.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder).start([0, 1], "--host", "doomed").start([2, 3]).settle()
    for _ in range(8):
        if (leader := lab.coordinator()) in (2, 3):
            lab.kill([leader])
            time.sleep(3)
            lab.start([leader]).settle()
    job = lab.finish(gyre_job(folder))
    need(
        until(lambda: min(map(lab.stored, (2, 3))) >= lab.status(job)["stored_bytes"], 30),
        "the spare copies were not made",
    )
    time.sleep(2)
    need(lab.coordinator() in (0, 1), "the coordinator is not on the machine that is to be lost")
    lab.kill([0, 1], wipe=True)
    time.sleep(5)
    for node in (2, 3) if fault else ():
        spoil(lab.files(node, job, "job")[0], every=32)
    verified = lab.call("verify", job)
    say("verify:", verified.stdout.strip(), brief(verified), "; status:", lab.state(job))
    if verified.returncode != 0:
        return None if fault else "verify objects to a sound job"
    lab.move_to([2, 3])
    if not lab.knows(job):
        return f"verify exited 0 with every deed ruined, and `move` then lost the done job: {lab.status(job)['reason']}"


judge(trial)
