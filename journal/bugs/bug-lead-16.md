# lead-16: going on at 10 m takes the wind of 300 m

- Class: wrong answer
- State: open
- Test: `tests/bugs/lead-16-going-on-at-10-m-takes-the-wind-of-300-m.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row clients-47 (rest). Particles at 10 m go on in a job that names no wind, and are traced with the wind of 300 m.

The GRIB file has 2 m/s at 10 m and 20 m/s at 300 m. The first job names `10u`. The second names none, so Tidewright chooses `u`, and the
particle ends 1,550 km off. The same start in a seed file is refused. In the control the second job names `10u`.

Promises: P320 (a choice between several winds is refused), P93, P302, P87.

**Cause.** the check in covers (src/job/places.cpp) is left out for `from`, so that particles which have sunk may go on. It is left
out even if the wind was not named, and is another than the earlier job's, whose job file the export holds.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
