# gauge-03: files that are listed with `start` land on other days

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_wording.py`, `test_a_gap_before_the_run_does_not_move_later_files`
- Found by: an independent test

**How it showed.** Typical days were listed as weekday, Saturday, Sunday, weekday, with `start` and `every = "1h"`. The weekday's file is dated on a Wednesday. A run on the fourth day got Saturday's emissions, with no warning (P485).
A run over all four days meets a gap. One year's December and January, listed for a run across New Year, are refused. 0.16.0's page says that these keys "give the records your own times".
0.16.0 is right.

**Cause.** `places_by_dates` (src/job/flux/periods.cpp) keeps the gaps between the files' own dates, which moves all later files. `periods_within` looks for gaps only within the run.

**Fix.** A gap before the run is refused too. A year's start may follow that year's end, if `start` puts the seam at a New Year.
