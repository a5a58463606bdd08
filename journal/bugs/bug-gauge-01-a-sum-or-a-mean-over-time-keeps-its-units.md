# gauge-01: a sum or a mean over time is read by its old units

- Class: wrong answer
- State: open
- Test: `tests/bugs/gauge-01-a-sum-or-a-mean-over-time-keeps-its-units.py`
- Found by: an independent test

**How it showed.** `cdo monsum` of a map in g m-2 day-1 released 31 times its mass, `cdo yearsum` of one in g m-2 month-1 11.8 times, and `cdo monmean` of daily amounts in g m-2 a 31st (P486). There was no warning.
CDO keeps the units, but each file says `time: sum` or `time: mean`, and has bounds. `cdo yearsum` of monthly tonnes without bounds is 9% too high, since its bounds end on 1 December.
0.16.0 has it too.

**Cause.** `check_kind_of_total` (src/job/flux/meaning.cpp) holds `time: sum` only against units that end in seconds, and `time: mean` against none.

**What might mend it.** Refuse a sum whose units have a time other than its bounds' length, and a mean of an amount.
