# user-02: an output destroys the job's own input

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`
- Found by: an independent test (user)

**How it showed.** `-o wind.nc` replaced the wind, and `dropped = "seeds.csv"` emptied the seeds, with exit 0.

**Cause.** Nothing compared outputs with inputs.

**Fix.** Every export asks `job::input_at`, which compares by device and inode with the winds, the mesh, the physics, tables of levels, seeds and receptors, and an earlier result. Python checks the files behind Datasets, of which the program sees only copies. `dropped` replaces only an earlier list of rows, so it also spares a physics' modules and the cluster file.

**Cost.** A job has one more member, the paths that it names, which older versions skip. A job can no longer write over the result from which it goes on.
