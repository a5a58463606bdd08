# wind-13: the loss of every other daily mean goes unnoticed

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-13-every-other-daily-mean-is-lost.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** Daily means, one in each file, each with `time_bnds` of one day and cell_methods "time: mean". Every other file is lost.
docs/on-trust.md says that this cannot be noticed, but the bounds show it. With two files left the job is refused "by the bounds of a mean".
With three or more it is accepted, and the lost days are interpolated.

Promises: P318 (a run may not cross a gap), P93.

**Cause.** src/dataset/series.cpp, Series::check(): bounds are heard only if `count == 1`.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
