# field-24b: members that were appended to a Zarr 2 store are refused

- Class: other promise
- State: open
- Test: `tests/bugs/field-24b-members-appended-to-zarr-2.py`
- Found by: an independent test of 0.16.0

**How it showed.** The coordinate of member 0 is a chunk of zeros, which Zarr 2 leaves out. The store was refused for a missing chunk.

**Cause.** The fix of field-24 did not reach the coordinate of members.

**Why it is open.** No fix has been tried.
