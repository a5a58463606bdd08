"""A partial export of a done job that has lost results leaves records out without a word, with `--where` or from Python.

Promises: P239, "If any was cut, `tidewright_complete` is 0 and the command says how many", and P178, "Anything less is true
prefixes, and says so". Only the file's attribute tells, and `--partial` gives whole results whenever it can.

Story: a done job loses its wind, and every copy of one shard's last leg. A plain `export --partial` says how many are cut, and
`scan --partial` warns. But `export --partial --where` omits that shard's matches and prints nothing, and
`job.export(partial=True)` cuts its trajectories and gives no warning. In the control nothing is lost, and both are whole.

Causes: src/cli/export.cpp reports only the prefixes among the trajectories that it writes, and not `has_met_prefixes()` of the
condition's pass. And its message lacks "warning: ", so python/tidewright/command.py drops it when the command succeeds.
"""

import warnings

from store_lib import *

os.environ["TIDEWRIGHT_BIN"] = BINARY
sys.path.insert(0, str(Path(BINARY).parents[2] / "python"))
import tidewright

COUNT = 400


def lose_leg(path, shard, leg):
    content, at = bytearray(path.read_bytes()), -1
    while (at := content.find(b"TwChunk2", at + 1)) >= 0:
        if struct.unpack_from("<II", content, at + 32) == (shard, leg):
            content[at + 200] ^= 16
    with open(path, "r+b") as file:
        file.write(content)


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(2)).settle()
    job = lab.finish(
        file_job(folder, f"count = {COUNT}\nregion = [[0, 350], [-40, 40]]"),
        "tuning.shard_size=100",
        "tuning.leg_steps=36",
    )
    (folder / "wind.nc").unlink()
    if fault:
        for file in lab.files(0, job, "chunks") + lab.files(1, job, "chunks"):
            lose_leg(file, 1, 1)
        need(lab.call("verify", job).returncode == 1, "nothing was lost")
        need(until(lambda: "wind.nc" in lab.status(job)["reason"], 40), "the repair did not miss the wind")

    wrong = []
    # Every trajectory meets this, in its last record.
    done = lab.call(
        "export", job, "--partial", "--where", "p.time - p.first.time >= 43200", "-o", folder / "where.nc", timeout=80
    )
    need(done.returncode == 0, f"export: {brief(done)}")
    found = tidewright.open_dataset(folder / "where.nc").sizes["trajectory"]
    say(f"export --where: {found} of {COUNT} trajectories; it says {done.stderr!r}")
    if found < COUNT and not done.stderr.strip():
        wrong.append(f"`export --partial --where` left out {COUNT - found} matches")

    with warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        out = tidewright.Cluster(lab.file).job(job).export(folder / "python.nc", partial=True)
    cut = int((tidewright.open_dataset(out)["status"] == 0).sum())
    say(f"job.export: {cut} trajectories are cut; it warns of {[str(each.message) for each in warned]}")
    if cut and not warned:
        wrong.append(f"`job.export(partial=True)` cut {cut} trajectories")
    need(fault or (found == COUNT and not cut), "the control's exports are not whole")
    return wrong and " and ".join(wrong) + ", without a word"


judge(trial)
