# fifteenth-02: a mask hides ICON's joined half levels

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_heights_in_doubt.py::test_half_levels_that_xarray_joined_with_the_full_ones`
- Found by: an independent test (fifteenth)

**How it showed.** xarray joined ICON's half levels with the full ones of the same name, and a corner of the region was masked. w was half a level off, and a parcel ended at 2,258 m instead of 2,150 m, against P93 and P187. Without the mask the file is refused. 0.11.0 traced both.

**Cause.** `check_for_padding()` in src/dataset/heights.cpp gives up at the first of its five columns that has no heights at all.

**Fix.** A column with no heights is passed over, and the others decide. A mask that covers all five still hides the join.
