# python-79: a vertical wind that nothing describes is left out

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_wind_choice.py::test_nor_is_one_that_nothing_describes`
- Found by: an independent tester of the fixes

**Closed.** A wind has two components only if every other possible speed on its levels has a standard name ([why](../the-wind-and-datasets.md)). What follows describes 0.8.0.

**How it showed.** Without `wind=`, particles keep their level beside a vertical wind in m/s that has no description and a name such as `VVEL`.

**Cause.** Nothing tells it from any other speed. In MITgcm, `VVEL` is the northward current.

**Fix.** [python-73](bug-python-73-a-described-vertical-wind-left-out.md) asks for `wind` by a variable's name, description or units, and was widened to names such as `VerticalVelocity`. To ask beside every speed without a description would refuse sound fields.

**Cost.** Give `wind=` with three names.
