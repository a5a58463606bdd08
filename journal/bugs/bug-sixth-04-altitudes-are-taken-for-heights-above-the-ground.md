# sixth-04: some levels above the sea are taken for heights above the ground, and refused

- Class: other promise
- State: open
- Test: `tests/bugs/sixth-04-altitudes-are-taken-for-heights-above-the-ground.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** Levels that are plainly said to be above the sea are taken for heights above the ground. 0.11.0 traced all of these rightly.

- standard_name "altitude", with a comment that values below the ground are extrapolated, in a file with `orog`: refused as "measured from
  the ground". The first remedy offered, to add orog, would give a wrong answer.
- standard_name "height", with a comment "above mean sea level" or a long_name "height a.s.l.": the export calls z `height`,
  and going on to winds on altitudes is refused.

Promises: P93, P103. Regressions.

**Cause.** src/dataset/audit/audit.cpp, check_slopes() asks is_from_the_ground(), for which the word "ground" or "terrain" anywhere beats the
standard name, and not datum_of(). src/dataset/cf/datum.cpp, datum_of() has other phrases than that check, and does not read `comment`.

**Fix.** None yet. The plan is to have one function say what a height is counted from.
