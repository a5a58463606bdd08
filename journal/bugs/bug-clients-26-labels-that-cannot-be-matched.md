# clients-26: members whose labels cannot be matched are paired by their place

**Closed in 0.9.0.** Members pair by number or by equal, unique labels, or else by a key: see [the decision](../whole-series.md). The rest is as of 0.8.0.

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_members_whose_labels_cannot_be_matched_are_not_paired_by_their_places`
- Found by: a developer, going through the limits of files-40

**How it showed.** Members were traced with another's `v`, where its file had them in another order and under other labels: "cool" and "hot" beside "warm" and "cold".

**Cause.** Labels that match none before them count by their place. So do those behind a codec that we lack, and members that share one label.

**Fix.** None is possible. Labels may name the variable or the date too, and such files in the same order are sound, so they cannot be refused. Only the meaning of the words tells the two apart. clients-31 and files-54 mended the cases in which the labels do tell. Give the members numbers.

**Cost.** None.
