# clients-48: some wordings of a `long_name` give a vertical wind the wrong sign

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_a_direction_in_a_description_may_not_be_the_winds`, `tests/system/test_ocean_files.py::test_a_description_in_doubt_does_not_settle_nemos_w`, `tests/unit/dataset/direction_test.cpp`
- Found by: a developer and an independent tester, as the limits of clients-18

**How it showed.** On an axis of height, a wind that is positive upward was turned round if its `long_name` had "accumulated downward" or was "vertical velocity (z downward)". One that was "-1 x upward velocity" was taken to point upward. The job ended well.

**Cause.** A word such as "downward" was taken to name the wind, unless a list of words showed that it belonged to a method or an axis. No list holds every wording (clients-18).

**Fix.** The list now has the words that are harmless. A `long_name` turns a wind against its axis only if all of its words are on it. After a name such as "upward velocity", a phrase like "at ..." may have any. Otherwise the file is refused until the wind has a `positive`. On a C-grid with depths, where an unnamed w is not taken to run along its axis, such a description is refused if it says "down" too. So is a negative factor, on any axis.

A wind whose description does not oppose its axis runs along it, as one with no description does. A negation in words that are not known, such as those of another language, is not seen.

**Cost.** Some sound descriptions that 0.4.0 read rightly need `positive`, if the wind opposes its axis: "vertical velocity on model levels (positive upward)" or "GM upward velocity" beside depths. The first cannot be told from a remark on the levels. Files with `positive`, or a `standard_name` that has the direction, are not affected.

**Review.** An independent tester found sound descriptions that 0.7.0 read and that were now refused. The exponent in `m s<sup>-1</sup>`, NCL's `m s~S~-1~N~` and "seconds -1" was taken for a factor. It no longer is. Beside depths, the others were "time-averaged vertical velocity (positive up)", "Ekman upwelling velocity", and some with "momentum", "anomaly" or "top of". These words are now on the list. "Layer" and "interface" are not, since they may be levels. `direction_test.cpp` has the cases.
