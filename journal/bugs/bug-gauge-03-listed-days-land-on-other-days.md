# gauge-03: files that are listed with `start` land on other days

- Class: wrong answer
- State: open
- Test: `tests/bugs/gauge-03-listed-days-land-on-other-days.py`
- Found by: an independent test

**How it showed.** Typical days were listed as weekday, Saturday, Sunday, weekday, with `start` and `every = "1h"`. The weekday's file is dated on a Wednesday. A run on the fourth day got Saturday's emissions, with no warning (P485).
A run over all four days meets a gap. One year's December and January, listed for a run across New Year, are refused. 0.16.0's page says that these keys "give the records your own times".
0.16.0 is right.

**Cause.** `places_by_dates` (src/job/flux/periods.cpp) keeps the gaps between the files' own dates, which moves all later files. `periods_within` looks for gaps only within the run.

**What might mend it.** Refuse any gap before the run's end, if `start` is given.
