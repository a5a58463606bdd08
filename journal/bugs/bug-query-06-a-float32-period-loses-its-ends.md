# query-06: a float32 period loses its ends

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_typed_selections.py`, `test_float32_times_stand_for_their_decimals`
- Found by: an independent test (query)

**How it showed.** `slice(float32(0.3), float32(0.7))` gave 0.4 to 0.6. A seed at such a time could wait a step.

**Cause.** It was widened to 0.30000001192.

**Fix.** `widened()` takes the short decimal that it stands for, in selections and seeds.

**Cost.** None.
