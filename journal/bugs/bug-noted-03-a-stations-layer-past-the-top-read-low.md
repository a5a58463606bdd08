# noted-03: a station whose layer reached past the top read too low

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_a_stations_whole_layer_must_be_under_the_top`
- Found by: a reading of the limits that the journal had recorded

**How it showed.** In well-mixed air, a station with 55% of its layer in the field read 0.55 of the truth.

**Cause.** Only the station's own height was held against the top level.

**Fix.** The layer's top is, throughout the circle. Such a row is refused, or is NaN under `outside = "drop"`.

**Cost.** As for samples-01.
