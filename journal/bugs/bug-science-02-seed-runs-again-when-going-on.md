# science-02: going on seeds the old particles again (also python-03)

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_pythons_seed_leaves_old_particles_as_they_were`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** Python's `@seed` multiplied a size a second time, or undid a day's decay.

**Cause.** Only the position and the time were put back after the seed routine.

**Fix.** An earlier job's particle keeps each keyword that it brings. The routine runs for it only if some keyword was not recorded. No `seed`, in Python or C++, can stop such a particle. `debug` does the same.

**Cost.** Other bits for such jobs.
