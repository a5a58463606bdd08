# clients-07: going on from a Zarr export that has lost a file gives other particles

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_an_export_that_has_lost_a_file_is_refused`, `tests/system/test_going_on.py::test_so_is_a_copy_that_has_lost_its_times`
- Found by: an independent tester of the clients

**How it showed.** Without `time/0.0`, particles went on from their first record. Without `mass/0.0` their mass was NaN. The exit code was
0.

**Cause.** Absent chunks were read as fill values, and a time of NaN passed the comparison with the job's start.

**Fix.** An array that is as we wrote it must have its documents and all its chunks, and a trajectory with no time is refused. In a store
that another program has saved again, a lost chunk of a variable cannot be told from one that was left out for being all NaN.

**Cost.** A look at each chunk's name.
