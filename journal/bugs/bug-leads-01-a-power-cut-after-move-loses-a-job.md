# leads-01: a power cut just after `move` loses a done job

- Class: lost data
- State: fixed
- Test: `tests/system/test_odd_machines.py::test_move_syncs_the_deeds_that_stay_before_it_removes_another`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** The deeds in two of three folders had just been copied into place. `move --data --nodes 2` exited 0, and the ext4 under it was then cut off. Both deeds came back empty, the third was gone, and the cluster knew no such job (P186).

**Cause.** `move` removed the third deed since it had read the other two, but it synced only what it wrote itself.

**Fix.** It syncs each folder that it lists, and each deed or note that it reads. The same trial then kept the job. The test checks the order of the calls.

**Cost.** One or two syncs for each deed, nearly all of clean files.
