# core-49: a repair that met a changed wind file never resumes

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_deeds.py::test_a_repair_goes_on_once_the_wind_is_as_it_was`
- Found by: an independent tester of the core

**How it showed.** A done job had lost all copies of a leg while its wind file had a new time. The original was put back, as the reason advised. The job stayed `repairing` until every node was restarted.

**Cause.** A node keeps a failure for as long as it traces the job. That suits an open job, which then ends. A done job never fails, and stayed traced.

**Fix.** The coordinator sets such a repair aside, so that the nodes drop it, and starts it again after 15 seconds.

**Cost.** While the failure lasts the repair is begun every 15 seconds, and other shards lose the legs that they had begun.
