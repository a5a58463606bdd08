# step-06: numpy's truths are added as integers

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_a_number_is_of_the_type_that_python_gives_it`
- Found by: an independent test (step)

**How it showed.** In Python physics, `LAND[i] + ICE[i]` on two masks gave 2. Plain Python gives True.

**Cause.** The compiler had one kind of truth, and made Python's numbers of numpy's on sight.

**Fix.** A number's [marks](../python-types.md) say whether it is numpy's, and whether it is a truth. `+` and `*` between truths, one of them numpy's, give a truth.

**Cost.** `-` on numpy's truths fails the job with its line, since numpy raises there. Write `int(...)`, as also to count them.
