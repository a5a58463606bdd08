"""`verify` exits 0 and reports no damage, though every stored copy of the job's seeds is ruined.

Seeds are the one part of a job that cannot be computed again, and a done job needs them to make a lost chunk again. Here `verify`
passes, the chunks are then lost, and the job can never be repaired, though its wind is there.

Promises: P37 (exit 0 only if every piece is intact twice), P200 (it rereads the whole job), P238.
Cause: Results::verify (src/client/results.cpp) and Verifier ask only for keys of the job's own id. Seeds lie under seeds_id(id), which
Server::serve(Verify) in src/store/server.cpp never reaches.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(3)).settle()
    job = lab.finish(seeded_job(folder, rows=100000))
    seeds = need([file for node in range(3) for file in lab.files(node, job, "seeds")], "no seeds are stored")
    for file in seeds if fault else []:
        spoil(file)
    verified = lab.call("verify", job)
    say("verify:", verified.stdout.strip(), brief(verified))
    if verified.returncode != 0:
        return None if fault else "verify objects to a sound job"
    lab.kill()
    for node in range(3):
        for file in lab.files(node, job, "chunks"):
            file.unlink()
    lab.start(range(3)).settle()
    if lab.call("wait", job, "--timeout", 30).returncode != 0:
        return f"verify exited 0 with every copy of the seeds ruined, and the job cannot be repaired: {lab.status(job)['reason']}"


judge(trial)
