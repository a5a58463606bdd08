# rest-10: a seed array that is marked as an altitude is taken for a height above the ground

- Class: wrong answer
- State: open
- Test: `tests/bugs/rest-10-a-seeds-altitude-is-taken-for-a-height.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A seed array whose standard_name is `altitude` gives 1,500 m, which is 500 m above a ground of 1,000 m. On levels that are `height` above
the ground, the particle starts 1,500 m above it. Both say what their z is, and going on between the two is refused.

Promises: P70, P85.

**Cause.** python/tidewright/seeds.py hands over an array's `units` and `positive`, but not its `standard_name` (client-15).

**Fix.** None yet. The plan is to compare the array's `standard_name` with the field's.
