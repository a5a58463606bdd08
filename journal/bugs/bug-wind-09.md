# wind-09: terrain-following levels are traced at their nominal depths

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-09-nominal-depths-of-terrain-following-levels.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** NEMO on s-coordinates, as shelf models are, labels its levels with nominal depths. The mesh file that the job names says ln_sco = 1, and has
the true depths in `gdept_0`. Likewise an atmospheric file labels its levels in metres, and lists a 3-D `altitude` among the wind's coordinates.
Both are accepted with the labels as z, so a particle gets the flow of another depth or height.

Promises: P322 (levels that are not supported are refused; docs/ocean.md lists sigma levels), P103, P93.

**Cause.** src/dataset/cf/levels.cpp, Levels::doubt_from(): the only 3-D rival of the labels is a variable with the standard_name "air_pressure".
The mesh file is never asked about the levels.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
