# query-09: `scan FILE.py` runs an imported condition

- Class: wrong answer
- State: open
- Test: `tests/bugs/query-09-scan-picks-another-condition.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** `scan ID FILE.py` silently runs a condition that the file only imports, and not the function that it defines.

    from lab_conditions import *        # EAST, and a @tw.condition
    def far_east(p):
        return p.x > EAST

With two plain functions the command asks which is meant. Here it exits 0 with the other condition's matches.

Promise: P277, P178.

**Cause.** python/tidewright/language/condition_command.py compiled: `conditions or functions` prefers any Condition among the
file's names, even an imported one, and counts nothing else that could be meant.

**Fix.** None yet. The plan is to keep one table of columns' names, and refuse whatever fits twice.
