# wind-09: nominal depths of levels that follow the terrain

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_nemos_levels_that_follow_the_sea_floor`, `test_heights_that_follow_the_ground`
- Found by: an independent test (wind)

**How it showed.** Particles got the flow of another depth or height.

**Cause.** Only a 3-D pressure could rival the labels, and the mesh was never asked.

**Fix.** The audit reads `ln_sco`, and three levels of any 3-D height or depth that is measured from the same surface as the labels. In the sea it allows 0.6 of a layer, for partial cells.

**Cost.** `submit` opens the first file once more, if its levels are lengths. Such files need `level_heights`, or `levels = "as labelled"`.
