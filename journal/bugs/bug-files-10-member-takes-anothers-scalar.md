# files-10: a member whose scalar is missing takes another's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_only_the_controls_scalar_serves_other_members`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** Of two members, one lacked its temperature, and was traced with the other's.

**Cause.** A scalar with a single number served all members, whatever the number.

**Fix.** Only number 0 serves others, and only if it has no time or member 0 is not traced.

**Cost.** An ensemble that includes the control, and has a changing scalar for the control alone, is refused: that cannot be told from missing files. Remove the scalar's number to share it.
