# science-22: with `from`, each particle of a new release gets a row in the client's memory

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_large_release_takes_no_room_in_the_client`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** Ten old particles and a release of 200 million ran out of memory.

**Cause.** Empty rows were made for all the new particles, before any limit was checked.

**Fix.** The client keeps only the old particles' rows, and makes the empty ones a piece at a time. `submit` refuses, with exit 2 and before any upload, a job with more rows than a cluster takes. On a cluster the empty rows still count towards that limit.

**Cost.** None.

**Review.** An independent review tried the limit on a cluster, by arithmetic: with the three values of `"atmosphere"` a row counts twice, so only 33 million trajectories could go on, until science-31.
