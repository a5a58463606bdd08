# core-11: a filesystem that hangs under a mesh gives no reason

- Class: other promise
- State: fixed
- Test: `tests/system/test_ocean_bits.py::test_a_filesystem_that_hangs_under_the_mesh_pauses_the_job`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** The job stood still as `running`, where a hung file of wind pauses it and is named.

**Cause.** The read of a mesh had no timer.

**Fix.** When a call to the mesh's store has made no headway for 8 s, the node reports the mesh as unavailable, until the read moves again.

**Cost.** None.
