# probe-02: CAM's total rain counts twice

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_rain_meanings.py::test_convective_rain_counts_once`
- Found by: an independent test

**How it showed.** With `rain = "PRECT"` and `convective_rain = "PRECC"`, 3 mm washed out as 5 would, and nothing warned (P93, P372). This is what the fix of [field-36](bug-field-36-convective-rain-is-counted-twice.md) leaves.

**Cause.** CAM calls PRECT the "Total (convective and large-scale) precipitation rate (liq + ice)". `is_all_rain` lists its name, but first lets any word for a part overrule that. Words for both parts mean the whole.

**Fix.** Both parts joined by "and", "plus" or a sign, or a rain that includes the convective, mean the whole, unless the words also take something away.
