# wind-21: half levels of another model are accepted

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-21-half-levels-of-another-model.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** A file on 60 model levels, from cfgrib, lacks its coefficients, and the refusal suggests half_levels = "l137.csv". With a table of 137 levels the job is
accepted: the 60 levels are taken for the top 60 of 137, and all the air below gets the lowest one's wind. The file says GRIB_NV = 122, which is 60 levels.

Promises: P103 ("Levels in doubt are refused"), P93.

**Cause.** src/dataset/cf/hybrid.cpp, Finder::coefficients() uses the job's table without holding its length against GRIB_NV, or the file's own table.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
