# user-05: Python takes a depth for a height

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_depth_is_no_height`
- Found by: an independent test (user)

**How it showed.** `depth=10` started 10 m above the sea floor, where z points up. A seed file's was refused.

**Cause.** Python renamed the column to `z` before the program saw it.

**Fix.** It hands over the heading as it came.

**Cost.** Such a call must say `z=`.
