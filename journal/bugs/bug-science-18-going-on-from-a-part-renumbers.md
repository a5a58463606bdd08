# science-18: going on from an export made with `--ids` renumbers the particles

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_part_of_a_job_is_not_renumbered`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** Trajectories 3, 4 and 5 became 0, 1 and 2.

**Cause.** A row's place became its id, and `trajectory` was never read.

**Fix.** An export or Dataset whose trajectories are not 0, 1, 2 and so on is refused. A job's ids have no gaps, so they could not be kept.

**Cost.** To go on from a selection, a user must number it anew.

**Review.** An independent review tried the same ids from each of two members, which was refused until science-32.
