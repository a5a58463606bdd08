# client-16: other GRIB tables fail a job as changed

- Class: other promise
- State: fixed
- Test: `tests/system/test_doubtful_winds.py::test_nodes_with_other_grib_tables_pause_the_job`
- Found by: an independent test (client)

**How it showed.** `submit` had an `ECCODES_DEFINITION_PATH` that renames the winds, and the nodes had none. The job failed with "has changed".

**Cause.** A node took a variable that it did not find for a changed file, though the pin held.

**Fix.** Tables are a machine's setting, as mounts and credentials are. So the job pauses, names that variable, and goes on once the nodes have it.

**Cost.** The nodes must be restarted with those tables.
