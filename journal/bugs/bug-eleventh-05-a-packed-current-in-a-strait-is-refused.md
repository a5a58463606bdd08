# eleventh-05: a packed current in a strait is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_a_packed_current_in_a_strait_may_pass_the_middle_of_its_range`
- Found by: an independent test (eleventh)

**How it showed.** A tide in straits one cell wide, between land whose current is 0, was packed by `ncpdq` with a `_FillValue` of 1e20. No value was missing, but one in a strait happened to be the middle of the range. The job failed on the way.

Promises: P93.

**Cause.** Since the fix of wind-60, `sticks_out()` in src/dataset/cf/vetting.cpp condemns one code by the four beside it in its row, and ignores its column.

**Fix.** The code must stand out from its neighbours in the rows on either side too.

**Cost.** A single lost value is missed where the next row differs by half as much as it does.
