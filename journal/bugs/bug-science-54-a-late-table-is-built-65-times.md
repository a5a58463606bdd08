# science-54: a table that a step builds late is built 65 times

- Class: other promise
- State: open
- Test: `tests/system/test_turns.py::test_a_slow_table_is_not_built_for_each_lane[36]`
- Found by: an independent review

**How it showed.** A `step` built a table in a `mutable` member on first use. `reference --fast` took about 20 s, and 0.9.0's took 1. The results were right.

**Cause.** In [turns](../steps-in-turns.md) each lane has an object, and each object builds its own table.

**Mended in part.** Turns are given up if the objects' first steps take over 50 ms together. A table that is first needed later is still built for each lane. To see that in time would take a look at the clock for every lane.

**Way round.** Build the table in the constructor, or keep it in a static.
