# files-51: a lost level is passed over if it alone has a decimal point

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_the_names_of_levels_may_differ_in_their_number_of_words`
- Found by: an independent tester of the fix of files-33

**How it showed.** GRIB was split by level, as `{1,2,2.5,3,4}_{0,1}.grib`, and all of level 2.5 was lost. It was traced with four levels.

**Cause.** The names that are left all have one word for the level, so "2.5" reads as the known "2".

**Fix.** A missing name counts as a level if it is that of a file or folder which is there, with a fraction after its level, as ".5" or "p5".

**Cost.** Braces that offer `850.1.grib` as another name for `850.grib` are refused if it is not there.

**Review.** An independent tester found that 1.5 was still passed over beside 1.0, 2.0 and 3.0. A fraction now counts too if all the names that are there have a zero in its place, and its point may be "P" or "d". The test has such cases. A level written "1_5" is left to files-45.
