# science-54: a table that a step builds late is built 65 times

- Class: other promise
- State: fixed
- Test: `tests/system/test_turns.py::test_a_slow_table_is_not_built_for_each_lane[36]`
- Found by: an independent review

**Closed** without a look at the clock for every lane. A worker's owner looks in ten times a second while it waits, and now counts that in their shared memory. Once the count changes within a batch's step, each turn reads the processor's clock.
After 50 ms more, the other calls are abandoned, the step is taken again in the usual way, and turns end. A slow table is then built three or four times.

**How it showed.** A `step` built a table in a `mutable` member on first use. `reference --fast` took about 20 s, and 0.9.0's took 1. The results were right.

**Cause.** In [turns](../steps-in-turns.md) each lane has an object, and each object builds its own table.
