"""After one read error in a move, every later move of an opened back-up exits 2, and calls the cluster's own folder a stranger.

An opened back-up is moved to fewer nodes. A deed in the folder that is emptied cannot be read just then, so it is kept, as the manual
says, in 2.emptied. The cluster runs. The next `move --data`, which Slurm's script makes at every allocation, is refused: the folder
"was not in the back-up from which this cluster was opened". In the control there is no read error.

Promises: P186 (unfinished jobs go on), and docs/moving.md ("Another folder's is used, and the file is kept"; "You may remove it").
Cause: LockedFolder::leave (src/deploy/move.cpp) removes the opening's mark, though the folder stays, and its deed makes it a data folder.
"""

import subprocess

from eighteenth_lib import NEW, Opened
from lead_lib import BINARY, brief, judge, need, say, strace


def trial(folder, fault):
    lab = Opened(folder)
    lab.kill()
    deeds = need(list((lab.root / "2").glob(f"{lab.job}*.job")), "the folder has no deed")
    line = [BINARY, "move", "--cluster", lab.file, "--data", lab.root, "--etcd", lab.address(NEW[0]), "--nodes", "2"]
    wrapper = strace("read,pread64", "error=EIO", [lab.root / "2.emptied" / deeds[0].name]) if fault else []
    need(subprocess.run([*wrapper, *line]).returncode == 0, "the first move failed")
    need(not fault or (lab.root / "2.emptied").exists(), "no file was kept")
    need(lab.start(NEW[:2]).settle().serves_the_job(), "the job did not outlast the first move")
    lab.kill()
    moved = lab.move(NEW[:2])
    say("move:", brief(moved))
    if moved.returncode != 0:
        return "the cluster cannot be moved again, for a folder that its last move left"


judge(trial)
