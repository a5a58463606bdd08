# wind-26: the first of two surface pressures wins

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-26-first-of-two-surface-pressures-wins.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** A pattern also matches a file with another surface pressure for the same times, such as another run's. It is not refused as any other doubled snapshot is.
The first file's values are used, although the winds' own file has theirs, so the answer depends on the files' names.

Promises: P317 ("Each variable and member must have each snapshot once"), P103.

**Cause.** src/dataset/describe.cpp, keep_those_of_the_wind() drops repeated times without comparing them, or preferring the wind's file.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
