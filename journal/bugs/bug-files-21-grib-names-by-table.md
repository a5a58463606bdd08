# files-21: one table's name for a GRIB parameter is given to another's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_nor_is_its_name_in_one_table_given_to_that_in_another`
- Found by: a developer, trying to break the fix of files-15

**How it showed.** After a message of FMI's table 203, parameter 131, that centre's `u` from WMO's table had the name of a probability. In the other order the probability was called `u`.

**Cause.** A reader process kept names and units by edition, centre and `paramId`. In ecCodes 2.28 three centres have ids whose name or units differ by table, all in edition 1.

**Fix.** It keeps them by table and number too.

**Cost.** None.
