# ops-15: `down` misses a moved folder behind a link

- Class: other promise
- State: open
- Test: `tests/bugs/ops-15-down-misses-a-moved-folder-behind-a-link.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** `down` on the old path of a moved folder exits 2 and leaves the cluster running, if that path is a symbolic link.

`up --dir LINK`, where LINK leads to a folder on another disk, say. The folder is moved or removed. `down --dir LINK` says
"holds no cluster; give the --dir that you gave to `tidewright up`", which is what was given. The control uses no link.

Promise: P202 (`down` always works, also on the old path of a folder that was moved or removed).

**Cause.** `up` starts its processes with the resolved path, and down (deploy/local_cluster.cpp) finds them by
fs::weakly_canonical, which does not follow a link whose target is gone.

**Fix.** None yet. The plan is to mend the function that the cause names.
