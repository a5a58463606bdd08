# wind-05: CMIP levels cut by CDO get other levels' coefficients

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-05-cmip-levels-cut-by-cdo-get-other-coefficients.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** A CMIP file on hybrid levels is cut to some of them with `cdo sellevidx`. CDO 2.1 keeps the chosen labels and winds, but the *first*
rows of `ap` and `b`. The labels, which are ap / p0 + b, then plainly contradict the coefficients: the level labelled 0.97 is put at 423 hPa.
The job is accepted, and particles get the winds of other levels. With labels in hPa the same contradiction is refused.

Promises: P103 ("Levels in doubt are refused"), P93.

**Cause.** src/dataset/cf/hybrid.cpp, Finder::check(): labels are held against the coefficients only if they have units of pressure.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
