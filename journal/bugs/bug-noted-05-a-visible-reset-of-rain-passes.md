# noted-05: a visible reset of a running total of rain passes

- Class: wrong answer
- State: open
- Test: `tests/bugs/noted-05-a-visible-reset-of-rain-passes.py`
- Found by: a reading of the journal of 0.16.0

**How it showed.** A total that was declared `"running"` fell by 30 mm in 94% of a file's cells, but rose where the particles were. They felt 4 mm for 7 (P93, P373).

**Cause.** `dispersion/weather.cpp` looks for a fall only at the particles.

**Why it is open.** No fix has been tried.
