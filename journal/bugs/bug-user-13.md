# user-13: receptors' names that are not UTF-8 are garbled

- Class: wrong answer
- State: open
- Test: `tests/bugs/user-13-receptors-names-are-garbled.py`, expected to fail
- Found by: an independent test (user)

**How it showed.** A table of receptors is saved as a spreadsheet's plain "CSV", which on Windows is not UTF-8. The job is accepted with no warning,
and in the export each accented letter has become U+FFFD. The names no longer match the user's table, and two stations
whose names differ only in such a letter get the same name, which is otherwise refused.

Promises: P312, P58, P52.

**Cause.** src/job/table.cpp and release_in() in src/job/releases.cpp take any bytes for a name, and the export replaces those that are no UTF-8.

**Fix.** None yet. The plan is to keep one table of columns' names, and refuse whatever fits twice.
