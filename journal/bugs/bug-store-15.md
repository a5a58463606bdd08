# store-15: cancel is confirmed on no disk

- Class: other promise
- State: open
- Test: `tests/bugs/store-15-cancel-is-confirmed-on-no-disk.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** `cancel` exits 0 though no disk could note it, and after `move` the job runs again.

Other programs have filled the nodes' disks, so the job is paused, and its user cancels it. Fifteen seconds later the nodes are stopped,
room is made, and the cluster is moved, as the Slurm script does for each allocation. No disk is lost. `delete` exits 1 in the same state.
In the control the disks have room.

Promises: P44 (`cancel` holds), P186 (`move` loses nothing).

**Cause.** Desk::look_up (src/control/coordinator/desk.cpp) accepts a Cancel whose deed is not safe, after 3 s or at once if the cluster
has trouble. Health::of does not warn of such a deed, and `move` does not read the old etcd.

**Fix.** None yet. The plan is to mend the function that the cause names.
