# wind-06: land becomes a current after ncpdq

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_judged_values.py`, `test_land_that_ncpdq_stored_as_a_current_is_refused`
- Found by: an independent test (wind)

**How it showed.** Particles sailed across land. In the POP sample they ended up to 18 degrees off.

**Cause.** `ncpdq` keeps a `_FillValue` of 1e20 or NaN on shorts, and stores 0, which is the middle of the range.

**Fix.** A sound file with nothing missing has the same header, so the values decide: `Packing::vet_marks` refuses a slab in which that code is over three times as common as its neighbours. It cannot be masked, since true values have it too. A Dataset no longer has the codes, so it is refused if a thousandth of its values are that one.

**Cost.** One more pass over such files' values. A sound one that is constant at the very middle of its range is refused until its `_FillValue` is removed. Under four adjacent or 13 scattered points in a slab go unnoticed, and so does land that unpacks to 0.
