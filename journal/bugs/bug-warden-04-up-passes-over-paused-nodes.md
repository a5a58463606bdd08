# warden-04: `up` exited 0 with paused nodes

- Class: other promise
- State: fixed
- Test: `tests/system/test_unready_nodes.py`, `test_up_names_what_is_paused_and_starts_the_rest`
- Found by: an independent test (warden)

**How it showed.** With two of three nodes under SIGSTOP, `up` said nothing, and `submit` then failed for too few nodes.

**Cause.** `up` did not wait for paused processes, and then forgot them.

**Fix.** It starts the rest as before, and then exits 1 with the command that wakes them. A paused member of etcd is named too: as a warning while the others have a quorum, like any member without a vote. `up` wakes nothing itself, since someone meant the pause.

**Cost.** With a paused process `up` takes 3 s longer, to tell it from a throttled one.
