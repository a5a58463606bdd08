# keeper-06: one unreadable deed made every `move --data` fail

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_move_does_without_a_paper_that_it_cannot_read_unless_it_is_the_only_one`
- Found by: an independent test (keeper)

**How it showed.** Two sound copies lay beside it. If the file was `deleted.jobs`, the folders were marked already, and no cluster file would start them.

**Cause.** `move` gave up at the first failed read.

**Fix.** It does without such a file if another folder has one, and neither changes nor removes it. If there is no other, it says so before it marks anything.

**Cost.** None.
