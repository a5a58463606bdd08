# noted-05: a visible reset of a running total of rain passes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_rain_meanings.py::test_a_reset_far_from_the_particles_is_refused`
- Found by: a reading of the journal of 0.16.0

**How it showed.** A total that was declared `"running"` fell by 30 mm in 94% of a file's cells, but rose where the particles were. They felt 4 mm for 7 (P93, P373).

**Cause.** `dispersion/weather.cpp` looks for a fall only at the particles.

**Fix.** `submit` reads the first member's total throughout the run, and refuses a fall in any cell. Other members are still judged at their particles, since a producer resets all alike. Two tests that expected such a job to fail now expect it to be refused, and a new one keeps the failure, in a second member.

**Cost.** One variable without levels is read at `submit`, in jobs that declare running rain. It was not timed on a large archive.
