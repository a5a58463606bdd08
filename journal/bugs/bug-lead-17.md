# lead-17: one member's wind serves all

- Class: wrong answer
- State: open
- Test: `tests/bugs/lead-17-one-members-wind-serves-all.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-24. One member's wind is silently given to all three, though the files show that the others are missing.

wind-files.md says that a variable with no members serves all. In the first case u and v do have members, in the files before and after
one that lacks the dimension. In the second, v's attributes say which one member it is. Members end over 100 km off. The control has
every member in every file. A v that keeps its number as a coordinate is refused already.

Promises: P317 (each variable and member must have each snapshot once), P93 (what is in doubt is refused), P319.

**Cause.** src/dataset/describe.cpp takes any record with `!its_number` for every member, snapshot by snapshot, even in a wind's component.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
