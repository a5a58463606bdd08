# ops-04: a move ended every drain

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_drain_outlives_a_move_and_so_does_its_undoing`
- Found by: an independent test (ops)

**How it showed.** Four nodes were safe to stop. After a move they served again, and their destruction left 60 chunks of a done job with no copy.

**Cause.** Drains were only in etcd.

**Fix.** Each change of a node's service gets a serial, and every node notes drains and their undoing in `drained.nodes`. It reports notes that are later than the view, and the coordinator takes them up. So a drain also outlives the drained node's own disk, and a lost etcd. `move --data` gives every folder the latest notes.

**Cost.** A new file, which older versions ignore, a new key in etcd, and new fields in the protocol. A drained node that joins a moved cluster late serves for one round of reports.
