# export-errors: an export took errors for absence

- Class: lost data
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_a_destination_that_cannot_be_examined_is_not_taken_for_absent`
- Found by: a search of `src/export` for dropped errors

**How it showed.** A destination whose `stat` failed was taken for free, and was replaced with no check against the job's inputs.

**Cause.** Dropped error codes: in the check of the destination, in comparing it with each input, in noting a job's inputs, in reading an earlier store, and in setting an abandoned draft aside before it is removed.

**Fix.** Each now fails with the cause, or counts the file as there. Only the first has a test. An input in a folder that the exporting user may not enter still counts as another file, since colleagues export each other's jobs.

**Cost.** None.
