# wind-60: a few missing values that `ncpdq` stored as a wind are traced

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_one_missing_value_that_ncpdq_stored_as_a_wind`
- Found by: a review of docs/on-trust.md

**How it showed.** Up to a dozen scattered missing values became the wind that code 0 stands for.

**Cause.** The doubtful code was judged only by how often it occurs.

**Fix.** It is also refused where it lies far from the four codes beside it, in a field that is smooth.

**Cost.** None known. One that fits its neighbours is the packing of a sound wind.
