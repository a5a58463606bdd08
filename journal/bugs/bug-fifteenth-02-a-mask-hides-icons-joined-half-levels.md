# fifteenth-02: a mask hides ICON's joined half levels

- Class: wrong answer
- State: open
- Test: `tests/bugs/fifteenth-02-a-mask-hides-icons-joined-half-levels.py`
- Found by: an independent test (fifteenth)

**How it showed.** xarray joined ICON's half levels with the full ones of the same name, and a corner of the region was masked. w was half a level off, and a parcel ended at 2,258 m instead of 2,150 m, against P93 and P187. Without the mask the file is refused. 0.11.0 traced both.

**Cause.** `check_for_padding()` in src/dataset/heights.cpp gives up at the first of its five columns that has no heights at all.
