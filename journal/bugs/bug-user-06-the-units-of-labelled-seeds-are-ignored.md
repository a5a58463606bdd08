# user-06: the units of labelled seeds are ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_the_attributes_of_an_array_count`
- Found by: an independent test (user)

**How it showed.** A result at 850 hPa, given as seeds on levels in Pa, started at 850 Pa.

**Cause.** Python kept only an array's numbers.

**Fix.** It hands over `units` and `positive`, and the program refuses those that differ from the axis's or the keyword's. They are not converted: arithmetic may leave an array its old attributes, and `ds.z / 100` would be divided twice.

**Cost.** Arrays with wrong or unknown units are refused. Give their `.values`.
