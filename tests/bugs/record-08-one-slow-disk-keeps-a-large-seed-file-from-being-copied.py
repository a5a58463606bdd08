"""One slow disk on a node of etcd keeps a third of a large seed file on two disks, though four sound nodes have room. `submit` does not return.

Promises: P240 (each piece goes to 4 nodes), P183, P15 and P34 (the others do not wait; a node that is slow to write is passed over).

The job has nine million seeds and `copies = 3`. On one node of five, a sync of results takes 40 s, so its disk never counts as hung.
It needs 1.5 GB of disk.

Cause: `SeedFiles::spread` (src/control/coordinator/seed_files.cpp) gives each source 64 orders a round, always from the first piece on.
Each of etcd's nodes is a target for every piece, so the early pieces' orders for the slow one use up every round, and later pieces get none.
"""

import collections
import struct
import subprocess

from store_lib import NEVER_STORES, Lab, judge, need, say, seeded_job, until

ROWS = 9_000_000
PIECES = -(-ROWS // (512 * 1024 // 28))


def copies(lab):
    """How many pieces have each number of copies."""
    holders = collections.defaultdict(set)
    for node in lab.running:
        for file in lab.data(node).glob("*.seeds"):
            data, at = file.read_bytes(), -1
            while 0 <= (at := data.find(b"TwChunk2", at + 1)) < len(data) - 136:
                holders[struct.unpack_from("<I", data, at + 32)[0]].add(node)
    return collections.Counter(map(len, holders.values()))


def trial(folder, fault):
    lab = Lab(folder).start(range(5)).settle()
    path = seeded_job(folder)
    (folder / "seeded.csv").write_text(
        "x,y\n" + "".join(f"1.{n % 9},.{n % 7 + 1}\n" for n in range(1000)) * (ROWS // 1000)
    )
    if fault:
        lab.inject((lab.coordinator() + 1) % 3, "fdatasync", "delay_enter=40s")
    sets = [f"--set={each}" for each in ("copies=3", "overcommit=true", "time.end=100000.0", *NEVER_STORES)]
    submit = subprocess.Popen([lab.binary, "submit", path, *sets, "--cluster", lab.file], stdout=subprocess.DEVNULL)
    need(until(lambda: copies(lab).total() == PIECES, 150, 3), "the upload does not end")
    say("all pieces are uploaded")
    until(lambda: min(copies(lab)) >= 4, 60, 5)
    counts = copies(lab)
    say("pieces by their copies:", dict(counts), "and submit's exit status:", submit.poll())
    submit.kill()
    for tracer in lab.tracers:
        tracer.kill()
    lab.close()
    return f"a minute after the upload, {counts[2]} of {PIECES} pieces still have two copies" if counts[2] else None


judge(trial)
