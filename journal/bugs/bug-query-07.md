# query-07: a condition compares a method, not the variable of its name

- Class: wrong answer
- State: open
- Test: `tests/bugs/query-07-condition-compares-a-method.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** In a condition, a recorded variable that has a method's name is the method, and `==` or `!=` silently compare that.

A physics may have the keywords `first`, `previous` and `history`, and writes them as `p.first`. In a scan,
`p.first == 1` then finds nothing, and `p.first != 1` finds everything, with exit 0. Only `<` and `>` are refused.
The page says to write `p.recorded("first")`, but nothing tells a user who did not.

Promise: P277, P178; P298 (what is outside the subset is refused).

**Cause.** python/tidewright/language/api.py Record: its properties and Particle's methods come before __getattr__, and the
compiler folds `==` and `!=` of such an object and a number to a constant.

**Fix.** None yet. The plan is to keep one table of columns' names, and refuse whatever fits twice.
