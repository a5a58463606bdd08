# query-02: an empty argument selects everything

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_typed_selections.py`, `test_an_empty_value_is_refused`
- Found by: an independent test (query)

**How it showed.** `--member ""` exported all members, and `--grid ""` trajectories. `--member 1 --members 2` gave both.

**Cause.** An empty value counted as no option.

**Fix.** Every option of every command refuses an empty value. Those two options exclude each other.

**Cost.** A script that passes an empty value must leave the option out.
