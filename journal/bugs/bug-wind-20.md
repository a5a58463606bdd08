# wind-20: WRF's `Times` may contradict `XTIME`

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-20-wrf-times-contradict-xtime.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** Two WRF runs, begun a day apart, are joined by `ncrcat`: hours 0 to 12 of the first, and 18 to 24 of the second. NCO does not rebase XTIME, which is no
record coordinate, so XTIME runs on evenly, while `Times` has the true dates and a gap of 30 hours. The winds of 2 January are used on 1 January.
This script writes what `ncrcat` was seen to write, so it needs no NCO.

Promises: P318 ("Times that disagree are refused"), P93.

**Cause.** src/dataset/cf/times.cpp, Candidates: only numbers are candidates, so WRF's own dates in `Times` are never read.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
