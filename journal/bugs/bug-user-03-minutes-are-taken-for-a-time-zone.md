# user-03: minutes are taken for a time zone

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (user)

**How it showed.** The seed time `2020 01 02 06 10` was 20:00 on the day before.

**Cause.** Times that people type were read by UDUNITS's rule, in which any number after an hour is a zone.

**Fix.** `parse_typed_date()` serves job files, tables and selections. A zone needs a sign, and a bare hour may not be followed by `-10`. Wind files keep the old rule.

**Cost.** `T06-10` is refused, though ISO 8601 allows it. Write `T06:00-10`.
