# query-08: a variable's name gives another that is spelt alike

- Class: wrong answer
- State: open
- Test: `tests/bugs/query-08-name-gives-another-variable.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** A recorded variable's own name selects another variable, if the two differ only in a character that exports replace.

A physics records "pm2.5" and "pm2_5". `read` heads its columns with those names, but `read --variables pm2_5` prints
the column pm2.5, and `scan 'p.pm2_5 == 2'` tests pm2.5 and prints no row, though its own column pm2_5 is 2 in all.
In an export, the name that needed no change is the one that is renamed.

Promise: P274, P178, P277.

**Cause.** src/export/layout.cpp free_name lets a changed name take one that a later column has as it stands, and
src/cli/selection_options.cpp columns_in prefers exported names to recorded ones without noticing that both fit.
python/tidewright/language/api.py Record.recorded guesses the exported name likewise.

**Fix.** None yet. The plan is to keep one table of columns' names, and refuse whatever fits twice.
