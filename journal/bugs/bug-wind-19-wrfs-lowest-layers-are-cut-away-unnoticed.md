# wind-19: WRF's lowest layers are cut away unnoticed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_wrf_without_its_lowest_layers_or_its_ground`
- Found by: an independent test (wind)

**How it showed.** A half level at 2,000 m was the ground.

**Cause.** ZNW was compared only with ZNU.

**Fix.** Where the lowest half level is to be the ground, ZNW must reach 1.

**Cost.** Such files need HGT.
