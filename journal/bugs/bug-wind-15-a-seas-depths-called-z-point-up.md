# wind-15: a sea's depths called z point up

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_declared_meanings.py`, `test_z_points_no_way_by_default`
- Found by: an independent test (wind)

**How it showed.** Rising water sank.

**Cause.** Only the wind's standard_name and the word "depth" showed a sea.

**Fix.** The descriptions of z and of the wind now veto too. A salinity beside them is still not heard: inference from neighbouring variables has no end.

**Cost.** Such files need `z_positive`.

**Fix in 0.14.0.** The name `z` is no evidence. A third wind on a bare `z` needs `z_positive`. See [the design](../declared-meanings.md).
