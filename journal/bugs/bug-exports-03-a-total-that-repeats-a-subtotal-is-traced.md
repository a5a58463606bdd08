# exports-03: a total that repeats a subtotal is traced

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_total_that_repeats_a_subtotal`
- Found by: an independent test (seventeenth)

**How it showed.** Two equal rows of totals without labels became two trajectories. That was new with the fix of [porter-07](bug-porter-07-sound-arrays-of-seeds-are-refused.md).

**Cause.** One repeat of the row made it a site.

**Fix.** It takes two.

**Cost.** A site of just two seeds, far off and at exactly the sum of eight or more above it, is refused again. Put it first.
