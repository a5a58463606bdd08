# guest-26: a job crashes every node if their clocks disagree

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_crashes.py::test_it_fails_though_the_clocks_are_far_apart`, `tests/system/test_crashes.py::test_a_repair_that_crashes_nodes_stops_though_the_job_was_done_by_a_later_clock`, `tests/unit/control/jobs_test.cpp::Jobs.CrashesFromBeforeAJobWasDoneDoNotStopItsRepair`
- Found by: a developer, following a lead about wall clocks

**How it showed.** With clocks 1,000 s apart, a job that crashes nodes took 11 of 12, and was never failed. A repair that crashed nodes was
never stopped, if the job had been done by a later clock.

**Cause.** The coordinator compared times from different machines' wall clocks: two crashes with each other, and a crash with the job's end.

**Fix.** A node tells how long ago it crashed, and the coordinator puts that on its own steady clock. The note says whether the job was
being repaired.

**Cost.** Reports and notes of crashes have a new field. A node whose own clock is set while it is down still misjudges the age of its note.
