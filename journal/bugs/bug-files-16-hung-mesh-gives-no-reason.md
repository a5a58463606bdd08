# files-16: a job whose mesh lies on a store that hangs gives no reason

- Class: other promise
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_a_mesh_whose_store_hangs_pauses_the_job`
- Found by: a developer, while mending files-04

**How it showed.** While mending files-04. A job on a mesh stayed `running` when its store hung, where one on a plain grid paused and said why.

**Cause.** A mesh is read before any wind, and nothing watched that read.

**Fix.** If it has waited 8 s for its store and nothing has come, the job pauses, and names the mesh. Time spent on making the tables does not count.

**Cost.** None.
