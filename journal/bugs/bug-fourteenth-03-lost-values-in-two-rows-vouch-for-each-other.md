# fourteenth-03: lost values in neighbouring rows vouch for each other

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_lost_values_do_not_vouch_for_each_other`
- Found by: an independent test (fourteenth)

**How it showed.** `ncpdq` stored missing values as 20 m/s, amid a wind of 2 m/s. One alone is refused. Two in a column or on a diagonal, or twelve in a column, were traced, and a particle ended 339 km off.

Promises: P93.

**Cause.** Since the fix of eleventh-05, `sticks_out()` in src/dataset/cf/vetting.cpp takes the doubtful code itself, in the next row, for a current that goes on.

**Fix.** The doubtful code is followed from row to row, and only another value beyond it shows a current that goes on. Two or three side by side, which hid each other too, are judged as one.

**Cost.** A true current that is stored as exactly that code for its whole length, and ends in still water, is refused. A `_FillValue` of -32767 avoids that.
