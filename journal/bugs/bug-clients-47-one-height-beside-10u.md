# clients-47: a GRIB wind at one height serves for particles at 10 m, though the file has `10u`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_formats.py::test_a_single_grib_height_does_not_serve_where_10u_is_nearer`
- Found by: a developer, going through the limits of files-58

**How it showed.** A file had the wind at 10 and 300 m. With `u` and `v`, particles at `z = 10` went with the wind of 300 m.

**Cause.** ecCodes calls the lower one `10u`. So `u` has a single level, and there z is free.

**Fix.** files-58 tried joining such heights to a single level, and sound jobs were refused. Most files with a wind at one height have `10u` too, and jobs that mean that height give no `z`, or any. So the levels stay as they were. But a start above 0 and up to halfway to the wind's own height is now outside the field (for a wind below 10 m, one from halfway up to 10 m), and the refusal names `10u` and that height. No `z`, `z = 0` and all others are traced as before.

**Cost.** A job that meant the wind of 300 m, and gave such a `z` or a region that reaches it, cannot be told from one that did not. It must give `z = 300`, or none. Particles that go on from an earlier job are not checked, so they take whichever wind the new job names. A job stores the other height, in a member that older versions skip.

**Review.** An independent tester found that `continue_from` refused or dropped particles that had sunk from 80 m to 26 m, though one run traces them on. They now go on, as in 0.7.0 (`test_particles_that_have_sunk_towards_10u_go_on_as_in_one_run`). The tester also found that starts at 2 m and 9.9 m still took the wind of 80 m, since the refusal began at 10 m. It now begins just above 0.
