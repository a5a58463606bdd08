# files-20: a wind without members takes the first member of a scalar

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_a_wind_without_members_does_not_pick_one_of_a_scalars`
- Found by: a developer, trying to break the fix of files-10

**How it showed.** A scalar had two members and no time, beside a wind with no members. The job was done with the first, in silence.

**Cause.** A wind without a number takes the records of all numbers. Two of one time are refused, but a steady scalar and the surface pressure may have copies, of which the first counts.

**Fix.** Such a variable is refused.

**Cost.** None.
