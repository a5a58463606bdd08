# wind-33: undeclared fill values are traced as wind

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-33-a-fill-value-blows-round-the-globe.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** A marker of missing data is traced as a wind, and the particle "reaches the end" somewhere else.
- The array is of doubles with _FillValue = 1e20, and holds that number as it was rounded to a float, as when Fortran assigns the literal 1e20.
- The marker -9999 is declared as `fill_value`, NumPy's spelling.

Promises: P321, P93.

**Cause.** src/dataset/cf/packing.cpp, read_missing() compares as floats only if the attribute is one, and knows two spellings.
src/dataset/speed.cpp samples the wind and takes 1e20 m/s for a speed.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
