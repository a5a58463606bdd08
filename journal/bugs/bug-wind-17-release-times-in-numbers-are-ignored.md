# wind-17: release times in numbers are ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (wind)

**How it showed.** A column `release_time` held seconds from the start. All seeds left at the start.

**Cause.** A heading counted as a time's only if its whole stem was `time`.

**Fix.** `Heading` splits it into words. See [the decision](../which-columns-may-be-ignored.md).

**Cost.** A table without times, but with digits under a heading such as `hours` or `delay`, needs `release`.
