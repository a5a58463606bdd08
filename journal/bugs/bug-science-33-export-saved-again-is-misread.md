# science-33: going on from an export that was saved again misreads it

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_an_export_that_was_saved_again_means_the_same`
- Found by: a developer, trying to break the fix of science-19; also an independent tester of the clients

**How it showed.** With exit 0, a packed `mass` came back as its raw integers, a `_FillValue` of -999 was taken for the last record of a particle that had ended, and a transposed `mass` started again from its default.

**Cause.** The reader knew only the form that an export has, and passed over what differed.

**Fix.** It unpacks values and honours fill values, as the reader of winds does, and reads a transposed variable by its columns.

**Cost.** None.
