# files-33: a lost level is passed over if the names of levels have a decimal point

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_a_level_whose_name_has_a_decimal_point_must_be_there_too`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** `{0,1}_{0.0,0.5,1.0,1.5,2.0}.grib` had lost level 1.0. The wind was interpolated across it.

**Cause.** Each word was looked at alone, and both 1 and 0 were known from other levels.

**Fix.** The words in which levels differ are compared together.

**Cost.** None.

**Review.** An independent tester found that levels whose names differ in their number of words (0.5, 1, 1.5; pl850, sfc) shifted the words after them, so that the fix refused a day beyond the end of a series, which 0.5.0 traced. And it still passed over the lost folder `1/`, as the beginning of `1.5/`. Shorter names are now filled up, and a folder is compared with folders, in full. Test: `test_the_names_of_levels_may_differ_in_their_number_of_words`.
