# reader-14: hours in 32-bit days are a second off

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-14-hours-in-32-bit-days-are-seconds-off.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** Hourly snapshots are dated in 32-bit days, 400 days after their origin. That of 01:00 is taken for 00:59:59. So is the default start, and
every record is then a second off the hour, where no selection by the hour finds it.

Promises: P92, P318 (docs/wind-files.md allows for "rounded times").

**Cause.** src/dataset/cf/times.cpp, seconds_in(), undoes the rounding only to the nearest second, though the type's own step is 2.6 s.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
