# reader-04: ICON's winds are traced on another vertical grid's heights

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-04-icons-heights-of-another-vertical-grid.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** ICON's winds are given with the file of constants of another set-up, which has as many levels but another top. The two files' `uuidOfVGrid`
differ, which is what ICON writes it for. The job runs on the foreign heights, even if the winds' own file has `z_mc`, which contradicts them.

Promises: P93, P187, P317 ("on one grid").

**Cause.** src/dataset/heights.cpp, name_heights(), takes the first usual name that any file has. `uuidOfVGrid` is only a mark of the producer
(src/dataset/cf/producers.cpp), and is never compared. Nor are z_mc and z_ifc.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
