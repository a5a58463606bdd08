# noted-06: a "wind-driven" current takes markers for speeds

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_tables_and_means.py::test_a_current_is_of_the_sea_whatever_drives_it`
- Found by: a reading of the journal of 0.16.0

**How it showed.** Variables on depths had the `long_name` "wind-driven ocean current". Their undeclared marker -30 was traced as 30 m/s (P93).

**Cause.** `is_of_the_sea` says no at the letters "wind" or "air", before it looks at "ocean", the variable's name or the depths.

**Fix.** "Wind-driven" is no word for the air, and nor is "repaired". A description with words for both leaves it to the depths and the name.

**Cost.** None.
