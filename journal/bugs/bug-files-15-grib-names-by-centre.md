# files-15: one centre's name for a GRIB parameter is given to another's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_one_centres_name_for_a_parameter_is_not_given_to_anothers`
- Found by: an independent review, by reading

**How it showed.** An independent review suspected it. After a message of FMI's parameter 131, which is a probability, `u` had that name, and the other way round.

**Cause.** A reader process kept names and units by edition and `paramId` alone.

**Fix.** It keeps them by centre too.

**Cost.** None.
