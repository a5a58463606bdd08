# heights-02: faces that were thinned, shifted or reversed pass for those around the centres

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_heights_in_doubt.py::test_wrfs_centres_must_be_midway_between_its_faces`
- Found by: an independent review

**Closed** before any release. A centre must be midway between its faces, by `XLONG_U` and by `ZNU` and `ZNW`. A variable in another file is on full levels only if its dimension has the same name; for a known producer, never if it is the third wind.

**How it showed.** Every other point of a WRF file ended 330 m out after two hours, and every other level 8 km. Half levels in a file of their own, cut to as many as the full ones, ended 9 km out.

**Cause.** Each cut kept the counts right, and a centre only had to lie somewhere between its faces.
