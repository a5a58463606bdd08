# fourteenth-01: a flag is taken for a receptor if it matches the releases' numbers

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_a_class_of_places_that_happens_to_equal_the_releases_numbers`
- Found by: an independent test (fourteenth)

**How it showed.** A C++ physics split a footprint by a flag for land, which steps set only near the ground. With a release at sea listed before one over land, the parts were 1 and 1, not 0.8 and 0.2. In the other order the export asks for `class_is`. Before the fix of rest-01 both were right.

Promises: P66, P189, P285.

**Cause.** `kind_of_steady_classes()` in src/export/footprint.cpp does not ask about a carried class whose values equal the releases' numbers. `mark_worked_out_classes()` has seen that it follows the place, but leaves a carried class unmarked. The fix of tenth-01 missed this path.

**Fix.** Such a flag has the same records as a receptor that is worked out from the place, and passes the same trials. So the job notes in `placed_columns` that a carried class follows the place, and the export asks for `class_is`, in either order of the releases.

**What failed.** Taking it for a part divided such a receptor by the whole release. Asking about every carried class refused `p.id / n`, which is sound.

**Cost.** The flag needs `class_is = "part"`, and its test now demands that question where it demanded the answer. Jobs have one more field.
