# query-08: a name gives another variable

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_recorded_names.py`, `test_a_name_that_needs_no_change_keeps_its_variable`
- Found by: an independent test (query)

**How it showed.** Beside a recorded `pm2.5`, `--variables pm2_5` and `p.pm2_5` gave that one.

**Cause.** A changed name could take one that a later column had as it stood.

**Fix.** Names that need no change are given out first.

**Cost.** In new exports of such a job, the two swap names. `long_name` tells them apart, as before.
