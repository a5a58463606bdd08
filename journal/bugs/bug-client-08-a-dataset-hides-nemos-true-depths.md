# client-08: a Dataset hides NEMO's true depths

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_harmless_gaps.py`, `test_a_datasets_true_depths_are_held_against_its_labels`
- Found by: an independent test (client)

**How it showed.** Levels that follow the sea floor were refused by path, but traced on their labels as a Dataset.

**Cause.** Python wrote only the header of `gdept_0`, so the audit read fill values.

**Fix.** It writes the values of every variable that the audit may hold against the labels.

**Cost.** The copy of such a Dataset is larger by that variable.
