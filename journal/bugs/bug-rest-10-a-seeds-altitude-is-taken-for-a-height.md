# rest-10: a seed array that is marked as an altitude is taken for a height above the ground

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_an_altitude_is_no_height_above_the_ground`
- Found by: an independent test (rest)

**How it showed.** A seed array whose standard_name is `altitude` gives 1,500 m, which is 500 m above a ground of 1,000 m. On levels that are `height` above
the ground, the particle starts 1,500 m above it. Both say what their z is, and going on between the two is refused.

Promises: P70, P85.

**Cause.** python/tidewright/seeds.py hands over an array's `units` and `positive`, but not its `standard_name` (client-15).

**Fix.** Python hands over `standard_name` and `long_name` too, even for zeros, and they are read as a wind file's are. A z that is counted from another datum than the field's is refused. So is one in a region, a release's place or a grid, and an altitude given as a `height`.

**Cost.** None, beyond the refusal.
