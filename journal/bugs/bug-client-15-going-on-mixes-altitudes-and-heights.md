# client-15: going on mixes altitudes and heights

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_kinds_of_quantity.py`, `test_going_on_keeps_altitudes_and_heights_apart`
- Found by: an independent test (client)

**How it showed.** A job on altitudes ended at 1,500 m, 500 m above the ground. The next, on heights above the ground, started the particle 1,500 m above it.

**Cause.** Neither a job nor its export kept what its levels are counted from. The files of one wind were not compared on that either.

**Fix.** A job keeps it, and an export gives it as z's `standard_name`. Levels with a height for each point are altitudes. Going on is refused if both sides say, and differ. A single level leaves z as it is, so it takes over the earlier job's kind. Files whose levels differ so are refused as one wind.

**Cost.** A stored job has a new, skippable member, and z a new attribute. Exports of earlier versions do not say, nor do their stored jobs on labelled levels, so those are not checked. Levels that a tool has wrongly called `height` need their standard name corrected before they meet altitudes.
