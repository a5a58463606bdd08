# sixth-07: a slope in a file of constants is missed

- Class: wrong answer
- State: fixed in part: a ground in a file from which the job reads nothing is unseen
- Test: `tests/system/test_doubtful_winds.py::test_a_slope_is_seen_in_any_file_that_is_read`
- Found by: an independent test (sixth)

**How it showed.** client-02 remained if the ground was in a file of its own, or was called `HGT` or `topography_c`.

**Cause.** The check looked only in the wind's file and the mesh, and lacked those names.

**Fix.** It knows them, and looks in the first file of each variable that the job reads.

**Cost.** Those jobs are refused as in client-02.
