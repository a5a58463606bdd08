# noted-06: a "wind-driven" current takes markers for speeds

- Class: wrong answer
- State: open
- Test: `tests/bugs/noted-06-a-wind-driven-current-takes-markers.py`
- Found by: a reading of the journal of 0.16.0

**How it showed.** Variables on depths had the `long_name` "wind-driven ocean current". Their undeclared marker -30 was traced as 30 m/s (P93).

**Cause.** `is_of_the_sea` says no at the letters "wind" or "air", before it looks at "ocean", the variable's name or the depths.

**Why it is open.** No fix has been tried.
