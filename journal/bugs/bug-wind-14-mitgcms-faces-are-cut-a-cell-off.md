# wind-14: MITgcm's faces are cut a cell off

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_mitgcms_faces_cut_apart_from_its_centres`
- Found by: an independent test (wind)

**How it showed.** v was traced a column west of where it is.

**Cause.** Indices could be 1.6 cells apart, and only ROMS's centres were held against the corners.

**Fix.** `XC` is too, and xmitgcm's `i` and `i_g` must begin together.

**Cost.** Such cuts are refused.
