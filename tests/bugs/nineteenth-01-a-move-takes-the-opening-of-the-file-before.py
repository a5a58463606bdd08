"""A back-up is opened with FILE.before. The original's next move takes that opening, and all its nodes then refuse their own folders.

A cluster is backed up, and moved. The back-up is opened with FILE.before, which is the file that it was taken with. Both clusters
are stopped, and the original is moved without --data. That exits 0, but its nodes exit 2 and advise an empty folder. A second move
does not help, with --data or without. In the control the back-up is opened with a copy of FILE.before under another name.

Promises: P186, P253 and docs/moving.md: "The two clusters are then independent."
Cause: successor_of (src/deploy/move.cpp) takes FILE.before for FILE's successor if its number is higher, even with another opening.
move_cluster then gives FILE that opening and that cluster's deletions.
"""

import shutil
from pathlib import Path

from eighteenth_lib import OLD, copy_files
from lead_lib import Lab, brief, file_job, judge, must_do, say, time, until


def trial(folder, fault):
    lab = Lab(folder / "live")
    job = lab.start(OLD).settle().finish(file_job(folder))
    whole = must_do(lab.call("read", job)).stdout
    (backup := folder / "backup").mkdir(mode=0o700)
    for node in OLD:
        copy_files(lab.data(node), backup / f"n{node}")
    lab.kill()
    move = ["move", "--etcd", lab.address(0), "--nodes", 3]
    must_do(lab.call(*move))

    original, before = lab.file, Path(f"{lab.file}.before")
    lab.file = before if fault else Path(shutil.copy(before, folder / "backup.toml"))
    must_do(lab.call("move", "--backup", "--data", backup, "--etcd", lab.address(3), "--nodes", 3))
    lab.file = original

    for more in [], ["--data", lab.data(0).parent]:
        say("move", *more, brief(moved := lab.call(*move, *more)))
        if moved.returncode != 0:
            if "back-up" in moved.stderr and not more:
                return None  # refused before it changed the file
            continue
        lab.start(OLD)
        time.sleep(3)
        ends = [node.poll() for node in lab.running.values()]
        if not any(ends) and until(lambda: lab.call("read", job).stdout == whole, 30):
            return None
        say("the nodes' exits:", ends, (lab.folder / "log0").read_text().splitlines()[-1])
        lab.kill()
    return "the original took its back-up's opening, and refuses its own folders"


judge(trial)
