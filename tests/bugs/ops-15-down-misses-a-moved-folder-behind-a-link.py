"""`down` on the old path of a moved folder exits 2 and leaves the cluster running, if that path is a symbolic link.

`up --dir LINK`, where LINK leads to a folder on another disk, say. The folder is moved or removed. `down --dir LINK` says
"holds no cluster; give the --dir that you gave to `tidewright up`", which is what was given. The control uses no link.

Promise: P202 (`down` always works, also on the old path of a folder that was moved or removed).
Cause: `up` starts its processes with the resolved path, and down (deploy/local_cluster.cpp) finds them by
fs::weakly_canonical, which does not follow a link whose target is gone.
"""

from ops_lib import *


def attempt(folder, linked):
    real = given = folder / "real"
    real.mkdir(parents=True, mode=0o700)
    if linked:
        given = folder / "link"
        given.symlink_to(real)
    need(tw("up", "--dir", given, "--nodes", 2).returncode == 0, "up")
    real.rename(folder / "moved")
    ended = tw("down", "--dir", given)
    left = [pid for pid in family(1) if f"{real}/" in command_line(pid)]
    say("down:", brief(ended), f"- {len(left)} processes are left")
    return len(left)


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    if left := attempt(folder / "linked", True):
        return f"down on the path that was given to up left {left} processes running"


run(story)
