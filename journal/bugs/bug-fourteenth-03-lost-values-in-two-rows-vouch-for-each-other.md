# fourteenth-03: lost values in neighbouring rows vouch for each other

- Class: wrong answer
- State: open
- Test: `tests/bugs/fourteenth-03-lost-values-in-two-rows-vouch-for-each-other.py`, expected to fail
- Found by: an independent test (fourteenth)

**How it showed.** `ncpdq` stored missing values as 20 m/s, amid a wind of 2 m/s. One alone is refused. Two in a column or on a diagonal, or twelve in a column, were traced, and a particle ended 339 km off.

Promises: P93.

**Cause.** Since the fix of eleventh-05, `sticks_out()` in src/dataset/cf/vetting.cpp takes the doubtful code itself, in the next row, for a current that goes on.
