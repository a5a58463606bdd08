# science-40: metres in "m (AGL)" and the like are refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_well_mixed_columns.py::test_metres_may_say_that_they_are_above_the_ground`
- Found by: an independent tester of the fixes to meshes

**How it showed.** A physics that used `tw.atmosphere` failed on heights in "m (AGL)", "m a.g.l", "m_agl" or "m above surface", and on levels in "m asl". 0.4.0 traced them rightly.

**Cause.** science-36 knew five spellings.

**Fix.** Any words may follow the metres. A boundary layer is refused only if they name the sea or the geoid.

**Cost.** None.

**Review.** An independent tester found that the fix let "meters per second" and "m of water equivalent" pass as metres, which 0.5.0 refused. Words that make another unit of them, such as "per", "squared" and "equivalent", are refused again. The test has both cases.
